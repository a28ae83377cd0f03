# `import` minted rows twice if the file changed or was reordered

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `a_row_is_minted_once_whatever_its_place_and_its_neighbours`, and the model in `runs_that_overlap_and_are_killed_and_repeated_late_mint_everything_once`.
- **Cost:** An import makes 16 times as many payments, and holds all rows in memory. On a busy machine, 200,000 rows took 8.8 s and not 3.1 s. It first reads the ledger's whole feed, which needs the `feed` scope, takes up to 5 s on a new ledger, and grows with the ledger's history.
  Two files that hold different coins must now be given different names with `--set`, or a row that is in both is minted once. [That is refused where it shows](import-skips-a-shared-row.md). The command says how many rows had been minted before.

## How it showed

Rows worth 5,050 were imported, reversed and imported again, and the ledger had minted 10,100. A file that grew during an import was minted in full under the fingerprint of its first half, and then again by a second run.

## The cause

A mint held 16 neighbouring rows, its own number and a fingerprint of the whole file. So any change made every mint a new one. The file was also read twice, and only the first reading was checked.

## The fix

Each row has a mint of its own, whose nonce is the number of identical rows before it. The file is read once, and is refused if it has changed by the time the cluster has answered.

A mint's ID includes its expiry, so a later run must find the expiry with which a row was minted. It used to ask for the status of the file's first mint at every five-minute expiry since the ledger's founding.
Different files share no first mint, and asking for every row would take rows times age. So it now reads the feed. It signs a row for an expiry only when the feed is complete past all lower ones, and has not given that row.
That relies on [no timestamp being past its expiry](timestamp-past-expiry.md).

Sorting the rows would have kept the old speed, but a file with one more row would still have been minted in full.

## Changed tests

The model and the two tests of imports in `late_clients.rs` use the new interface, with the same assertions. The model's runs now also import random parts of the rows in random orders, and live for up to 90 steps and not 60, since reading the feed takes steps.
The test that moves the archive away now moves both stores, and watches for 8 s and not 2, since an import takes longer to begin.
The two tests of the fingerprint now compare the parsed rows.

## Review

An independent reviewer checked the rule for rungs against overlapping runs, a crash at each step, a feed that is behind and a token for some owners, by reading, and found no way to mint a row twice
under one name. They found that [a row could be left out](import-skips-a-shared-row.md).

The model, the two tests of parsing and the two in `late_clients.rs` are as strict as before. The model is stricter, since its runs now have different rows.
