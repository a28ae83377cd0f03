# Routes heal beside the election, and a handover must be short

Subject: Replication, splits and moves

- **Decision:** A node that misses a hub probes that team's followers. A busy team's leader is missed after 250 ms. A leader hands over by choice only to a follower that could soon serve.
- **Status:** In use. The aims are met on one machine. On 63 machines a frozen zone meets its 2 s, but **the other aims are missed there.**
- **Key figure:** Among 18 nodes at 90,000 a second, a frozen leader costs 0.42 to 0.53 s, where it cost 1.04 to 1.31.
- **What lost:** Standing links to every possible hub, copies of relayed messages, and an election at a reset connection. All lost on paper.

## A zone that freezes

On 63 machines at 300,000 a second, every election was over 0.4 s after the freeze, yet payments waited for 4 s. The shards of a team were elected within a few ms of each other, so one election for a whole team would gain little.
We found these causes, the first three in the code and the others in the nodes' logs.

| cause | change |
| --- | --- |
| Two teams get new hubs, and each writes to the other's old one. A link that has never echoed is trusted for 2 s, and the directory may have died too. | A node that misses a hub probes its followers, whose echoes name the successor. |
| A view with news of one team undid what members had said of all the others. | Only the teams whose leader it changes are taken from it. |
| Calls that die with a relay use up the credit, so no later call shows their loss. A scout that was lost too doubled its wait. | A scout goes as soon as the leader answers a probe. A busy hub takes the other corner after 60 ms. |
| One follower that had itself stalled put the election off, to 0.85 s in one team. | In a team, one follower's timer is enough, if the other has heard nothing for 200 ms. |
| The planner evened out the zones 6 s after the freeze, and again just after the return. Its new leaders had all their teams' clients. | It leaves a team alone until all its nodes have been up for 3 s. |
| Clients went back to thawed nodes at once, which refused them while they caught up. | Such a node is a last resort. |
| Each node dialled ten dead ones or more, four times a second each. | Those that only requests want are dialled in turn, 100 ms apart. |

### Figures

These are [three runs](../../results/one-machine/zone-at-peak.csv) of `zone-at-peak --capacity 150000 --coins 500000 --seconds 11` for each build, in turns on a quiet 32-core EPYC, with files in memory.
The second build is the first with all the changes on this page. The scenario takes 60% of the capacity that it is told, which we did not measure. Its six teams link directly, so it does not test a grid.

| the slowest payment, s | 8ea73f92 | 39f60ffe | aim |
| --- | --- | --- | --- |
| a leader is killed | 0.39, 0.55, 0.55 | 0.37, 0.36, 0.35 | 0.7 |
| a leader freezes | **1.20, 1.04, 1.31** | 0.53, 0.53, 0.42 | 0.7 |
| a zone freezes | 0.99, 1.68, 1.21 | 0.82, 0.81, 1.01 | 2 |
| it returns | 0.16, 0.15, 0.21 | 0.22, 0.17, 0.24 | 0.5 |

In all six, p99 was back within 100 ms after 2 s at most. **No change was timed by itself.**

On 63 machines, one run had the changes to routes and scouts, beside others' changes to clients and credit, and on other hosts than the run before. Its slowest payment took 3.0 s, against 4.0, and the first second's p99 was 1.2 s, against 2.2.
**The return then cost 2.5 s,** against 0.8. The last resort and the planner's 3 s answer that, and came later.

These single runs then had all the changes, at 1f7bb752 with a trial of direct links that was later withdrawn. That build also has others' changes to clients, credit and catching up. A calm second's slowest payment took 0.4 to 0.6 s.

| 63 machines | the slowest payment, s | aim | p99 afterwards, ms |
| --- | --- | --- | --- |
| three nodes freeze, `retail` at 300,000 a second | **1.11** | 0.7 | as before, 130 to 170, after 1 s |
| a zone freezes, the same load | 1.43 | 2 | **170 to 240** after 4 s |
| it returns | **1.12** | 0.5 | up to 410 for 7 s |
| a zone is killed, `gateways` at 250,000 | **2.61** | 2 | **260 to 590** |
| zones 25 ms apart, and the one with all leaders freezes, `retail` at 250,000 | **4.15,** and 3.41 at its return | 2 | 420 to 730 after 4 s |

