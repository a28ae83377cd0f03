# Holding answers until every voter or the archive knows

Subject: Recovery before witnesses

- **Decision:** Hold the answer, and not the commit. A leader answers once every voter has the entry, or once it has written its mark to the archive and
  then read everybody's. A new leader makes one such round before it answers at all.
- **Status:** Built. [A review](held-answers-review.md) added the rules for two stores, moves, splits and old marks. The shortcut is [now taken only while the archive is out](../fixed-bugs/shortcut-forgotten.md), which changes the price below.
- **Key figure:** The model finds the double spend of five open bugs under today's rules, and none of them under this rule, in 21 million states.
  As first proposed, the rule closed only two of the five.
- **What lost:** Trusting a unanimous election; answering while a voter and the archive are both down; using either of two stores; rejoining with one partner and no vouch.

The bugs are [the last second](../fixed-bugs/last-second.md), [an outage of the archive](../fixed-bugs/old-disks-in-an-outage.md), [a vouched clone](../fixed-bugs/vouched-twin.md),
[reverted memory](../fixed-bugs/reverted-memory.md) and the false vouch that follows [a false `this replica is current`](../fixed-bugs/false-current.md). In each, a client
is told of an entry that two voters hold and no [mark](../retired/replication-without-witnesses.md#marks-when-a-majority-may-have-forgotten) covers.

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

The model (then `crates/testing/sim/tests/held_answers/main.rs`) has three voters, one coin and two rival payments. An image of a node is taken at any moment.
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

A second model (then `crates/testing/sim/tests/held_answers/outputs.rs`) lets three shards lose whatever they have not released, and asks which outputs must wait.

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

**The stalls stay** ([a restart](../fixed-bugs/restart-stall.md), [an empty disk and a restart](../fixed-bugs/empty-disk-and-restart.md)), while there is a shortcut. With one faulty node, the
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

- With every voter up, an answer waits for the slowest of three, and not the second, but for at most 50 ms and a round. A payment across shards waits twice.
- With a voter down or slow, each batch waits for a write and a read in every store, and each batch of reads for a read. A lane begins at most 100 such exchanges a second.
- After an election that lacked a voter, the first answer waits for two exchanges. Each step of a move waits for one.
- An exchange is several calls to a store in a row. With a zone dead, the independent checker found the promises kept at 25 ms a call, and not at 150 ms.
- **A shard that lacks a voter answers nothing [while any store is down](../fixed-bugs/voter-and-store-down.md).** So a second store makes that case more likely, and not less. The review shows that no rule can bear both faults.
  Nor can the voter be replaced until the store is back.
- **While every store is down, a shard answers nothing after [a voter's reboot](../fixed-bugs/one-reboot-in-an-outage.md),** even once every voter is back. So it was after [any restart](../fixed-bugs/restart-in-an-outage.md) and after [two elections in a row](../fixed-bugs/elections-in-an-outage.md), until the rule of inheritance was replaced. With a zone lost in an outage, the checker saw a claim last 33.7 s, and everything caught up 7 s after the archive returned.
- A node whose stores the panel has not confirmed can make no rounds.
- The formats of marks, entries, checkpoints and messages have changed.

## How it was built

[The documentation](../retired/replication-without-witnesses.md#holding-answers) describes the result. These choices were not in the model.

- **The handover of rule 2 counts no votes,** since `raft` stops counting at a majority. Each voter testifies (then `crates/core/multiraft/src/replica/inherit.rs`) to the new leader instead. That form was added to the model [afterwards](#review).
  We first tried to do without it, and to begin a handover or a split only just after a round. Then a slow archive delayed every handover, and eleven more attacks failed.
- **A change of voters begins only just after a round has passed.** An outage that begins within those 120 ms, or before the next round, still stops that shard.
- **The directory is not held.** It decides no payment, and the alarms and the repairs need it most when a node and the archive are both down. The archive's panel is also chosen from its view.
  Its last change can therefore still be lost with two disks that go back by less than a second.
- **No deadlock at a start.** Confirming a store needs a saved view and direct calls to the panel, and no leader. Elections need no round. So rounds wait for both, and neither waits for a round.
- **A leader that meets a mark which it lacks stops serving, but does not step down.** An election would raise its term above the true history's. It reads the marks again every second.
- **A new shard holds no first election until its source has released the split.** Any later leader is then proof of that release.
- **An idle leader that lacks a voter makes a round every second,** so that a twin is noticed before a client asks.

The simulator's reference ledger takes a payment when it is applied, so its storms cannot lose a committed entry or run two histories. They check instead that each release rests on every voter or on a mark in every store,
and that no client or upload hears of a payment sooner. The faults themselves are made at random on bare Raft groups, in `old_starts/releasing.rs`, and by the attack `last-second`.

## Changed tests

Each of these demanded an answer that the rule must withhold or delay. [A review](held-answers-tests.md) has since brought several back as known bugs, and made others stricter than this table says.

| test | it asserted | it now asserts |
| --- | --- | --- |
| `a_cluster_that_restarts_without_a_reboot_does_not_wait_for_its_archive_to_rejoin` | Payments after a restart of every node, with no store. | Every shard has a leader and a majority with no store, and takes the payments once the stores are back. |
| `remounted_stores_are_used_while_a_node_of_the_panel_is_dead` | A payment with a dead voter and no confirmed store. | The same payment, after the dead node is removed. |
| `two_nodes_of_three_drop_nothing_into_complete_copies_of_both_stores` | A payment after a restart, with no confirmed store. | The same, but the payment is made before the restart and waits in the spool. |
| The scenario `archive-outage` | Payments go on while a store is gone and nodes are killed. | They go on while the store is gone, and then while nodes are killed and the store takes marks but no payments. |
| The attacks `urgent-snapshot` and `restarted-sender` | 250 payments with a voter cut off and the archive down, only to fill the spool. | The same, but only uploads fail. |
| The attacks `dead-validator`, `forgotten-swap` and `twin-vouched-across-split` | Time limits with a voter missing, beside an archive that takes up to 3 s and that no payment used to wait for. | The same limits. Their rounds take no time, and their uploads are as slow as before. |
| The attack `revival-in-the-dark` | That its moves end before the planner undoes one, beside the same slow archive. | The same. Its rounds take no time. |
| `true_replicas_that_have_stopped_serve_again_after_a_restart` | The true replicas serve after a restart, although the revived side has answered too. | They first refuse, and serve once that loss is accepted. |

Two tests now fail, and are unchanged but for being marked as [a known bug](../fixed-bugs/claims-on-a-slow-archive.md). Some of their seeds draw an archive whose rounds take about a second.
A claim then lasted 10.6 s in `claims_end_when_a_node_dies_among_starved_ones` (seed 5), and 13.1 s in `claims_end_when_a_majority_includes_one_very_slow_follower` (seed 6). Leaving out a term's first read did not cure that.
Two new tests, whose names end in `a_sound_archive`, have the same seeds and limit, and rounds of at most 150 ms. They pass. But with rounds that take no time, seed 0 among starved nodes took 11.1 s, and we have not found why.

The ledger's tests also tell their shard that its entries are released, as its replica would.

## Review

An independent reviewer added the inherited shortcut to the model (then `crates/testing/sim/tests/held_answers/inherit.rs`), with votes that a twin may be given again. These searches ended with no wrong answer.

| rule | faults | also searched with | most states |
| --- | --- | --- | --- |
| The inherited shortcut | A vouched twin, an old disk with a vouch, two old disks, or a reverted machine | Three terms, delays, or two stores, one at a time. An old disk with a vouch also in three terms with two stores. | 49 million |
| The same, and a round after each new start | A vouched twin, an old disk with a vouch, or a reverted leader | A witness that crashes before its sync. The first two also in three terms. | 33 million |
| The same | A twin beside an old disk | Delays, or two stores. Never three terms. | 99 million |

The coin is spent twice without the release in the term before, without the comparison of logs, or, with a twin beside an old disk, if an heir ignores new starts. It also is if a witness crashes before it has synced the term,
unless its new start takes the shortcut away. The code relies on that. A new shard's first leader, moves and five voters are not in these searches.

They then read the code for anything that could get out unreleased: replies, grants, followers' statuses, the feed, look-ups, uploads, seals and the horizon, as well as splits, snapshots, restarts and `--accept-loss`. They found two faults.

- [A drop let a shard do without both a voter and a store.](../fixed-bugs/drop-with-one-store.md) That is fixed.
- The documents said that the marks bound what a majority can forget. They do not if [several machines are reverted with their memory](../fixed-bugs/shortcut-forgotten.md), which now has a test.

`audit` and the metrics show the applied state, which may be ahead of the released one. They did not examine what happens while nodes have different lists of stores.

A second independent reviewer looked only at progress. They fixed [needless handovers in an outage](../fixed-bugs/handovers-in-an-outage.md), [the stall after one election](../fixed-bugs/deposed-leader-in-an-outage.md),
[a leader that kept its shard without the archive](../fixed-bugs/leader-without-archive.md) and [a move among starved nodes](../fixed-bugs/starved-move.md). The waits in [the price](#the-price) stay, and so does
[the stop after twins with a store each](../fixed-bugs/twins-with-a-store-each.md). Each now has a test that is expected to fail.
