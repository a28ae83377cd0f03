# After the directory has gone back twice, a lost view can bring back a revoked token

- **Outcome:** Not reached.
- **Test:** `a_lost_view_does_not_bring_a_revoked_token_back_after_the_directory_has_gone_back_twice`, in the directory's tests, which is expected to fail.
- **Cost:** None.
- **Still open:** If the directory loses changes twice, and one node alone keeps a view from between the two losses, its peers take that view while the directory is silent. A token that was revoked after the second loss then works again, until the directory answers or they next read the archive's list of revocations.

## The cause

A directory that meets a view of a lost history [skips past its version](bug-unnoticed-reuse-of-versions.md), and a node takes a peer's view that has been skipped past its own. But a view says only which version it has passed, and not of which history.
So a view that passed the first lost history also seems to have passed the true one, which began later at a lower version. The test builds both views with the real directory, and applies the rule by which nodes take a peer's view.

## A fix to try

Record the authors of the views that were passed, and take a peer's view on that ground only if it names the author of one's own. That changes the format of views.
Dropping the rule would not do: after a single loss, a node with the lost view could then learn of no revocation from its peers.
