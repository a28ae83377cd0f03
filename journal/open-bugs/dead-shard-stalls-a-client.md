# In Go, TypeScript and Java, calls for a dead shard stall the client's other calls

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/dead-shard-stalls-a-client.py), which is expected to fail.
- **Still open:** In Go, TypeScript and Java, calls for a dead shard stall the client's other calls. It takes 64 of them.

An independent tester (a model) showed it on real processes.

**Cause.** A call keeps one of the transport's 64 places through all its retries.

**A possible fix, not tried.** Count only requests that are under way, as Python does.
