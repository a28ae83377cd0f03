# Behind a backlog of old statuses, every answer came after its client had given up

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `a_backlog_ends_although_its_callers_give_up_and_ask_again`.
- **Cost:** None.

## How it showed

An independent reviewer found it in the code, looking for the reason why `old-ledger` had failed once on an overloaded machine. That scenario keeps 4,096 such requests open, and gives up each attempt after 4 s.
So this may have been the reason, but we did not reproduce that run.

## The cause

Since [old statuses wait for their turn](old-statuses-refused.md), an attempt that its client has given up stays in the queue, and the retry goes behind it. Once the wait is over 4 s, retries come faster than
reads end, and the queue grows to its limit. A stream with 16,384 unanswered look-ups is not read, so its payments wait too.

## The fix

A client's requests for one ID share a read, so the queue is no longer than the number of IDs. The read of a whole payment leaves the queue when its caller does. That part has no test of its own.

## Changed tests

`a_burst_of_old_statuses_is_delayed_and_none_is_refused` asked 8,000 times about ten IDs, which would now take few reads. It asks about 8,000 IDs, and checks each answer.

## Review

An independent reviewer read the fix. A request may be given the result of a read that began before it, which is safe: `accepted` and `expired` are final, and anything else is answered `unavailable`.
A read leaves the table when it ends, whatever its outcome. The changed test is stricter than the old one, since it still makes 8,000 reads and now checks both kinds of answer.
