# Freezing and seizing

Subject: Assets, issuers and imports

- **Decision:** every shard logs every order, and a payment's home judges its inputs' owners as it applies the Commit. What an order forbids holds at once, and what it allows waits until the archive has it. A node's shards share one copy of the set.
- **Status:** stands.
- **Key figure:** a million owners are frozen in 58 to 94 s, and then cost `retail` 1.1% more CPU. The set takes 42 MB of a node's memory, however many shards it has.
- **What lost:** judging at the input's shard or at the API, orders as rotations, one pass over the shards, and a final rejection.

## The problem

A review from a payment processor's side could not stop a stolen or sanctioned key, or recover a lost one. Once `freeze` returns, nothing of that owner may be newly accepted, whatever fails and after any restore.
The limit had to be a million owners or more, and `retail` could cost at most 2% more CPU.

## The options

Only the chosen ones were built. The others lost by argument or in the model, and have no figures.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Who judges? | The home, in its log. A Commit has the whole payment, with each input's owner. | A node's API may be cut off. An input's shard grants a claim before the decision, so a payment under way would pass. A shard that holds the owner alone would add a third party to every payment. |
| How are orders sequenced? | A sequence of their own, of which the directory keeps only the unfinished. | Rotations all travel in every view, and are limited to 1,000. |
| What does the authority sign? | Its asset's serial. The ledger adds its own number. | With one signed sequence, any other asset's order would void one that is gathering signatures. |
| One order at a time? | No: up to 64 are begun while the first waits. | A store that is down would let only one more stolen key be stopped. |
| How does a shard hold the set? | As a value that never changes, named by a digest of its history, which a process keeps once. | A copy for each replica takes 4 GB on a node with 100. A set that belongs to the node would be outside the log, so a move or an old disk could lack it. Hashes of 16 bytes would save 24 MB, and cost a hash for each input. |
| What is a seizure? | A kind of payment, always of version 2. So the feed stops a reader that does not know it. | A transfer with another signer would pass for the owner's own payment in every reader. |
| How does a restore notice a lost order? | The number that witnesses keep for rotations counts orders in its upper 22 bits. | A second record needs a new request, which a witness of format 26 cannot be asked. |

## The model

`ledger/tests/freeze_model.rs` has three orders under way, drivers that crash, writes that come again, a split, a leader that screens by an old state, and a restore. It has 90,270 states.
It takes each shard's log as given. The rules were worked out first, and the model was written with the code. It found no fault in them.

| without this rule | this happens |
| --- | --- |
| The home judges as it applies the Commit. | A payment that was screened earlier is accepted after `freeze` has returned. |
| What an order allows waits for its second step, and the archive has it before that. | A restore keeps a thawed owner's payment, or a seizure, without the order. The audit then fails for ever. |
| A shard ignores a step that is out of turn. | A late copy of a thaw undoes a freeze. |
| A split and a restore inherit the orders. | The owner pays on the new shard. |
| A frozen owner gets a retry. | Bytes that were rejected are accepted after a thaw. |

**A wrong guess.** We first gave each order one time, as a rotation has. A shard must then wait until its watermark reaches that time, so one shard with a fast clock would hold up every later order.
An order has a span instead, from the lowest watermark to the highest. The audit allows either state within it.

## In detail

- No owner signs a seizure, so any client can send one for anybody's coins. It always begins with a dry run, and so claims nothing unless its home would take it.
- The directory knows only how many owners are frozen. So a freeze counts every owner that it names against the limit, until the shards report the new number.
- The set has 256 buckets, each sorted and with a Bloom filter of 16 bits for each owner. An order of one owner copies one bucket, which is 160 kB at the limit. The command sorts a long list, so that each order touches few buckets.
- A checkpoint has the whole set, which is captured piece by piece. A replica that loads one takes the process's copy if the digest is the same.
- The command signs again if another order has taken its serial, but not after a try whose outcome is open. That could undo a later order.
- Orders stay in the epoch that made them. An opening has only their tally, and each founding node reads them all.

## How it is checked

- `tollgate-sim --freezes` takes orders to the shards during the storm, and checks each accepted payment against them. It has its own driver, so the directory's steps and the node's are tested only by unit tests and on real processes.
  Its planted bugs are `split-forgets-freezes`, `checkpoint-forgets-freezes`, `freeze-first-input` and `seize-unfrozen`.
- The scenario `freeze` freezes a paying thief amid splits, a cut, the death of every node, a store's outage and an old disk. It seizes, thaws and restores.
- `disasters::freezes` covers the commands, a drill, going back in time, and lost files.

## What it costs

Three nodes and three witnesses shared a crowded machine of 32 cores, under `retail`. Another asset was frozen, so every input was looked for and none was found. Each row is one run, and the times are the commands'.

| shards, payments a second | one owner, five times | a million owners | share of the nodes' CPU with no order | with a million frozen |
| --- | --- | --- | --- | --- |
| 48, 10,000 | 1.9 to 3.0 s | 94 s | at most 0.11% | 1.2% |
| 6, 40,000 | 1.3 to 3.0 s | 64 s | at most 0.04% | 2.5% |
| the same, with prefetching | 1.9 to 3.0 s | 58 s | at most 0.04% | 1.1% |

- The shares are of `perf` samples over 10 s. With no order, it is the whole check of a payment's terms. The last includes the 0.5% by which all prefetching grew.
- **A wrong guess:** that a Bloom filter was enough. It cost up to three cache misses in a row, for each input at each replica. The buckets now lie in one array, and a batch's words of the filter are fetched together. The two changes were measured only together.
- Most of an order's time is spent waiting for views, which lanes fetch once a second. Passing each step on directly might make a million several times quicker, and was not tried.
- A node's resident memory grew by 90 to 210 MB over the million, which includes a minute or more of payments. With 48 shards it grew by 140 to 160 MB, where a copy for each would take 2 GB.
- The disk is not shared: that node's folder grew from 0.2 GB to 2.4 GB. Keeping the set in pages that a node's checkpoints share would mend that.
- No answer was wrong. The machine was too crowded to show what a long list does to latency, and no run had more than six nodes.
- In the scenario `freeze`, an order took 2.7 s, and up to 9.2 s with a fault of 3 s in its course.
