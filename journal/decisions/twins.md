# Two starts of one node

Subject: Replication, splits and moves

- **Decision:** Each group orders the starts of its members with a crash vector, kept on disk and sent in every message. A vouch
  names the process that it is for. Neither a vouch nor a node's own alarms need the directory.
- **Status:** In use since aef098a, now as the second defence. [A later entry](naming-starts.md) has three more bugs, and removes what this one says a
  new shard inherits, with the planted bugs `trust-unsplit` and `adopt-own-generation`.
- **Key figure:** Each of five twin attacks gives a wrong answer in 50 seeds of 50 with the rule taken out, and in none with it.
- **What lost:** Ordering starts by a clock, a counter on disk or the directory; remembering old starts only in memory. These were argued, not built.

## What was wrong

A hostile reading of the code found three faults, and showed each.

1. **A double spend, with nobody vouching.** Node B hangs. An operator starts a stand-in from B's backup, which rejoins properly and
   acknowledges a payment together with A. Then the first B wakes. It had rejoined long ago, so it votes at once, and with C, who missed
   the payment, it is a majority. We took whichever start answered a fresh challenge for the latest. That proves only that it is alive.
2. **A vouch outlived its start.** The directory's leader gave it to whichever process reported as that node within five minutes, even
   one that had since been started on an old disk.
3. **Nothing said why a small cluster stood still.** Alarms came only from the directory, and with three nodes the restart that stalls
   the shards stalls the directory too. So `rejoin_stalled` could not show in just the case that it was written for.

## Why our tests missed them

The simulator had one slot for each server's process, and a start required that slot to be empty. The fault scenarios kill a node before
they restore its disk. So both had the protocol's unstated assumption built in, and no number of seeds could have broken it. The simulated
operator vouched straight into the running process, and never through the command that real operators use. A unit test of that command replayed
it only *after* its time was up. For the third fault we had a test, but it asked only that the error name the missing node.

## Ordering starts

| option | why not |
| --- | --- |
| The time of the start | No promise may rest on a clock. |
| A counter on the node's disk | The stand-in's disk is a copy, so its counter may be behind or equal. |
| A number from the directory | Shards could not restart without it, and its own members need ordering too. |
| Never return to a start that we have left, in memory | A partner that restarts forgets it, and a new member never knew (`twin-after-blackout`, `twin-among-strangers`). It may also meet the two in the wrong order (`twin-after-rollback`). |

A start already has to hear from every other voter, so we let it register a generation with them in the same round. That is the crash vector of
Michael et al. (2017); `crates/core/multiraft/src/starts.rs` has the rules. It costs 24 bytes a member in each message between replicas, which is 76
bytes with three, and a sync before each request and response of a rejoin. It adds no sync or round trip to a payment.

A replica that hears, while it rejoins, of a start that its disk does not know also drops any vouch. The operator cannot have known what that
start promised (`vouched-twin`).

## What went wrong on the way

- **Healthy nodes exited,** in 3 of the first 3,000 random runs. A new shard inherited its source shard's whole table. A lagging source shard had already heard of a member
  added after the split, and the new shard later gave the same replica ID to a new replica on the same node. It now inherits only its own members. The
  simulator found this because it fails any run in which a node whose disk was never copied is superseded.
- **A stand-in was never answered,** in the test with real processes. A partner that had only just dialled the hung process preferred that link to the
  stand-in's. When it fell silent, the partner dialled the old address for ever, while reading the stand-in's requests on the
  other link. A node that has no link to write to now takes one on which it hears messages (f1dd1ad).

## Three more double spends, found by a second reading

All were in the first version of the crash vector. Before their fixes the attacks failed in 50, 50 and 31 seeds of 50, and afterwards in none. The random runs had
found none of them, since each needs a hung process to wake while it can reach only the one peer that is behind.

- **A replica dropped a member from its table too early** (`twin-after-removal`). It did so on *hearing* of the removal, from the directory. But its Raft
  counts that member's votes until it has *applied* the removal, so it was elected with the vote of the superseded process. The table now follows the applied membership.
- **A superseded process skipped the rejoin of a new shard** (`twin-after-split`). It began to rejoin a shard that had been split off while it hung, and so took a
  generation above its replacement's. A late heartbeat then completed its catching up in the source shard, whose range seemed to prove that the new shard
  had no earlier start. A range now proves nothing once any shard inside it has named a later start. Checking only that one shard's own generation would have left
  the same hole in the shards split off from it.
- **A superseded process took over its own later generation** (`twin-half-rejoined`). It had hung after rejoining a new shard but not its source, and on waking
  outranked its replacement in the source. A peer that was rolled back applied the split again, and so copied that generation into the new shard. A replica that has
  rejoined now exits when it meets a higher generation, even its own process's. The price is that a node on a restored disk may, rarely, have to be started again.

## Vouching, and status

The node that gets `tollgate vouch` asks the target which incarnation is running, and then vouches for that one by name. A late copy of
the message means nothing to a later start. The directory's table of vouches is gone, and the command says which nodes took it.

Each node lists what its own replicas wait for at `/v1/node/alarms`. When the directory is silent, `status` asks all its endpoints, and the
console asks its own node. We did not have one node gather them from all the others: during an outage that would be one more thing that waits.

A later check found two more ways to a false vouch. Word of a twin voided the vouch only in the lane that heard it; the lanes now share a counter
of such sightings, since a message between them could be late. And a replica's creation and its first vote could share one write. If that was cut off as
torn, the node did not know that it had a group to catch up in (`torn-creation`). The first promise now waits for a second write, which costs a split
one more sync. Waiting for the directory to list the node's groups was the other option, and its list can be late.

## Teaching the random mix

The three fixes above can now be taken out (`forget-heard-removal`, `trust-unsplit`, `adopt-own-generation`), and their scripted attacks then fail in
10, 10 and 4 seeds of 10. A new random fault wakes a twin when it can reach only a peer that is behind, with a move or a split in between, and
`tollgate-sim --twins` draws mostly that fault. **It has found none of the three,** in about 300 seeds each, although twins woke that way nearly twice
a run. Nor has it found a fourth. It did show that an order to move a replica which had already left added a fourth voter for good. The planner
gives no such order, and a leader now ignores one.

## What remains

- A stand-in that is *vouched for* has not registered with the silent voter, who would still accept the first process. The vouch rule forbids
  vouching for a copied disk for that reason too.
- A process that hung while it was still rejoining some groups can supersede its stand-in in those, so that both exit.

## In detail: ordering starts

Where that misses, the group [orders the starts](../../crates/core/multiraft/src/replica/supersede.rs) of each member. A start takes a **generation** above any that its partners report, and they refuse lower ones.
A process that later hears of a higher one exits with status 3. But it outranks a start that it [knows to be earlier](../../crates/core/multiraft/src/io/standing.rs). While some voter has yet to answer it, it also outranks any other once, since that one may have ended long ago.
