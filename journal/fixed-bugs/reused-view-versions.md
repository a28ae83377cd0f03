# After the directory had gone back, nodes ignored its revocations

Subject: Tokens and security

- **Outcome:** Fixed. [A later fix](unnoticed-reuse-of-versions.md) covers a node that reports late, and a former member that overtakes the true directory.
- **Test:** `a_revocation_reaches_nodes_whose_views_are_ahead_of_a_directory_that_has_gone_back` and `a_revocation_reaches_a_node_that_was_further_ahead_than_the_others_and_returns_late`, in the directory's tests.
- **Cost:** A report is eight bytes longer. When a node is ahead of the directory, every lane is sent all the facts once more.

## How it showed

An independent reviewer put the directory back to an earlier state, as `vouch --accept-loss` or a restore may, and then revoked a token. The directory confirmed that, and the nodes kept the token.

## The cause

A node is sent the changes since the version of its view. The directory gave out the same versions a second time, so a node that had them already never got the new changes.
That was an old fault. But nodes now [take each other's newer views](returning-node.md), so one node that was ahead could have passed it on to all.

## The fix

When a node reports a version beyond the directory's own, the leader logs one entry that moves the version of every fact 2^24 beyond it.
A node also reports the version of a view that it has from another node, since that one may be gone by the time that the directory starts.
It tells only members of the directory, or a former member that leads on an old disk could overtake the true directory, and bring revoked tokens back. The first form of the fix
allowed that, as `a_former_member_that_leads_on_an_old_disk_cannot_bring_a_revoked_token_back` showed.

What the directory has forgotten stays lost, as `--accept-loss` warns. The runbook says how to repeat the changes of credentials.

## Review

A second independent reviewer found that the fix skipped only just past the version that was reported. A node that was further ahead, and returned after the directory had passed its version too, kept a revoked token for good.
They saw the second test above fail. By reading, a change of leader between the skip and the repeated facts had the same result. One entry now does both, and skips far. [One case remained.](unnoticed-reuse-of-versions.md)

By reading, the skip cannot loop, and deletes no replica, since a route is merged by its own membership and term. It does bring back a token whose revocation was among the lost changes, which the runbook says to repeat.
A former member that leads on old disks can still overtake the true directory, if a node that takes it for a member is ahead of it. The true directory then passes that version in turn. [That has since been tested and fixed](unnoticed-reuse-of-versions.md), by a rule that replaces the one about members above.

The first test now also runs with only the absent node ahead, and its nodes restart when the directory goes back. Its assertion is unchanged.

A further reviewer read the single entry and the revocation that keeps its place. Every fact moves beyond the node's version, so one entry is enough and none follows it. By reading, they found one narrow gap. If the directory skips while
a revocation is being awaited, and its facts fill more than one update, a node can pass the revocation's version one update before it drops the token. The rewritten test's first case is the old one, with the other nodes restarted.
