# A replica that is far behind acknowledges new entries in an annex

Subject: Replication, splits and moves

- **Decision:** If a majority needs a replica that lacks a snapshot or a long log, the leader also sends it the new entries. It syncs them beside its log, and they commit.
- **Status:** In use, from format 27.
- **Key figure:** On real processes whose snapshots were held up for as long as we liked, the slowest payment took 1.5 s, through the deaths of both other nodes in turn. Before, the shards stopped until the copy ended. **Near the peak on 63 machines the aim of 2 s is missed:** the slowest took 8.1 s, though every shard had its annex within 0.5 s.
- **What lost:** Copying whole logs between followers, a second run of entries inside Raft's own log, and a quicker copy.

## The problem

[A shard stopped for as long as the copy took](../fixed-bugs/claims-wait-for-a-snapshot.md): 20 s in the outside checker's `big-snapshot`. A shard now holds up to 32 million coins, which are 770 MB, and a node has several.
No schedule of the copy can meet 3 s at that size.

## The options

| option | why not |
| --- | --- |
| Copy faster, or only what differs | [Tried](../fixed-bugs/claims-wait-for-a-snapshot.md#an-attempt-that-failed). The time still grows with the shard. |
| Commit on the leader and the witnesses alone | One disk would hold an ack, which breaks P1. |
| Move Raft's log past the gap, and fill that later | Every reader of the log would have to know of gaps, and `raft` does not. |
| The first model's rule, that any replica fills any gap from any other | It needs snapshots between followers with no leader. It is more than is needed. |
| **A second log beside Raft's, which is lent** | Chosen. Raft's log, its snapshots and the disk's format stay as they are. |

The last row rests on this. Take the longest log among a majority. If the entry after its end is committed, some member of that majority has it, and it can only be in an annex. So lending annexes is enough, and no log or snapshot is ever copied without a leader.

## The model

[`gaps`](../../crates/testing/witness-model/src/gaps.rs) has three replicas, four entries and three terms. Either one disk goes back, or the witnesses forget everything. It holds in both cases (1,587,559 and 394,406 states), and finds harm without each rule.

| without this rule | harm |
| --- | --- |
| An annex begins after a committed entry. | An acked entry is lost with the leader's disk. |
| It stays until a majority's logs have it. | Two replicas that lag in turn lose one. |
| Votes count it. | Two histories, if the witnesses are reverted. |
| It is lent. | Nobody can lead. |
| Only a later term replaces a log's entries. | A stale annex overwrites an acked entry. |

The model leaves out members, splits, and leaders that are reverted within their term. The simulator's scripts in `witnessed/annexes.rs` play those on the real code, and each of eight planted bugs is caught by one.
The random search of `witnessed` also runs from a state with an annex.

## Figures

Each is one run. No answer was wrong.

| run | result |
| --- | --- |
| `needed-laggard`: three nodes, 500 a second, snapshots held up | The slowest payment took 1.5 s. |
| 63 machines at bb62e925, `retail` at 250,000. A zone is frozen for 20 s, and another is killed 0.2 s after it thaws. | All 54 shards had an annex and a leader within 0.5 s of the kill. But two seconds accepted only 115,000 and 161,000, the slowest payment took 8.1 s, and the backlog lasted 12 s. We have no such run without annexes. |
| Three two-core nodes with 110 million coins, at 15,000 a second. One has lost all its checkpoints, and a partner is killed as it begins to fetch. | All eight shards served within about a second of the kill, and went on while the snapshots came. Three of the eight had arrived after 37 s. |
| The same nodes. One is stopped for 20 s, and a partner is killed as it goes on. | The slowest payment from then on took about 2.8 and 2.5 s without annexes, and 5.4 and 1.4 s with them. |

The last two rows ran at a load average of 70 to 240 on 32 cores, where seconds without any fault had payments of 7 to 10 s. So they show that shards go on, and say nothing of latency.

On 63 machines most refusals were the returning nodes', for `pressure`. They take their clients back at once, while their lanes have 20 s of log to apply and a third of the cluster is dead.
Clients now [go round such a node](stolen-time.md#a-node-that-catches-up).

## What it costs

- **A second lost disk costs more.** If the partner's disk is gone for good and the leader's follows before the copy ends, the ledger needs a restore, as before. But payments went on meanwhile, so the last ten seconds of them are not in the archive. Salvage [needs a log that reaches the annex](checking-annexes.md#how-salvage-now-reads-an-annex). Without one, the restore reports them as lost.
- The replica writes each new entry twice, and the leader sends some twice.

## Wrong guesses

- We first fed no annex unless the leader's log held a committed entry, since a new shard's first commit must prove that a majority has its state. But a replica that has just borrowed takes a checkpoint, and its log is then empty.
  On real processes one or two shards of twelve stopped for that. The rule only matters to a replica that has no state, so that one now decides.
- We first fed any voter whose acknowledgements were far behind, and repeated every 300 ms. A new leader has no acknowledgements, so on the simulator's narrow links it sent everything several times. Claims then outlasted 10 s in about 120 seeds of 200.
- We landed it before we had looked for every rule that takes a majority of logs for all that is committed. Two did: the removal of a node, and salvage without witnesses. No test showed either.
- We meant a fenced replica to go on judging candidates by the mark alone. With reverted witnesses, that mark may lie before the annex.

## In detail

- **When.** A sealed leader feeds each voter that it has heard within a second and that is over 64 entries behind, or behind the log's start. It does so only while no majority is closer than that and has answered within 250 ms.
- **The feed** begins after the commit index, or at the end of an annex that the voter has already. It sends one message until that is stored, then up to 128 entries ahead, and goes back after 300 ms without progress, or up to 2 s if answers are slow. It does not begin if Raft has already sent the voter all but the last 64 entries. On a congested link it has a queue of its own.
- **An old annex** that the leader's log no longer joins is given up if a majority's logs are known to have it. Otherwise the shard waits for the snapshot.
- **Replacing.** A later leader replaces an annex's uncommitted entries. One that contradicts its own term has been reverted, and the replica forces an election.
- **Borrowing.** A replica without a leader asks its partners four times a second, and one with an annex offers it. The borrower takes the entries and their commit index as it would a late append.
  They replace entries of its own if the annex ends in a later term, or if a fresh reading of the witnesses shows that the log would then be clear.
- **Votes** ignore an annex that the fence's mark contradicts.
- **Giving up a disk.** A replica with an annex does not count as a partner that makes up for another. In a restore without witnesses its disk [votes by the annex's end](../fixed-bugs/annex-needs-witnesses.md).
- **On disk** it is the log of the group's ID with bit 56 set. Damage to it is like an old disk. The limit is that on a restart's replay.
