# Requests go through teams' leaders, on one beat

Subject: Packets and links

- **Decision:** A busy team sends requests through hubs, which probe only their own links and refuse what they cannot pass on. Its leader decides when it is busy. Busy teams keep one beat, and from 17 on they form a grid.
- **Status:** In use. **The aims for latency and CPU are missed,** and clients do not yet leave a full follower well enough.
- **Key figure:** On 63 machines at 400,000 a second, a grid on a beat of 9 ms had a p50 of 68 and a p99 of 163 ms, against 69 and 198 for direct links at 7 ms. That is one run, with the forms in turns.
- **What lost:** Every form with more packets: shorter beats, two entries a beat, grants at each commit, and no beat. Beats of 11 and 13 ms lost too.

## The problem

A small machine spends its CPU on packets, syncs and waking threads. If one node leads all of a team's shards and alone talks to other teams, each follower has two busy links, and a team syncs and marks once a beat.
`Teams` in `tollgate-topology` says who belongs together, from the replicas alone, so that an election moves no team's place in the grid.

## The design

- **Each node chooses only the next hop:** its own hub, a corner, the destination's hub, the destination. It skips a stage that does not work.
- **A frame counts its relays,** in the top byte of its length, which was always 0. We found no rule without a count that ends every cycle of three nodes with different views.
  Before format 27 is in use the count stays 0, so a request passes one relay, as deabbc1e expects. A failed second hop is then left to the validator's detour.
- **Probes test links, not paths.** That alone misses a leader that hears its followers and no other team. So a relay that cannot go on answers `NoWay`, and the node before it tries its next way.
  Only such refused paths are probed end to end. A node also remembers the link by which an unknown sender's message came.
- **A node drops a frame in its own name.** Otherwise a member could bounce a forged vote off the node that it names, and the receiver would take it as direct.
- **Every packet names its sender's hub.** The directory's view is a second late, and later still if the directory has died with a zone. Only a team's row and column need to know its hub, and they hear its members.
- **The hub alone judges the load,** by the bytes that it is asked and the packets that direct links would need. Its packets tell its followers. A lull must last 3 s, so that an election does not end the relaying.
- **A grid relays even while it is quiet,** since most direct requests would each need a handshake.
- **Two rules of pacing remain.** A quiet team paces itself by the budget, and so do up to 24 nodes that share the leading. What is left of the grid of nodes serves more than 24 large machines, and format 26.
- **The beat** has up to four stops: team, row, column, entries. Their [spacing](missed-stops.md) was measured later. A grant leaves at its commit only if it has missed the row's stop, since it would otherwise gain nothing, and only among at most nine teams.
- **Responses** cost 0.2 ms of their budget for each stream, not 2 ms, and so nearly always leave at once.

## Figures on one machine

`retail` with `cores=2`, `--release`, the archive on and files in memory, on a quiet 32-core EPYC. Signatures took about 40 µs a payment there, against about 24 in the runs from which the aim came.
Windows lasted 6 s, so these are probes. Cells give the range of three runs in turns. e020d27d has the switches and the script, with the planner's and the clients' parts. Every audit passed.

