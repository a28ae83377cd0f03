# Every answer waits for the archive, and five attacks miss their limits beside a slow one

- **Outcome:** Shown impossible.
- **Test:** `answers_keep_their_limits_beside_any_archive`, which is expected to fail. It runs the attacks `slow-leader`, `lost-offers`, `rings`, `rivals` and `rivals-amid-handovers` as they were.
  `claims_end_and_rivals_find_a_winner_beside_any_archive_while_every_voter_is_up` passes.
- **Cost:** This is the cost of [marks first](bug-shortcut-forgotten.md).
- **Still open:** Each step of a payment, and each read, waits for one or two rounds in the archive. So beside an archive whose rounds take some hundred milliseconds, a payment can take a second and a contested one several. No answer is wrong.

## How it showed

Those attacks demand an answer within a few hops and syncs, or within 150 ms to 1.5 s. Their seeds draw archives whose rounds take up to two seconds, which a shard with every voter did not wait for.
`slow-leader` now saw 92 ms where it allows 26 ms, and `rivals` 3.1 s where it allows 800 ms.

## Why both cannot be had

An answer that comes sooner than a write to the archive has no mark, and is lost if the voters go back at that moment. A lower bound on a round would keep the looser limits, but an ordinary object store would then always count as out.
We keep the fix, since the old bug was a double spend.

## Changed tests

The five attacks run with rounds that take no time, and keep their limits, loads and seeds. Their old forms are the test above.
