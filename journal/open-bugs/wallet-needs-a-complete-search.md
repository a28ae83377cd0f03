# A wallet that cannot search the feed pays no request and takes no invoice

- **Found by:** an independent tester of the wallet's fixes (a model).
- **Outcome:** Not fixed. It is the price of [doing those things once](../decisions/once-in-the-wallet.md). Release 1.0.0 went on, and could pay or deliver twice.
- **Test:** `a_wallet_that_cannot_search_pays_a_request`, which is expected to fail. It shows the case of the token.
- **Still open:** `wallet pay REQUEST`, `receive --invoice` and `refund` say "not known" while any shard or the archive is down, or if the token lacks `feed`.

## The cause

Only the feed can show that no copy of the wallet has done the thing already, and a copy's payment may be on any shard. A wallet reads the feed only while a command runs, so its cursor soon lies in the archive.

## What could fix it

Going on without a search would bring the double payments back. The index has the same facts, and needs no archive once it has caught up, so a search through the index could ride out the archive's outages. We have not tried that. It would still need every shard, and the `feed` scope.

`pay ADDRESS AMOUNT --reference TEXT` works meanwhile.
