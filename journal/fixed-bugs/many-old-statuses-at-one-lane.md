# A client with about 31,000 old statuses waiting at one lane was refused more

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `a_client_with_ten_http_batches_is_refused_no_old_status`, `ten_full_batches_are_answered_in_seconds_from_a_store_that_is_40_ms_away`, `a_client_with_three_full_streams_is_refused_no_old_status` and `look_ups_wait_while_all_of_a_clients_streams_together_have_too_many`.
- **Cost:** A lane may hold eight times as many queries for the archive. A client with 65,536 unanswered look-ups on its streams has its next batch of look-ups delayed, with the payments in it and behind it.
  A bound remains, as a stated limit: a client with about 260,000 waiting at one node is told `rate_limited`.

## How it showed

It is the bound that [the fix for refused statuses](../fixed-bugs/old-statuses-refused.md) left.

## The cause

A lane bounds the memory of waiting requests by refusing them. Only a single stream was slowed instead.

## The first fix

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

The test that was left wants 163,840 queries taken, while `a_client_that_asks_without_end_leaves_room_for_another` wanted just 131,072 of the same calls taken. It could pass only by raising the bound once more, in the lane and in the node.
At first we did not, since no client would have gained: an HTTP batch ends after 20 s, which was 40,000 answers.

## The second fix

The backlog was long because each query had a task and a read of its own, though that read takes a row group of 2,048 IDs. One task now keeps all waiting queries, sorted, and a read answers every one within its row group.
In simulated time, 163,840 queries in 753 row groups take under 3 s from a store that is 40 ms away. A read for each would take 410 s. IDs that are scattered over more row groups than there are queries gain nothing.

A waiting query is now two entries in maps, about 200 bytes by our estimate. So the bound was doubled, to sixteen full batches, which is about what a client's 256 MiB of open requests can hold.
The test passes with only its marker removed. The two tests that state the bound have twice their numbers again, and `a_backlog_ends_although_its_callers_give_up_and_ask_again` moved to the new part with the same load.

A row group must not answer for all that its file covers. After a restore, a file of the old epoch may reach past the expiry from which the new one answers, and list a payment that was dropped.
`a_file_does_not_answer_for_the_expiries_of_a_later_epoch` guards that, and `a_part_answers_rightly_for_its_own_ids_and_for_no_others` guards the edges of row groups.
