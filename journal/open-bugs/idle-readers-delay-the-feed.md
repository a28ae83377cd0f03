# Idle readers delay others' feeds, and a paying token can keep a node's API busy

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/idle-readers-delay-the-feed.py), which is expected to fail.
- **Still open:** Idle readers delay others' feeds, and a paying token can keep a node's API busy. With 384 shards, 24 readers took a delay of 0.09 s to 0.8. Pollers double others' p99.

An independent tester (a model) showed it on real processes.

**Cause.** No token is charged for its streams or its time in the API. Each reader polls every shard ten times a second, which is what the script shows.

**A possible fix, not tried.** Charge tokens for both, and share the polls.
