# Workloads for the hard cases

Subject: Testing

- **Decision:** A workload is one or more groups of clients. Each has its own mix, rate, threads, coins and tokens. A few keys say what a payment's first input is, which gives hot shards and chains.
- **Status:** In use.
- **Key figure:** On one machine, 1,000 small clients that poll and resend got 545 and 576 of their 2,000 payments a second accepted. Without polls they got all.
- **What lost:** Groups that share threads, a hot shard made at the import, and moving the hot scenarios of `tollgate-chaos` to this generator.

## The problem

The worst results on separate machines came from uneven traffic: wide payments, a hot seller, pollers and forgers. A workload file could describe only some of that, for all clients alike, and gave one p99 for everybody.

## The choices

None of the options that lost was built.

- **A thread serves one group.** Signing a storm of 20,000 rivals takes a thread about a tenth of a second. On a shared thread that would count in the bystanders' latency, which is the figure that we want.
- **Hot coins are made during the run.** A mint scatters, so hot mints would each need thousands of nonces, and a coin's ID could no longer be computed cheaply from its number.
  A thread draws nonces once, and later payments follow that one's outputs. Other payments that begin with a hot coin scatter, or every coin would end up on the hot shard.
- **A link's answer is judged after its parent's.** So one rule covers chains and payments that are held back, and a child that is accepted though its parent expired is a violation.
- **A ramp maps time,** in steps of a second. Whole nanoseconds then make both directions exact, so a turn always lies in the second that counts it.
- **`tollgate-chaos` keeps its storms and chains.** They are fault tests that send raw batches at one moment and never retry, where the generator must behave as the SDK does. Its background load is this generator, and takes any workload.

## Probes

All ran against deabbc1e's servers, with TLS and files in memory, pinned to a few cores of a machine whose load average was 70 to 140. The generator's SDK was built with little optimisation. Trust only large differences.

| what | set-up | without | with |
| --- | --- | --- | --- |
| polls: the pollers' accepted, of 2,000 a second | 6 nodes, 4 cores; 1,000 clients with 20 tokens; ten polls and two resends a payment, and more while slow | 1,980; 1,990 | 545; 576 |
| the p99 of a calm client beside them, ms | the same runs | 762; 713 | 1,679; 1,278 |
| one forgery in ten: the servers' µs a payment | 3 nodes, 3 cores, 15,000 a second offered, nine tenths by the forging gateway | 57; 60; 62 | 68; 66; 81 |
| the same | 6 nodes, 4 cores, 8,000 a second, half by that gateway | 166; 163 | 176; 160 |

| the generator's µs a payment, at 15,000 a second, in turns | before | after |
| --- | --- | --- |
| `retail` | 16.6, 21.8, 20.8 | 17.2, 19.0, 19.4 |
| `gateways` | 56, 67, 64 | 59, 61, 67 |

**No status contradicted an ack under overload.** Six nodes on three cores were offered 30,000 a second for 15 s and accepted about a third of that, twice. Payments without rivals were asked for at the moment of their ack, and the runs sent 1.1 million status queries.
In the second run, payments lasted 4 s, and 220,665 expired. No answer was wrong, and the audit passed.

## What we got wrong

- The usual status queries concern payments that were planned in the last second. Under overload none of those is acked yet, so those queries checked only old mints. `status_at_ack` closes that gap.
- We first planned for 800 connections from one machine to a node, which takes 1,023. But a client opens further links beside one that is slow to open. Nodes then had over 1,200, and once even the audit was shut out. We now plan for 400.
- That is no cure on a starved machine. There, 2,000 small clients left live nodes 4,242 times, held about 900 connections to each, and had not got their answers a minute after a load of 3 s had ended. The calm clients beside them were all answered.
  That was [a storm of reconnecting](../fixed-bugs/reconnect-storm.md), which is fixed.
