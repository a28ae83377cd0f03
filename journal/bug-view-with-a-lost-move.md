# A node that knows of a move which the directory has lost never follows the directory again

- **Outcome:** Not reached.
- **Test:** `a_token_that_was_lost_with_a_move_of_the_directory_is_void_or_can_be_revoked`, in the cluster tests, which is expected to fail.
- **Cost:** None.
- **Still open:** If most of the directory's voters go back to before one of its moves, as in a cold restore that overlooks a node, a node that knows of that move keeps its view for good, and peers may take that view while the directory is silent.
  Those nodes know no new token, and take those that were issued in the lost changes, which cannot be revoked. They do learn of revocations. Start them empty.

## How it showed

An independent reviewer followed up what [the fix for lost views](bug-lost-view-spreads.md) leaves. The test puts a move and an admin's token into a validator's saved view. `credential revoke` then says `not_found`, and the validator takes the token.
That peers take such a view was found by reading: it supersedes theirs if its version is higher.

## The cause

[No view is replaced by one that lacks one of its moves](bug-unnoticed-reuse-of-versions.md), and a directory does not answer the report of such a view. That keeps out a directory that former members have revived beside the true one.
But a directory that has been restored to before a move looks just the same to the node.

## A fix to try

Only an operator can say which of the two it is. A view could record the directory's era, so that a history whose loss has been accepted prevails over any moves. An ordinary `--accept-loss` must not be enough, since one that is
given to former members would then take every node from a true directory that is still serving. It should name the directory, as it must [for a shard](bug-revived-route-outlasts-its-shard.md).
