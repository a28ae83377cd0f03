# Salvage refused a whole disk for one file that it could not read

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_file_that_cannot_be_read_costs_no_shard_that_can_do_without_it`
- **Cost:** None.

## How it showed

An independent tester of the operator's tools (a model) damaged the inode of the directory's checkpoint. Twelve sound shards gave nothing.

## The cause

The copy of the disk ended at its first error.

## The fix

It copies the blocks that can be read, and names the file. Opening the copy then deals with that as with any damage.
