# A node that alone was ahead of a directory that went back can miss a revocation

- **Outcome:** Not reached.
- **Test:** `a_revocation_reaches_a_node_that_alone_was_ahead_and_returns_late`, in the directory's tests, which is expected to fail.
- **Cost:** None.
- **Still open:** If the directory loses changes, as after `vouch --accept-loss`, and every node that had seen them stays down until it has made as many new ones, those nodes miss the new ones for good. They may then take a token that was revoked meanwhile.

## How it showed

An independent reviewer put the directory back by 40 changes, which only one node had seen. While that node was down, they revoked a token and made 50 more changes. The node came back and kept the token.

## The cause

The directory [notices that it has gone back](bug-reused-view-versions.md) only when a node reports a higher version than its own. A version does not say which history it is from.
A fix needs views to name their history, or the directory to skip versions whenever one of its replicas accepts a loss.
