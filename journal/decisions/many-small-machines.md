# Many small machines: packets, hops and the slowest percent

Subject: Speed

- **Decision:** A node sends at most 3,000 packets a second, and uses the grid of relays as soon as direct links would need more.
- **Status:** The budget and the grid are in use. [Rounds](rounds.md) have replaced the timers of lanes and syncs, and the choice of
  endpoints is now [made by the SDK](balancing-clients.md). The aim of a p99 within 100 ms at 500,000 a second is still
  missed.
- **Key figure:** On 64 machines at 500,000 a second, p99 was 132 ms with the grid and 213 ms with direct links.
- **What lost:** Shorter waits, longer batching in lanes, thread priorities, and five designs that we judged on paper.

## Background

All runs are `retail` on two-core virtual machines (AMD EPYC with IFMA) in three zones, with the load on machines of its own.
Their network is a tunnel that runs on the machines' own cores, so a packet costs much more than on bare metal. Machines differed
by a factor of two, and the same one changed from minute to minute. Each row is one run of 8 or 9 s unless it says otherwise, so
differences under a fifth mean little.

## The problem

Sixteen machines took 260,000 payments a second at the first try, but held a p99 of 100 ms only at 80,000 (b9829c1). We had
expected to run out of CPU. We ran out of time instead.

At 140,000 a second a node used 0.8 of a core, and the tunnel and the disk's driver most of the rest: 54,000 context switches a
second. Inside the node, a quarter of the lane's time was cache misses in the coin store (see [coin-memory.md](../retired/coin-memory.md)).

## Sixteen machines

| packets/s allowed | route | other changes | 140,000/s: p50, p99 ms | 200,000/s: p50, p99 ms |
| --- | --- | --- | --- | --- |
| 6,000 | direct | | 50, 127 | 70, 173 |
| 1,200 | direct, so 3,000 are sent anyway | | 47, 112 | 65, 169 |
| 2,000 | grid | | 40, 95 | 50, 125 |
| 1,200 | grid | | 41, 89 | 54, 129 |
| 2,000 | grid | lanes gather messages for 2 ms | | 51, 139 |
| 2,000 | grid | for 3 ms, and syncs 3 ms apart | | 66, 177 |
| 1,600 | grid | for 4 ms, and syncs 4 ms apart | | 79, 214 |
| 2,000 | grid | for 2 ms, syncs 5 ms apart, signature threads not niced | | 54, 116 |
| 2,000 | direct, rounds of 10 ms | syncs 4 ms apart, not niced | | 54, 120 |

- We had thought the grid was for 64 machines and more. It pays at 16: six links get their turn more often than fifteen.
- Letting a lane gather for longer saves CPU and is still wrong here. A payment passes ten lanes, and waits at each.
- Three further runs are left out. One machine had half its CPU taken by its host, and p99 was 250 to 350 ms whatever we set.

## Sixty-four machines

| packets/s sent by a node | route and wait | rate | p50, p99 ms |
| --- | --- | --- | --- |
| 6,400 | grid, 2 ms | 160,000 | 51, 119 |
| 6,400 | grid, 2 ms | 400,000 | 80, 222 |
| 3,600 | grid, 4 ms | 500,000 | 60, 149 |
| 2,600 | grid, 8 ms | 500,000 | 63, 154 |
| 3,300 | grid, 4 ms; syncs 5 ms apart | 400,000 | 64, 139 |
| 3,300 | the same, network and log threads at a high priority | 400,000 | 65, 145 |
| 2,600 | grid, 6 ms; syncs 7 ms apart; high priority | 400,000 | 65, 131 |
| 4,700 | direct, 14 ms | 500,000 | 78, 169 |

**Our worst guess was that shorter waits would be quicker.** The first two rows are the slowest. Pings between the machines showed
why. Idle, a round trip took 2.4 ms and 6 at p99. With 6,400 packets a second it took 25 ms at p99, even at a third of the
load, and the machines' hosts took 10 to 24% of their time. With 3,300 it took 10 ms. A payment with a claim crosses that
network fourteen times, and the slowest percent are the wide ones, which wait for the slowest of a dozen claims.

