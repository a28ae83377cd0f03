# After the directory had gone back, nodes ignored its revocations

- **Outcome:** Fixed.
- **Test:** `a_revocation_reaches_nodes_whose_views_are_ahead_of_a_directory_that_has_gone_back`, in the directory's tests.
- **Cost:** A report is eight bytes longer. When a node is ahead of the directory, commands wait while the directory sends all its facts once more.

## How it showed

An independent reviewer put the directory back to an earlier state, as `vouch --accept-loss` or a restore may, and then revoked a token. The directory confirmed that, and the nodes kept the token.

## The cause

A node is sent the changes since the version of its view. The directory gave out the same versions a second time, so a node that had them already never got the new changes.
That was an old fault. But nodes now [take each other's newer views](bug-returning-node.md), so one node that was ahead could have passed it on to all.

## The fix

When a node reports a version beyond the directory's own, the leader skips past that version, and then states every fact again. It decides no command meanwhile.
A node also reports the version of a view that it has from another node, since that one may be gone by the time that the directory starts.
It tells only members of the directory, or a former member that leads on an old disk could overtake the true directory, and bring revoked tokens back. The first form of the fix
allowed that, as `a_former_member_that_leads_on_an_old_disk_cannot_bring_a_revoked_token_back` showed.

What the directory has forgotten stays lost, as `--accept-loss` warns. The runbook says how to repeat the changes of credentials.
