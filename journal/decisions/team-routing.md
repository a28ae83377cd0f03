# Requests go through teams' leaders, on one beat

- **Decision:** A busy node sends requests through hubs, which probe only their own links and refuse what they cannot pass on. Busy teams keep one beat.
- **Status:** Built and measured, but **not in use.** 1aff3734 has it. It missed its aims, slows a quiet cluster, and failed one fault test for a reason that is not proved.
- **Key figure:** Nine nodes at 72,000 a second took 86% of deabbc1e's CPU at the same median, or 78% at a median of 20 ms against 15.6. The aim was 55% at the same median.
- **What lost:** Longer gaps between batches of signatures, sending every grant at its commit, and no turns for other input between stops. None gained more than the noise.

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
- **One test of load** replaces the three for the grid, frugal rounds and the timetable. A quiet node still paces itself by the budget, and so do up to 24 nodes that share the leading. So two rules of pacing remain.
- **The beat** has up to four stops: team, row, column, entries. A grant leaves at its commit only if it has missed the row's stop, since it would otherwise gain nothing.
- **Responses** cost 0.2 ms of their budget for each stream, not 2 ms, and so nearly always leave at once.

## Figures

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

## Faults

With the planner's part, `relays` passed with and without team leaders, and so did `partition` on relays, `rolling-upgrade` from deabbc1e on relays, and `team-leaders` with `mesh.routing=grid`.

**`team-leaders` failed with default routing, in its one run.** A handover took 2.5 s for the slowest payment, against a limit of 1. After a leader was killed, the cluster fell behind for good. Leaders changed every few seconds, claims lasted up to 47 s,
nine queries for acked payments got `no_majority`, and 74,096 requests had no answer a minute after the load. The checker found no other kind of violation.

The machine's load was over 250 on 32 cores just then, and the build was at opt-level 1. Held to two cores, both this build and deabbc1e also failed to recover in `relays`. So starvation is enough to do that, but we have not shown that it was all.
A leader has three nodes' work on one thread, and relayed ends of claims share a queue with relayed new payments, so this design may collapse sooner.

## Wrong guesses

- **That a node could stay busy while its lanes are crowded, or be judged by its own requests.** A team of a quiet cluster stayed on the beat. We then counted the replication that a follower receives too, but took it for half its size.
  The threshold is really near 1,700 payments a second for a team, so at 5,000 on nine nodes each node went on and off the beat several times.

## Next steps

1. Reproduce the failure with a fixed share of the processor, with and without team leaders, and compare capacity. Let a relay tell the ends of claims from new payments.
2. Have a leader alone decide that its team is busy, from the payments that it logs, and say so in its packets. Then measure a quiet cluster with team leaders, which we never saw off the beat.
3. Let the beat follow the load: 5 ms kept the median, and 7 saved more CPU. Read clients and check signatures once a beat, just before the team's stop.
4. Measure 63 machines, and more than 24 hubs. The beat of four stops has run only under fault tests.
5. Have the simulator relay through hubs. It still takes one corner of a grid of nodes.
