# Rejoining, and the holes in it

Subject: Recovery before witnesses

- **Decision:** After every start, a replica asks every other voter what it may have forgotten before it takes part in Raft.
- **Status:** In use. It was not enough against [a hung node that wakes](twins.md), or [a damaged log that is vouched for](damaged-logs.md).
- **Key figure:** Waiting for only a majority of the voters fails at seed 9 of [the simulator](simulator.md#can-it-fail).
- **What lost:** Waiting for the directory at every start, asking every node, and fencing at a learner's uncommitted entries.

## The problem

An old disk passes its own checksums. A replica that returns on one has forgotten votes and acknowledgements, and
Raft's proof assumes that it never does. So at every start a replica asks every other voter what it may have
forgotten, takes the highest term, and helps to elect nobody whose log is behind the highest position reported: its
*fence*. The rules are in `crates/core/multiraft/src/replica/rejoin.rs`.

Scripted `raft` 0.7 groups broke our first draft in five ways, and each gave a rule: a disk from before a move asked
only the old members; a replayed split made an uninitialized voter; a delayed acknowledgement from before the rollback was
counted; copies of an old read let a deposed leader answer; and a fence at a tail that was then lost blocked every
election. The rules for moves, splits and starts had been checked by nothing when the simulator first ran.

## What the simulator found

No rule gave a wrong answer. But waiting for *everyone*, and for the *highest* tail, stalled in ways that we had not
seen. Seeds are in [bugs.md](../fixed-bugs/before-f27bd9e.md).

1. **Answers go out of date.** A replica waited for a dead voter whom the others had since removed. It now keeps
   asking those who have answered (9557209). A later answer is as good as an earlier one, since any answer given
   after this start covers all that earlier starts promised.
2. **Only the removed may know of a removal.** `raft` changes members when it learns of the commit, and a crash can
   lose that knowledge. So recovery requests and responses now carry the committed position, tombstones answer votes with it,
   and a change of members syncs it (9557209, cbad5bb).
3. **A fence can be lifted only by a replica that is able to lead.** It takes a leader that has the log's uncommitted end, or *tail*. So the tail of a replica that
   cannot stand blocks the group for good. That can be a learner with a pending promotion.

   Ignoring a learner's tail is safe with three voters: it can have counted only in a majority of three out of four,
   so two voters hold the entry too. With two voters, the leader may be the only other holder. So our first
   fix (cbad5bb) ignored the tail unless the number of voters was even and one of them had the promotion. We
   guessed that what was left was too rare to matter, and the simulator reached it in under 13,000 seeds.

   The second fix removes the case. A leader proposes nothing while a change of members is uncommitted, which costs
   one round for each change. Every later entry then arrives with word that the promotion is committed, so a
   replica that helped to commit one knows that it votes. One that still calls itself a learner holds nothing
   that the voters need. It is asked all the same, for its term and its members.

   A voter that cannot rejoin cannot stand either. So a replica that is vouched for is fenced only by what is known
   to be committed. At first it tried the full fence, in case the operator was wrong, and lowered it once an election
   had been blocked. That guarded a wrong vouch for 2.4 s at most, and cost as much of a claim's 10 s (c18e90f).
4. **A tombstone, the record that a replica was removed, can be rolled back too.** We found this one by reading, while working out which disks the simulator
   may roll back; no seed has shown a wrong answer from it. Say a shard has left A, B and C. B and C, one after the
   other, return on disks from before they held it. Later A returns on a disk from when it did. A would ask B and C,
   who would create uninitialized replicas and elect it, and the shard would exist twice. A lane now refuses to create a
   replica that its view shows to be removed (1c897ca). That check fired 24 times in 3,000 seeds.

## A shard that has moved

The fourth fix rested on the view, and the view is rolled back with the disk. Two scripted attacks showed that this
was worse than we had written. In `revival`, three nodes hand on a shard and the directory, and come back on old disks.
The network is sound, but they revive the directory too, and so never ask anybody else. In `revival-in-the-dark` one of
them is still a member and its view knows of the move, but its answers named only the members in its log.

We thought of three remedies, and built the last (b1b9c59):

- **Wait for the directory at every start.** It is no proof, since the directory can be revived in the same way, and it
  ends the promise that payments go on without it.
- **Ask every node.** At a thousand nodes, everybody dialling everybody is what once brought the cluster down.
- **Ask six, spread over the cluster, and wait a second for them.** Nearly every node knows of a move within a second, so
  any one that was not rolled back will do. They are asked only once the voters have answered, or a replica that began
  while cut off would have used up its second. Whatever anybody hears of a group's members now counts in its round of recovery
  and goes into its answers.

It costs a start one round trip, or a second if one of the six is down. Each attack now passes 1,000 seeds, and fails
100 of 100 with its rule taken out.

## What remains

- While a voter is gone, another that restarts stalls the group until the first is dropped or an operator vouches.
  That is the design's price.
- At first a vouch was always for a whole node, and the directory dropped a silent voter before it added the
  successor. Both cost majorities, and [both have changed](moves-and-repairs.md).
- If all of a shard's former members return on old disks, and those that they ask are cut off or as old, nothing can
  tell them that the shard has moved on. `docs/guarantees.md` has the exact condition.

## The learner must answer too

Two random runs in about 13,000 had the same shape (seeds 2002251 and 2013046, at 78d2b96). A move ended while one voter lagged. Then the voter that had left and
one that had stayed were both rolled back into the middle of the move. Only one of the present members was on an old disk, which is allowed. But the three old voters
answered each other, and nobody asked the new one: they took it for a learner, so it was neither a voter nor a non-member. In one run a replica wrongly said that it
was current, and in the other a term had two leaders. The attack `forgotten-swap` plays this, and failed 100 seeds of 100.

A rejoining replica now waits for the learner as it does for a voter. We thought of asking it as we ask non-members, for a second at most, and did not build that:
it would still give wrong answers whenever the learner was down for longer. The price is time. If a learner dies, a voter that restarts stays out until
the others have undone the move, and if two restart, they need the learner back or a vouch.
