# `leader_zone` does nothing while `balancing` is off

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/leader-zone-misses-shards.py), which is expected to fail.
- **Still open:** `leader_zone` does nothing while `balancing` is off. It also misses the shards of a team with no node in that zone, and it has not made payments quicker.

An independent tester (a model) showed it on real processes.

**Cause.** `Planner::plan` moves leaders only if it may balance, which the script shows. `TeamLeaders::choose` does not consider a short team's borrowed voters.

**A possible fix, not tried.** Hand shards to the zone regardless, and consider those voters.
