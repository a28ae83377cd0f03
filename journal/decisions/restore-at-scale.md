# A restore whose stores answer slowly

Subject: Restores and audits

- **Decision:** The command still does the small requests itself, but fewer, and many at once in all stores. It races a late worker, and whoever loses drops the share.
- **Status:** In use. These figures are from one machine. [The full ledger](where-the-time-goes.md) has its own.
- **Key figure:** With two MinIOs that answered after 10 to 130 ms, 16 million coins in 71 shards were restored in 101 s: 47 to plan, 28 to found and 26 to load.
- **What lost:** Beats from the workers, listings as shares, and one count for both commands. None was built.

## What one machine did

[A restore of the full ledger](where-the-time-goes.md#a-restore-of-the-full-ledger-did-not-finish) was stopped in its first check. We read the whole path for work that grows with the ledger and is done in one place. The gains were not measured one by one.

| before | now |
| --- | --- |
| The search for the cut in each stream listed the same folders again at each step. Only as many streams were searched at once as the command had cores. Eight listings of 70 ms each make the 115 a second that we saw, and `plan` and `found` search four times. | A search lists a folder once. 64 go on at once, in all stores, and only the reading of segments goes by the cores. |
| To find a stream's end, it listed all of the stream, in one store after the other. | Two listings, in all stores at once. |
| The segments' heads were read from the first store, 32 at once. | From all stores, 64 at once. |
| The last sealed expiry was found by halving, with about 200 listings in a row. All sealed files were then listed anyway. | Halving is left for an accepted loss. Each length of span has its own listing. |
| `found` listed all of `epochs/` six times, a page at a time. | Each stream has its own listing, and 16 go on at once. |
| 108 idle workers made 108 listings a second. | They look for work less often the more they are, and make 40. |
| A shard that had split was counted in two shares, which both read its stream up to the split. An import splits near its end. | Borders of shares move to those of the streams. A share has up to 50 million coins, and not 34, so that such a pair fits. |
| A reader fetched a segment only when it had sorted the last. The pass for spends made a row of every output, and dropped it. | It fetches one ahead, and makes no such row. |

The rehearsal had six workers, and shared its machine with builds at a load of 300. Its streams were short, so it shows that the path works, and little of the gain.

One node's part of the full ledger, 111 million coins in three shards, loaded from a directory in 90 s on two shared cores. It took 3.3 GiB, and 10 GB of disk.
The pass for spends took 15 s of CPU for those coins, or 5 for a share. So the worker that took 129 s had probably waited for its stores.

## Late workers

The command's patience goes by its own share, which says little about a smaller machine. The harm was in what followed. It finished each share that it had begun, even if the worker's result had come. And a worker that it had overtaken went on too, and so was late for the next chore.

Now each side asks every 10 s whether its share is still needed, and the command stops as soon as all results are there. A wrong guess then costs the stores four more readers.
Beats would let the command begin with the dead workers' shares, which saves up to one share's time. They need a new kind of file, and a second rule for a worker that beats but crawls.

## What is left

[Later work](restore-counts-once.md) has taken up some of this.

- Without an export, the archive is read six times: for the spends, for each command's count, and by three replicas. Payments beyond the cut can add a seventh, to find their parents. `found` could take the plan's count, but its own is what proves that the nodes can still load.
- The command reads the head of every segment since the last export, twice, and holds the payments beyond the cut in memory.
- A node that loads is silent, and the others begin to repair it after `grace_s`. The manual says to raise that for a large restore.