| | µs a payment | p50, ms | p99, ms | packets a payment |
| --- | --- | --- | --- | --- |
| **9 nodes, 72,000 a second:** deabbc1e | 118–128 | 14.9–16.5 | 33–36 | 0.33–0.37 |
| this build, with the leading shared | 123–127 | 12.9–13.8 | 31–33 | 0.34–0.36 |
| team leaders, beat of 7 ms | 95–97 | 19.8–20.0 | 30 | 0.11 |
| team leaders, beat of 5 ms | 105–110 | 15.4–15.6 | 24–25 | 0.15–0.16 |
| **18 nodes, 36,000:** deabbc1e | 320–340 | 12.0–12.5 | 28–29 | 1.8 |
| team leaders, 7 ms | 198–221 | 16.6–17.3 | 25–26 | 0.53 |
| **9 nodes, 5,000:** deabbc1e | 749–797 | 11.3–11.4 | 19–21 | 5.9 |
| team leaders, 7 ms (our script lost the third run's figures) | 453, 531 | 16.2, 14.0 | 28, 26 | 1.6, 1.8 |

- The second row has shorter waits for responses, and whatever else had changed since deabbc1e. Its traces spent 2.4 to 2.6 ms at the client and the API, against 3.7 to 5.5. That change was not measured by itself.
- With two thirds of the packets gone, the lanes of nine nodes fell only from 50 µs to 36. We did not profile the rest. Routing and the beat were not measured apart.
- Load alone hardly moved leaders: two runs of the twelve with team leaders logged a handover to a quicker node, of one and of two shards.

An earlier series (37e364bb) ran three clusters at once, which saturated the machine: some medians were hundreds of ms, on both sides. It shows only that these, at 7 ms, did not differ clearly from the 109–117 µs of no change:
a gap of 3.5 ms between batches of signatures (98–113), every grant at its commit (105–111), and no turns for other input between stops (105–111).
Eighteen nodes with a beat of 5 ms took 212–237 µs there, against 210–222 with 7 ms and 228–250 for deabbc1e. At 150,000 a second neither build kept up.

### A quiet cluster, and a growing one

Nine nodes at 5,000 a second, in three turns on a quiet EPYC: p50 was 13.7 to 15.2 ms while each node judged its own load (b401993b), and 11.8 to 13.6 once the leader did (de621e41, which has other changes too).
deabbc1e had 11.3 in the series above. CPU stayed at 490 to 540 µs a payment.

These are single runs of `thousand` at de621e41, with `mesh.routing=auto` and 10,000 payments a second in all. Each kills, pauses and restarts leaders, and none had a violation.

| nodes | idle: % of a core; packets a second | under load, packets a second: a leader; the mean node | p50, ms |
| --- | --- | --- | --- |
| 54, linked directly | 6.8; 44 | 2,630; 1,350 | 14 |
| 108, on a grid | 6.8; 44 | 1,620; 670 | 36 |
| 216, on a grid | 7.4; 46 | 810; 340 | 371, on too few cores |

So a node's idle cost is flat. The directory's leader grew from 11 to 19% of a core. A unit test counts the hops and links of up to 72 teams.

## Figures on 63 machines

Forms of the beat took turns of 2 s by the wall clock. Cells give the median second's p50 / p99 in ms. Each series is one run, on different hosts, and without credit.

| 250,000 a second, f6c44ddc | | 400,000 a second, 972ceefc | |
| --- | --- | --- | --- |
| 7 ms, with late grants at the commit | **43 / 115** | 7 ms, direct, with no grants at the commit | 69 / 198 |
| every grant at the commit | 47 / 144 | the same with stops 1.6 ms apart | 70 / 196 |
| 5 ms | 44 / 119 | 9, 11 and 13 ms, direct | 73 / 188, 74 / 203, 75 / 231 |
| 3.5 ms | 46 / 197 | 7 ms, a grid of 3 rows by 6 | 67 / 199 |
| 7 ms, entries twice | 50 / 146 | **9 ms, that grid** | **68 / 163** |
| 10 ms, entries twice | 45 / 120 | 11 ms, that grid | 74 / 183 |
| no beat | 48 / 123 | | |

We took the best of eight noisy figures, so its p99 is flattering. Eighteen teams now form 6 rows of 3, which has as many links but was not the form timed.

**The beat follows the cluster's shape, and not its load.** A leader wrote 30 packets a beat at 100,000 a second as at 300,000, and no shorter beat gained anything. A leader that is late skips a beat by itself.

**Clients were not reaching the home's team.** At 250,000 a second, four fifths of what followers sent went on to another leader. Each of the 24 clients made too few calls for 18 links, and so kept one to each column.
A link to a team now needs half the rate, for up to 100 teams. That change was not timed by itself.

## A follower that is slow or gone

A client keeps one link to each team. If that follower fails, or states clearly more slowness than most, the team's other follower stands in. Clients move over 1.5 s on average, so that it can say when it is full.
A leader whose lane is crowded takes clients only as a last resort. A link that answers nothing for a second, while most others do, is given up, since a node that is cut off from its peers still gives signs of life.

**That is not enough.** At 500,000 a second, the slowest 1% of payments spend two thirds of their time in the follower that took them. Followers are then nearly full, so a stand-in with twice the load may do more harm than spreading it over other teams. [Clients now do that too](small-clients.md).

## Wrong guesses

- **That a node could stay busy while its lanes are crowded, or be judged by its own requests.** A team of a quiet cluster stayed on the beat. We then counted the replication that a follower receives too, but took it for half its size.
  The threshold is really near 1,700 payments a second for a team, so at 5,000 on nine nodes each node went on and off the beat several times.
- **That relayed ends of claims, queued behind new payments, caused the collapses.** Leaders dropped at most 450 messages a second in the worst of them. [Handovers and unbounded work](one-leader-for-a-team.md#the-collapse) did it.

## Next steps

1. Move clients off a full follower in proportion. Try lower factors for a hop, no stand-in for mere slowness, and a share for the leader.
2. Spare small clients the extra hop: under `gateways` a commit's hop takes 28 ms, against 13.
3. Let a relay tell the ends of claims from new payments, for narrow links.
