# Of two twins without replicas, the later one may exit

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/later-twin-exits.py), which is expected to fail.
- **Still open:** Of two twins without replicas, the later one may exit. That needs a cut between them.

An independent tester (a model) showed it on real processes.

**Cause.** `announce_addresses` in `crates/server/node/src/upkeep.rs` orders them by time.

**A possible fix, not tried.** Have the directory number the starts.
