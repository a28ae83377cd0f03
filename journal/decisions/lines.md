# A backlog should cost only its own length

Subject: Overload and slow machines

- **Decision:** Payments for a congested shard wait in a line at their validator, for up to 1.5 s. Clients take turns, and each one's earliest expiry goes first. Half of the Rust SDK's retries are its oldest calls.
- **Status:** In use. A client's window can still hold a cluster with slow syncs far below its capacity.
- **Key figure:** In a model, 15 s at nine tenths of the needed capacity cost 1.6 s where they cost 7.9. On real processes with slow disks, p99 fell from 6.5 to 3.6 s, and refusals from 144,000 to none.
- **What lost:** Refusing at once, a line in order of arrival, shorter and longer lines, and a second of open work.

## The problem

A validator refused whatever exceeded a slow shard's limit. A payment that came back had the same chance as a new one, and the SDK sent those with the fewest failures first. So the slowest payment [waited for the whole episode](stalls-at-the-peak.md).

A queue alone cannot mend that. Released clients leave a node that owes an answer for 4 s, so any longer backlog must wait in the clients, and has to keep its order there.
A payment already carries its age: its expiry is when it was signed, plus a lifetime. Ordering by that needs no new field and no memory of refusals, and works across nodes and for every SDK.
A client chooses its expiries, so they count only among its own payments. One that mixes lifetimes has its long-lived payments served last.

## Each change by itself, in a model

`backlog_tests.rs` drives the real validator beside two shards. c8e2b7c8 has the switches. These are the slowest payments, in seconds. The first four rows add up, and each later one changes the fourth.

| | 90% of the capacity for 15 s | half for 5 s | half for 15 s | its refusals after a signature check | syncs of 400 ms |
| --- | --- | --- | --- | --- | --- |
| refusing at once | 7.9 | 6.1 | 19.2 | not comparable | 17.7 |
| a line in order of arrival | 1.6 | 3.3 | 16.9 | 26,400 | 15.8 |
| in order of expiry | 1.6 | 3.1 | 8.1 | 31,100 | 5.9 |
| latecomers are refused before their signatures | 1.6 | 3.3 | 8.4 | 6,300 | 7.1 |
| **and the limit is kept between bursts** | 1.6 | 3.3 | 8.4 | 6,300 | 2.6 |
| a second of open work | 1.6 | 2.7 | 8.4 | 9,100 | 2.8 |
| a line of 0.7 s | 2.5 | 3.5 | 8.9 | 13,700 | 10.8 |
| a line of 2.5 s | 1.6 | 2.6 | 9.3 | 9,000 | 9.4 |
| a perfect queue | 1.5 | 2.5 | 7.5 | 0 | 1.2 |

The healthy shard's payments took 40 ms in every row. In the third column, a modest second client waited 18.5 s before, and 1.0 s with a line.

**The limit did hold a shard below its capacity.** It allows 600 ms of replies, so it shrank whenever a write took longer with no queue. A slow disk answers in bursts, and the count now rests for two empty periods.
Steady writes of 900 ms still cost 4.9 s. A second of open work cures that, but adds 0.4 s to every write at a full shard, while claims are held.

## On real processes

Three nodes took 25,000 payments a second, with disks of limited bandwidth for 8 s. Each row is one run, and those of one kind ran side by side. The line's rows include the rule on bursts, except the third.

| disk | | p99, s | slowest, s | `overloaded` |
| --- | --- | --- | --- | --- |
| 9 MB/s | neither change | 4.4 | 6.8 | 91,000 |
| | the client's order alone | 3.9 | 6.9 | 164,000 |
| | the line alone | 2.7 | 4.8 | 8,800 |
| | **both** | 3.4 | 6.8 | 29,600 |
| 7.7 MB/s, no rivals | neither | 6.5 | 8.1 | 144,000 |
| | the line alone | 3.9 | 6.6 | 4 |
| | **both** | 3.6 | 6.2 | 0 |

So the client's order shows no clear gain here. We keep it because a client whose budget is short would otherwise never send its oldest payments to the line. The Python SDK is unchanged.

We took the slowest payments for a fault of the line, but each second's median is that of a perfect queue. The generator holds a child until its parent is acked, so a child queues twice.

On 63 machines at 500,000 a second, a silent zone then cost 1.8 s, and 3.7 s beside six machines at half speed. That build also had new rules for starved nodes, and we did not part the two.

## What is left

With syncs of 300 ms and no limit on bandwidth, the cluster accepted about 3,000 of 25,000 a second, before and after. The client's windows were full: they start at 1,024, and a late answer never widens one.
The client cannot tell a slow disk from a node's queue. b63978a4 has a switch that widens windows ahead of need, which we have not measured.

**Two last pairs of runs were worse with lines, and we have not traced them.** Each pair used b63978a4 with its switches off and on, side by side on different cores of a shared machine.

| | off | on |
| --- | --- | --- |
| 200,000 offered a second to three nodes on ten cores: accepted; p99 | 202,700; 0.23 s | 186,500; 1.7 s |
| `slow-survivor --rate 20000 --seconds 10`: accepted a second before the fault | 14,000 | 26,000 |
| its bystanders' p99 | 3.8 s | 9.3 s |
| its longest claim | 13.3 s | 16.4 s |

The first pair had no refusal on either side, and the second did not have equal loads. Both sides of `slow-survivor` broke the limit on claims. So did another run with the switches off, which had 5.9 and 16.4 s.
