# A power cut in a node's very first write later costs it every replica

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `a_power_cut_in_the_very_first_write_leaves_nothing_behind` and `power_cuts`, in the storage's tests.
- **Cost:** None.

## The cause

The next start found no whole write, and began a log with another random ID. The torn write stayed in a free file, or as a copy of the outline. Any restart before that file was used again saw the files of two logs, and marked the whole directory as damaged.
Nodes that are set up together can lose power together, so it could have hit a majority.

## The fix

A directory whose first start never ended has stored nothing. So a start deletes its log's files and copies, and begins again.
