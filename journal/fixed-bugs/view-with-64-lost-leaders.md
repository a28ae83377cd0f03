# A view with 64 leaders that the directory had lost unnoticed could spread

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_view_with_64_leaders_that_were_lost_unnoticed_does_not_spread` and `a_view_that_was_given_up_neither_spreads_nor_casts_doubt_whatever_its_moves_and_leaders`, in the directory's tests.
  `a_confirmed_voter_disputes_a_token_that_was_lost_with_a_move_and_64_leaders`, in the cluster tests.
- **Cost:** A node that has missed 64 of the directory's leaders ([now 4,096](holder-of-64-lost-leaders.md)) gets a view only from the directory. While that has no leader, the node answers 503 to tokens that were issued in its absence.
  If the credentials or the directory's members have changed, it is also unconfirmed, and takes no vouch without `trust_saved_credentials`.

## How it showed

[The fix for lost views](lost-view-spreads.md) named this gap. The first test showed that the lost view superseded the directory's. That peers would then take its tokens and refuse newer ones was found by reading.

## The cause

A view named the last 64 leaders that made a change. A node that is further behind cannot tell its own history from another. It took the peer's view, since it may need the addresses in it to find the directory.

## The fix

A view never replaces one of a later era, which covers every loss that the archive shows. And a node no longer takes a view that it cannot compare with its own. It takes [only the addresses and the directory's route](other-history-has-no-address.md), and the revocations.

The node that holds the lost view still dismissed its peers' views as too old. [That has since been fixed too.](holder-of-64-lost-leaders.md)

## Review

An independent reviewer made the second part of this fix, and saw both of its tests fail without it. The first test has only lost its marker.

A second reviewer read that part, the addresses that a peer sends, and the rule for two eras of one number, and found no fault that they had brought in. They found [a lost era](view-with-a-lost-era.md), which is older.
