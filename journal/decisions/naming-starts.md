# Three more twin bugs, and the end of inheritance

Subject: Recovery before witnesses

- **Decision:** The log entry that makes a replica a member names the one start that may skip rejoining, in a split as in a move. A new shard inherits
  no generations. A vouch needs a majority to answer. A data directory is bound to its machine and path.
- **Status:** In use since 10f0527.
- **Key figure:** The model finds each of seven twin bugs when it is planted, and none in 5.7 million states of the present rules.
- **What lost:** One more condition on inheritance; deleting the crash vector; refusing to start on a copy; running the real Raft in the model.

## The fifth bug

[The first four](twins.md) had each been fixed by a further condition. A review then found a fifth, and spent a coin twice on real nodes. B sees a shard
split off, and hangs. The shard is repaired away, and later given to B's stand-in as a new member. B wakes, takes that replica for the one that it
saw split off, and votes without rejoining. We first added another condition (56e3ffc). The test on real nodes (752dd66) has the second spend accepted
on 3d41e86, and takes about 40 s.

Random runs had missed all five, since they waited for a wrong answer. Every run now checks the rule itself at each Raft message: once a later start
of a replica has counted, an earlier one never does. The checker orders starts by when they really rejoined, and not by their generations. Replicas
assert as much of the rule as they can see, which is that the start behind a voter's messages never falls.

