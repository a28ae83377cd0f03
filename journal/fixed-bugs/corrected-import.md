# A corrected file, or a respelt name, was minted again

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `a_corrected_file_or_a_respelt_name_is_refused_and_mints_nothing`, `a_name_is_found_from_its_hash_and_another_spelling`, `a_rows_mint_is_the_one_that_657d967a_made`,
  `a_long_name_that_is_respelt_mints_nothing`, `of_two_versions_or_spellings_that_are_imported_at_the_same_time_one_mints`, and the model `of_versions_that_overlap_and_are_killed_one_has_all_that_is_minted`.
- **Cost:** See [the times](#times).

## How it showed

A file of 100 and 100 was imported, corrected to 110 and 100, and imported again. The ledger had minted 310. The same file under `Opening` and `opening` was minted twice.

## The fix

A row's mint is unchanged, so old and new builds sign the same payments. Before it signs, an import now refuses if the set has a mint that the file lacks.

That needs every earlier ack to be in the feed. The old import read up to one shard's ledger time, which may be 5 s old. It now reads up to [every shard's watermark](wallet-says-balance-zero.md#reaching-the-present).
After minting, it reads on until the feed has given every row. That shows acks that a restore has lost.

Lowercasing the name was the obvious cure for the second fault, and is wrong: a set that 657d967a minted as `Opening` would be minted again. Refusing any file that contains another set would
refuse true cases, such as a monthly grant. So the name stays exact, and when another set holds some of the rows, we hash spellings of the name to see whether one is that set's. At first we tried only 18 letters in every way, so a longer name could slip through.
Now every spelling of up to 24 letters is tried, and a longer new name is refused if another set holds some of its rows.

By hand, with 657d967a's binary: it imported a million rows, and this build's repeat minted none and wrote the same list. It was killed after 3,072 of 200,000 rows, and this build minted just the rest.

## Two versions at once

Two versions that began together both minted, since neither saw the other's mints before it had made its own. No order of the rows cures that: mints never conflict, and each file may have just one row.
Something other than a row's mint has to be written first. Only the last option was built.

| option | why it lost |
| --- | --- |
| A lock on the issuer's key file | It holds on one machine only, and a killed run's mints can still arrive. |
| A mint of one unit as a marker, which is then redeemed | The audit's `minted` would never equal the file's total. |
| One row minted to the issuer as a bid, and paid on by the winner | The loser's bid still counts as minted, and 657d967a would mint that row again. |
| A key in a shard that takes one value, and expires with the rung | It won. It costs one kind of write, one call of the API, and one round trip for each rung. |

If runs ignore who has the turn, the model fails at its third seed. An importer of 657d967a takes no turns. A restore forgets those of the current five minutes, [which an import waits out](import-beside-a-lost-mint.md).

## Times

These are from before turns and watermarks. Three nodes of 657d967a on 32 cores, with a load average of up to 87 from other work, so only the importer's CPU time is steady.

| | 657d967a | now |
| --- | --- | --- |
| 10 rows, five runs | 3.5 to 3.8 s | 1.4 to 1.5 s |
| a million rows, three runs | 15.4, 21.8 and 16.2 s | 22.6, 11.3 and 17.5 s |
| its CPU time and memory | 13.4 to 14.2 s, 204 to 228 MB | 14.9 to 16.0 s, 244 to 247 MB |
| repeating those | 5.0 s | 4.6 and 7.6 s |

A small file gains from prompting idle shards. A large one pays about an eighth more CPU, for reading its own mints back.

## Changed tests

The tests of `import` moved from `commands.rs` to `import.rs`. Two of them imported a file that lacked a minted row, and expected success, which is this bug.
In `a_row_is_minted_once_whatever_its_place_and_its_neighbours`, the third file now keeps that row. In `a_file_that_shares_only_some_rows_with_an_earlier_one_needs_the_name_of_its_set`, two steps now expect a refusal with nothing minted.
The model's runs now begin after reading any part of the feed, since safety must not depend on that.
