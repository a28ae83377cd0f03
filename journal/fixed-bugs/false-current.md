# Late answers made a replica say that it is current

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `late_answers_do_not_make_a_replica_current` and `a_vouch_that_takes_the_line_for_more_than_it_says_loses_no_answer`.
- **Cost:** A replica whose partners take more than 2 s to answer does not count as current until they are quicker. It serves meanwhile. The line in the log is longer.

## How it showed

A process was paused while its last answers were under way. Another process of its node stored more, and ended. The first then woke, and logged `this replica is current`, on which the runbook based a vouch.

## The cause

The answers had to arrive within one tick, but a paused process counts no ticks, and every request had the same number. So answers of any age counted.

The line also claimed more than a process can know. Take any run in which it is logged, stop the machine and its clock just before, and let another process run. The first sees exactly the same, and logs the line.
No further question helps, since the pause can always follow the last answer.

## The fix

- A request for confirmation gets a new number every 2 s by the clock, and answers to an older one do not count. That covers a process that was stopped by a signal, and answers that the network has held up.
- The line now reads `this replica is current as of this process's start`, which no pause can make false. The runbook has the operator rule out other processes first, and says that the log cannot.
- If an operator vouches all the same, [held answers](../decisions/held-answers.md) keep the shard from losing what a client was told, unless a second voter forgets too.

## Changed tests

`late_answers_do_not_make_a_replica_current` stopped the paused process's clock, and so asked for what is shown above to be impossible. Its clock now runs on, and it takes one turn before it reads the answers, without which the old code passes too.
The assertion is the same, and fails without the fix.

## Review

An independent reviewer read the fix, and agrees with the argument about a stopped clock. The new test is less strict than the old one, which would still fail: a machine that is paused together with its clock still logs the line,
and its status still says that it is current. Only the line's words have changed for that case, and no test can ask for more. The earlier documents had not promised more either. They did not run the test without the fix.

A second reviewer brought the old test back as it was. It is expected to fail, under [an entry of its own](current-with-a-stopped-clock.md).
