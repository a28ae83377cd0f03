# `import` takes another file for a repeat if it has every row that has been imported

- **Outcome:** Not reached.
- **Test:** `a_second_file_with_every_row_of_the_first_is_refused_or_minted_whole`, expected to fail.
- **Cost:** None.
- **Still open:** If two files of different coins are imported without the names in `--set` that the deployment guide asks for, a row that is in both is minted only once, and `import` reports success. That happens if the second file has every row of the first, or if both begin at the same time.

## How it showed

An independent reviewer imported a file with a row of 10, and then another with rows of 10 and 100 for the same owner. The command succeeded, and the ledger held 110 and not 120.
The command does say how many rows had been minted before. Files that begin at the same time were not tried.

## The cause

[A row's mint depends only on the row and its set.](bug-import-mints-twice.md) So the feed shows the same as if the first file had grown, or the second had been interrupted, and both of those must mint the row once.

No rule can tell these apart from the feed and the rows. The fix that is left is to make `--set` compulsory, so that the operator always says which is meant. That would break every command line that imports a single file, and was not done.
