# After its witnesses restart, a shard compares itself with the streams

Subject: Witnesses

- **Decision:** While most of the starts that a roster names have ended, a shard's leader refuses requests and logs no new roster, until every store has shown that it has nothing which the leader has forgotten.
- **Status:** In use.
- **Key figure:** After a power cut, each store gets about three requests for each stream, in each round of [its reader](one-reader-after-a-power-cut.md). No payment waits for it otherwise.
- **What lost:** Waiting for an ordinary upload, and a check by the witnesses.

## The problem

Every node and witness may be restored from one backup, while the witnesses' copies in the archive are as old, or were never written. The stream then has payments that nothing else remembers.
An upload would notice, but only once it had reached the end of the spool, and the shard accepted rivals until then.

| option | verdict |
| --- | --- |
| Wait until an upload finds nothing more | It needs every store, and after an outage the whole backlog. |
| Each witness compares its marks with the streams | One witness may lag without having forgotten. |
| Compare before sealing | A restarted replica does not know where its stream ends until it has applied its log. |
| The leader reads one position, once it has applied its log | Chosen. |

The condition is taken from the roster, which is renewed only afterwards. So a leader that dies meanwhile leaves the check to its successor, and nothing is stored. It covers two restarts of three as well, and an abandonment, since a store has had to answer in those cases too.
A founding roster is exempt, so that a new cluster needs no store.

`cold_start` in `tollgate-witness-model` checks the rule. `a_cluster_that_goes_back_with_all_its_marks_refuses_if_its_stream_is_ahead` tests it, and the simulator runs it after every power cut.

## In detail: what a leader in doubt does

1. It logs no time, so its watermark stays. It refuses Aborts too.
2. In each store, its own stream must end within its spool.
3. In each store, it or another node reads every stream backwards as far as its watermark. It must have the record of each such payment in its range, and each input in its range must be spent, or claimed for that payment.
4. A store counts if it has the identity that the node knows, or is an original. A file that is damaged there must be read from another original.
5. A [waiver](../fixed-bugs/silent-store-taken-for-empty.md) of the witnesses' present starts excuses the stores that do not hold it.

## What is left

- The nodes must now reach every store after a power cut, and not only the witnesses.
- The old replicas commit their new leader's first entry. A newer disk that is put back then stops with two histories, and only a restore uses it.
- A shard that returns long after the others reads all that they have archived meanwhile.

## A changed test, for an independent review

Seed 264 then ended with a directory that lacked a marked entry, in a run that lets only a minority forget. Both holders had been reverted within a second. The first counted as current again at once, since nobody had applied that entry.
The refusal was right, and the simulator's count of faults was wrong. It injects the same faults as before. It now excuses that wait only if no voter has the entry, nobody has ever applied it, a majority lost it by injected faults, and a replica reports the loss.

## Putting the newest disks back

An independent tester of the design review's suspects (a model) started everything from a backup, with stale copies of the marks. One shard refused with `archive_mismatch`. The runbook said to start on the newest disks.
That shard then served, and all the others waited for good.

### Why no fix exists

Nothing shows the other shards that they have gone back, so they serve, as they must after a power cut. Their witnesses copy the new marks to the archive, and take them from there onto the newest disks.
Those marks may cover acks that only the backup's disks have, so the newest disks must not pass them.

### Ideas that we rejected

- **No shard commits until all have compared themselves with the archive.** One dead shard would then stop all the others.
- **Drop the marks of a start that accepted no payment.** Its shards have also stored watermarks, and the newest disks may have unarchived payments below those.

### Why the restore must do without the marks

We first tried `plan --retire`, and salvaged all three newest disks. The marks of the mistaken start outranked the true ones, so the plan said `missing none` and left out 11 of 12 unarchived acks.
Salvage without witnesses found such an ack, but `plan` refused it, since it lay below a watermark that the mistaken start had stored. So after such a start, [a plan believes neither marks nor watermarks](../fixed-bugs/plan-believes-a-backup.md).
