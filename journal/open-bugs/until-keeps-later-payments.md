# After an outage, `restore plan --until TIME` keeps payments that were made after TIME

- **Outcome:** Narrowed. A time ago is refused, and the plan says that it goes by timestamps.
- **Test:** [Its script](../../tests/open-bugs/until-keeps-later-payments.py), which is expected to fail. `until_takes_no_time_by_this_machines_clock` has the refusal.
- **Still open:** After an outage, `restore plan --until TIME` keeps payments that were made after TIME, if TIME was read from a clock. Timestamps are early until ledger time has caught up. Take TIME from the feed.

An independent tester (a model) showed it on real processes.

**Cause.** `choose_cut` in `crates/tools/restore/src/plan.rs` goes by timestamps. The archive does not record when a payment was accepted by the wall clock, and the plan cannot tell whether a date came from the feed or from a clock.

**What was done.** `--until 10min` and `--until now` were read by this machine's clock, and are now refused. The report names the last timestamp that is kept. The manual says where to take TIME from.

**Possible fixes.** None was built.

- Refuse if a kept payment expires over `max_lifetime_s` after TIME, which proves that it came later. That would catch only long lags.
- Go by the times at which segments were written. They are as coarse as `archive_interval_s`, and a copy of a store changes them.
- Refuse every date, and take only microseconds. That breaks the documented form, and a clock's microseconds would be as wrong.
- Log the wall clock beside ledger time. That would be a whole fix, and needs a new format of the log and the archive.
