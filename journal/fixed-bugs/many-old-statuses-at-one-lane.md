# A client with about 31,000 old statuses waiting at one lane was refused more

- **Outcome:** Partly fixed.
- **Test:** `a_client_with_three_full_streams_is_refused_no_old_status` and `look_ups_wait_while_all_of_a_clients_streams_together_have_too_many`. `a_client_with_ten_http_batches_is_refused_no_old_status` is expected to fail.
- **Cost:** A lane may hold four times as many queries for the archive. A client with 65,536 unanswered look-ups on its streams has its next batch of look-ups delayed, with the payments in it and behind it.
- **Still open:** A client that has about 130,000 requests about old payments waiting at one node, as resubmissions or as calls that it has given up, is told `rate_limited` for further ones, although its token may have no rate limit. Status queries on streams are slowed instead, unless eight or more clients send such floods together.

## How it showed

It is the bound that [the fix for refused statuses](../fixed-bugs/old-statuses-refused.md) left.

## The cause

A lane bounds the memory of waiting requests by refusing them. Only a single stream was slowed instead.

## The fix

A stream's batch now waits, and the stream is not read, while its client has as many look-ups unanswered on streams as are still free of 131,072. The lane's rule is the same with twice that number, so streams do not reach it.
A client that has none unanswered may always pass one batch on, so by our arithmetic seven more clients with full batches, all for one lane, can still reach it.

HTTP batches are not held back. At the archive's 2,000 reads a second, the bound is over a minute of waiting, and an HTTP request is ended after 20 s. A resubmission cannot be told from a new payment before its home has answered.

## Changed tests

`a_client_that_asks_without_end_leaves_room_for_another` and `under_overload_a_retry_has_about_the_chance_of_a_new_query` have four times the numbers, as the bound has. They assert the same shares.

## Review

An independent reviewer read the change. A waiting batch is passed on when its token is revoked, but the node checks the token again and refuses it.
A client that stops reading keeps its look-ups counted, and so up to half of the room. Several such clients can reduce others to one batch of look-ups at a time, but cannot stop them.

The two scaled tests are as strict: the bound, the load and the expected counts all grew by four, and the shares are the same.
The stream's new test fails without the bound.

## The answer, and the boundary

The refusal used to be `archive_unavailable`, which was untrue, and the node's own bound counted it as a failed query. Both bounds now answer `rate_limited`, and the protocol lists this among the limits of a client.
`a_client_with_too_many_old_statuses_is_told_that_and_not_that_the_archive_has_failed` guards that.

The test that is left wants 163,840 queries taken, while `a_client_that_asks_without_end_leaves_room_for_another` wants just 131,072 of the same calls taken. It could pass only by raising the bound once more, in the lane and in the node.
We did not, since no client would gain: an HTTP batch ends after 20 s, which is 40,000 reads, and each further query only holds memory.
