# Fault scenarios failed when several clusters shared one disk

- **Outcome:** Fixed, in the tests only. The nodes still [miss the limit beside a slow archive](bug-claims-on-a-slow-archive.md), which is open and has its own tests.
- **Test:** the scenarios of `crates/testing/chaos/tests/faults.rs`.
- **Cost:** Those scenarios take longer on a machine with over 12 cores.

## How it showed

The scenarios ran one cluster for every six cores, each with its logs and both stores on the machine's one disk. Other tests used that disk during each of these runs. No failure that we read had a wrong answer.

| clusters at once | what failed |
| --- | --- |
| 3 | `scale-out` and `reshard-faults`, with claims of 12.0 and 12.6 s |
| 4 | `old-disk`, with a claim of 11.8 s, and `reshard-faults`, whose moves had not ended after 180 s |
| 6 | `empty-disk`. We stopped that run early, and so lack its report. |

In the first of those runs, eight cluster tests also gave up waiting for a horizon. They passed when the disk was quieter.

## The cause

Since [marks come first](bug-shortcut-forgotten.md), a busy node creates and syncs a file in each store for every round, as fast as the store takes them. With six clusters and two or three from other tests, the disk did
about 40,000 writes a second, and some task waited for it 80% of the time. Nodes logged rounds of over half a second. So each scenario had a slow archive and slow logs besides its own fault, to a degree that depended on its neighbours.

## Changed test

At most two clusters now run at once. No scenario's faults, load, timing, seed or limits changed. This does take away stress that the scenarios had by accident, and that the nodes bore before marks came first.

We did not change the nodes. A longer gap between rounds would spare the disk, but add to each answer's wait. Fewer writes for each round need another format for marks. Neither has been tried.
Operators should keep the archive's stores off the disks of the logs.
