# A request that was lost just after its shard had been slow was never sent again

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `a_request_that_is_lost_after_a_slow_write_is_sent_again_though_nothing_else_is_answered`, in the validator's tests.
- **Cost:** A slow shard that has given no reply for 2 s is sent copies of what it owes, as any other silent shard is.

## How it showed

In a run of the simulator, a validator was cut off for some seconds, and a status query was lost. After the cut the leader answered its probes, but the query was still open 12 s after it was asked.

## The cause

A validator does not resend to a slow shard until a later write has been answered, since the request is probably still queued. A shard stays slow until it replies. With no later traffic, neither ever happened.

## The fix

A queue gives replies. After ten periods with none, a request no longer counts as queued.

## Review

An independent reviewer read it, and found nothing. Idle periods count as empty too, which can only make a resend earlier.
