# One flipped bit in the number of the log's last write cost a node all its replicas

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** In `tollgate-storage`, `a_flipped_bit_in_the_number_of_the_last_write_costs_nothing`.
- **Cost:** Storage format 15.

## How it showed

An independent reviewer took the rebuild's refusal out to see which tests needed it, and one that flips single bits failed. That test accepts a refusal, so it had hidden this.

## The cause

Each write has a stamp with its number, which a start looks for in bytes that no longer parse, to learn how many writes have been lost. The log's secret stood on both sides of the number, but nothing checked the number itself.
A flip that raised it seemed to prove that several writes were gone, so the [rebuild](shared-files-cost-every-replica.md) refused, although both copies were whole. The node set everything aside.

## The fix

The stamp ends with the XOR of the secret and the number, and one that does not match is ignored.

## Review

A second independent reviewer read it for a true stamp that is now ignored, and for a false one that passes, and found neither. Only `advance` changes the number, and a rebuild copies the stamp whole.
A stamp that is torn, zeroed or mixed with an older one fails the check unless it has the older number. A false number needs the same flips in two words, or the secret. They ran no new case.
