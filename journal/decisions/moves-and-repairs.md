# Moves and repairs that do not weaken a shard

Subject: Replication, splits and moves

- **Decision:** A move swaps two replicas by joint consensus. A repair adds the successor before a silent voter goes. An operator can vouch for single shards.
- **Status:** In use since b67f23b, 3ae6cc6 and 3298b37. A node that joins anew [no longer causes a drop](../fixed-bugs/dropped-before-successor.md), and the simulator excuses fewer runs.
- **Key figure:** Random runs that lose a majority fell from 400 of 226,000 to 2 of 8,000.
- **What lost:** Promoting and then removing; dropping a silent voter first; vouching only for whole disks.

## The problem

A review of e2d949f found two ways in which one fault, of a kind that we promise to bear, ended a shard for good.

1. **A zone lost during a move.** We promoted the learner, and removed the old voter with a later entry. In between there were
   four voters, and a move inside a zone put two of them there. Losing that zone left two of four.
2. **A slow reboot, and then one lost disk.** After the grace period we dropped the silent voter, and only then added a learner. The
   node came back, heard that it was removed, and deleted a good copy. Until the successor was whole, the shard needed both of the others.

The attacks `zone-mid-move` and `slow-reboot` play these. Each failed 50 seeds of 50 before b67f23b.

## What we chose

**Joint consensus.** `Promote` now enters a joint configuration, and `Remove` leaves it. A decision in between needs a majority of the old
voters and one of the new. The two that share a zone are in different sets, so their loss costs each set one vote. It takes no more entries than
before. We did not build the alternative, to remove first and promote second: it passes through two voters of two, and then any loss is fatal.

The leader's waiting has moved too. It used to promote at once, and wait with four voters until the others were caught up. Now it waits before
the promotion, while the move can still be undone, and leaves the joint configuration as soon as it can.

**A repair is a move.** The silent voter keeps its vote and its copy until the swap. If a voter dies during an ordinary move, the move replaces that one
instead (`Retarget`), since it would otherwise give up a live copy and keep a dead one. `death-mid-move` guards this; the old code passed it, by dropping.
The planner still orders a `Drop` first when a disk is known to be gone, because its node has joined anew or was removed.

The price is that a dead voter stays a voter for longer. A partner that restarts needs a vouch until the copy ends, and not only until the
grace period does. Removing the dead node ends that early.

**Rejoining asks the voters of both configurations.** If it asked only the old ones, a voter that had forgotten the end of the swap could form both
majorities with two that had only seen its beginning. `hidden-swap` plays that, and fails 50 seeds of 50 with the bug `skip-newcomer` planted.

**History is swept by range.** A snapshot's rows go into the node's history as they arrive, and we freed only the range of a replica's state. A
learner whose move was undone had no state, so its rows stayed for ever: `undone-move` failed 39 seeds of 50. Nothing records what an unfinished
snapshot wrote. So after each deletion, each snapshot and each start, a lane frees the founding shard's whole range, less what its replicas need.
Every random run now ends by looking for stray rows.

## What else cost majorities

`tollgate-sim --json` gives `lost_majorities`, and the seeds. A run counts if it stalls while some group has lost a member's disk, and lacks a
majority of nodes whose disks are current. That definition has not changed.

| code | runs | lost a majority |
| --- | --- | --- |
| before (4b0d03b) | 226,000 | 400, or 0.18% |
| joint consensus, and adding before dropping | 4,000 | 5, or 0.13% |
| and a vouch for single shards, while it was being written | 6,000 | 2 |
| the same at 3298b37, with damaged logs in the mix | 8,000 (seeds 50000..58000) | 2, or 0.025% |

The last three rows include the loss of zones, and are small samples.

We had expected the first two fixes to remove most of these runs, since our guarantees blamed the early drop. They did not. In all five of the second row,
the stalled group still had a majority that remembered everything. A node had been rolled back, had caught up in some groups but not in all, and had restarted
while a partner was dead. The operator could not vouch for its disk, because it was old in one group. So it stayed out of *every* group, and often two such
nodes each held up the groups in which the other had to catch up.

We considered letting a replica rejoin by itself once its only silent partner is known to be dead. But one lost disk and one old disk would then give a wrong
answer, where today they give a stall. Instead a replica logs `this replica is current` when it has caught up, and `tollgate vouch --here --shards` vouches
for those alone. The simulator's operator does the same, though it knows which replicas are current without reading logs.

Each of the runs that remain began with the simulator's own random order to drop a voter whose disk was sound, and another disk was lost before the
entry was applied. The planner no longer gives that order. Its real counterpart is an operator who removes a node that would have come back. We kept it in the mix.

## Why our own tests missed these

- **The simulator never lost a zone.** It lost one disk at a time, and only if every group could bear it, judged by counting voters. With four voters
  it refused the second loss, and so assumed away the weakness that it should have found. It now loses whole zones, aimed at the steps of a move.
- **The real-process scenario `zone-loss`** does not aim at a move, and the four voters lasted for only a moment.
- **We excused the evidence.** Runs that lost a majority were checked for right answers only, and a test allowed one in a hundred. We wrote the rate down as a
  known limit, with a guessed cause, and did not read the runs.
- **The planner's tests demanded the early drop.** They counted the drops of a repair, because we had chosen them on purpose.
- **Nothing looked at history** but the answers, and stray rows give no wrong answer.

## In detail: a move

A **move** replaces one voter in three entries, by Raft's **joint consensus**. Whichever replica leads takes the next step.

1. The leader adds a learner, which fetches a snapshot and catches up. Until the next step the move can be undone.
2. `Promote` enters the joint configuration. A decision now needs a majority of the old voters and one of the new.
3. `Remove` leaves it, without the old voter.

A **repair** is a move away from a silent voter, which keeps its vote and its data until its successor has caught up. A move that is
under way can be turned into a repair. A voter is dropped without a successor only if an operator has removed its node. A replica is deleted when it hears of a later membership without it.

## In detail: giving up a disk

**Nothing is deleted, revoked or replaced until every shard that it held has a serving majority without it, by [evidence newer than
the request](../../crates/core/directory/src/giving_up.rs).** That is a report from a leader and from a majority that follows it, each caught up and with a log that does not hang.
A command waits up to 5 s for such reports.

| what gives the disk up | while some shard needs it |
| --- | --- |
| `tollgate node remove` | It is refused, and names the shards. |
| A node finds its data at another path or machine. | It keeps the data, and waits to join. |
| Another ID runs under the node's name or address, as after a start on an empty disk. | The silent ID keeps its votes, since its disk may only be unmounted. A newer ID gets no replicas meanwhile. |

No node joins under the name or address of one that is up. A certificate is revoked only once every ID of its name is removed. In
`drain`, a name means the ID that is running.
