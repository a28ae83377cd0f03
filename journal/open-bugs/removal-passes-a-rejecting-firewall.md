# Behind a firewall that rejects, `node remove` succeeds while a node still trusts the removed certificate

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/removal-passes-a-rejecting-firewall.py), which is expected to fail.
- **Still open:** Behind a firewall that rejects, `node remove` succeeds while a node still trusts the removed certificate. The removed machine also keeps its access to the archive. Let firewalls drop, and destroy its keys.

An independent tester (a model) showed it on real processes.

**Cause.** `unaware` in `crates/server/node/src/removals.rs` takes a refused connection for a stopped process.

**A possible fix, not tried.** Demand an answer or a flag, or have running nodes read the archive's list too.
