# Six nodes on one machine: haste, and what limits capacity

Subject: Speed

- **Decision:** A node that has four or more cores, little traffic and no lateness makes its rounds six times shorter, and gathers no signatures.
- **Status:** In use. The aim of 13 ms is met with files in memory, but **on the disk p99 is worse than deabbc1e's.** **The aim of 1.5 times deabbc1e's capacity is missed** on a machine without IFMA.
- **Key figure:** At 5,000 a second, rounds that were four and eight times shorter gave a p99 of 13.6 and 9.7 ms, where deabbc1e had 19.8 to 26.4. They took twice the CPU.
- **What lost:** Shorter rounds alone, entries between rounds, a third lane, a third signature thread, fewer shards, and larger batches of signatures.

All runs are `retail` on six nodes with `cores=5`, on a quiet 32-core EPYC **without IFMA**, whose host took 0.7 to 2 cores. The builds are `--release`, and took three turns each. Windows lasted 5 s unless stated, so
these are probes. 7ada1c9e has the switches and the script, and is main at a9a25e47 otherwise. No answer was wrong.

## The wait at 5,000 a second

A payment with a claim waits for three rounds of up to 4 ms, and for a gap of 1.5 ms before its signatures are checked. Its two commits take about 4 ms together. The files were on the disk.

| rounds | gap for signatures | no turn for replication so near a round | p50, ms | p99, ms | µs a payment |
| --- | --- | --- | --- | --- | --- |
| deabbc1e | 1.5 ms | 1 ms | 12.8, 11.6, 14.8 | 22.3, 19.8, 26.4 | 766, 707, 825 |
| as before | 1.5 | 1 | 12.8, 12.0, 11.7 | 23.7, 21.6, 21.0 | 835, 797, 796 |
| as before | 0 | 0 | 9.9 | 17.7 | 878 |
| 2.5 times shorter | 1.5 | 1 | 12.7 | 20.5 | 945 |
| 2.5 times shorter | 0.45 | 0.3 | 7.9, 7.5, 8.8 | 15.1, 20.9, **112.6** | 1,223, 1,186, 1,243 |
| twice | 0 | 0 | 7.5 | 13.6 | 1,183 |
| twice, and entries between rounds | 0.45 | 0 | 7.2 | 15.5 | 1,340 |
| four times | 0.45 | 0 | 7.0 | 13.6 | 1,502 |
| eight times | 0 | 0 | 5.7 | 9.7 | 1,621 |

- **We had guessed that shorter rounds would be enough.** Alone they gained nothing, probably because a round was then always near, so replication lost its own turns.
- We did not find out why one run had 113 ms. This disk [has slow spells](new-blocks.md).
- Our first version had 13 ms at 1,200 to 1,250 µs. The aim of [three cores](fixed-costs.md) at this rate is now further off: the servers take about eight. We chose the wait, since those cores are idle.

**The rule as it landed met 13 ms in one run of four.** At 61703f3e, for 8 s each, p50 was 7.5, 10.4, 11.5 and 6.4 ms, and p99 18.8, 21.1, 21.9 and 12.0. The seconds with a median under 7 ms had a p99 of 9.7 to 15.3.
In the other three runs the median fell by steps, as if the nodes entered haste one by one. We suspect the import: a stated slowness halves only every six seconds. Haste now goes by the present one, and by the machine's idle time.

**Then it seemed not to begin at all.** In three turns on a quiet 32-core EPYC, with files in memory, ea862ac3 had a p50 of 3.8 to 4.5 ms and a p99 of 6.1 to 9.7, at 1,490 to 1,560 µs a payment.
19cf4ec4 had 7.8 to 8.4 and 17.5 to 18.9, at 755 to 907 µs. That machine was mostly idle, so the rule should have let haste begin. We wrongly suspected its `/proc/uptime`.

The two nodes whose logs we read were in haste. But a light client now [keeps to one link](small-clients.md), so one node took all the payments. We infer that it sent over 4.8 MB a second and never began, and every payment waits for that node.
Haste now goes by the mean of the bytes sent and received, which is the same for an even load. These runs of 10 and 15 s are three each, but for the second row's one. deabbc1e took turns with the fixed build.

| files | build | p50, ms | p99, ms | µs a payment |
| --- | --- | --- | --- | --- |
| in memory | deabbc1e | 10.7 to 11.2 | 18.6 to 19.6 | 571 to 633 |
| | 3420fd27 | 7.9 | 17.4 | 820 |
| | with that change alone | 3.6 to 3.9 | 6.4 to 6.9 | 1,493 to 1,541 |
| on the disk | deabbc1e | 11.8 to 12.3 | 21.1 to 21.6 | 722 to 755 |
| | 93351852, which has it | 6.0 to 6.1 | **24.2 to 32.0** | 1,508 to 1,545 |

We did not trace the tail on the disk. Nine processes share that disk, haste multiplies their syncs, and each run came soon after one at 150,000 a second. Slow syncs may also take nodes in and out of haste.
One run at 15,000 a second, in memory, had a p50 of 5.9 ms and a p99 of 24.

## In detail: when a node is in haste

Four times a second, a node of at least four cores looks at the mean of the bytes that it has sent and received, at its present [slowness](slowness.md), and at its machine's idle time. Haste ends at once at 8 MB a second, 3 ms or 60% busy. It begins after a second under three fifths of each.
So a node under load pays nothing for it, and neither does one whose machine or disk is full. The beat is not changed.

The idle time came later. Slowness rises only once a machine is full, so thirty quiet clusters on one machine would each spend CPU that the others need. **Wherever haste begins, it still costs half as much CPU again as deabbc1e.** The table shows no setting that has the wait without that.

We thought of going by the share of the cores in use alone. That would have raised the CPU of every middling load until it reached the share.

## Capacity

| offered, and files | build | p50, ms | p99, ms | µs a payment |
| --- | --- | --- | --- | --- |
| 180,000 for 15 s, on the disk | deabbc1e | 41, 44, 47 | 177, 136, 279 | 98, 94, 90 |
| | this | 32, 32, 38 | **1,139**, 72, 81 | 89, 97, 98 |
| 230,000, in memory | deabbc1e | 61, 31 | 224, 73 | 87, 87 |
| | this | 23 | 48 | 85 |
| | with rounds 2.5 times shorter | 20 | 43 | 86 |
| 320,000, in memory | deabbc1e | 47 | 155 | 73 |
| | this | 82, 36, 40 | **324**, 94, 93 | 78, 74, 76 |
| | three signature threads, not five | 61 | 170 | 76 |
| | and three lanes, not two | 218 | 680 | 77 |
| | 12 shards and one thread for the API | 39 | 264 | 74 |
| | twice the gap and twice the least batch | 165 | 737 | 81 |

**Signatures are the limit.** At 320,000 a second they took 12.4 to 12.7 of the servers' 24 cores, or 39 µs a payment. The lanes took 7, and the API, the links, the log and the archive about one each. The generator took 1.4.
For 1.5 times the capacity, a payment must take about 50 µs, which would leave 11 for all else, where the floor is 12.5.

The libraries have nothing more to give there. By a count of additions, a signature needs 79 in a small batch, 74 in one of 256 and 56 in one of 1,024, besides its two square roots. But with one forgery in 1,000, two thirds of the largest batches fail.
Only [arithmetic of our own](vector-signatures.md) would halve it. With IFMA, signatures were 28% of one profile of three such nodes, and the lanes 37%.

On the disk, the worst run spent its time in syncs and at the client, with cores to spare. So there the disk is the limit.
