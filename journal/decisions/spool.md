# Holding payments until they are archived

Subject: The archive

- **Decision:** Each replica appends accepted payments to a spool of pages whose ends the log decides. A page is written at most once, and checkpoints only name it. The leader uploads, and a log entry trims.
- **Status:** In use. [archive-evidence.md](archive-evidence.md) has since changed how a segment's end is chosen, and what a trim waits for. [costs.md](costs.md) has the CPU cost against the first version.
- **Key figure:** In a 50 s outage a node's spools grew to 195 MB, of which 17 MB were in memory, and it wrote 178 MB for them. With the archive up it wrote 23 MB.
- **What lost:** Reading the Raft log instead, copying the spool into each checkpoint, and letting nodes create the archive. All lost on argument, and none was built.

## The problem

The first version threw a payment away once it had changed the coins. Now each must reach the [archive](archive-format.md) exactly as it was sent.
But the archive is another system, which is slow and can be down for hours, and no payment may wait for it. So something must hold payments meanwhile, and be as safe as the ack.

## Where the records wait

| option | verdict |
| --- | --- |
| Keep the Raft log until it is archived | The log also holds refused Commits and second copies. Only replaying it against the coins tells which were accepted, and a snapshot has no log. |
| A queue in the state, copied into each checkpoint | It is the least code. But in an outage each checkpoint copies the whole backlog, so either the writing grows with the square of the outage, or checkpoints grow rare and restarts slow. |
| Write every record to a file at once | It writes each payment to each disk a second time, although nearly all are archived within seconds. |
| **Pages that checkpoints name** (eee79b2) | Chosen. |

A page ends with the record that brings it to 512 KiB, so it has the same number and contents on every replica. That is what keeps the rest small. A page from a snapshot and one from the replica's own log are
the same file. An abandoned snapshot leaves nothing wrong behind. A restart keeps the pages that the checkpoint names, and replay makes the others again. The unfinished last page goes into the checkpoint itself.
We first meant a checkpoint to end the page, but replicas checkpoint at different times, so their pages would have overlapped.

A trimmed page can be deleted only when the next checkpoint is in place. A shard that refuses payments for lack of disk hardly logs, so it would never reach that checkpoint. Trimmed pages therefore make
one due, by the same threshold as the log does.

Three nodes and three shards, `retail` at 10,000 a second for 50 s, on a busy machine. The figures are one node's, from `/metrics`.

| | archive up | `archive.json` moved away |
| --- | --- | --- |
| spools at the end | 19 MB | 195 MB |
| of that, in memory | 16 MB | 17 MB |
| written for the spools | 23 MB | 178 MB |
| written for the log | 227 MB | 233 MB |
| resident memory | 231 MB | 229 MB |
| the archive threads' share of the node's CPU time | 1.1% | 0.3% |

The command was `tollgate bench --nodes 3 --shards 3 --coins 200000 --rate 10000 --seconds 50`. A record took 385 bytes. With the archive up, about a tenth of the records met a checkpoint, which is frequent for so few coins.

## Signatures

A `Payment` now keeps the bytes that it was decoded from, signatures included, so nothing is copied to carry them. Its identity is still its ID. Apply spools the copy whose Commit it accepts, and
the log carries that copy to every replica.

## A full disk

Refusing whenever a disk is low would let one follower's unrelated trouble stop a shard that could do without it. So a shard refuses only if its spool has also outgrown its memory. It refuses Claims as well as Commits,
since a claim would only have to be released again.

## Who creates the archive

If founders created it at their first start, each node with an unmounted directory would found an archive of its own, and report success. So only `init` does, and a node that finds none has a fault. That leaves
copies of the directory, which open correctly. So each node writes a random probe, which most of one fixed set of nodes must be
able to read. Any one peer would not do: two zones with a file server each would both pass.

A node refuses to start over a wrong archive only if it has never used that location. Otherwise a restart during an outage would turn the archive's fault into the ledger's.

## What we got wrong

- The library checked that the archive was present before a write, and not after. If the directory is unmounted in between, the file lands in the empty mount point, and the spool is trimmed. We saw this while
  writing `archive-outage`, which swaps an empty directory in. We added a check afterwards, and no test.
- That was not enough. A test that unmounts and mounts again at every pair of steps of a write lost a stream's origin and a sealed file, and had a spool trimmed to the end of a segment
  that an earlier outage had left in the mount point. A write to a directory now ends by finding the manifest and then reading its own file's header back. To fool that, the directory
  must go twice within one call.
- After an outage every upload offered 16 MiB, and a request has 30 s. On a link slower than that, no upload would ever have finished. A failure now halves the offer, down to
  one page, and a success doubles it again.
- Our test of a full disk filled the spool with mints, and waited in vain for the pages to be freed. The coins had raised the threshold for a checkpoint above the pages' size. That is as designed, so the test now uses transfers.

## Planted bugs

The last two are planted in the simulator's stand-in for the store, so they test its checker and not the library, which has its own tests.

| bug | first seed | caught as |
| --- | --- | --- |
| `unsaved-spool`: a checkpoint omits the last page | 0 | the records offered break the stream's rules |
| `spool-refused`: every Commit in the log is spooled | 0 | the shard's own assertion on serials |
| `silent-split`: a split leaves no record | 0 | a payment is archived below a watermark |
| `watermark-ahead`: a partial upload promises the latest watermark | 1 | a payment is archived below a watermark |
| `trust-name`: a loser of the race trims to its own end | 1 | a segment does not start where the last ended |
| `overwrite-segment`: an upload replaces a file | 1 | a reader cannot find every payment |

## Left open

- Nodes do not reread old segments, so an archive that loses some raises no alarm until they are read.
- The planner does not count spools. A move during an outage copies the whole backlog, to a disk that it has not checked.

## In detail: keeping every payment

A Commit carries the whole signed payment, and a leader logs it only if its bytes still hash to its ID. When apply accepts it, each replica appends it, with its timestamp, to the shard's
**spool**. The log cannot serve this purpose, since it also holds Commits that were refused, and second copies of accepted ones.
Two copies of one payment may carry different valid signatures. The copy that is kept is the one whose Commit was accepted, so
replicas agree.

1. Every 10 s, or at 8 MiB, the leader logs `CutSpool`, which fixes where the next segment ends. It then hands those records to another
   thread, which stores them in the [archive](../../docs/archive.md). An idle shard stores only its watermark. No lane waits for this.
2. The leader asks the shard's other voters to find the new file, each by its own path to the archive. Once a majority has seen it, the
   leader logs `TrimSpool` with the end of the segment, and every replica drops the records before it.
3. A deposed leader's upload may race its successor's. Both follow the same cut, so they write the same file under the same name, and it
   does not matter which one wins. A leader that finds other records under that name trims nothing and raises an alarm.
4. A split is a record in the source shard's spool, which keeps all earlier payments. The new shard starts an empty one.

The spool lies in pages of 560 KiB, whose ends are the same on every replica. A page stays in memory until a checkpoint begins, or until the
shard has 24 MiB of them. It is then written once, as a file that checkpoints refer to and do not copy. So what is archived
promptly never reaches a node's disk outside the log, and a long outage costs disk in proportion to its length, but no more memory
and no rewriting.

[A disk that is only slow](slow-disks-and-pages.md) holds up its own node. If a voter's disk is below its reserve, whatever has filled it, the shard answers new Claims and Commits with `ledger_full`. It goes on with
Abort, Settle, Release and reads, so claims still end.
