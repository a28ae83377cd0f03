# A full disk raises an alarm in `status`, but no alert

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/full-disk-raises-no-alert.py), which is expected to fail.
- **Still open:** A full disk raises an alarm in `status`, but no alert. The same holds for `no_room_for_repair` and `under_replicated`.

An independent tester (a model) showed it on real processes.

**Cause.** No rule of `deploy/alerts.yml` reads those alarms.

**A possible fix, not tried.** Export the alarms by kind, with one rule for all.
