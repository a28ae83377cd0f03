# A replacement store passed its comparison with segments missing

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_new_store_does_not_pass_while_it_lacks_a_file_that_the_other_fails_to_read`
- **Cost:** One file that is damaged in every store keeps a new store from passing, until an operator restores or removes it.

## How it showed

An independent tester of the operator's tools (a model) had the surviving bucket throttle its reads for 40 s. Every node logged that the new store had passed, with up to 15 of 16 segments not copied. The loss of the old store then lost acked payments.

## The cause

Two failed reads count as damage, and only the signs of a fork failed the comparison.

## The fix

Any file that cannot be copied fails it, and it is made again.
