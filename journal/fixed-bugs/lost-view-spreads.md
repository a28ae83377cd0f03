# After the directory had gone back twice, a lost view could bring back a revoked token

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_lost_view_does_not_bring_a_revoked_token_back_after_the_directory_has_gone_back_twice`, in the directory's tests. `a_node_that_takes_a_lost_view_keeps_its_revocations` and
  `a_node_with_a_lost_view_learns_of_revocations_from_a_peer_whose_view_it_does_not_take`, in the cluster tests. `a_node_takes_a_peers_view_that_has_passed_its_own` guards the rule that was narrowed.
- **Cost:** A view grows by up to 512 bytes. A node with a lost view whose author the directory did not meet when it skipped gets only revocations from its peers, and waits for the directory for everything else.
  The formats of views, entries and messages change.

## How it showed

The directory lost changes twice, and one node alone kept a view from between the two losses. Its peers would take that view while the directory was silent, with a token that had been revoked after the second loss.

## The cause

A directory that meets a view of a lost history [skips past its version](unnoticed-reuse-of-versions.md), and a node takes a peer's view that has been skipped past its own. But a view said only which version it had passed, and not of which history.
So a view that passed the first lost history also seemed to have passed the true one, which began later at a lower version.

## The fix

A view now names the authors of the views that were passed, and a node takes a peer's view on that ground only if it names the author of its own.

That alone would leave two gaps. A lost view is also taken if it has more moves of the directory, or has seen 64 leaders since the taker's version, and nobody can tell those from a long absence. And a node whose author was not
recorded could learn of no revocation from its peers.

So revocations no longer depend on the order of views. A view [has the hash of every revoked token](revocation-never-archived.md), a node keeps those hashes whichever view it takes, and it refuses those tokens whatever
the view's credentials say. A peer whose view does not supersede the asker's sends only its hashes, unless it lacks one of the asker's moves. `trust_saved_credentials` overrides these hashes, as it does the archive's.

## Review

An independent reviewer found two ways in which a node did not get a peer's revocations, and reproduced both by editing a saved view. Both are fixed.

- A voter sent its hashes only if its credentials differed from the asker's. One that had taken a lost view, and refused the token by its hash alone, so confirmed that token to a node that had missed the revocation.
  Every answer now has the hashes of the revoked tokens that the voter's credentials still list. The test is `a_voter_does_not_confirm_a_token_that_only_its_hashes_show_to_be_revoked`.
- A node whose view had a move that the directory had lost heard of no revocation from anybody, until it next read the archive. Revocations now pass whatever the moves are. That gives a revived directory no new power, since its nodes
  already write its revocations to the archive. The test is `a_node_that_knows_of_a_lost_move_of_the_directory_still_learns_of_revocations`.

Both tests failed before these changes. The other facts of a lost view could still spread, [by a lost move](view-with-a-lost-move.md) or [by 64 lost leaders](view-with-64-lost-leaders.md). Both have since been fixed.

A second reviewer read those two changes for an answer that confirms a token without its revocation, and for a hash that is dropped when a view is refused, and ran no new case. They found no fault. A voter whose view is older
than the asker's sends only the hashes of tokens that it lists itself, so it may keep back a later token's. But it is then not among the voters that saved that revocation, or has restarted, which makes the asker read the archive or hear from all the others.
