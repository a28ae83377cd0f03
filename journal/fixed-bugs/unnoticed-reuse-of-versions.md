# A view's version did not say which history of the directory it came from

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_revocation_reaches_a_node_that_alone_was_ahead_and_returns_late`, `a_token_that_was_issued_in_lost_changes_is_void_everywhere`, `a_former_member_that_has_passed_the_true_version_cannot_bring_a_revoked_token_back`
  and `a_view_from_a_former_member_spreads_to_no_peer_and_the_true_directory_replaces_it`, in the directory's tests.
- **Cost:** A view, an update that has facts, and a query for a view grow by up to 1 KB, and by 16 bytes for each move of the directory. A node that has missed 64 changes of the directory's leader makes it send every fact to every lane again.
  A node that has followed a revived directory through a move of its own is not served by the true one, and must be started empty. The formats of views, entries and messages change.

## How it showed

An independent reviewer put the directory back by 40 changes, which only one node had seen. While that node was down, they revoked a token and made 50 more changes. The node came back and kept the token.

Two more cases had been found by reading. A token that was issued in the lost changes went on working, and could not be revoked. And a former member that led on an old disk could skip past the true directory's version, at the word of one node that had
missed the move. Its view then spread, with tokens that had been revoked.

## The cause

The directory [noticed that it had gone back](reused-view-versions.md) only when a node reported a higher version than its own, and everybody took the higher version for the newer one.

## The fix

A view says which process decided each version, for the last 64 leaders ([now 4,096](holder-of-64-lost-leaders.md)). A process never gives out a version twice, so the directory can tell whether a reported view is one of its own, at any version. If not, it skips as before, and
tells that lane which tokens exist.

A view also lists the entries that removed the directory's own voters. Former members lack one of those, however many moves they make afterwards. No lane or node takes a view that lacks one of its own, and a directory does not answer such a report.

A node takes a peer's view only if it continues its own, has more moves, or has been skipped past it. A voter that has other credentials from another history does not confirm a node's.

## Review

An independent reviewer read it for tokens that are voided wrongly: after a long absence, a join, an update in several parts, a late update, and moves of the directory. They found none, and ran no new case.

They found one gap by reading, and did not reproduce it. If the directory goes back twice, a node that alone kept a view from after the first skip has the highest version. While the directory is silent its peers take that view, with any
token that was revoked after the second loss. That lasts until the directory answers, or they next read the archive's list of revocations. It has since been reproduced, and [is fixed](lost-view-spreads.md).
