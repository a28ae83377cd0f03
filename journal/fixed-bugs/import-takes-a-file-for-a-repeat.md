# `import` takes another file for a repeat if it has every row that has been imported

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `a_second_file_with_every_row_of_the_first_is_refused_or_minted_whole`.
- **Cost:** Every import needs `--set NAME`, so a command line without it now fails, and says what to add.

## How it showed

An independent reviewer imported a file with a row of 10, and then another with rows of 10 and 100 for the same owner. The command succeeded, and the ledger held 110 and not 120.
The command does say how many rows had been minted before. Files that begin at the same time were not tried.

## The cause

[A row's mint depends only on the row and its set.](import-mints-twice.md) So the feed shows the same as if the first file had grown, or the second had been interrupted, and both of those must mint the row once.

No rule can tell these apart from the feed and the rows.

## The fix

`--set` has no default, and may not be empty. The operator therefore always says whether a file is a repeat or holds other coins. The rule that refused some files without a name is deleted.

We considered naming the set after the file. Two files called `coins.csv` would still have lost a row, and two copies of one file, imported at once, would have been minted twice.

## Changed tests

The tests of `import` in `commands.rs` and `late_clients.rs` now name their set, with the same assertions. This bug's own test names the first file's set, since it could not be imported otherwise.
It now demands the refusal of the second, where it used to allow either a refusal or a whole import.

## Review

An independent reviewer found that the new advice no longer said what an earlier import without a name was called. An operator who repeated one had to make up a name, and would have minted every row again. It says `default` again.
The changed tests keep their assertions, and this bug's own is stricter.
