# `import --set GROSSKUNDEN` minted the rows of `Großkunden` again

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `a_name_whose_capitals_or_accents_are_other_characters_mints_nothing` and `spellings_need_not_match_letter_by_letter`.
- **Cost:** A search tries up to 2^27 spellings in each of up to six passes, where it tried 2^24 once.

An independent tester of the SDKs (a model) found it, and also that `Été` was minted twice with composed and with decomposed accents.

The ledger has only the hash of a name, so an import tries every spelling. It changed one letter at a time, so `SS` never became `ß`.

It now folds the name with the crates `caseless` and `unicode-normalization`, and tries every sequence of characters that folds to the same. Hashing the folded name would be simpler, but would mint every stored set with a capital again.
A stored name that mixes composed and decomposed accents is found only from a name with the same mixture, and one with a ligature such as `ﬁ` only from itself.

At first every `i` was also tried as the Turkish `ı` and `İ`. The tester of the fix (a model) found that a name of 21 letters was then too long. Turkish now has a pass of its own.
