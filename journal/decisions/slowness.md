# One measure of slowness, taken by the node itself

Subject: Overload and slow machines

- **Decision:** Each node measures how late it runs and how long it syncs. Clients, senders and leaders all use that one figure, and a slow leader hands over without the directory.
- **Status:** In use. The thresholds were chosen on one shared machine, and the figure has faded slowly since 930f6b6.
- **Key figure:** A node whose syncs take 100 to 500 ms stops leading within 1.4 s. With 200 ms or more it used to go on leading.
- **What lost:** The directory's rule on sync times, timing relays by probes, a sleeping thread as the only sign of lateness, and naming the successor before it is elected.

## The problem

[The slowest percent belongs to the slowest machine](../retired/slow-machines.md), and three mechanisms each tried to notice one. The directory compared
mean sync times, senders timed both relays with probes, and the load generator timed its endpoints.

The directory's rule failed where it mattered most. It ignored a node that made fewer than ten syncs a second, as having too few to judge by,
and a disk that takes 200 ms makes five. A sync was also counted only when it ended, so a stuck disk looked idle. A review found this.

The new scenario `slow-disk` shows it on 3d41e86: "with syncs of 200 ms, it led for 3.03 s or more". Our first version of the scenario passed there
once, probably because the second in which the fault began still had ten syncs. So it now also watches for 20 s that the node is not made a leader again.

## The measure

| what it counts | what that shows |
| --- | --- |
| How late a thread wakes, every 10 ms, against fixed times | The host, or a CPU quota, has stopped the whole node. |
| How long the working threads wait in the run queue | Other programs share its processors. |
| The mean sync, or the age of the one under way | A poor or stuck disk. |

We did not use the kernel's count of stolen time, which shows only a hypervisor, and only one that reports it. Nor did we use the delay of a lane's
queue, which grows with whatever the node leads.

**We guessed that the sleeping thread would show any shortage of CPU. It does not.** e163aad had only the first and last rows. A node that was
stopped for half of every 10 ms then measured 5 to 7 ms, and for half of every 100 ms 15 to 21 ms, against 2 to 3 ms for its peers. But busy loops on its
two cores hardly showed, since the scheduler favours a thread that seldom runs. These are mean waits for a processor, on three nodes at 15,000
payments a second, in one run on a machine that was busy with other work:

| busy loops on the node's two cores | the sleeper | lane | network | signatures | slowness in e163aad |
| --- | --- | --- | --- | --- | --- |
| none | 0.14 ms | 0.09 ms | 0.17 ms | 0.27 ms | 1.3 to 2.4 ms |
| two | 0.15 ms | 0.21 ms | 0.31 ms | 1.08 ms | 1.2 to 2.2 ms |
| four | 0.23 ms | 0.50 ms | 0.44 ms | 3.54 ms | 1.9 to 3.5 ms |

So a7a23dc added the three middle columns, from `/proc/self/task/*/schedstat`. The price is that the measure now rises with a node's own load once
its processors are full. In one more such run, the node with four loops measured 4.3 to 5.0 ms against its peers' 1.8 to 4.3, and handed over after 4 s.
Two loops still did not show. The node needed less than the one core that they left it, and its peers were sharing their cores with other work too.

The figure is the median of five windows of 250 ms. An average would let one stall of 200 ms move leaders after it was over. Windows with no sync
are left out, or an idle node with a bad disk would seem to have recovered. A node states no figure until it has five windows. At first it began at zero,
and the logs showed shards being handed to a node because it had just restarted.

## What a handover costs

The attack `slow-leader` sends a payment every 4 ms through a handover, and allows each only the time of its messages and syncs. Over 200 seeds of mints, with hops
of up to 6 ms and syncs of up to 5 ms:

| the slowest payment of a run | median | worst | seeds over the limit |
| --- | --- | --- | --- |
| with no handover | 4 ms | 28 ms | |
| validators probe for the new leader, as before | 44 ms | 108 ms | 74 |
| **a replica tells those that it turned away who leads** | 12 ms | 76 ms | 0 |

The old leader says `Elsewhere` when it sees its successor campaign. The validator's first probe then comes too early, and its second waits for
a tick of 50 ms. Now the replica remembers whom it turned away, and sends them the route when there is a leader.

The attack found one more wait, in one seed of 100: a denial and the news behind it can pass each other, and the validator's next probe
was then held back by the limit on probes. A new route now resets that limit.

Since Offers, the attack sends payments with a claim instead, and allows their further hops. It passes 400 seeds, and fails 31 of 200 if nobody is told.