Between 2,600 and 3,600 packets the curve is flat, so there was little more to gain from timers. Thread priorities did nothing.

## What we kept (e3b8d19, b5574d2)

- A budget of 3,000 packets a second, and a wait that grows from 4 to 10 ms with the number of busy links.
- Syncs further apart where they are slow: three times the last one's duration, from 2 to 5 ms.
- A node with one lane gathers for 1 ms, not 2.
- Both possible relays to a node are timed, and the second is taken when it is clearly quicker (dd17304). Not measured alone.
- `bench` sends each batch to the endpoint with the fewest open requests, as a load balancer would (4e2651c). Not measured alone. It
  backfired once: a node that was still starting refused everything at once, had no open requests, and so was sent everything.
- Checkpoints are spread out. The first run in which they fell due had a p99 of 132 ms, after 88 ms at a lower rate without
  them. We changed the ledger's size at the same time, so we cannot say what this gained.

## Direct links against the grid, with those settings (e3b8d19)

64 machines, 20 million coins, 9 s each:

| payments/s | grid: p50, p99 ms | packets a payment | direct: p50, p99 ms | packets a payment |
| --- | --- | --- | --- | --- |
| 100,000 | 38, 91 | 2.41 | 46, 97 | 3.40 |
| 200,000 | 42, 84 | 1.17 | 54, 111 | 1.90 |
| 300,000 | 45, 88 | 0.77 | 61, 129 | 1.28 |
| 500,000 | 58, 132 | 0.42 | 90, 213 | 0.71 |
| 700,000 | 69, 156 | 0.29 | 117, 264 | 0.49 |

The grid wins at every load that we tried, for the same CPU. So the rule is: use it as soon as direct links would need more than the
budget for requests, which under load is from about a dozen nodes on. Both stay in the code, since an idle or small cluster should not
pay for a second hop. We could not get 256 machines, so the rule is untested there.

## Where that leaves us

Three runs of five minutes at 500,000 a second on 200 million coins had a p99 of 137, 101 and 123 ms. The aim is 100. The first
began right after its import; the second followed on the same cluster; the third had newer code and 63 machines, and that hour even
300,000 a second had 111 ms. Other load on the machines' hosts moves p99 more than any setting does.

Throughput grows nearly in step with machines: 16 carry 280,000 a second and 64 carry 800,000, each at its limit. **Capacity does not**,
because a payment in a large cluster spends about 45 ms at the median on hops and their waits, however light the load, and p99 is twice that.

Designs that we worked through on paper and did not build:

| idea | saves, of about 80 ms for a payment with a claim | why not |
| --- | --- | --- |
| The input's shard sends its grant straight to the home | about 8 ms | The validator would no longer know when it may release without an Abort. |
| One leader for each team, and validators only on followers | about 15 ms | A leader would send and receive 8,000 packets a second or more. |
| Hubs instead of a grid | nothing | Three hops, and the same packets gathered on fewer machines. |
| Claim and commit at once, and ack when all are durable | about 35 ms | The outputs would not yet exist at the ack, which promises 1 and 4 demand. |
| Clients send to the home's leader | about 17 ms | Clients would need the map, and a link to every node. |

What did help in the end was to [go round the slowest machines](../retired/slow-machines.md).

## Failing at full load

Each line is one run at 500,000 a second on 64 machines (b5574d2). The machine or zone was cut off and lost power at once.

| | worst second's p99 | lowest second's throughput | p99 back under 300 ms after |
| --- | --- | --- | --- |
| one machine | 1.1 s | 481,000 | 2 s |
| a zone, 21 machines | 1.7 s | 249,000 | 3 s, and the other 43 carry the load at 130–210 ms |
| that zone coming back | 1.7 s | 459,000 | 13 s after its nodes had loaded |

No answer was wrong, and the audit passed. The slowest payment of the run took 5.3 s; the record does not say in which phase. The
return is the worst part: a node that has loaded takes clients' work while it is still applying what it missed.
