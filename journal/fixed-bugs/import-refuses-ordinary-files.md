# `import` refused files as spreadsheets save them

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** Those in `import/table.rs` and `import/amount.rs`, and `a_spreadsheets_file_is_minted_only_if_it_has_the_expected_total`.
- **Cost:** The file is held in memory while it is read: 157 MB at the peak for a million rows, and not 76 MB. Checking them takes about 1 s of CPU, as before.

It took only two fields and a comma. Semicolons, tabs, a trailing separator, further or swapped columns, empty rows, a title and a zero balance were all refused.

Being lenient makes new ways to mint the wrong amount, so each has a rule:

| risk | rule |
| --- | --- |
| A first row with a mistyped owner passes for a title. | Rows are skipped only above a header, and only if they hold no address. |
| An unquoted `1,234` is read as 1, with a further column. | A value beyond the header's named columns is refused. If the row also leaves out a later column, this cannot be seen, and only `--expect-total` helps. |
| An open quote in a note swallows the rows below. | A field with a line end and an address is refused. |
| `1.234` is a thousand or one. | It is refused without `--decimal-mark`. We do not infer the mark from the separator or from other rows. |
| `100.00` is 100 or 10,000 minor units. | It is refused without `--decimals`. |
| A spreadsheet has rounded a number to `1.23457E+11`. | An exponent is taken only if the digits reach the last minor unit. |
| A row of totals is a coin whose owner is missing. | It is refused, and never skipped. |

Of 120 generated variants of two small files, none was misread, and 76 gave the expected result. The other 44 were refused with their cause: 31 had a value broken on purpose, and 13 had a unit, a total, a code fence, full-width digits or an ambiguous number.

`--check --json` gives `null` for `seconds`, so that the outcomes of two checks can be compared.
