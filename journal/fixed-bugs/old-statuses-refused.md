# Statuses of old payments were refused above 2,000 a second

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `a_burst_of_old_statuses_is_delayed_and_none_is_refused`, and `reads_that_wait_for_an_archive_which_hangs_are_soon_given_up`.
- **Cost:** A request about an old payment may outlast the usual deadline. A lane holds up to 65,536 of them, and not 4,096. A client that has about 31,000 waiting at one lane is still refused, to bound memory.
  One stream cannot get there, since it is not read beyond 16,384 unanswered look-ups.

## How it showed

With no fault, the independent checker asked for 120,000 statuses in 6 s, and 28,889 were told `archive_unavailable`. In our own test, 4,973 of 8,000 were.

## The cause

A node reads the archive 2,000 times a second. It refused a read that had waited 1.5 s for its turn, and a lane refused a client that had over 1,024 waiting.

## The fix

Such a request leaves its task, and has no deadline. It waits for its turn for as long as other reads succeed, and is given up when none has for 2.5 s. Clients still take turns.

## Changed tests

- `under_overload_a_read_that_gets_a_turn_has_time_to_finish` is now `under_overload_every_read_is_delayed_and_none_is_refused`. It demanded that every read which begins finishes, and now also that all begin.
- `a_client_that_asks_without_end_leaves_room_for_another` has the new bound, and `under_overload_a_retry_has_about_the_chance_of_a_new_query` runs 16 times as long to reach it.
- `a_late_answer_from_the_archive_does_not_go_to_another_payment` expected the first request to be given up, and its late answer dropped. That answer must now go to the first request, and still not to the second.

## Review

An independent reviewer found that this fix [let retries make every answer late](old-statuses-all-late.md), which is fixed, and gave [the remaining bound](../fixed-bugs/many-old-statuses-at-one-lane.md) a test.
A waiting request holds up no child's Commit, since its task steps aside when it ends. The four changed tests are as strict: the first demands more, two only follow the new bound, and the last checks both answers.
