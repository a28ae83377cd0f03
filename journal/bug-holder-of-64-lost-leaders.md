# A node whose view has 64 lost leaders takes its lost tokens while the directory's voters are down

- **Outcome:** Partly fixed.
- **Test:** `a_node_with_64_lost_leaders_doubts_its_tokens_though_its_peers_are_unconfirmed`, in the directory's tests, which is expected to fail.
  `a_confirmed_voter_disputes_a_token_that_was_lost_with_a_move_and_64_leaders`, in the cluster tests, covers the part that is fixed.
- **Cost:** None.
- **Still open:** If the directory goes back by 64 or more of its leaders and the archive does not show it, a node that holds the lost view takes payments with its lost tokens until it reaches the directory, or a peer that the directory's voters confirm.
  Other nodes do not, and revocations still hold.

## The cause

[The view no longer spreads](bug-view-with-64-lost-leaders.md). But to its holder, the true view is older than any leader that it remembers, just like that of a node which has been away for long.
If such a view cast doubt, one node that came back during an outage of the directory would make all the others refuse every newer token. So it counts only if the voters confirm it.

## A fix to try

A view could keep every leader, and messages carry only the latest ones. The asker would then compare the peer's version with its own full list. A directory that resets a view would have to send that list in pieces.
