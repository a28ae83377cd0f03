# After an outage, `restore plan --until TIME` kept payments that were made after TIME

Subject: Restores and audits

- **Found by:** an independent tester (a model), on real processes.
- **Outcome:** Fixed, wherever the lag has reached a store.
- **Test:** `until_refuses_a_clocks_time_at_which_timestamps_were_early`, `until_refuses_the_archives_end_if_ledger_time_never_caught_up`, `a_leader_reports_a_lag_only_if_it_has_accepted_a_payment_in_it` and `until_takes_no_time_by_this_machines_clock`.
- **Cost:** Two comparisons at each reading of a leader's clocks, and nothing for each payment. Each node asks its lanes for their figures twice a second. A timestamp of the feed that lies in a lag now needs `--by-timestamp`.

## How it showed

The cluster was off for 45 s, and acked 20 mints as soon as it was back. `--until` a time 15 s before those kept them all.

## The cause

Ledger time catches up at ten times the clocks' speed, so timestamps are early after an outage. The archive did not say when that was so.

## The fix

A first change refused `--until 10min` and `--until now`, and had the manual say to take TIME from the feed. That left every date that was read from a clock.

A leader now notes when it has accepted a payment while its watermark was over 2 s behind the clocks, and its node leaves [a reminder](../decisions/doubts-and-reminders.md) of that span. `plan` refuses a TIME within one, and names the latest time before it.

The reminder follows the ack by about half a second. It is absent if the leader dies by then, or restarts before any store can be written, and in what 1.2.0 has archived. A new leader that still lags leaves its own, from where it began.

## What the first fix missed

A second reader (a model) found that `plan` looked for a lag only if TIME was before the archive's end. If the cluster is stopped before ledger time has caught up, the clock's TIME is beyond that end.
`plan` said "too late" and named the end, and `--until` that time kept every payment. We had taken a cut at the end for no cut at all.

Every TIME without `--by-timestamp` is now checked, and before it is compared with the end. So "too late" is said only of a time in no known lag, and what was accepted after such a time is beyond the end too.
The refusals for a gap and for a payment that was accepted twice name timestamps, so their advice now includes `--by-timestamp`.

## What lost

- **Logging the wall clock beside ledger time** would have no such gap, but needs a new format of the log, the spool and the archive.
- **The times at which segments were written** are as coarse as `archive_interval_s`, and a copy of a store changes them.
- **Moving the cut back without asking** would drop acked payments from before TIME.
- **Taking TIME for the feed's if a payment has the next timestamp.** At 500,000 payments a second, many microseconds have one.
