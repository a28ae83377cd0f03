# One stalled shard stops every shard's horizon

- **Outcome:** Tried and failed.
- **Test:** `a_stalled_shard_holds_back_no_other_shards_horizon`, which is expected to fail.
- **Cost:** None.
- **Still open:** While one shard or the directory is stalled, no shard's horizon moves, so history grows on every node. If that lasts until their disks reach the reserve, sound shards refuse payments with `ledger_full`.

## How it showed

With one shard stalled, the history of all others grew. That [no longer kills their nodes](../fixed-bugs/full-disks.md).

## The cause

The directory gives all shards one target, the lowest of their progress. A stalled shard may hold a claim, and its resolver must still get an answer from that payment's home.

## Attempts that failed

A resolver that hears "too old" now asks the archive, so we let each leader raise its horizon by its own progress, less the grace. We ran that in the simulator, without its checks that no horizon passes another shard's claims or time.

1. **It forgot payments that the archive lacked.** Seven of 300 seeds failed with "sealed before it is archived". After a split, the new shard's first payments wait in its source's spool, and only the common target
   makes it wait for those. The archive would call a payment accepted that it does not hold.
2. **It broke the limit on claims.** When only the first shard, which no split makes, went by its own progress, the same 300 seeds passed. But a script then stalled a shard for 40 s while it held a claim, and let it return
   as the archive went down for 60 s. With today's rule the claim ended in 0.2 s. With the attempt it lasted the whole 60 s, in five seeds of five, though both shards had their majorities. The promise is 10 s.

The first can be mended, by having a new shard wait once for the common target. The second is the idea itself: once the home has forgotten a payment, only the archive can end its claims.

## A fix to try

A home could forget every payment but those that may still hold claims. It would have to log which of its accepted payments have yet to be settled on each other shard, so every Settle would need an answer and an entry at the home.

## A limit on the wait, considered and not built

A shard could stop waiting for the others after some minutes. The second failure above would then need a long stall and an outage of the archive together. On reading the code we found two more obstacles.

- Leaving the stalled shard out of the directory's target would pass the test, but cure nothing under load. Sound shards hold claims whose home is the stalled one, so their own progress stops too.
- Today a payment is sealed only when every shard's time is two minutes past it, and so normally long after its parents were archived. With the limit, a child could be sealed while its parent is only in the stalled shard's spool.
  If that shard never returns, a restore gives both up, while a sealed file calls the child accepted. That would trade a refusal for a wrong answer, so restores need a rule for it first.
