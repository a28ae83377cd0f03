# Holding answers until every voter or the archive knows

- **Decision:** Hold the answer, and not the commit. A leader answers once every voter has the entry, or once it has written its mark to the archive and
  then read everybody's. A new leader makes one such round before it answers at all.
- **Status:** Modelled, not built.
- **Key figure:** The model finds the double spend of five open bugs under today's rules, and none of them under this rule, in 21 million states.
  As first proposed, the rule closed only two of the five.
- **What lost:** Trusting a unanimous election; answering while a voter and the archive are both down; using either of two stores; rejoining with one partner and no vouch.

The bugs are [the last second](bug-last-second.md), [an outage of the archive](bug-old-disks-in-an-outage.md), [a vouched clone](bug-vouched-twin.md),
[reverted memory](bug-reverted-memory.md) and the false vouch that follows [a false `this replica is current`](bug-false-current.md). In each, a client
is told of an entry that two voters hold and no [mark](../docs/replication.md#marks-when-a-majority-may-have-forgotten) covers.

## The rule

Commits, elections and rejoining stay as they are. In a **round**, a leader writes a mark for what it has applied, and *then* reads all the group's marks.
The round succeeds if its applied log contains every one. Of two leaders with different histories, the one that reads last sees the other's mark.

1. An entry is **released** when a round that covers it succeeds, or by the **shortcut**: every voter's present start has acknowledged it.
   Final answers come only from released entries.
2. A leader may use the shortcut only after one round in its term. A leader that could use it passes that right on in a handover, if all three voters
   are in its term, vote for the successor, and have logs that the successor's contains.
3. A read needs a majority's confirmation, as it does now. Unless every voter has confirmed it and the leader may use the shortcut, it also needs
   the marks to be read after it arrived. It needs no write.
4. A mark has a hash of the log up to its position, and a term's first entry names its leader's start. Each start has its own file of marks.
5. Against reverted memory, three more things are needed. No file of marks is ever replaced. An acknowledgement counts only if the hashes of the two logs agree.
   A read's confirmation names the follower's last entry, and if that is of the leader's term, it counts only once the leader has applied that entry.

Rules 1 to 4 are a **first stage** that can be built alone.

## What the model showed

[The model](../crates/testing/sim/tests/held_answers/main.rs) has three voters, one coin and two rival payments. An image of a node is taken at any moment.
It later replaces the disk, replaces the running machine, or starts as a twin. Any two processes may talk at any moment or never, which covers cuts and pauses.
A vouch is always given, and no doubt voids it. The search looks for two `accepted` answers, and for a read that says `unspent` after one.
The tests that always run search two terms. An ignored one, which takes a minute or more, adds a third term or a restart.

| fault | today | as first proposed | first stage | whole rule |
| --- | --- | --- | --- | --- |
| Two old disks, also during an outage of the archive | double spend | safe | safe | safe |
| One old disk with a vouch | double spend | double spend | safe | safe |
| A twin with a vouch | double spend | double spend | safe | safe |
| One machine reverted with its memory | double spend | double spend | double spend | safe |

The first proposal had no rule 2 or 5, and did not name the leader. The line `this replica is current` is not modelled, and can still be false. The vouch that it invites does no harm.

Each part was taken out in turn:

| without | what goes wrong |
| --- | --- |
| the read, or with the read before the write | Two twins both finish a round. |
| a round in each term | A answers with C and a mark. Its clone is elected with B, and overwrites C's entry, which C did not know to be committed. Now every voter has the rival. |
| the same, if the election was unanimous | The empty entry of a term in between makes the rival's log look newer, and the true holder votes for it. |
| a hash in the mark | Two twins win the same term, and their marks have one position. |
| the leader's name (in the first stage) | Those two have the same first entry, so both earn the shortcut. |
| a file for each start | A twin replaces the other's mark. Reading the file first, as `raise_marks` does, leaves a race. |
| files that are never replaced | A machine is reverted to the middle of a write, and replaces its own later mark. It is the same start. |
| a hash in acknowledgements | A reverted leader writes another entry at the same term and index, and both followers acknowledge it unseen. |
| held reads, or the last entry in a confirmation | A read says `unspent` after `accepted`. |
| one store that all rounds use | Two leaders make their rounds in different stores. |

[A second model](../crates/testing/sim/tests/held_answers/outputs.rs) lets three shards lose whatever they have not released, and asks which outputs must wait.

| output | if it is not held |
| --- | --- |
| `Claimed`, and the `Grant` to a home on another shard | The claim is lost, and the coin is spent twice. |
| The `Dead` or `Expired` that leads to a `Release` | The abort is lost, and the coin is spent twice. |
| The `Accepted` that leads to a `Settle` | The coin is gone, and no payment has spent it. |
| `accepted`, `expired` or `spent` to a client | The answer becomes false. The model treats a follower's `accepted` and the feed like the leader's. |

Holding those is enough. The writes `Settle` and `Release` need not wait, and may be lost.

## What remains

**Two voters that forget** can still spend a coin twice, unless they are two old disks and nobody vouches. The model finds that with two old disks and vouches,
with a reverted machine or a twin beside an old disk, and with three old disks. Usually an answer took the shortcut, and was forgotten before any mark covered it.
But a mark does not always help: a reverted leader can give the *second* answer by the shortcut, and so read no marks.

**Without the shortcut,** the model finds nothing in any of those cases, even if every replica rejoins with any one partner. Every batch then waits for the archive.

**The stalls stay** ([a restart](bug-restart-stall.md), [an empty disk and a restart](bug-empty-disk-and-restart.md)), while there is a shortcut. With one faulty node, the
rule makes it safe to rejoin with one partner and no vouch. With two old disks, that spends a coin twice where waiting for every voter does not. We tried asking for a partner that has
itself rejoined and reached its fence, and then also recording each such start in the archive. Both failed, the second only in a search of three terms.
So we can have the shortcut or the cure, and have found no way to have both.

**When a voter and every store are down together, the shard must wait,** and say `unavailable`. If it answers, the double spend of the outage is back.

## What the model leaves out

- It has fixed members, three voters, and at most three terms. It has no moves, splits, snapshots, five replicas, directory or `--accept-loss`. Two faults are searched in three terms only
  for two old disks. A variant that passed in two terms failed in three, so these bounds matter.
- An election, a recovery round, an append with its acknowledgement, and the reading of all marks are each one step. Rule 2's handover is the part that leans on this most.
- A later start always outranks an earlier one. Doubts, followers' marks, followers' commit indexes and the second rule of marks are absent. They only refuse more.
- The archive loses nothing, and a read sees every finished write.
- It checks safety, and only a few scripts check progress. When both sides of a fork have written marks, neither can finish a round, and an operator must choose.
- The second model has no timestamps, horizon, offers or second tickets.

## The price

None of this is measured.

- With every voter up, an answer waits for the slowest of three, and not the second. A payment across shards waits twice.
- With a voter down or slow, each batch waits for a write and a read in the archive, and each batch of reads for a read.
- **While the archive is down, a shard that lacks a voter, or has had an election other than a handover, answers nothing.** That weakens the guarantee that payments go on in an outage.
- Two stores give rounds no redundancy. Either all rounds use one named store, or they write to both and so need both. Only the first was modelled.
- The formats of marks, entries, checkpoints and messages change.

## Where each part goes

Build the first stage, in this order. Give each part a planted bug, named after its row above.

1. **The hash** (`multiraft`). Keep a running hash in `AppliedState::advance_to` (`replica/apply.rs`), and put it in checkpoints. A split seeds the new shard's from the source's.
   Keep the hashes of recent indexes, so that a leader can check a mark that lies behind it. Add the hash to `Mark` (`topology/src/marks.rs`), which `Replica::mark` must then take from the applied
   position. In `start_serving_if_elected` (`replica/serve.rs`), propose an entry with the incarnation, since `raft`'s own first entry is empty. A term's first round must cover it.
2. **The files** (`archive-rules/src/names.rs`, `archive/src/mirrors/marks.rs`). Name them by node and incarnation, and have a round list and read those of all members. It must fail if the named store
   does, which `Mirrors::read_marks` does not. `Marks::raise` keeps only the highest position, so do not merge different starts' marks.
3. **The round** (a new `replica/release.rs`). Give `Serving` a `released` index and the right to the shortcut. The shortcut is the least `RaftNode::matched` of the voters. Ask for a round when the applied index
   has been ahead of that for some milliseconds, and at the start of a term. Hand it out like `MultiRaft::take_mark_reads`, through `LaneOutput` and `lanes/thread.rs`, to `node/src/archive/marks.rs`,
   where one write can serve all of a node's groups. A mark beyond the leader's log means that it is deposed. One that contradicts it calls for `stop_for_fork` and an alarm.
   Leave the handover of rule 2 for last: without it, a planned handover only costs a round.
4. **Reads** (`Replica::serve`). Add a stage to `ReadBatch` between `Confirmed` and `answer_reads`. `raft` reports only a majority, so count the confirmations of every voter separately.
5. **The answers** (`Lane::poll_host`). Every reply and grant leaves through `Shard::take_replies` and `take_grants`. Queue them there with the applied index, and send them once that is released.
   This also catches the final answers that `Proposer::take_read` and `screen` give with no entry and no quorum. `Busy`, `Parked` and `Elsewhere` may pass. A deposed leader turns its queue into `Elsewhere`.
   Bound the queue, and stop proposing when it is full.
6. **The other ways out.** Send the released index to followers. `Lane::recall` and `Lane::spool_tail`, which serves the feed, must stop there, and so must `locating::locate`. Rows of history have serial numbers, so one count
   of released payments can bound them all. Uploads (`Shard::tick_spool`) and seals (`poll_seal`) must stop there too, since the feed and old statuses are read from them.
7. **Tests.** The expected failures in `sim/tests/old_starts` should then pass, but for reverted memory and the false line. Check `validator/src/health.rs` and the claims' time limits against the slower answers.

The second stage gives each round's file a new name that includes its hash, and adds hashes to the acknowledgements and confirmations in `Envelope`. Those need a hash of the appended log, and not only the applied one.

Four questions are open, and the model should be extended before they are answered in code: who "every voter" is during a move, and whose files a round reads after one; how a new shard's first round
meets a fork of its source; when a file of marks may be deleted; and how to check a mark that is older than the hashes that a leader keeps.
