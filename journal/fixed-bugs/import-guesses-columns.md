# `import` guessed at files that can be read in two ways

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `a_file_that_could_be_misread_is_refused` and `a_total_settles_whether_two_cells_are_one_number`.
- **Cost:** A header such as `owner,cents` is refused, which the manual never allowed. A file with commas whose amounts are followed by a column of short numbers needs `--expect-total`.

An independent tester of the SDKs (a model) imported three files, and each exited 0. Under `Customer no,Address`, the customer's number was minted. Under `Owner,Address,Balance`, the money went to a hash in the first column.
The row `KEY,1,234.50` under `owner,amount,note` minted 1.00.

Each came from a guess: that a lone other column is the amount, that `owner` outranks `address`, and that a row which is no longer than the header has no stray comma.

Now the amount's column must be named. If a header has both names of a column, a row in which both can be read and differ is refused. So is a row in which unquoted neighbouring cells, which begin after the owner and no later than the amount, can be one number. A total settles that, since it shows any misread amount.

Two simpler rules lost. Refusing every header with `owner` and `address` would refuse files with postal addresses, which the manual allows. Demanding as many fields as the header has does not catch the row above, which has just that many.

The test of files that must be read alike had the header `owner,cents`, which is this bug. It now says `owner,amount`.

The first fix joined only two cells, and only if they made a valid amount. Its tester (a model) still had 1 minted for `1,00,000`, and for `1,234.50` without `--decimals`, and had quoted cells refused. All three are in the tests now.
