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

## A fix to try

A fix is not impossible, since the archive has what the shard lacks. Each coin's owner and amount are in its parent, so a full scan can list the coins that no surviving payment has spent, and compare them with the ledger.
It would have to run once every spool is uploaded, and needs a new write that puts a coin back, with a fence against payments that are under way.

That scan cannot tell which lost payment took a coin, so it cannot tell whether a child of that payment survives. Putting the coins back is thus safe only if the audit shows nothing as unbacked. It also takes back the final answer
`spent_or_missing`. We did not build it.
