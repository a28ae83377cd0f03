# Three cluster tests failed by chance after the rewrite for speed

Subject: Testing

- **Outcome:** Fixed.
- **Test:** the tests themselves, named below.
- **Cost:** One test takes about 3 s longer.

## How it showed

We ran all the cluster tests again and again, 32 at a time, at a load average of 130 to 380. Each of the first three runs had a failure. A fourth test had failed in CI, for [another cause](huge-pages-fill-a-node.md).

## The causes

| test | why it failed | what changed |
| --- | --- | --- |
| `a_loaded_node_costs_at_most_25_dollars_…`, in two runs | A shard's first seal writes 30 to 60 files, depending on the time of day, and lists a folder for each. s3s-fs walks the whole bucket for a listing without a delimiter. Twelve shards took over 90 s. | The product lists such a folder with a delimiter. The set-up now takes 12 s, and the test is unchanged. |
| `spools_are_read_from_their_pages_…` | It waited for a checkpoint, which is due once the log is twice the coins. Its mints never got there. The first seal makes one due too, and had usually come after them. | It adds 100 transfers to each of its two shards, which grow only the log, and expects them to be salvaged too. |
| `a_fork_of_one_store_at_every_node_…` | Its set-up removes a file from the fork, which a comparison that has already listed it does not notice. The test then removed the only other copy, and waited for it to come back. | It first waits until the fork has that file again. |

We have the last two causes from the logs and from reading, and did not reproduce them.

The remedy for `spools_are_read_from_their_pages_…` was a wrong guess. Entries are packed, so one owner's transfers hardly grew the log, and the checkpoint still came from the first seal.
We saw that when e87b6fcb made checkpoints wait for pages in memory, and by mistake also those that a lagging horizon asks for: the test then failed nine times in ten. 88db6ce7 fixed the product.
The transfers now have 255 owners, so the log alone makes the checkpoint due. That passed ten runs of ten, with and without the fix. A second reader (a model) found its assertions right, and that 88db6ce7 now has no test.

## What we left

The bill is usually $23.5 to $23.8, against the test's $25, and a new leader lists its shard's folders again. At a load average of about 300, one run came to $24.8. Another, in which starved leaders kept handing over, failed with $34.3.

Seven scenarios missed their time limits in the four minutes in which other work had priority on 20 of the 32 cores. All passed in the next run.

## Review

A model that had not written them read both changed tests, and the script that replaced the seed of [`lone-start-exits`](../fixed-bugs/lone-start-exits.md). It found each at least as strict as before.
