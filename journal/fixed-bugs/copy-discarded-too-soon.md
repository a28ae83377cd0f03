# A node gave up data that its partners still needed

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_partner_that_has_yet_to_rejoin_does_not_count`, `a_report_from_before_the_request_does_not_count` and
  `a_join_that_is_repeated_is_judged_again_before_it_gives_up_data`, in the directory's tests.
- **Cost:** Such a node joins a few seconds later, and waits for as long as a partner has yet to rejoin.

## How it showed

A cluster was stopped and started, and one machine came back with another machine ID. It took its data for a copy and set it aside, while its partners waited
to hear from that very disk. With one partner behind and one on an old disk, 30 of 30 accepted payments ended as `not_found`.

## The cause

The directory counted a partner that was up, although it had not rejoined, and one whose last report was from before the stop.

## The fix

The join obeys [the rule for giving up a disk](../decisions/moves-and-repairs.md#in-detail-giving-up-a-disk), each time that it is sent. A partner that restarts just after the
join needs a vouch or the data that was set aside, which is kept and still has its vote.

## Changed tests

`a_node_may_not_give_up_data_that_a_group_needs_for_its_majority` stopped two partners, and expected the first to be allowed on the strength of the
second's last report. That was the bug. It now stops the second after the first has joined, and stops the unreplicated node before its join.

## Review

An independent reviewer read the join for crashes between its steps, and for two partners that move at once. It shared [a gap in the rule](removal-counts-stuck-partner.md) with removals.

The changed test is right. Its old first assertion demanded the bug, both refusals remain, and `a_report_from_before_the_request_does_not_count` covers the old order of events.
