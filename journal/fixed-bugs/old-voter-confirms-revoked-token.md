# A member of the directory on an old disk could confirm a revoked token

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `a_voter_on_an_old_disk_does_not_confirm_a_revoked_token` and `nodes_that_all_missed_a_revocation_learn_of_it_from_the_archive`, in the cluster tests.
- **Cost:** While a member of the directory and a store of the archive are both down, `credential revoke` takes effect but reports that it is not yet saved. While a member and every store are down, a restart of the node or of another member
  stops vouches, the feed and whole payments at that node. Every node lists one folder of the archive when it or a member starts. A restore no longer brings revoked tokens back [while the archive answers](restore-in-an-outage-revives-tokens.md), so it may need `trust_saved_credentials` to get an admin.

## How it showed

In the test, one node is down during a revocation. All stop, and it starts again beside a second node whose disk has been rolled back. The revoked admin's vouch was taken.

## The cause

[A revocation was saved by a majority, and a node asked a majority.](revoked-admin.md) The one member in both had forgotten it.

## The fix

A revocation is acknowledged once every voter has saved it, or a majority has and the token's hash is in every store of the archive. A start of a voter counts towards a confirmation only once the asker has read the archive's list,
or heard from every other voter, since that start. Either way, one old disk cannot hide a revocation.

We did not use the marks. They are written once a second, so they can miss a revocation, and they could only make a node wait, where the list lets it refuse the one token and serve the others.

## Changed tests

- `a_node_that_missed_a_revocation_takes_no_vouch_from_that_admin_and_shows_it_no_payment` and `nodes_that_all_missed_a_revocation_take_no_payment_with_that_token` are about nodes that cannot know of a revocation. Both now
  delete the archive's list first. Their assertions are unchanged. The second one's old form, which now passes, is `nodes_that_all_missed_a_revocation_learn_of_it_from_the_archive`.
- `a_view_that_has_passed_a_revocation_lacks_the_token_even_if_its_name_is_issued_again` ignores the reply's new field.

## Review

An independent reviewer found that [a replaced store never got the list](revocations-not-copied.md), which is fixed. They saw two narrow gaps by reading, and reproduced neither. If `credential revoke` reports an error and its node then dies,
the hash may never reach the archive, and a second try says `not_found`. And a voter's word that it has saved a revocation still counts if it restarts on an old disk while the archive is being written.
Both have since been reproduced. [The first](revocation-never-archived.md) and [the second](stale-word-of-a-saved-revocation.md) are fixed.

All three changed tests are as strict as before. The two that delete the archive's list first wait until every store has it, and so put the nodes in just the state that they had before the list existed.
