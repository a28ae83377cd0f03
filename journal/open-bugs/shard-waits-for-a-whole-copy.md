# Sometimes no annex can be used, and a shard waits for the whole copy

- **Outcome:** Not reached.
- **Test:** None yet.
- **Still open:** Sometimes no annex can be used, and a shard waits for the whole copy. That is so below the disk's reserve, with a full annex, amid a split or a move, and after `node rebuild`.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** An annex needs room and a settled voter, and `AnnexFeeds::poll` feeds no learner. After a rebuild, one run stopped for 27 s.

**A possible fix, not tried.** Feed learners too, and keep room for an annex.
