# A node that knows better than its operator

Subject: Recovery before witnesses

- **Decision:** A node counts its doubts about its own disk, on that disk. A vouch covers only the replicas that have caught up since the
  last doubt. A write that is torn without a reboot is no doubt.
- **Status:** In use, since storage format 11.
- **Key figure:** With an operator who knows only what the runbook gives, 180 simulated runs of 1,200 end their storm with a group that
  waits for the last resort.
- **What lost:** One mark for the whole node, a mark in the saved state of each replica, and excusing the runs that wait.

## The problem

A review replaced a node's disk by a copy of its founding folder. A peer told the node of a start that the disk did not know, and the node
raised its generation, as designed. That voided the vouches given *so far*. The next vouch was taken, and a coin was spent twice. After
a restart not even a trace was left, since the raised generation hides the evidence.

The same review found the opposite fault. After a plain `kill -9`, a torn write made a node refuse a vouch that would have been right.
Neither the simulator nor `zone-loss` showed what that costs, because both removed the mark when they knew it to be harmless.

## One mechanism for both

Only the last option was built (07029b9). The others were ruled out by argument.

| option | why not |
| --- | --- |
| Reuse `torn/`: one mark, cleared when every replica has caught up | An old disk may lack a replica altogether, so "every replica" is not known. One stalled shard also keeps the mark for all, and the runbook had the operator move a folder out and back. |
| A flag in the saved state of the replica that was told | The news is about the whole disk. Other lanes, and replicas that are created later, would not have it. |
| **A count for the disk, and in each replica the count that it has cleared** | A forgotten replica comes back with zero, so it is in doubt without anybody knowing of it. |

That deleted the lanes' shared count of twins, the task that cleared `torn/`, and its copy in the simulator. The last resort is now a flag,
`--accept-loss`. The price is that on a disk with a doubt in its past, a new replica that must rejoin takes no ordinary vouch until it has
once caught up.

**Our first version was told too seldom.** The new attack, `vouched-old-disk`, still failed in 3 seeds of 12. A disk that is restored from before the
last start takes the same generation as that start, and the incarnations break the tie. If the old disk won, the peer replaced the
entry in its table and said nothing. The peer now keeps the loser, and names it in its recovery responses (35f3879). 100 seeds pass.

That was still too seldom. If a node starts often enough before it reaches a peer, its generation passes the forgotten one. An independent review found that
`twin-vouched-alone` had been shortened to avoid this case, and failed in 20 seeds of 50 once half of its vouches lasted again. The peer now names whichever start was
displaced, and a replica remembers its own starts since it last rejoined, so it can tell whether that start is one of them. 100 seeds pass. Of seeds 0 to 1,499,
213 had a group that waited, which is one in seven as before.

A node is still not always told. A peer keeps only one displaced start, so its answer is lost if the node restarts before it hears it. A copy that was taken during the last start has forgotten no start at all. So the operator's rule stands.

A run of 300,000 seeds then found [two more bugs](../fixed-bugs/before-f27bd9e.md#two-bugs-in-a-nodes-doubts): a doubt stopped counting at the rejoin, before the replica
had caught up, and a sound disk could be doubted.

## Telling a kill from a power cut

A write is acknowledged only after its number is in the file `synced`. If the page cache has lived since, that file is exact, and a write
beyond it was never acknowledged. Each number is now stored with a hash of the boot ID, the disk's sequence number and the file's inode.
[We had refused the boot ID](damaged-logs.md), because a disk that is attached again loses its cache within one boot. The sequence number
covers that on Linux 5.15 and later. A file system that is mounted again after errors, on a device that stayed, is not noticed. To lose a
payment that way also takes damage to exactly the last write, a missing partner and a vouch.

## An honest operator in the simulator

The operator now knows which disks it has restored, and which groups have logged `this replica is current` since. It never accepts a loss.
Excusing each run that then waits would have taken a seventh of all runs out of the checks on progress. So after the storm a referee
counts the wait, and releases only replicas that have truly lost nothing, and only in a group that has no majority without them. No limit on time has changed.

| `tollgate-sim` | runs that waited | of those, for a node's own doubt | violations |
| --- | --- | --- | --- |
| `--seeds 0..1200` | 180 | 169 | 0 |
| `--twins --seeds 0..400` | 0 | 0 | 0 |

This is a share of storms, not a forecast. Each wait needs a disk that is gone for good and a doubt on a second one, and the simulator takes every torn
write for a power cut. The review had counted 83 stalls in 600 seeds with the old mark, so clearing doubts shard by shard did not make waits rarer.
