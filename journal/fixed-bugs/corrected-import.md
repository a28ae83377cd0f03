# A corrected file, or a respelt name, was minted again

- **Outcome:** Fixed, but for two versions of a file that start at the same moment. Those are reported, and not prevented.
- **Test:** `a_corrected_file_or_a_respelt_name_is_refused_and_mints_nothing`, `a_name_is_found_from_its_hash_and_another_spelling`, and `a_rows_mint_is_the_one_that_657d967a_made`.
- **Cost:** See [the times](#times).

## How it showed

A file of 100 and 100 was imported, corrected to 110 and 100, and imported again. The ledger had minted 310. The same file under `Opening` and `opening` was minted twice.

## The fix

A row's mint is unchanged, so old and new builds sign the same payments. Before it signs, an import now refuses if the set has a mint that the file lacks.

That needs every earlier ack to be in the feed. The old import read up to one shard's ledger time, which may be 5 s old. It now reads up to [the nodes' clocks](wallet-says-balance-zero.md#reaching-the-present).
After minting, it reads on until the feed has given every row. That shows a rival version, and acks that a restore has lost.
Preventing a rival would take a coin that each run must spend, which would show in the money supply, and which older builds would ignore.

Lowercasing the name was the obvious cure for the second fault, and is wrong: a set that 657d967a minted as `Opening` would be minted again. Refusing any file that contains another set would
refuse true cases, such as a monthly grant. So the name stays exact, and when another set holds some of the rows, we hash spellings of the name to see whether one is that set's. That is at most 786,432 hashes.

By hand, with 657d967a's binary: it imported a million rows, and this build's repeat minted none and wrote the same list. It was killed after 3,072 of 200,000 rows, and this build minted just the rest.

## Times

Three nodes of 657d967a on 32 cores, with a load average of up to 87 from other work, so only the importer's CPU time is steady.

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
The model gives its present directly, from the same shard's time as before.
