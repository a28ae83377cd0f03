# Each query of a coin scanned all of its shard's claims

Subject: Claims and rivals

- **Outcome:** Fixed.
- **Test:** `reading_a_coin_costs_no_more_beside_many_claims`
- **Cost:** None.

## How it showed

We found it by reading. Beside 20,000 claims, reading an unspent coin took 36 µs of the lane in place of 0.07, and a leader reads twice for each query.
Claims pile up just when some home is down. By those figures, 14,000 queries a second would then have taken a whole lane from every shard on it.

## The cause

[Claims came to be kept by tag](../decisions/applying-in-batches.md), and finding one by its coin's ID became a scan. Writes got a table of their own for that, and reads were overlooked. No benchmark queries coins.

## The fix

A query names the coin's owner, so it has the tag. The search by ID is gone.