The check excuses two receivers, with which no later start has to register: one that has been removed from the group, and one that is itself a replaced twin.
It also excuses late messages from a process that had ended before its successor began.
A third excuse came later, with [an eighth bug](../fixed-bugs/before-f27bd9e.md#two-twins-in-one-group-of-five), which needs two twins and so has [a model of its own](#two-twins-of-five).

The check was wrong once (seed 2935 of `--twins`, at 690f075). A voter came back on a disk from before a member's removal. Its partners had dropped that member from
their tables, so it never heard of the stand-in. The first process then woke, as the leader of term 4, and wrote to this voter in term 7. Raft discarded the
message, but the check had counted it. It now ignores messages of an earlier term. In this case it is the term and the fence that keep the twin out, and not the
table: the voter can neither campaign nor vote for a log that lacks the removal. The model had missed the case, because it never dropped a removed member. It now does,
and *assumes* that the fence holds there.

## The sixth and seventh

Both came from listing what a model would have to include, before it ran. Both need a vouch that is **true** when it is given, and has ended
before the node hangs. Each attack fails in 50 seeds of 50 at d32d2ff. With the new check switched off they still do, by a wrong answer or diverging replicas.

- **`twin-vouched-across-split`.** The leader has committed a split, and the follower does not know yet. B restarts and is vouched for, so it hears only
  the follower, and concludes that any split comes after its start. It thus holds a right to skip the new shard's rejoin under a generation that the new
  shard has never seen. Its stand-in registers a lower one there. B wakes, and outranks it.
- **`twin-vouched-alone`.** B is vouched for while nobody hears it. So it has joined under a generation that nobody knows, and later outranks its stand-in.
  This needs no split. The fix is that a vouch excuses only a minority, which costs nothing, since a replica without a majority cannot serve anyway.

Our wrong guess was that a vouch mattered to twins only if it was for the stand-in, or was still in force.

## Removing the cause

Bugs three to six share a cause. A node *inferred* that a shard was new from its source's range, and carried a generation from one group into another.
New members of a move had never had a bug of their own, because there the log *says* which start is new.

| option | verdict |
| --- | --- |
| One more condition: no inference after a vouch | It would have been the fourth on one mechanism. |
| Every replica of a new shard rejoins | Simplest, but a split while one node is down would stall the new shard until an operator came. |
| `Split` names a start of each member, as `AddLearner` does | Chosen. `multiraft` lost 134 lines and gained 49. |

Gone are the noted ranges, the record of other starts, the generation counter that a lane's groups shared, the inherited table, and the case of a process
meeting its own higher generation. The price is small. A woken twin is no longer refused in a shard that was split off while it hung. It rejoins there properly, and
may so make its stand-in exit too.

## Binding a directory to its machine

We had resolved that one more bug would end our trust in ordering alone. A data directory now records its machine's ID and its path, and a copy that is
opened elsewhere joins as a new node. The price is a snapshot of every shard for each stand-in, and `tollgate node move-disk` for a disk that really moves.

- **The path counts too,** or a copy on the same machine would be a twin. The inode does not, so putting a backup back in place is still a rollback, which
  rejoining handles. The hardware's UUID would tell clones apart better, but only root can read it.
- **The copy is set aside only once the join has succeeded.** If every machine's ID changes at once, no directory answers, and all the data stays.
- **A new risk:** if two disks of one shard move at once while the directory is up, both nodes join afresh and the shard stalls. We did that to six real
  nodes. Putting the data back as the runbook says ended the stall, and the audit passed. The directory [now refuses the second join](../fixed-bugs/before-f27bd9e.md#found-by-attacking-the-second-reviews-fixes).
- **Refusing to start** would be more cautious still, but a stand-in that a supervisor starts would then wait for a person.

We meant to delete the crash vector in exchange, and did not. Binding cannot see a clone that keeps its machine's ID. Nor can it see a copy of a founder's folder from
before its first start, which is just what the review's script used. Without the vector either gives the first bug back. A peer's table is also how a node
learns that its disk is old (then `crates/core/multiraft/src/vouch.rs`).

## The model

`cargo test --release -p tollgate-sim --test rejoin -- --nocapture` runs it. Both processes of one node run at all times, so a hang is just one of their
schedules. It restates the rules and does not run them, since the real Raft can be neither copied nor hashed. The old rules are in it only so that the old bugs can be planted.

| search | states |
| --- | --- |
| A split and two moves in all 15 orders, with or without a true vouch | 5,657,764 |
| A split, with a partner rolled back | 345,990 |
| The 15 orders, with a copy of any age (`--ignored`) | 4,835,219 |
| A split and one move, with a partner rolled back (`--ignored`; ten minutes of processor time in all) | 27,658,824 |

The four bugs of inheritance are searched for after a few fixed, harmless steps. From the very beginning `TrustUnsplit` took 5.6 million states, and
we stopped the search for `AdoptOwnGeneration` after about two minutes. Each trace is replayed without its bug, and must then be harmless.

It raised two false alarms. In one, a partner was rolled back after a move that only it and the stand-in had stored, which is two old disks of three.
In the other, the model kept answers by node, where the code keeps them by replica. Our first version also never ended, since two rejoining twins can outbid each other for ever.

### What it leaves out, and what that could hide

| left out | why we think it safe, or what covers it |
| --- | --- |
| Terms, payments, fences and entries that are never committed | The rule is only that a replaced start does not count. That the later start then knows enough is checked by the simulator alone. |
| Late messages: an envelope arrives at once or never | A late one has an older table, and is judged by the same comparison. Learning of a commit is a free step, since a late heartbeat caused the third bug. |
| The learner and joint steps: a move is one entry that needs both majorities | A rejoining replica asks the members before and after a stored entry. Undone and retargeted moves, and drops, meet twins only in the simulator. **We trust this row least.** |
| Syncs: a table is saved at once | The code holds answers until the sync. A mistake there would show only in the simulator's power cuts. |
| Five replicas, a third process, twins of two nodes, a second split | A second split is like the first now that nothing is inherited. Two twins of five are modelled below. Nothing covers a third process. |
| Generations above two | Only their order matters, but a longer duel is not searched. |
| The source shard after the split | It can only create the new replica, which the model lets any member do at any time. |
| A vouch that is still in force when the stand-in runs | It is outside the guarantees. News of the stand-in voids the vouch, [now also if its generation is lower](doubts.md). Only the attacks `vouched-twin` and `twin-vouched-alone` cover that. |
| A machine that is reverted with its memory | It is the same start twice, which no table can tell apart. The guarantees now say so. |

### Two twins of five

With two twins a replaced start *can* count, at the other replaced process, so the first model's rule does not apply. A second model (then `crates/testing/sim/tests/rejoin/two_twins.rs`) checks the quorums instead:
a term has one leader, and a deposed leader confirms no read. It has one election with up to two candidates, and no logs, moves or duels. It finds no fault in 2,900,178 states, or in 17,473,299 if votes may arrive
late (`--ignored`). It finds one as soon as a twin's vote is kept, a twin's confirmation is kept, or a rejoining replica does not abstain.
