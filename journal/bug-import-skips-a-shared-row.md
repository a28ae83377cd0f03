# `import` left out a row that another file also had, and reported success

- **Outcome:** Fixed.
- **Test:** `a_file_that_shares_only_some_rows_with_an_earlier_one_needs_the_name_of_its_set`.
- **Cost:** A file from which an imported row has been removed, and which has new rows too, needs `--set default`.

## How it showed

Two files of different coins each had a row of 10 for one owner. Both imports succeeded, and the ledger was 10 short. The command pointed to `--set`, but following that advice afterwards
would have minted all the other rows of the second file again.

## The cause

Since [a row's mint depends only on the row and its set](bug-import-mints-twice.md), and all files had one set unless they were given another, the second row looked like a repeat.

## The fix

Without `--set`, an import stops before its first mint if some of its rows are minted, some are not, and the set has mints that are not in the file. Only the operator knows whether that is a new version of
a file or another file, and the message gives the flag for each. A file that has grown, been reordered or been interrupted still needs no flag, unless another file has gone into its set.

Three cases look exactly like a repeat, and so cannot be refused: a file whose rows are all minted, one that has every row of the earlier files, and two files that begin at the same time. In the first two, the
command says how many rows had been minted.

## Changed tests

`a_row_is_minted_once_whatever_its_place_and_its_neighbours` passes `--set default` for its third file, which lacks a row of the first. Its assertions are the same.
