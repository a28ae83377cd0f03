# A split that waits only for the local disk

Subject: Replication, splits and moves

- **Decision:** A new shard's replica always starts uninitialized, and the split fills it. The split stays open in the source shard's log until the new shard has committed an
  entry, and a checkpoint names it, so that a follower applies it before it installs a snapshot.
- **Status:** In use. It supersedes [overdue-children.md](../retired/overdue-children.md).
- **Key figure:** The attack `leapt-child` failed in 100 seeds of 100, and now in none.
- **What lost:** Four rules, each of which had been added to fix the one before.

## The problem

| rule | added because | what it broke |
| --- | --- | --- |
| Hold a new shard's messages, and start it uninitialized after 2.5 s (f3ecf82) | A new shard waited for its source shard's majority. | An uninitialized new shard dropped its own state when the split came. |
| Pin the source shard until the new shard has committed an entry (3af94c1) | A snapshot of the source shard could replace the new shard's state on a majority. | A pin now waited for other nodes. |
| Exempt pinned source shards from the limit on fetches (6e3daf3) | Two of them could take both places, and wait for new shards that needed one. | |
| `skip_committed`: believe the commit index in a heartbeat's reply (4b0d03b) | A pinned leader waited for a snapshot that it could not make. | |

The last two have one cause: a local resource, the source shard's log, was held until something happened on other nodes.

And a stall remained. A follower that got past a split by a snapshot of the source shard never saw the split's entry, so it could not tell that the shard had only just been created.
It waited to hear from every voter of the new shard, as after a restart. If one disk was lost meanwhile, the new shard had no leader until an operator vouched, although
no process had restarted.

## Options

| | |
| --- | --- |
| Add a fifth rule for that follower | It would end the stall, and leave the pin that waits for other nodes. Not built on its own. |
| Have a follower refuse a snapshot from beyond a split | It could wait for a new shard that has removed it. Not built. |
| **Keep the split open in the log, and name it in checkpoints** | Chosen. |

The pin protected one thing: a follower that has stored `Split` must not discard it before a majority holds the new shard. Now the snapshot tells the follower that
the entry is committed, and the follower applies it first. So the leader may cut its log at once, and a pin lasts only until the new shard's first local checkpoint.
Only one split is open at a time, and the members stay as they are meanwhile, so a checkpoint has at most one to name, and those who stored it are still members.

For the stall, a node notes each shard's range once it has applied all that an earlier start could have known. A shard that begins inside such a range was
split off during this start, and has no promise to forget. That one test replaces two, and does not care how the node got past the split.

We deleted the timer, the queue of early messages, the remote half of the pin, the exemption, `skip_committed`, and splits that were void when applied. The crate did not
shrink: it has about 70 lines more, with the subject now in one file, `replica/split.rs`. The price is one more entry for each split, and a source shard that is not repaired
while its split is open.

**One job of `skip_committed` had to be kept.** An uninitialized new shard refuses entries, so its leader prepares a snapshot. A new shard that is filled now acknowledges its first
position, as it would after installing one. If that message is lost, the leader's offer of a snapshot draws the same answer.

## How we know

Seeds 0 to 99 of each attack (`tollgate-sim --attack NAME --seeds 0..100`). All of them pass now, as do the older attacks and random seeds 0 to 2,999.

| attack | without | failures |
| --- | --- | --- |
| `leapt-child` | the new design | 100 |
| `only-child` | applying the open split before a snapshot | 48 |
| `late-birth` | the acknowledgement from a filled new shard | 100 |
| `slow-checkpoint` | abandoning a checkpoint for a snapshot | 37 |
| `slow-log` | one Abort for a ticket, and one Settle for a coin | 100 |

The second and third fixes were taken out together, in one build. The other three were measured on the code from before all of them.

## Two seeds that we had left failing

Neither had to do with splits. Both fail at e2d949f, and pass there with just these two fixes. A seed's number means nothing once the simulator's mix changes,
so each has an attack.

- **3148029** (`slow-checkpoint`). A shard needed a follower for its majority, and the follower needed a snapshot. It first finished a checkpoint of its own, which was
  paced slowly because nobody seemed to wait for it. An offer of a snapshot now abandons that checkpoint.
- **803460** (`slow-log`). We had called this "slow, not stuck", and blamed the mix. But when a log was slow, claims grew old enough for the resolver, which sent the home
  one Abort for each coin, and then settled coins that the validator had just settled. So a slow log was given more to do. A ticket now gets one Abort, and a leader drops
  a Settle that is queued or done. The seed's last step takes 26.5 s of its 30 s, so it is still a slow run.

## Why our own tests missed these

- **The simulator's operator vouches.** In a random run, it vouches for any current disk whose replica waits for a lost node. So it could not tell a wait that safety needs from one that it
  does not. `leapt-child` restarts nothing and vouches for nobody.
- **We had written the stall down as a limitation,** in the guarantees and at the end of the older entry, and so no test called it a failure.
- **Each rule was tested against the case that had prompted it.** The next failure took a review or about 200,000 seeds to find, and we fixed that instance too, without asking why
  the pin kept coming up.
- **No test counted the writes that a payment costs when a log is slow.** The extra ones changed no answer.

## In detail: slow and restarted nodes in a split

| a node | so |
| --- | --- |
| Gets a message of the new shard before it has applied `Split` | It creates an **uninitialized** replica, which the split initializes. Failing that, it fetches a snapshot. |
| Is offered a snapshot that names an open split | It first applies `Split`, if it has stored that. |
| Crashes before the new shard has a checkpoint | It rebuilds that from the source's log. So until then the source is **pinned**: it keeps its checkpoint and its log. |
| Has restarted since `Split` named its start | It asks its partners in the new shard first. The named start takes part at once. |

## In detail: a map with a later term

If a map names a later term than the leader's, as after old disks, the leader moves beyond it.

## In detail: the two entries of a split

1. **`Split`** hands over the upper range, with its coins and claims. The new shard takes the roster that is in force there, and its first seal creates its marks. Its replica on the leader's node stands for election at once.
2. **`CloseSplit`** follows once the new shard has committed an entry, which proves that a majority holds its state. Any replica that sees this tells the leader.
