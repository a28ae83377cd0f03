# In a salvage without witnesses, a disk that had not applied a split cast no vote for the new shard

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_disk_that_has_no_entry_of_a_shard_votes_for_it_whatever_terms_it_has_heard_of`, which tests the rule alone. We did not stage it on real disks.
- **Cost:** None.

## How it showed

A reviewer (a model) found it by reading. The new shard's last acks would have been `maybe_lost`, although most of its disks were salvaged.

## The cause

A log without the split votes for the whole range, and a stored replica of the new shard for its own. In between, the replay narrowed the source's range, and found no replica to vote for the rest.

## The fix

The new shard votes with an empty log, unless the disk has a trace of a replica that it has since lost.
