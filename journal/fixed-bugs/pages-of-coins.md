# The pages of `coins` were about different moments

Subject: The index and webhooks

- **Found by:** a reviewer of the index (a model), by reading.
- **Outcome:** Fixed.
- **Test:** `the_pages_of_coins_are_those_of_the_first_ones_moment`.
- **Cost:** Each page reads the owner's payments since the first. After 100,000 changes of coins, the cursor is refused.

The index keeps only the present coins, and read each page from those. A list could thus have both a coin and its change, and add up to money that the owner never had.

The cursor already carried the first page's time. A page now leaves out the coins that were made since, and puts back those that were spent since. Both are in the owner's entries, so no table changed.
