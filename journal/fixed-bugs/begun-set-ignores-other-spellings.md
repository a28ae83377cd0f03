# A set that had begun minted again the rows of its name in another case

Subject: Assets, issuers and imports

- **Found by:** an independent tester (a model), with no fault.
- **Outcome:** Fixed. 1.2.0 has it.
- **Test:** `a_set_that_has_begun_mints_no_row_of_another_spelling`.

One file was imported as `opening`, and another, with other rows, as `Opening`. The two were then joined and imported as `opening`. The second file's row was minted again.

**Cause.** Spellings were compared only for a set that had minted nothing, so that a repeat would never be refused.

**Fix.** They are compared whenever a row that is still to be minted is in another set. A repeat that has nothing to mint, or only rows of its own, is still never refused.

**Cost.** A row takes no more memory, and each turn passes over the rows once more. A name of over about 24 letters cannot be compared, so such a set can no longer grow by a row that any other set has. That row needs a set of its own.
