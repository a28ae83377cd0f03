# Damage to `archive-checked` went unnoticed if it left the file well formed

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `every_flipped_bit_is_noticed_and_a_file_without_a_checksum_opens`
- **Cost:** None.

## How it showed

A reviewer (a model) found it by reading. A node whose record had a wrong identity took a true store for a replaced one. Beside a fork, it could take both for a move of the archive.

## The cause

The file had no checksum.

## The fix

Its last line is one. 1.0.0 reads that line as one more store, which it never uses, so a node can go back to that release. A file of 1.0.0 gets the line once every store is confirmed.
