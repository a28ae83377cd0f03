# A node that knew of a move which the directory had lost never followed the directory again

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_token_that_was_lost_with_a_move_of_the_directory_is_void_or_can_be_revoked` and `a_node_that_knows_of_a_lost_move_follows_the_directory_once_the_loss_is_accepted`, in the cluster tests.
  `a_view_with_a_lost_move_is_replaced_once_the_loss_is_accepted`, `a_view_that_was_given_up_neither_spreads_nor_casts_doubt_whatever_its_moves_and_leaders` and `a_view_with_a_move_that_was_lost_unnoticed_does_not_spread`, in the directory's tests.
- **Cost:** While the directory's voters do not confirm a node, it answers 503 to a token that a peer of another history lacks, unless it can tell that its own history is the later one. If a move is lost and no era begins,
  a node that knows of it stays in that state until it is started empty. A node that has followed a revived directory gets the true view only once the true directory has heard from it.
  `--accept-loss` at former members of the directory now gives them the nodes' views too. The formats of views, entries and messages change.

## How it showed

An independent reviewer followed up what [the fix for lost views](lost-view-spreads.md) leaves. The test puts a move and an admin's token into a validator's saved view. `credential revoke` then said `not_found`, and the validator took the token.
That peers took such a view was found by reading: it superseded theirs if its version was higher.
With the era left out and the old rule of moves put back, the three tests of the directory fail.

## The cause

[No view was replaced by one that lacked one of its moves](unnoticed-reuse-of-versions.md), and a directory did not answer the report of such a view. That keeps out a directory that former members have revived beside the true one.
But a directory that has been restored to before a move looks just the same to the node.

## The fix

1. A view records the era of the directory's log, and eras are compared before moves. Once the loss is accepted, the directory serves the node and voids its lost tokens, and no peer takes its view.
2. Within an era, more moves no longer make a peer's view of another history the later one. Only the directory chooses, by passing the other.
3. Until then the node cannot know which history is true. So a peer whose view it can neither take nor dismiss sends it a list of its tokens, and the node answers `directory_unavailable` to any others,
   unless a majority of the voters confirm its view. This also covers a node that joined in the lost changes, whose reports the directory ignores.

We had planned to count only an era whose vouch names the directory, to protect a true directory that is still serving. That would protect nothing: its replicas [stop for any later era](given-up-history-serves.md), and routes
[follow that era](lost-move-stops-the-group.md). Views that stayed behind would have no directory at all. Revocations are kept in either case.

A node that hears from nobody of the other history still goes by what it has, [as for a revocation](../fixed-bugs/revoked-token-pays.md). A view that has seen 64 more leaders is [a separate bug](view-with-64-lost-leaders.md).

## Review

An independent reviewer read the rules for a move, a split, a node that lags or catches up in several updates, and a directory that is down. They found no valid token refused within one history, and no way for a revoked token to return.
They found two lasting stalls, reproduced both, and both are fixed: [a node that cannot take a peer's view had no address for the directory](other-history-has-no-address.md), and
[nodes did not return after a mistaken `--accept-loss`](two-directories-in-one-era.md). That command at former members does take over all views until the operator chooses the true ones.

By reading, a directory that goes back to before an era and begins none, which needs [an archive that has gone back too](../limits/everything-goes-back.md), serves no node that knows of that era. That has since been [reproduced](view-with-a-lost-era.md).
`a_token_that_was_lost_with_a_move_of_the_directory_is_void_or_can_be_revoked` has only lost its marker.
