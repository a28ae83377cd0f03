# `import` left out a row that another file also had, and reported success

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `a_file_that_shares_only_some_rows_with_an_earlier_one_needs_the_name_of_its_set`.
- **Cost:** Every import needs `--set`.

## How it showed

Two files of different coins each had a row of 10 for one owner. Both imports succeeded, and the ledger was 10 short. The command pointed to `--set`, but following that advice afterwards
would have minted all the other rows of the second file again.

## The cause

Since [a row's mint depends only on the row and its set](import-mints-twice.md), and all files had one set unless they were given another, the second row looked like a repeat.

## The fix

Without `--set`, an import stops before its first mint if some of its rows are minted, and the set has mints that are not in the file. Only the operator knows whether that is a new version of
a file or another file, and the message gives the flag for each. A file that has grown, been reordered or been interrupted still needs no flag, unless another file has gone into its set.

[Two cases look exactly like a repeat,](import-takes-a-file-for-a-repeat.md) so this rule has since given way to a simpler one: every import needs `--set`.

## Changed tests

`a_row_is_minted_once_whatever_its_place_and_its_neighbours` passes `--set default` for its third file, which lacks a row of the first. Its assertions are the same.

## Review

An independent reviewer found that a file whose rows were all in a larger, earlier file still minted nothing and reported success, though the feed shows the difference. It is now refused too, and the test's
new last steps failed before. The message told everybody who repeats a file to add `--set default`, which would have minted again a file that first had another name. It now asks for that name.
The deployment guide promised a refusal for every file that may need a name, and now says which are refused.

The changed test is as strict: the flag names the set that the file had before, and the refusal without it has its own test.

A second reviewer read the stricter rule. A rerun after a crash, or of a file that has grown, is refused only if the set has a mint that the file lacks, as when two files were imported without names. Nothing is minted then, and `--set default` goes on.