Two other designs were not built. The old leader could name its successor in the denial. But range maps take only later terms, so if another
candidate won that term they would stay wrong. Or it could forward the requests, which would save two hops for a few hundred payments, at the cost of a
queue to bound.

Settle and Release have no reply, so those that reach the old leader during a handover are lost. The resolver ends their claims, as after any election.

## Keeping the leadership still

A fixed wait after each handover would also delay the one that matters, when the new leader's disk fails. So we bound handovers by memory instead: for 20 s, a
voter counts as no quicker than it was when it led. A shard can still leave a node that is much worse.

That alone would move a hot shard twice every 20 s, for ever. So the memory does not expire while every voter has been slow as the leader and is quick as a
follower. In the attack `hot-shard` there are two handovers in 75 s, and a real fault then moves the shard within a second.

The planner has no rule of its own. A leader reports which voters it finds slow, in the same report that says that it leads, so the planner cannot see the
uneven load without its reason, and [split shards because of it](../retired/slow-machines.md#five-minutes-on-other-machines).

## On 63 machines

These are probes of 30 to 45 s at 500,000 a second, from when lanes [had real-time priority](fewer-turns.md#real-time-priority-won-every-probe-and-was-a-mistake). A real-time loop took half of each core on six machines, drawn anew every 15 s.

| | p99 with no machine slowed | with six slowed |
| --- | --- | --- |
| slowness not used at all | | 309 ms |
| as first built | 118 ms | 281 ms |
| **the stated figure fades** (930f6b6) | 112 ms | 130 ms |

The first version gained almost nothing. A slowed node gave up its shard within a second, and led another two seconds later. Its work had gone to its teammates, so it looked well and they
looked slow, and the memory of 20 s applies to one shard only. **We had believed that the measure depends little on a node's load, but on a nearly full machine it depends on little else.** So the stated figure now
rises at once and halves in six seconds, which holds for clients and senders too.

The last row leaves out one of nine load machines, which its own host starved throughout: it fell 390 ms behind its plan. With it, p99 was 242 and 232 ms.

**The gain did not hold on busier hosts.** At df3f824, with lanes at ordinary priority, the same test took p99 from 185 to 1,499 ms. Some machines were then already losing half a core or more. We do not know how much of the difference
is the hosts' and how much the priority's. It looks like [the overload after a zone's loss](a-zone-at-full-load.md).

With no machine slowed on purpose, switching the handovers off changed p99 from 153 to 157 ms, and doubling their threshold to 150 ms (24 s each, on noisier hosts and before the fading). So we left the thresholds alone.

## Relays

Probes remain, but only to notice a dead path, which a node's own figure cannot show. The spare path is no longer probed, and probes are not timed.
Every packet ends with its sender's slowness, which costs 18 bytes.

## In detail: slow machines

A payment depends on about seven machines, so a few slow ones would set the p99 of the whole cluster. Each node therefore measures its
[**slowness**](../../crates/server/node/src/slowness.rs) four times a second, and exports it as `tollgate_slowness_seconds`. It adds up how late a thread wakes from a sleep,
how long the busy threads wait for a processor, and how long the log takes to sync. A sync that has not ended counts with its age.

It takes the median of the last five, so that a single stall changes nothing. The figure rises at once and halves in about six seconds,
because a slow node looks well as soon as its work has gone elsewhere. A node is **clearly slower** than another if its
slowness is over 1.5 times the other's, plus 1.5 ms. So nothing moves when all are slow.

[A bad link](../fixed-bugs/node-with-a-bad-link-keeps-leading.md) adds 100 ms.

| who uses it | how it travels | what they do |
| --- | --- | --- |
| clients | in each batch of answers | They count it in when they choose an endpoint. |
| senders | in each packet between nodes | They take the second of the two relays if the first is clearly slower. |
| leaders | in each message between replicas | A leader whose present figure, without the fading, has been clearly above a follower's for half a second hands over to it (16 s if it is twice as slow, and 1 s if five times), unless that follower is itself slower than 150 ms or [could not soon serve](losing-a-zone-of-teams.md#in-detail). |

Two rules bound the handovers (`multiraft/src/replica/slow_leader.rs`), which `tollgate_slow_handovers_total` counts.

1. For 20 s after a node has led a shard, it counts there as no quicker than it was as the leader. After that the planner evens out the leaders again.
2. If every voter was slow as the leader and quick as a follower, the cause is the shard's own load. The shard then stays where it is, unless that node
   becomes clearly slower still.

The directory, and a shard that is being moved, lose some progress with their leader. They change it only for a difference of 50 ms.
