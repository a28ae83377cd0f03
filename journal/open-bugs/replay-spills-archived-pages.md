# A start writes pages that are long archived, and so needs room on the disk

- **Found by:** an independent tester of the newest fixes (a model).
- **Outcome:** Not fixed. A fix of ours caused it.
- **Test:** `a_start_writes_no_page_that_is_archived`, which is expected to fail.
- **Still open:** If something else has used up the disk's reserve, a small node that ran on that disk may not start on it. It exits with "the disk is full", until room is made. No data is lost.

A node with a `memory_limit` of 512 MiB, empty spools and 25 MiB of free disk failed at every start. Replaying a log of 62 MB wrote 44 MB of pages, against 0.09 MB before.

[A shard has little memory for its spool while it replays,](../fixed-bugs/spools-fill-memory.md) so it spills pages whose trim comes later in the log.

We kept that fix. Without it, small nodes pass their memory limit at every start during an outage of one store, which is an ordinary fault. Left to try: find the log's last trim before the replay, and keep no page below it.
