# A review of held answers, and a cure for the stall after one restart

Subject: Recovery before witnesses

- **Decision:** The core of [the rule](held-answers.md) stands. It needs additions for two stores, moves, splits and old marks, which are below. One restart with a voter down
  can be cured: a leader that hears of a voter's new start needs a round over a new entry before it takes the shortcut again.
- **Status:** Argued and modelled by an independent reviewer. The cure was tried and not kept, since it [adds a double spend](../fixed-bugs/restart-stall.md#why-every-cure-adds-a-double-spend).
- **Key figure:** With the cure, the model finds no wrong answer with two old disks. Nor does it with a twin beside an old disk, where the rule alone spends a coin twice.
- **What lost:** One named store; the handover; four weaker forms of the cure; any cure for two restarts with the third voter down, which is impossible.

A voter **forgets** if its disk is old, its machine is reverted, or it has a twin. Otherwise it is **sound**. The tests are in
`reviewed.rs` (then `crates/testing/sim/tests/held_answers/reviewed.rs`) and `moves.rs` (then `crates/testing/sim/tests/held_answers/moves.rs`).

## Why the rule is safe

Suppose that one voter of three forgets. Of any two released logs, one is a prefix of the other:

1. **Both were released by rounds.** The round that read last saw the other's mark.
2. **The one of the lower term took the shortcut.** The other's leader was elected by a sound voter, which had acknowledged the entry before it voted.
3. **The one of the higher term took the shortcut.** Its leader made a round first. If that read after the other's write, it has the other's entry. If not, the other's round saw a mark of a higher term, and failed.
4. **They have one term.** Two leaders differ from their first entries, so only one passes a round. One leader that is reverted is caught by the hashes in acknowledgements.

With five replicas nothing changes. The shortcut needs all five, any majority has a sound voter if two forget, and the same four cases apply. That is not modelled.

## Where the first model made one step of several

| step | finding |
| --- | --- |
| Reading the marks | A file that is there throughout is enough, since only marks from before the read began matter. But **a listing is not atomic.** If a writer creates a file and deletes the last, a listing can miss both. See [deleting](#deleting-a-file-of-marks). |
| An append and its acknowledgement | The model can now delay an acknowledgement. The rule holds. One form of the cure fails only then. |
| An election | A candidate that learns late of its votes is like a leader that is idle, which the model has. It lacked a leader that steps down within its term. It now has one, and the rule holds. |
| The handover | It is safe only if all three really vote, and `raft` stops counting at two. It would spare a round only in an outage, so it is better to start no handover then. |
| The released index | Followers were not told it. Twins can lead one term, so it must travel with its hash. It must also go if the log is replaced: a search in three terms found a double spend when the index outlived its entries. |
| Progress | The loser of a fork has written its mark by the time that it fails, and that mark stops the winner too. Skipping [old marks](#old-marks) ends this when the loser has the lower term. Reading before a term's first write, and marking only released positions between rounds, make the rest rare. |

## Two stores

**A round succeeds if it has passed in every store, or in any one while every voter has acknowledged its mark.** A held read may use any one store.
So a store that is lost or hangs stops nothing by itself, even through elections, and no entry needs to say which stores count.

A round in every store meets every other round. Of two rounds in different stores, the one of the lower term is on every voter, and case 2 above applies.
Within one term, the model found that one more rule is needed against reverted memory: **a follower lets no leader overwrite an entry of that leader's own term.**
Without it, a reverted voter wins the term again, and overwrites what every voter had. A store that has been replaced by an empty one must not count as the one store until it has the other's marks.

**No rule can bear the failure of any voter together with either store.** It would let A and B answer with the first store, and B and C with the second. Those sets share only B. If B forgets in between,
the second set sees just what it would if A and the first store had failed at the start.

## Old marks

**A mark at or below the position that a log has released needs no check.** Positions compare by term first. Such a mark is either in the log or conflicts with its released part,
and then it can never be released itself. So a replica keeps hashes from its released position on, and a leader bounds how far it runs ahead of that.

**`--accept-loss`** uses the same rule. The replica takes a term above that of the marks that it lacks, and the next leader treats them as old. Once that leader has released an entry, they are old to everybody.
A holder of the lost history then meets a higher mark that it lacks, and answers nothing. No file is deleted.

### Deleting a file of marks

A file may go once each of its marks is in another durable file, or is at or below a released position in one. Its name must never be used for other contents, or a twin could write it between the check and the deletion.
The file that covers it must have a higher name, and a listing must be in the order of names or be one call. A reader lists again if a file that it listed has gone. The last file of a removed node stays.

## Moves

- **Every voter** means those of the applied membership, and of both halves if it is joint. A learner is not one.
- **A change of members is proposed only after a round has covered the one before.** The shortcut does not do for this, since it leaves no mark.
- **A round reads the files of all members, the learner too, and of the node that the last change removed.** That last is needed only until a round has covered the change.
- **A change of voters suspends the shortcut until a round covers it.** After a voter is dropped with no successor, the round must cover one more entry, which tells its holders that the change is committed.
  Otherwise the dropped voter and one old disk could elect a leader under the old membership.

After a fork, each history makes its first round at most one change beyond their last common membership. So a member of that membership writes it, and it reads the files of all of them. The two rounds therefore meet.
`moves.rs` checks this with two histories that commit whatever they like, and finds that they miss each other without the wait, the learner or the removed node. It has no shortcut and one store.

## Splits

A round of the new shard reads only its own marks, and so cannot meet a fork of the source that lacks the split. **The new shard must do nothing until the source has released `Split`.**
So a replica whose log ends where the shard began campaigns only if the source's replica on its node has released that entry. Any leader then proves the release, and every released history of the source has the split.
A move or a split that began in an outage would stop its shard, so each should wait for a fresh round. Splits are not modelled.

## The cure

1. **When a leader hears that a voter's start has changed, it appends an empty entry, and takes no shortcut until a round has covered that entry.** Nor does one store count for a round until every voter has that entry.
2. **A replica may rejoin with the answers of a majority, itself included, if one of them is from a settled voter:** one that has rejoined and reached its fence. That voter's whole log counts towards the fence.

This ends [the stall after one restart](../fixed-bugs/restart-stall.md), and that after [an empty disk and a restart](../fixed-bugs/empty-disk-and-restart.md).

**Why it is safe.** With one voter that forgets, the four cases above trust no rejoin. With more, take an entry that the starts *a*, *b* and *c* acknowledged, and that took the shortcut. Before that, a mark covered
an entry that the leader appended when it knew of all three. Any rival must have that entry to pass its own round. Earlier starts do not have it, and whoever has it knows of the three, and refuses earlier starts.
That leaves later starts. The first of those to rejoin was answered by one of the three. If that one had the entry, the new start is fenced at it. If it acknowledged the entry afterwards, the envelope named the new start,
and the leader lost the shortcut. So every later start that is settled has the entry. This fails only if a machine is reverted with its memory, or if all three voters forget and rejoin with each other.

| form of the cure | what goes wrong |
| --- | --- |
| Any round after the change | With two old disks, an acknowledgement of the earlier start arrives after the round, for an entry that the mark did not cover. |
| A round over all that the leader has appended | With a twin beside an old disk, the first twin still has all that the mark covers, and passes its own round. |
| One store counts whenever every voter has the mark | With two old disks, one of those acknowledgements is from a start that has since been replaced. |
| No round if the new start heard from every voter | With two old disks, the first rejoins without the second, which leads a rival history. Then the second goes back, and hears from everybody. Asking that every voter had known of all the starts mends that, but cannot cover a twin, as the third proof below shows. |

**The price.** Each restart costs a round, so a shard whose follower restarts while every store is down waits for a store. And one old disk can now make a fork with no vouch, of entries that were committed and never released.

### What cannot be had

Each proof gives two histories that look the same to all who take part. The shard must serve in both or wait in both. The first two hold for any rule that answers while the archive is down.

1. **Two restarts with the third voter down.** The archive fails at time T, and all three accept a payment. B and C go back to T, A falls silent, and the archive returns. That looks like a power cut at T after which A stays off.
   So `two_of_three_serve_after_a_power_cut` can pass only if two old disks may spend a coin twice, which they now cannot.
2. **Two voters that forget and are trusted.** In the same history, let B and C be reverted with their memory, or be vouched for. That looks like a crash of A at T, which the shard must survive.
   With the cure, the same goes for one reverted machine beside an old disk, which looks like that crash and one restart. The rule alone gives wrong answers with those two faults as well, but in fewer orders of events.
   Three old disks look like a power cut. Only giving up the shortcut closes these.
3. **A restart in an outage, beside the cure.** The archive fails at T, B hangs, and its stand-in rejoins. Suppose that the three may now answer. Then A goes back to T, C falls silent, B wakes and the archive returns.
   To A and B that looks like a crash of C at T and a restart of A, in which the cure serves.

### A plan for the code

1. **The entry** (`replica/supersede.rs`, `replica/release.rs`). Where a serving leader's table of starts rises for a voter, and in `Replica::forget`, require a round beyond `last_index` for the shortcut, for reads as well. A round in one store waits until every voter has that entry.
   Propose an empty entry as soon as no change of members is pending. The table must be on a follower's disk before that entry is. This step is useful alone.
2. **Forks that were never released** (`replica/fork.rs`). A replica that is contradicted only above its released position, by a leader that has released a higher one, must drop its state and fetch a snapshot. Now it would stop and wait for an operator.
   The simulator's checks of committed entries must compare released ones.
3. **What acts on a commit.** Reports to the directory, the deletion of a removed replica, and the new shard of a split must wait for the release. Or let the cure apply only while no answer shows a move or a split.
4. **The rejoin** (`Replica::can_do_without`). Accept a majority with one settled voter other than this one, unless this replica is in doubt. It already reads the marks in that case, and counts a settled voter's tail.
   The directory must keep the present rule until its answers are held too.
5. **Tests.** `two_of_three_serve_after_one_has_restarted` and `a_shard_serves_after_one_empty_disk_and_one_restart` should pass. Plant a bug for each row of the table above, and run the fuzzer with a dead voter and no vouch.

## What was searched

Each of these was searched to the end with no wrong answer, in two terms unless it says otherwise. The tests that always run have the smaller ones, and an ignored test has most of the rest.

| rule | faults | most states |
| --- | --- | --- |
| Old marks with delays, and two stores without | The six cases of the open bugs: two old disks, a twin or an old disk with a vouch, and a reverted machine. | 6 million |
| Two stores | A twin with a vouch, and delays. An old disk with a vouch, in three terms. | 40 million |
| The cure | Two old disks: in three terms, or with delays, or with a restart, or with two stores. | 44 million |
| The cure | A twin beside an old disk. A reverted machine. | 5 million |

The search of the cure with a twin, an old disk and delays did not finish in 13 minutes, and had found nothing.

A later start always outranks an earlier one in the model. Under the cure, two starts that rejoined with different partners may rank the other way, and the later one then exits and must be started again.
The directory is not modelled, nor are snapshots, and no search combines moves with the shortcut or with two stores.
