# `import` minted two currencies as one asset

Subject: Assets, issuers and imports

- **Found by:** an independent tester (a model), with no fault.
- **Outcome:** Fixed. 1.2.0 has it.
- **Test:** `a_file_that_may_mix_currencies_is_refused_by_its_column`, and `an_asset_is_registered_imported_rotated_and_restored` for the command.

A file had `USD` and `JPY` in a column `currency`, and neither was registered. Both rows were minted in the founding asset, for good. A column named `ccy` or `Currency Code` was not read at all.

**Cause.** The founding asset has no code, so the check let a file call it anything but a registered code. It never counted those names, and it knew two names of columns.

**Fix.** Every other column keeps its first 64 different cells. It names currencies if its header says so, or if half of those cells are ISO codes, registered codes or signs. It must then keep to one name, which needs no cluster, so `--check` refuses too. `Euro`, `€` and `978` count as `EUR`. The refusal of `$5` no longer invites the user to strip the signs from a mixed file.

**What lost.** A list of headers alone would need every language. Taking any three capitals for a currency would refuse a column of countries. One code in a column is too little, since a long list of names has a `BOB`.

**Cost.** A column such as `Asset class` is now refused if its cells differ, or with `--asset`, and the message says to remove it. `--check` of a million rows with three other columns took 3.8 to 4.4 s of CPU in the profile `quick`, and 2.6 to 2.9 s in 1.2.0's release build. A hundred rows took under 0.03 s in both. Those are three runs each, on a busy machine.

**What it cannot see.** Two files of one unregistered currency each both pass for the founding asset. So does a column with an unknown header that holds only words, such as `dollars` and `yen` under `Geld`.

Three sample files were rewritten in 192 ways in which people and spreadsheets save them. None was misread, and all 66 of the mixed file were refused.
