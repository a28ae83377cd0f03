# Trying to break the stamped log, the rebuild, the upgrade and salvage

Subject: Testing

A reviewer who had written none of them looked for a lost ack, a wrong answer, a crash loop or unbounded growth. A suspicion counted only once a test failed. No lost ack and no wrong answer about a payment was found.

## What broke

| fault | found by |
| --- | --- |
| [A power cut in the very first write later costs every replica](../fixed-bugs/torn-first-write.md) | Reading, and then the model below. |
| [Many quiet groups make the log tens of times too large](../fixed-bugs/outlines-outpace-copying.md) | Arithmetic, and then a test. |
| A node that has missed a revocation takes `node rebuild` from that admin, against P16 | Real processes. It has an entry among the bugs. |

## A model of power cuts

`crates/server/storage/tests/power_cuts.rs` records the real calls of a child process, and plays them up to a random sync. It then keeps any subset of the unsynced sectors of every file of the log and of both copies, and may bring deleted files back.
Three times in ten the process is only killed, so a later cut can take what a start has seen. A disk has 20 lives, with files of three sizes, entries larger than a file, and half of the cuts inside a start.
A start must find every acknowledged write, at most one more, and no damage. The model takes a new file's name for synced, and has no failed sync.

Its first form cut after a random write. Most writes are blank stamps, so it missed the fault that reading had found. Its second form missed two of three rules that we switched off. The third catches all four that we tried on it.

| switched off | first disk that fails, of 20 |
| --- | --- |
| Emptying a half-made log | 1st |
| Syncing the files at a start | 1st |
| Skipping a write's number at a start | 4th |
| Syncing blank stamps before the write over them | 20th |

The second form passed 150 disks of 12 lives with both fixes, and the third 200 disks of 20 lives.

## What held

| suspicion | why it holds | how we know |
| --- | --- | --- |
| An entry is found in a torn write, whose blocks are then overwritten | The last file is searched only up to its last write. Any other with a live entry is not free. | Model |
| A file is used again before the copies of its entries are synced | Files are freed only after a sync. | Model |
| A cut-off survivor that lags deposes its living partners again and again | It learns from the witnesses that it lacks an entry, and stops standing. Their leader keeps its term for 30 s. | A new script in `rebuilds` |
| A revoked admin rebuilds at a stale node, and the others lose their majority | Its replicas lack the revocation, so none seals. | Real processes |
| A survivor on an old disk | It lags, and is the case above. | Reading |
| A survivor and a real leader win one term, and salvage mixes their marks | A mark has its term as rank only after a quorum has its first seal, which one of them never gets. | Reading |
| Salvage keeps an entry that was never chosen | It may, but only of the highest rank, and no answer contradicts that. | Reading |
| The upgrade loses an ack that came during the fence | The proof follows the fence, and founding compares the streams with it again. | Reading |
| Two sets of revocations have one count and one sum | A client's ID is 32 bits of a token's hash, which nobody chooses. | Reading |
| `Tagger` differs between processors | All of them run one function of integers, and its test runs each that the machine has. The `unsafe` is compiled only for x86-64. We had no ARM target to build for. | Reading |
| A damaged Commit passes the leader's check | The ID covers the body. It does not cover the signatures, so a bit that flips in one after its check is still archived. That is a fault of memory, and moves no coin. | Reading |

The old release can still pass the upgrade's fence while every store is down, on machines that never got the new build. [Upgrading](upgrade.md#in-detail-the-fence) says so.

## Limits that stay

- A start reads the log twice, on one thread. 1 GB in memory took 3.5 s, or 4.5 s with three quarters dead, and under 90 MB. Those are single runs of the `quick` profile on a busy machine.
- Each write and its copy have every group's state, so about 150 kB each with a thousand groups of 100 bytes.
- A start on a damaged log keeps every file for the operator, so on a full disk it stops until there is room for two blocks. [A sound log uses a free file.](../fixed-bugs/start-makes-a-new-log-file.md)
- By reading: a start evicts only the file with the last write from the page cache. If the sync of a new file's blank stamps has failed, a later power cut there may pass for damage. That costs a warning or a replica.

## The tests that 22abca9d changed

We compared each with [its successor](stamped-log.md#what-now-needs-a-partner). They are as strict, or stricter, apart from those listed as needing a partner and the following.

| test | what it had lost | now |
| --- | --- | --- |
| `damage_to_a_copy_of_the_outline_does_not_hide_a_lost_write` | It took either of two outcomes at every byte. | It demands the exact one. |
| `after_a_power_cut_no_damage_to_the_log_loses_an_acknowledged_write_unreported` | Any flip could cost a replica or a warning. | A flip has one exact outcome. |
| The sweeps of bytes in `log_end` | They covered only a block's first stamp whole. | The last too. Most padding is still skipped. |
| `a_changed_byte_in_the_newest_log_file_loses_no_write` and `two_nodes_with_damaged_logs_...`, on real nodes | They harmed outlines that no start needs, so they would pass with no recovery at all. | They harm the last one. |
| `a_last_write_that_is_damaged_in_both_places_...` | Without a power cut, the vote used to survive in a third file. | It is lost, with a warning. That follows from the design, and belongs among the cases that need a partner. |
