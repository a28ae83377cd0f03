# A node whose view had 64 lost leaders took its lost tokens while the directory's voters were down

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_node_with_64_lost_leaders_doubts_its_tokens_though_its_peers_are_unconfirmed` and `a_view_that_has_missed_64_leaders_is_replaced_by_a_peers_and_casts_no_doubt`, in the directory's tests.
  `an_unconfirmed_peer_disputes_a_token_that_was_lost_with_64_leaders` and `a_peer_that_has_missed_100_leaders_casts_no_doubt_on_a_newer_token`, in the cluster tests.
- **Cost:** A view grows by 16 bytes for each leader of the directory, up to 64 KiB, and an answer about views by 17 bytes. If a node has missed 4,096 leaders and returns while the directory's voters are down,
  its peers answer 503 to the tokens that it lacks, until the voters are back.

## The cause

[The view no longer spread](view-with-64-lost-leaders.md). But to its holder, the true view was older than any leader that it remembered, just like that of a node which has been away for long.
It dismissed such a view, or one node that came back during an outage of the directory would have made all the others refuse every newer token.

## The fix

No view is dismissed for its age any more. One that cannot be compared casts doubt like any other history's, however many leaders were lost.

So that a long absence rarely has that effect, a view keeps 4,096 leaders. A query still names only the last 64. The answer gives the peer's revision, which the asker looks up in its whole list.
An update from the directory has only the leaders that the lane lacks.

## Changed tests

The first test has lost its marker, and also checks the comparison as a query and its answer make it.

## Review

An independent reviewer read the rules for a node that joins, lags, catches up in several updates or is reset. Within one history they found no token doubted short of 4,096 missed leaders.
The 64 KiB come on top of about 1 MiB of facts, in a message that may have 8 MiB. The changed test keeps its assertion and adds one, so it is as strict.
