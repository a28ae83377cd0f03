# A start writes pages that are long archived, and so needs room on the disk

Subject: Disks and memory

- **Found by:** an independent tester of the newest fixes (a model).
- **Outcome:** Fixed. A fix of ours had caused it.
- **Test:** `a_start_writes_no_page_that_is_archived`.
- **The bug:** If something else has used up the disk's reserve, a small node that ran on that disk may not start on it. It exits with "the disk is full", until room is made. No data is lost.

A node with a `memory_limit` of 512 MiB, empty spools and 25 MiB of free disk failed at every start. Replaying a log of 62 MB wrote 44 MB of pages, against 0.09 MB before.

[A shard has little memory for its spool while it replays,](../fixed-bugs/spools-fill-memory.md) so it spills pages whose trim comes later in the log.

We kept that fix. Without it, small nodes pass their memory limit at every start during an outage of one store, which is an ordinary fault. 

Now a replay first reads its log backwards, up to the last trim and for 64 MiB at most. A page that would spill is dropped if that trim covers it.
A trim counts only if the disk knows that it is committed, so the pages of the very last upload may still spill. The test now waits for one more entry, for that reason. If the last trim is further back, as in a long outage of the archive, the replay spills as before. The node then needed that room before it stopped, too.
