# `import --coins-out` replaced a copy of the issuer's key

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `no_output_replaces_a_file_that_is_not_its_own`, and the end of the test of a benchmark in parts.
- **Cost:** A script that gives one `--coins-out` to several sets must move the file away in between.

The command refused only to replace its own input. The rule is now that an output replaces only an empty file, or an earlier one of its own. We read every flag that names an output:

| flag | before | now |
| --- | --- | --- |
| `import --coins-out` | replaced anything, even a device | replaces a list whose first coin is this set's and is on this ledger; checked before minting |
| `bench --out`, `bench merge --out` | replaced any file | replace only results; checked before the run |
| `bench report --out .` | replaced the project's README | replaces only a report |
| `feed --cursor` | took any valid Protobuf for a new cursor, such as 64 zeros, and replaced it | a new cursor must encode back to the same bytes |
| `tollgate-chaos --record` | replaced any file | replaces only a record |
| `init --out`, a node's folder, `wallet new`, `bench --resume` | refused | |

At first another set's list was refused under the default name too. Two tests failed, since they write one file name again and again, as a nightly job would. Such a list is now renamed.
