# Fault scenarios failed when several clusters shared one disk

- **Outcome:** Fixed, in the tests only. The nodes still [miss the limit beside a slow archive](bug-claims-on-a-slow-archive.md), which is open. Its tests cover only part of what failed here, as the review says.
- **Test:** the scenarios of `crates/testing/chaos/tests/faults.rs`.
- **Cost:** Those scenarios take longer on a machine with over 12 cores.

## How it showed

The scenarios ran one cluster for every six cores, each with its logs and both stores on the machine's one disk. Other tests used that disk and the cores during each of these runs, and the load average was often over 200 on 32 cores. No failure that we read had a wrong answer.

| clusters at once | what failed |
| --- | --- |
| 3 | `scale-out` and `reshard-faults`, with claims of 12.0 and 12.6 s |
| 4 | `old-disk`, with a claim of 11.8 s, and `reshard-faults`, whose moves had not ended after 180 s |
| 6 | `empty-disk`. We stopped that run early, and so lack its report. |

In the first of those runs, eight cluster tests also gave up waiting for a horizon, a seal or an answer from the archive. They passed in the second, while the machine was quieter.

## The likely cause

Since [marks come first](bug-shortcut-forgotten.md), a busy node creates and syncs a file in each store for every round, as fast as the store takes them. With six clusters and two or three from other tests, the disk did
about 40,000 writes a second, and some task waited for it 80% of the time. Nodes logged rounds of over half a second. So each scenario had a slow archive and slow logs besides its own fault, to a degree that depended on its neighbours.
No run separated the busy disk from the busy cores, and no failure was traced.

## Changed test

At most two clusters now run at once. No scenario's faults, load, timing, seed or limits changed. This does take away stress that the scenarios had by accident, and that the nodes bore before marks came first.

We did not change the nodes. A longer gap between rounds would spare the disk, but add to each answer's wait. Fewer writes for each round need another format for marks. Neither has been tried.
Operators should keep the archive's stores off the disks of the logs.

## Review

An independent reviewer read the change and the output of the three runs, and ran nothing. The verdict is mixed.

- **The test had a flaw, but its failures were real.** It budgeted cores and not the disk, so a scenario's result depended on its neighbours. Yet the nodes did miss their limits, and their own marks made part of the load.
  Nor do these runs show that the old number fails when the scenarios have the machine to themselves, or that two at once pass.
- **Every check is as strict, but the suite is gentler** on a machine with over 12 cores. On a smaller one nothing changes. This eases the test's conditions, and mends nothing in the nodes.
- **No wrong answer is hidden in the four reports.** They count 560 violations of the limit on claims, one of a scenario's wait, and none of another kind. Why `empty-disk` failed is unknown, so that cannot be said of it.
- **The open bugs cover only part of this.** The late claims of `old-disk` and `reshard-faults` came amid kills and cuts, and fit those of [a slow archive](bug-claims-on-a-slow-archive.md) and [slow machines](bug-claims-on-slow-machines.md), whose tests are expected to fail.
  But `scale-out` stops no node, and the tests of those two bugs do. Its 12.0 s may be [rivals on slow disks](bug-rivals-on-slow-disks.md), which has such a test, but nobody has shown that.
- **No test that is expected to fail shows the rest:** marks that slow the logs on a shared disk, and moves that have not ended after 180 s. Those moves may have been stuck rather than slow, since each had under 16 kB to copy
  and the cluster went on taking payments. That needs tracing. The README's line for a slow archive now names these symptoms.

We then read that run's logs. The moves were slow and not stuck: nodes installed 6, 12 and 8 snapshots in three successive minutes, against 78 in the minute before and 51 in the one after. The two moves that we followed ended by themselves.
