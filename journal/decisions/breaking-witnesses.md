# Trying to break the witnessed commit

Subject: Testing

A reviewer who had written none of it looked for an order of faults, inside [the fault model](../../docs/guarantees.md#the-fault-model), that gives a wrong answer, a panic or a stall for good.
[The rules](witnesses.md) had by then passed their model and 15,000 random schedules.

## How

We read the rules of a witness, the replica's part and its hooks, recovery, the witness's process and file, channels, the planner of trios, the commands and `status --restartable`. Spares, `witness abandon`,
the fix for [reverted validators](../fixed-bugs/reverted-validator.md), revocations and reserved keys in shards, and a restore's retirement were read as they were written. A suspicion counted only once a script failed.

We then widened the random search with disks that hang, damaged replicas, spares and groups of one replica. It also demands now that *every* running member catches up. A group that commits with one replica
stuck looks healthy until it loses another. Nothing here was run on real processes.

## What broke, and is fixed

The tests are in `crates/testing/sim/tests/witnessed`, in the file named, but for the last.

| fault | found by | effect | rule now |
| --- | --- | --- | --- |
| A fence was lifted only at a tick. A replica that had just been sent the fence and x voted for a log without x. With the witnesses reverted, nothing else stopped that. | Reading; `fences` | **Two histories,** though no replica forgot | The fence is checked before every message. |
| A late reply from a witness's ended start made the leader name that start in a new roster, while another witness was dead. | Reading; `stalls` | No quorum until the dead one returns | Requests are numbered, and an overtaken reply says nothing of who runs. |
| A follower was reverted to a longer, stale tail. The leader took its rejections for late ones, and had no hash for its heartbeats. | Reading; `stalls` | It never caught up | A heartbeat gives the term of its committed entry. |
| A replica with an unsealed entry of a high term missed a change of witnesses. With no reading, it refused the holder its vote, and its answers bound partners that restarted. The simulator found a variant at the same time. | Reading; `stalls` | No leader, even with every node up | A reading also asks the witnesses that partners and marks name. |
| A leader without a quorum logged a roster of spares, which committed after they had died. | Reading; `stalls` | No quorum, though the trio was back | A roster is proposed only while the present one answers. |
| A follower drops a leader's overtaken messages, going by the leader's clock. That goes back in a revert, and a second leader of the term has another. | Search, 1 of 25,000 seeds; `stalls` | It ignored its leader until the clock had caught up | After 1.5 s of such messages it ends the term. |
| A replica won with an unsynced log: a sole voter that the witnesses had refused, or a reverted candidate that got the votes of its other past. | Search, 5 of 8,000 seeds; `slow_disks` | Panic in `raft` | Nobody wins a term before its log is synced. |
| A ticket clock jumps to exactly a second past a shard's floor. So two clones of a validator drew one ticket for rivals, and a late Release of one could free the other's claim. | Reading; the validator's tests | Equal tickets are shown, and the double spend is argued | A ticket has 28 bits of a keyed hash of its payment. |

The last costs up to three bytes for each Claim and Commit in the log, by calculation. A Release that names its payment would cost nothing on the usual path, but needs a new kind of entry.

Our first cure for the clock only raised the follower's term. The leader never heard of that, since its messages were still dropped unanswered.

A reserved key could have any expiry, so a client could use up its keys for good. Without tokens, that stopped every import. A key now has the limit of a payment.

Two findings of the outside checker were fixed along with these. A second witness in each zone forms a trio, and so no spare stood in; members of other trios now do. And slow witnesses raised the alarm for restarted ones.

The faults of replication all lay in something that the model leaves out: ticks, the memory of who answers, and filters that exist only to save time. The widened search passes seeds 20,000 to 36,000, which include two that had failed.

## What stays open

- [An old disk and an empty one](../fixed-bugs/old-and-empty-witnesses.md) are as bad as two old disks. The fault model did not say so.
- [Tied marks](../fixed-bugs/tied-marks.md) need a restore if the third witness restarts. The fault model said that the shard only waits for it.
- [Rival tails](../open-bugs/rival-tails-stop-a-muster.md) defeat `witness abandon`, even if nobody has forgotten.
- With one replica, a muster asks nobody. If that replica forgets and two witnesses are abandoned, the search gets two histories. No holder is left then, so the search leaves that case out.
- A voter that has the longest log and answers, but reaches no witnesses, binds a restarted partner for as long as that cut lasts. That is the price of trusting a holder in reach.
- `witness abandon` [relied on a survivor](../fixed-bugs/abandoning-trusts-an-old-reading.md) that had read the archive *once* to know of a restore.

## What held, by reading

| danger | what stops it |
| --- | --- |
| A commit by position alone | Votes lose their commit. Heartbeats, snapshots, open splits and recovery compare hashes, and hearsay waits for a clear reading. |
| A true `abandon` hides a payment | The muster, also across a move and for a leader that was paused. The search abandons in a quarter of its runs with one forgetful node. |
| A new shard with two trios | It takes the applied roster at `Split`, and no mark is ever deleted. |
| Bounds below an acked payment | They count every Commit of the unapplied entries. |
| Retirement misses a quorum | It goes by each group's highest roster and its successor, and wants every witness if a range has no mark. |
| A buried mark rises again | Ranks. We found no reply that lowers a leader's floor below its applied entry, or makes it repeat a number. |
| A trio is removed too early | Removal needs fresh reports, from sealed leaders that do not wait, for ranges that cover every ID. |
| The old path interferes | Vouches are ignored, so no era can begin, and no round is made. Authors, incarnations and tombstones stay. No replica stops for a witness's mark. |
| A witness answers before its sync | One task answers, syncs and only then sends, and stops at a failed sync. Torn writes in either half, even twice in a row, lose nothing that was answered. |
| A copy in the archive misleads | Taking a higher mark from it is like getting a late request. |
| The wrong caller | Only an operator's certificate reads all marks or retires, and a node checks each witness's name. Any certificate of the cluster may send marks, even a removed node's, since a witness has no view. |
| A revoked token pays | A shard's leader refuses it from its applied state, which a split copies. A reverted leader that lacks that cannot commit. |
| A reserved key takes two values | Only applied entries answer, a split hands the key on, and ledger time never falls. |
