# A new shard that could not wait for its source shard

- **Decision:** A new shard's replica started uninitialized after waiting 2.5 s for the split, and three more rules were added to make that
  safe.
- **Status:** Superseded by [splits.md](../decisions/splits.md).
- **Key figure:** The attack `missed-split` went from failing 100 seeds of 100 to passing 1,000 of 1,000. Four more bugs in
  splits followed.
- **What lost:** Always starting the replica uninitialized, which is the design that later replaced this one.

## Background

**Superseded by [splits.md](../decisions/splits.md).** The timer, the wait for the new shard's majority, the exemption for fetches and the rule about heartbeats that
this entry describes are all gone. Its attacks remain.

Seed 14979 kept a claim for over 10 s although both of its shards had a majority. One was a new shard with three of its five
voters running. But one of the three had not applied the split, so it had no replica of the new shard, and messages for it waited
for the split. Only a leader of the source shard could bring that about, and the source shard was midway through a move and had
three voters of six. Promise 3 excuses no such wait.

## Options

| | |
| --- | --- |
| Count that voter as away, in the test | The promise speaks of the shards that a claim needs. The test was right. |
| Let a follower lend the source shard's checkpoint without a leader | Our first plan, and it would have passed the seed. But the nodes that the new shard can reach need not have a replica of the source shard any more. |
| Always start a new shard's replica uninitialized at its first message, and let the split fill it | It would do away with messages that wait. But an ordinary split would then race with a snapshot, since the new shard's leader takes an uninitialized replica to need one. |
| **Start it uninitialized once it is overdue** (f3ecf82) | A new shard that has had messages for 2.5 s, while its source shard here heard no leader, starts uninitialized and gets a snapshot of its own. |

Only the last was built. The 2.5 s cover two elections: applying a split takes no time, and a large shard's snapshot takes many seconds.

## Why it is safe

- **The node now holds a range twice,** in the new shard and in a source shard that is behind. A restart has always passed through that state. Rows of history are facts, and a shard
  ignores those that it has not counted up to. The source shard cannot serve before it has applied the split, and then drops the half that is already there (which was wrong: see below).
- **The uninitialized new shard need not always rejoin.** If the source shard has applied every entry that an earlier start could have known of, the split is later than all of them, and
  no earlier start had the new shard. That is the rule for an ordinary split, without knowing the split's index. Otherwise it asks every voter, like any other replica.

## How we know

Seed 14979 goes through the same storm, and the new shard has a leader 7.2 s sooner. The attack `missed-split` failed in 100 seeds of 100 before, and passes 1,000 of 1,000.
20,000 random seeds passed too.

## One lost disk could destroy a new shard

Those seeds were not enough. An independent check found two ways in which the loss of one disk, just after a split, took the new shard's only copy. No answer was wrong,
since the shard then refused for ever, but accepted payments were gone.

- **We had just made the first.** A voter had stored the split, restarted, and started the new shard uninitialized. When it applied the split after all, it dropped the state, because
  the new shard "was already here". We had seen that the split could fill an uninitialized replica, and left it out as a mere saving of time. Now it does, and the term and vote stay.
- **The second was old** (seed 607470, one of 222,000). Both followers got past the split by snapshots of the source shard, so neither ever had the new shard. The source shard's log was kept only
  until the new shard had a checkpoint *on that node*. Now it is kept until the new shard has also committed an entry, which shows that a majority holds it. The other way, to have a
  follower refuse such a snapshot, would leave it waiting for a new shard that may have removed it.

Both are fixed in 3af94c1. The attacks `discarded-birth` and `only-child` failed in 16 and 48 seeds of 100 before it. The price is that a source shard neither cuts its log nor
gains a member while its new shard has no majority.

**That fix could deadlock,** as the next check found. A lane fetches two snapshots at a time. Two pinned source shards could take both places, and wait there for new shards that needed
a place themselves. A pinned replica now neither starts a fetch nor counts as one (6e3daf3). The attack `pinned-fetches` failed in 9 seeds of 100 before.

**And in a second way** (seed 2078166, one of 221,000). A new shard split again before its first checkpoint, and so could make none. Its only live follower had refused entries while
uninitialized, and was then initialized. But the leader went on waiting for a snapshot to send it. A leader now goes by the commit index in a heartbeat's reply (4b0d03b). There is no attack for this.

**What is left.** A node that has restarted and not caught up since must hear from every voter of the new shard, or be vouched for. So must one whose source shard leapt over the split by a snapshot.
