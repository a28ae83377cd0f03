# Money vanishes when a payment's home loses it and the shards of its inputs do not

- **Outcome:** Tried and failed.
- **Test:** `a_payment_that_its_home_alone_has_lost_destroys_no_money`, which is expected to fail.
- **Cost:** None.
- **Still open:** After `vouch --accept-loss`, a lost payment's inputs stay spent on any shard that has not lost that spend too. Its outputs are gone, and it is rejected if it is sent again,
  so the ledger holds that much less than was minted, for good, and the audit fails.

## How it showed

The independent checker put some of a cluster's nodes back on old disks, and accepted the loss. Afterwards 203 coins on shards that had lost nothing were spent by payments whose status was `not_found`. No coin was spent twice.

The test has one coin of 10, and a payment with another home that spends it. That home goes back before its upload. The ledger then holds 0.

## The cause

The input's shard settles its claim as soon as the home has accepted the payment, which is normally up to 10 s before the archive has it. Settling deletes the coin and the claim, and with them the amount and the spender.
A [replay](bug-restore-has-no-way-out.md) mends only the shard that has gone back. The others get a fence, but their state no longer says which coins that home's payments took.

The leader's cache of spenders is no substitute. It has no amounts or owners, overwrites its entries, and is not replicated. A Settle in the log names only the coin, and the log is trimmed.

A payment's outputs are at its home, so they are lost with it. If another shard's payment has spent one, that is [the opposite bug](bug-restore-creates-money.md).

## Attempts that failed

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

## What a fix must break or cost

Take an acked payment whose only input is on a sound shard, which has settled the claim. Its home loses it before the upload, and its client never returns. The coin's value can then end in only three ways.

1. **Nobody can spend it.** That is this bug. Money has vanished ([P8](../docs/promises.md)).
2. **Another payment can spend the coin.** Once that is acked, two acked payments have spent one coin (P2). A rival that was rejected before the loss is accepted if it is sent again (P9), and a coin that was reported spent is unspent (P4a).
   This covers every way of putting the coin back: keeping the claim, as above, or a scan of the archive for coins that no surviving payment has spent. It holds even if no child survives and the audit then balances.
   Losing the payment has already broken P1, but P2 still holds here, and such a fix would give it up.
3. **The payment's outputs exist again.** The cluster must then know their owners and amounts. It does not: a Claim has only the payment's ID, which is a hash, a Settle has only the coin, and a validator keeps nothing.

So **with what is stored today, every fix breaks P2.** A fix that keeps it must store the payment outside its home before the coin is deleted, and there are two places for that.

- **The archive.** The claim then lasts until the upload, which breaks the limit of 10 s (P3b), as measured above. If the ack waits instead, no payment goes on while the archive is down (P13).
- **The input's shard.** We know of no promise that rules this out, so the bug is not shown impossible. A Settle would carry the whole payment, and the shard would keep that until the home has archived it. A replay would collect such copies
  with its fences, and accept them again before it ends any claim or takes any payment. Each payment would be logged once more for each shard that it spends from, and kept there for the whole of an outage of the archive.
  It needs a second spool, a way to trim it, and another pass of the replay. A payment that comes back in this way may also have spent a coin of a parent that stays lost, which is [the opposite bug](bug-restore-creates-money.md). We did not build it.

A smaller change would keep only the spender's ID for each settled coin, and let that one payment claim it again. That spends no coin twice, but the money returns only if the client sends the payment again before it expires.
It needs the same trimming, and the test would still fail.
