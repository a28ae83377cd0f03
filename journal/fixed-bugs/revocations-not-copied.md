# A replaced store was never given the list of revoked tokens

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `revocations_outlast_the_loss_of_each_store_in_turn`, in the archive's tests.
- **Cost:** The nodes of the first shard list one more folder in each round of comparing the stores.

## How it showed

An independent reviewer found it by reading. [A reader needs only one store's list](old-voter-confirms-revoked-token.md), but nothing copied that list to a store that had lost it. While the other store was down, or once
it had been replaced too, a voter on an old disk could confirm a revoked token, and a restore brought such tokens back.

## The fix

The comparison of the stores covers the revocations. None is copied out of a store that may be a fork's.

## Changed tests

`a_node_that_missed_a_revocation_takes_no_vouch_from_that_admin_and_shows_it_no_payment` now stops the nodes before it deletes the two lists, since one could otherwise be copied back in between.

## Review

An independent reviewer found the changed test as strict. Only the order of two steps of its setup has changed.
