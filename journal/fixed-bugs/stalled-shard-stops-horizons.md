# One stalled shard stopped every shard's horizon

Subject: Time and expiry

- **Outcome:** Fixed.
- **Test:** `a_stalled_shard_holds_back_no_other_shards_horizon`, and the attacks `forgotten-claims` and `stalled-source`. Those catch the planted bugs `release-forgotten` and `seal-before-source`.
- **Cost:** A shard that returns after over half an hour [needs the archive to end its claims](../open-bugs/claims-after-a-long-stall.md).

## How it showed

With one shard stalled, the history of all others grew. That [no longer kills their nodes](full-disks.md).

## The cause

The directory gives all shards one target, the lowest of their progress. A stalled shard may hold a claim, and its resolver must still get an answer from that payment's home.

## Attempts that failed

A resolver that hears "too old" now asks the archive, so we let each leader raise its horizon by its own progress, less the grace. We ran that in the simulator, without its checks that no horizon passes another shard's claims or time.

1. **It forgot payments that the archive lacked.** Seven of 300 seeds failed with "sealed before it is archived". After a split, the new shard's first payments wait in its source's spool, and only the common target
   makes it wait for those. The archive would call a payment accepted that it does not hold.
2. **It broke the limit on claims.** When only the first shard, which no split makes, went by its own progress, the same 300 seeds passed. But a script then stalled a shard for 40 s while it held a claim, and let it return
   as the archive went down for 60 s. With the common target the claim ended in 0.2 s. With the attempt it lasted the whole 60 s, in five seeds of five, though both shards had their majorities. The promise is 10 s.

The first can be mended, by having a new shard wait once for the common target. The second is the idea itself: once the home has forgotten a payment, only the archive can end its claims.

## The fix

A lane waits for the directory's target until that has stood still for 15 times the grace and 6 s more, which is half an hour by default. Its leaders then go by their own progress, until the target moves again.
The lane decides this by itself, so it works while the directory is down too.

A shard's own progress is the lowest of its ledger time and the expiries in its spool. It leaves out claims. Under load every sound shard holds some whose home is the stalled one, so merely dropping that shard from the directory's minimum would have cured nothing.

At a split, the new shard notes the expiry of the last payment in its source's spool. The common target passes that only once the payment is trimmed, and spools are trimmed in order. So the new shard may go by itself once its horizon is beyond it.

## Why it is safe

| what could go wrong | why it does not |
| --- | --- |
| A mint repeats, or `expired` is false | Both rest on the home alone. Its horizon is still at or below its own ledger time, and all below it is sealed. |
| An accepted payment's claim is released | "Too old" ends no claim. The resolver asks the sealed file, which is final, and does nothing if the archive is silent. |
| A shard that lags grants a claim to a forgotten payment | The home refuses its Commit, and the claim ends as above. If the payment had been accepted, the coin would be gone or held by it already. |
| A sealed file calls a payment accepted that a restore drops | We had taken this for an obstacle, and it is none. A restore believes sealed files only below `ids_from`, which is at or below the cut. `--until` already depends on that. |

The simulator's checks against other shards' claims and times now apply as far as the directory's target. Its checks of answers and of sealed files are unchanged.

## Not built

A home could forget every payment but those that may still hold claims. Every Settle would then need an answer and an entry at the home, which is a cost on each payment.

It could instead keep the rows that expire within one `max_lifetime_s` of the stall, and free only later ones. The history would then have a gap, which checkpoints, snapshots and runs cannot express today.
