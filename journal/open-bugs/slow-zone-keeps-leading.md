# With `leader_zone`, a zone whose disks slow down goes on leading

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/slow-zone-keeps-leading.py), which is expected to fail.
- **Still open:** With `leader_zone`, a zone whose disks slow down goes on leading. p99 rose from 37 ms to 700.

An independent tester (a model) showed it on real processes.

**Cause.** `MemberSlowness::tick` compares a busy team's leader with the other teams' leaders, which are all in the slow zone.

**A possible fix, not tried.** Count only leaders in other zones.