Two zones carry about two thirds of what three do, since followers' signatures set the limit. The run that never cleared was offered 350,000 a second, and its machines carried 445,000 with every zone up.

## Handovers on starved machines

[`reshard-faults` had failed](ci-time.md#reshard-faults-among-sixteen-scenarios), and its nodes' logs were gone. So we held it to one core, with `--set cores=5` and a hardly optimized server. That starves it far more, and showed the same storm.

- A starved node took its late echoes for a bad link. It added 100 ms to its slowness, handed everything over, and stepped down when that was slow.
- A difference of 50 ms counted as certain, however slow the successor. Nodes at 104 and 38 ms differ by chance.
- A successor needs about ten round trips to its voters and witnesses. Those took hundreds of ms, which its slowness does not show.
- The winner of a handover could hand over again before it had served. One shard had no leader for 22.7 s.

| one run each, beside other work | handovers and steps down for slowness | the longest time without a leader | result |
| --- | --- | --- | --- |
| before, one core | over 70 | 22.7 s | It failed. |
| without the rule on bad links, one core | over 180, mostly for a "bad link" | 10.5 s | We stopped it after 400 s. |
| all rules, **two cores** | none | 1.2 s | It passed, at a p50 of 406 ms. The run that failed in CI had 229. |

The rows differ in their cores and in the other work, so they show the causes and not the size of the gain. The simulator has a test for each rule but that on bad links, which has a unit test.

`team-leaders` on two cores at 5,000 a second now passes, with a longest claim of 6.0 s against 10.7. **On one core at 3,000 a second it still fails,** since that core cannot carry the load, and payments wait for over 30 s.
That run was stopped before its claims were judged.

## The closing checks

`reshard-faults` destroys three of its six nodes. The checks went on giving them their turns, and paused for 200 ms after each. They now ask the same of the nodes that run, and took 21 to 39 s in three runs, against 644.

`zone-at-peak` had not ended within 170 s at 90,000 a second. Its checks ask about 4.5 million acks, and verify every archived signature, which one thread did. With eight, and a shorter run, it all takes 100 s. We did not time the old checks, so that cause is inferred.

## The options that lost

| option | why not |
| --- | --- |
| Every node keeps a link to all the members of its row and column. | That triples the links for good. Probes open the same ones during the 250 ms before an election. |
| A hub keeps what it has relayed, and sends it again by another way. | Every payment would pay, in the busiest thread, for a fault that validators already repair. |
| Followers stand as soon as the leader's port refuses a connection. | It would gain about 0.2 s, and nothing when a machine dies. |
| One shard is handed over first, as a trial. | That shard could still be without a leader for seconds. |

## Wrong guesses

- **That the answers `no_majority` showed the two new hubs writing to dead ones.** The only nodes that passed a deadline were thawed ones, with requests from before the freeze. A test of the mesh has that case, but we have not seen it in a cluster's logs.
- **That slow witnesses alone would mark a starved cluster.** Their round trip was often under our first limit of 200 ms while handovers took over 2 s.

## Next steps

1. Repeat the runs on 63 machines, and trace their slowest payments. We guess that they are rivals of payments whose validators have died.
2. When a zone returns, many shards take a spare witness and then give it back. A witness that has only just been reached should not count as a spare.
3. The simulator still trusts a dead relay for 500 ms, so it cannot time a grid's failover.

## In detail

**Routes** (`mesh/src/relay.rs`). A hub is missed if its link is dead, if its echo is overdue, or if this node is busy and has not heard it for 100 ms. Its followers are then probed every 100 ms.
Between two corners, a busy node takes the one that it has heard 60 ms more recently.

**Elections.** A leader is busy if it is heard every 25 ms on average. Its team's followers stand after 250 ms, or after twice its longest silence of the last 10 s.

**Handovers.** These rules hold for slowness, for following an anchor and for the planner's orders. A node that is stopping or leaving hands over as before.

- The successor must have all that was committed a tick ago.
- A follower that is over 64 entries behind in any shard of its team states no slowness, and so is given none of them.
- A follower whose witnesses take over 150 ms states that time as its slowness, which makes it too slow to take over.
- The wait before a handover for slowness depends only on the ratio of the two nodes.
- The winner of an election hands over before it serves only if it would do so within a second anyway. One that was handed the shard always serves.
- No echo counts as late while two nodes wait over 25 ms for their processors between them.
