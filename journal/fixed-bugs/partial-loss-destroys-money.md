# Money vanishes when a payment's home loses it and the shards of its inputs do not

Subject: Recovery before witnesses

- **Outcome:** Fixed by [the restore](../decisions/restore.md). No shard goes back alone.
- **Test:** On real processes, `payments_that_their_home_alone_has_lost_destroy_no_money_and_may_be_sent_again`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Tried and failed.
- **Test then:** `a_payment_that_its_home_alone_has_lost_destroys_no_money` and `a_payment_that_its_home_has_lost_with_its_parent_destroys_no_money`, which are expected to fail.
- **Cost:** None.
- **What was open:** After `vouch --accept-loss`, a lost payment's inputs stay spent on any shard that has not lost that spend too. Its outputs are gone, and it is rejected if it is sent again,
  so the ledger holds that much less than was minted, for good, and the audit fails.

## How it showed

The independent checker put some of a cluster's nodes back on old disks, and accepted the loss. Afterwards 203 coins on shards that had lost nothing were spent by payments whose status was `not_found`. No coin was spent twice.

The test has one coin of 10, and a payment with another home that spends it. That home goes back before its upload. The ledger then holds 0.

## The cause

The input's shard settles its claim as soon as the home has accepted the payment, which is normally up to 10 s before the archive has it. Settling deletes the coin and the claim, and with them the amount and the spender.
A [replay](../fixed-bugs/restore-has-no-way-out.md) mends only the shard that has gone back. The others get a fence, but their state no longer says which coins that home's payments took.

The leader's cache of spenders is no substitute. It has no amounts or owners, overwrites its entries, and is not replicated. A Settle in the log names only the coin, and the log is trimmed.

A payment's outputs are at its home, so they are lost with it. If another shard's payment has spent one, that is [the opposite bug](restore-creates-money.md).

## Attempts that failed

### Keeping the claim

We kept each claim until its payment was archived. The validator sent no Settle, and the home told the resolver to wait while the payment was in its spool. After a loss, the resolver then releases the claim like any other.
This ran on two real nodes, with the home's uploads blocked. Each figure is from one run.

| | as it is | claims are kept |
| --- | --- | --- |
| The test | the ledger holds 0 of 10 | the ledger holds 10 |
| The claim, while the upload is blocked | ends at once | still there after 30 s |
| A rival, while the upload is blocked | rejected in 20 ms | `input_held` until its deadline of 15 s |
| A rival after the loss, if a child of the lost payment survives | rejected, and the ledger holds 10 of 10 | **accepted, and the ledger holds 20 of 10** |

- **It spends the same money twice.** The surviving child and the rival both descend from the one coin. A whole restore does that already, but here a shard that has lost nothing would join in.
- **It breaks promise 3 with no loss at all.** A claim lasts until the next upload, and for the whole of an outage of the archive. A separate record of the spend could avoid this fault, but not the first.

### Keeping a copy of the payment at the shards of its inputs

The commit "Try keeping a copy of each unarchived payment at the shards of its inputs" builds this, in the ledger, the validator and the replay.

- The home's `accepted` carried the payment, its timestamp and the home's era, to the validator and to the resolver alike. A shard deleted a coin only together with storing that copy.
- After each upload the home told the other shards which copies to drop. With 256 MiB of copies, a shard answered new claims with `ledger_full`.
- Before it resumed, a replaying home collected the copies from every other shard, and accepted them again with their old timestamps. From then on those shards ignored a Settle from the home's earlier era.
  It passed over a copy from before its last era, or at or below its watermark, since that payment may have been given up.

It passed this bug's test on two real nodes: the payment was accepted again, the feed gave it once, and the ledger held 10 of 10. **But it fails when the payment's parent is lost too.**
In a second test the home has a coin of 10, and a sound shard has another. A parent spends the first at home, so no other shard hears of it. Its child spends the parent's output and the second coin. The home then loses both.
Each figure is from one run on two real nodes.

| What the replay does with the child's copy | The child | The ledger holds |
| --- | --- | --- |
| It passes over the copy. | `not_found` | **10 of 20**, which is this bug |
| It accepts the copy. | `accepted` | **30 of 20**, since the parent's input is free again |

There is no third choice. The child names its parent only by a hash, so nothing that survives says which coin the parent spent. Nor is the case rare: a wallet that pays with one coin, and then with its change and another coin
before the next upload, makes just this pair.

So the attempt mends some of the lost payments, and leaves the books wrong. It also breaks promises that hold today.

- **Payments stop in an outage of the archive (P13).** The copies are in memory. One shard took 1,024,563 copies of unsigned payments with one input, and then refused every claim. Signed payments are larger.
- **Every checkpoint writes the copies again.** With those copies it had 191 MB, and beginning it took the shard's thread 0.5 s of CPU. Mending these two needs a second spool of pages on disk, which we did not build.
- **One silent shard holds up the claims of all the others (P3b).** A replaying home cannot say that a ticket is dead until every shard has given its copies, or it could bring back a payment whose other input it has let a rival spend.
  A test of the ledger showed it refusing an Abort while a shard was silent. Today it resolves claims as soon as it has read its own stream.
- **Each payment is logged once more for each shard that it spends from.** We did not measure the speed.

With the attempt, the ledger's tests passed, and so did the 29 cluster tests that have `restore` in their names, the second test above as one that is expected to fail. So did the simulator's `seeds`, `claims`, `old_starts` and `replication`,
once the attack `SlowLog` expected one Settle for a shard in place of one for each coin. Nobody else reviewed it. We did not keep it.

## What a fix must break or cost

Take an acked payment whose only input is on a sound shard, which has settled the claim. Its home loses it before the upload, and its client never returns. The coin's value can then end in only three ways.

1. **Nobody can spend it.** That is this bug. Money has vanished ([P8](../../docs/guarantees.md)).
2. **Another payment can spend the coin.** Once that is acked, two acked payments have spent one coin (P2). A rival that was rejected before the loss is accepted if it is sent again (P9), and a coin that was reported spent is unspent (P4a).
   This covers every way of putting the coin back: keeping the claim, as above, or a scan of the archive for coins that no surviving payment has spent. It holds even if no child survives and the audit then balances.
   Losing the payment has already broken P1, but P2 still holds here, and such a fix would give it up.
3. **The payment's outputs exist again.** The cluster must then know their owners and amounts. It does not: a Claim has only the payment's ID, which is a hash, a Settle has only the coin, and a validator keeps nothing.

So **with what is stored today, every fix breaks P2.** A fix that keeps it must store the payment outside its home before the coin is deleted, and there are two places for that.

- **The archive.** The claim then lasts until the upload, which breaks the limit of 10 s (P3b), as measured above. If the ack waits instead, no payment goes on while the archive is down (P13).
- **The input's shard.** A copy of the payment alone is not enough, as measured above. The shard would need every ancestor that is not yet archived, before it deletes the coin, and so within 10 s.
  In an outage of the archive that chain has no bound, so it would have to be copied beforehand, as each payment is accepted. Any payment may become such an ancestor, and nobody knows which shard will need it.
  This is the same obstacle as in [the opposite bug](restore-creates-money.md#what-else-cannot-work).

The bug is not shown impossible. Shards could store all of each other's unarchived payments, which gives up what sharding is for. One partner for each shard would be cheaper, but only amounts to more replicas: the bug returns when both go back.
Neither was built.

A smaller change would keep only the spender's ID for each settled coin, and let that one payment claim it again. That spends no coin twice, but the money returns only if the client sends the payment again before it expires.
It needs the same trimming, and the test would still fail.
