# After an outage, `restore plan --until TIME` keeps payments that were made after TIME

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/until-keeps-later-payments.py), which is expected to fail.
- **Still open:** After an outage, `restore plan --until TIME` keeps payments that were made after TIME. It compares TIME with timestamps, which are early until ledger time has caught up. Take TIME from the feed.

An independent tester (a model) showed it on real processes.

**Cause.** `choose_cut` in `crates/tools/restore/src/plan.rs` goes by timestamps, and `--until 10min` is read by this machine's clock.

**A possible fix, not tried.** Define TIME as a timestamp of the feed, and refuse the relative form.
