# Fault scenarios failed when several clusters shared one disk

Subject: Testing

- **Outcome:** Fixed, in that the scenarios pass as they were written when they have the machine to themselves. Slow syncs give the same symptoms as the failed runs, but we cannot show that they were the cause. The nodes still miss the limit on claims when their disks are slow enough, which is open in [two](claims-on-a-slow-archive.md) [entries](../open-bugs/rivals-on-slow-disks.md).
- **Test:** the scenarios of `crates/testing/chaos/tests/faults.rs`, and the three tests of `Case::SharedDisk` in the simulator, two of which are expected to fail.
- **Cost:** None.

## How it showed

The scenarios run one cluster for every six cores, each with its logs and both stores on the machine's one disk. Other tests used that disk and the cores during each of these runs, and the load average was often over 200 on 32 cores. No failure that we read had a wrong answer.

| clusters at once | what failed |
| --- | --- |
| 3 | `scale-out` and `reshard-faults`, with claims of 12.0 and 12.6 s |
| 4 | `old-disk`, with a claim of 11.8 s, and `reshard-faults`, whose moves had not ended after 180 s |
| 6 | `empty-disk`. We stopped that run early, and so lack its report. |

In the first of those runs, eight cluster tests also gave up waiting for a horizon, a seal or an answer from the archive. They passed in the second, while the machine was quieter.

## A change of the test that we undid

For a time we ran at most two clusters at once. An independent reviewer found that this eased the test and mended nothing, and that no run had shown the old number to fail with the machine to itself.

So we restored it. With nothing else on the machine, all 27 scenarios of e0184e40 passed in one run with that limit lifted and six clusters at once, in 396 s. The disk then did 40,000 to 65,000 writes a second, and some task waited for it about 80% of the time. They passed again in a whole run of CI on e45748fe.
One cluster at 500 payments a second makes 5,000 to 10,000 of those. So the margin is small, and nothing else should use the disk while the scenarios run.

## Why moves crawled

In the failed run, nodes installed 6, 12 and 8 snapshots in three successive minutes, against 78 in the minute before. Its nodes' logs are gone, so we made the symptom again: one cluster on a file system in memory, with each sync delayed by 30 to 90 ms.
`reshard-faults` then installed about 25 snapshots a minute. These are the steps of the moves that we followed.

| step | took |
| --- | --- |
| from adding the learner to the offer of a checkpoint that includes it | 1.5 to 3 s |
| fetching and installing about 16 kB | 4 to 7 s |
| promoting the learner and removing the old voter | about 1 s |

The time goes into the thread that writes a node's files. The scenarios ask for a checkpoint after 64 KiB of log, where the default is 32 MiB. Each checkpoint takes at least eight syncs in a row, for the history, its manifest and the checkpoint itself,
so on a slow disk that thread is never idle. Every piece of a snapshot waits behind such a checkpoint at both ends. A move thus lasts over a hundred syncs, and the failed run's rate would fit syncs of about 200 ms.
Nothing promises how quickly a move ends while disks are slow, so we left that alone, and the README lists it under where it is slow. But the trace did lead to [a defect](snapshot-restarts-on-a-slow-disk.md), which is fixed: a snapshot began again for ever if one such wait passed 5 s.

**We had suspected the rounds,** since a change of voters may begin only within 120 ms of one. That was wrong. In the simulator, with quick logs, a drain of 15 replicas took 8 s with rounds of 10 ms, 11 s with 300 ms, 15 s with 250 to 750 ms,
and 22 s with 0.5 to 1.5 s. With syncs of 100 ms it took 26 s beside quick rounds, and 28 s beside rounds of 400 ms. Syncs that varied between 50 and 150 ms made that 55 and 77 s, with 31 and 49 handovers between nodes that were equally slow on the whole. Each figure is of one seed.

## Why claims lasted 12 s with every node up

A payment's steps follow each other, and each waits for a commit and then for one or two rounds. The worst rounds are those of just under half a second, since slower ones open the shortcut. Rivals repeat those steps each time that one gives way.
These are the longest of six seeds in the simulator, with no fault and rounds of 450 ms.

| a sync takes | one claim | a contest among rivals |
| --- | --- | --- |
| 100 ms | 5.4 s | 4.7 s |
| 200 ms | 6.2 s | 8.4 s |
| 300 ms | 7.5 s | 15.2 s |
| 500 ms | 10.5 s | over 30 s |
| 700 ms | 12.9 s | over 30 s |

What the checker saw in `scale-out` was one payment that was refused for 12 s because its coins were held, perhaps by several rivals in turn. That fits the third row, though we cannot show that it was the cause.
On real nodes whose syncs took 65 to 195 ms, `scale-out` passed, with a longest claim of 6.2 s. We found no timer or rule to blame, and no fix short of fewer steps for each payment.

## What marks cost the disk

Since [marks come first](shortcut-forgotten.md), a busy node creates a file in each store for every round. We looked for a cheaper way, and changed nothing.

- **A round makes two syncs in each store,** one of the file and one of its folder. We counted them over 300 rounds. A file that must appear whole, and survive a power cut, needs both. We had guessed that each deletion syncs too, but none does.
- **Rounds slow down with the disk,** since a node writes one file at a time in each store. With syncs of 60 ms, marks made 316 of one node's 1,225 syncs in 12 s. Uploads and the other writes to the archive made 365, and its logs and files the rest.
- **A pause after each slow round** would spare the disk, but lengthen every step of a payment just when claims are nearest to their limit. It would do so beside an object store too, where it gains nothing. We did not try it.

Fewer writes need another format for marks. Operators should keep the archive's stores off the disks of the logs.

## Review

An independent reviewer found the number of clusters at once to be as it was at f27bd9e, with no limit or workload in `faults.rs` changed. They ran the table of claims and contests again, and got the same figures.
"Over 30 s" there means that the run ended with no winner. They did not repeat the figures for moves, or those from real nodes.
