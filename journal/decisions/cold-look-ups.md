# A lane does not wait for a cold row of history

Subject: Disks and memory

- **Decision:** A look-up reads its row only from the page cache. If the row is not there, the kernel fetches it, and the look-up is judged anew in a later turn.
- **Status:** In use where the file system supports `RWF_NOWAIT`, as ext4 does and tmpfs does not. Not measured with a history larger than memory.
- **Key figure:** It saves no CPU. It takes one read of the disk out of the lane's turn for each cold status or spent coin.
- **What lost:** A thread that reads all rows, and smaller blocks.

## The problem

A status whose row has left the memtable reads one block of a run, on the lane. If that block has left the page cache too, every shard of the lane waits for the disk.
Even from the cache, these reads take 0.9 µs a payment of `retail`.

## Options

| option | verdict |
| --- | --- |
| A thread that reads all rows | It would move the 0.9 µs off the lane, but wake two threads in each turn, which we estimate to cost as much. Its answer could also be older than the horizon. Not built. |
| Blocks of 32 rows, not 128 | It should save much of the 0.9 µs, since a whole block is copied and hashed. It takes 3 bytes of memory a row and not 2.25, and a new kind of run. Not built, and the next thing to try. |
| **Read at once, or let the kernel fetch** | Chosen. It needs no thread, and nothing that was read outlives a turn, so the horizon may pass and the shard split meanwhile. |

## What it costs

`retail` on nine local nodes with `cores=2`, at 72,000 a second for 10 s, on a quiet 32-core EPYC, in turns with 3b03aba3. The difference is noise.
The files were in memory, where the usual read is used. So these runs show neither what `RWF_NOWAIT` costs nor what the line saves.

| three runs | servers' µs a payment | p50 / p99, ms |
| --- | --- | --- |
| before | 124.0, 118.6, 120.0 | 15.9/35.3, 14.9/33.0, 15.5/34.3 |
| after | 121.4, 117.1, 125.0 | 15.6/34.3, 14.9/32.8, 16.1/35.3 |

## In detail

Waiting look-ups form one line for each shard, of at most `max_waiting_reads`. Each turn takes up to 256 from its head, until one is still cold. On an idle lane that is at the next tick.
Once the line has stood for 250 ms, the lane waits for the disk, since only such a read reports an error.

Payments still wait for their rows, such as a resubmission or the parent of a missing coin. So do the read-back of a payment, and the statuses of a stalled leader.

## What we ran, and a wrong guess

For one trial, the simulator's disk called a quarter of the rows cold, and in an idle shard they stayed so. We first forced only one read a second, taking a row that never comes for a disk's last error.
Two of 150 seeds then left clients waiting after the faults had ended. With the whole line forced after 250 ms, 300 seeds passed.

An earlier trial drew the cold rows from a counter outside the simulated state, and 7 of 150 seeds broke assertions about seals and marks. That stopped once the choice depended on the disk's state alone.
We take it that the simulator needs a node to act the same on the same inputs, and did not confirm it. The simulator's disk has no cold rows now, so only scripted tests cover the line.
