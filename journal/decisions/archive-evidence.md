# What a shard must know before it drops a record

Subject: The archive

- **Decision:** The log fixes a segment's end before anybody uploads it. A shard trims, or raises its horizon, only when a majority of its voters have seen the file by their own paths. Nodes read
  the archive back slowly, and one that lacks the archive lets others lead.
- **Status:** In use since a7a6f68.
- **Key figure:** With one node on an old copy of the archive, 31 of 200 acked payments were lost at 3d41e86, with no alarm. Now none is.
- **What lost:** Checking the chain before an upload, a probe at each start as the only evidence, a fixed panel of witnesses, refusing stores whose creates are not atomic, and uploads by followers. All
  lost on argument, and none was built.

## The problem

A review restarted one node with an old copy of the archive at the usual path. The node had checked that path at its first start, and never did again. It uploaded to the copy, read
the files back from the copy, and had every replica trim them. Earlier, an [outside check](independent-checks.md) had lost a payment on s3s-fs, which lets two racing creates both succeed. Our
answer to that had been a sentence in the guarantees.

## A copy of the archive

| evidence | why it is not enough, or why we chose it |
| --- | --- |
| The archive has the previous segment. | A copy that was taken a moment ago has it too. |
| A panel sees a random number, at every start. | A mount can change while the node runs. |
| The five oldest nodes see each file. | They would serve every shard of a thousand nodes, and three of them down would stop all archiving. |
| **A majority of the shard's voters see each file.** | They already have links, a trim needs their majority anyway, and it is the same rule as for an ack. |

The rule is in `lane/src/witnesses.rs`, so the simulator runs it. With three replicas, a file costs four small messages and two reads of 16 KiB, and no payment waits for them. The archive that
discards payments answers that it has every file.

It does not cover a shard with one replica, or one with most of its voters on copies. A shard with one voter down and another without the archive waits.

## A store whose creates are not atomic

Reading a segment back does not help here. A deposed leader's shorter segment can land at any later time, and replace the one that was read. Refusing such a store is no remedy either, since a
test can show that a store is not atomic, but never that it is.

The loss needs two writers of one name with different records. So the leader now logs `CutSpool` first, and only one cut counts until the next trim. Every writer of a name then has the same
records, and it does not matter who wins. Sealed files and origins were always like that. This costs one log entry for each segment, and removed the code by which an offer grew to match another leader's.

`init` still races eight creates, four times. It refuses a store that mixes their contents or overwrites a finished object, and only notes one that lets several win, as s3s-fs did.

One thing got harder. A failed upload used to halve the next, so that a backlog drained through a slow link. A cut cannot shrink, so now the time limit doubles instead, from 30 s up to 16 minutes. At first the store had one such limit, which
[was wrong](../fixed-bugs/before-f27bd9e.md#found-by-attacking-the-second-reviews-fixes), so each file has its own.

| planted bug | a seed that caught it | how |
| --- | --- | --- |
| `unlogged-cut` | 0 | an upload replaced another segment |
| `trim-unwitnessed` | 16 | a shard trimmed what was not archived |
| `seal-unwitnessed` | 18 | a shard forgot IDs that were not sealed |

These replace `trust-name` and `overwrite-segment`, which can no longer do harm. Every overlapping upload in the simulator now overwrites.

## Reading back

A replica knows its spool's front and its horizon, so it can tell that even the newest file is missing, which a survey of the archive alone cannot. At full load a node of 240 archives about 750 kB/s, so
reading everything again and again is out of reach. A node checks five files a second, reads 256 KiB/s of them whole, and of the rest only the index. The walk keeps no state on disk, and jumps to a random place every 64
files or so. A saved position would give a bound for one lost file, but would find the loss of a whole old folder no sooner. The rates are chosen, not measured against alternatives.

## One node without the archive

Such a node went on leading, so its shards archived nothing, and every horizon waited for them. Followers could upload in its place, now that the cut is in the log, but they would also have to seal
and to write watermarks. It was less code to have the node give up its leaderships, as one with a slow disk does. It does so only if most of the panel of five has an archive that works, twice in a row. So
when the archive is down for everybody, no leadership moves.

## When an alarm ends

Both [independent checks](independent-checks.md) saw `archive_unusable` outlast an outage, once by 23 s. A failed upload is tried again, and its success ends the alarm. But a failed read is repeated only if a client asks again, so its
alarm, and that of a failed seal, simply lasted for 30 s. That was too long after an outage, and too short for a file that stayed lost.

A shorter timer would only trade one fault for the other. Checking whether the whole archive is away would race with its return. So the node now repeats its latest failed read every second, and the alarm lasts until that succeeds.
Seals are repeated anyway, and now share the uploads' rule. No timer ends an alarm of the archive any more. A node that had lost the whole archive still looks for it only every 5 s.

## What we got wrong

Both cluster tests failed once, on a machine whose load had gone past 2,000, and each showed something (fixed by bdaac55).

- No horizon moved at all. We did not find which wait had held it, but the search showed two faults. Witnesses had 4 s for a first seal, whose hundred files they read one by one, which a slow store would never allow.
  They now read eight at a time, and have 20 s. And a node counted as fit to lead again whenever the panel did not answer.
- The test of the old copy waited for that node to lead, which it now refuses to do. So the test has two forms. In one the node raises its alarm, and the others archive. In the other the copy shares the true
  archive's probes, so the node leads as before, and only the witnesses prevent the loss.

## In detail: how nodes write the archive

| step | rule |
| --- | --- |
| Spool | A shard keeps its records in its replicated state until they are archived. |
| Upload | A segment is due every 10 s, or at about 8 MiB, and shards take turns. The leader first fixes the segment's end through the log, so every leader writes the same file. The spool is trimmed only to the end of a stored segment. An idle shard replaces `watermark` instead. |
| Seal | Once ledger time has passed whole periods, and their payments are archived, the leader writes their IDs. Only then may the [horizon](../../docs/architecture.md#the-horizon) drop them. |
| Confirm | A write counts once a majority of the shard's voters have found it in every store, with a **receipt** that names its writer. So a node that has mounted a copy trims nothing. In a bucket the receipt is usually the file's own `writer` metadata. |
| Verify | Each replica checks its shard's files in order, from a random place. |
| Scrub | [The exporter's workers](stores-at-scale.md#the-scrub) read every file whole from every store, and the first shard's leader repairs what they report. A pass is paced to take a third of `archive_read_back_s`. |
| Answer | A look-up that is unknown or fails is `unavailable`, and never `not_found`. |

## In detail: several stores

1. **A store is used only while it is confirmed.** Other nodes must have seen this node's probe in it, and a directory must still hold that file after each call. A store that has been replaced may be a fork, so it is not read until it proves to have no file that a known store lacks.
2. **Write to all.** While one is down, the spools keep the records.
3. **No gaps.** Before a write, some store must have the segment that ends at the spool's front, and the sealed file just below the horizon. So old copies are refused even if every node has mounted them. [The runbook](../../docs/runbook.md#archive_damaged) covers a file that is really lost.
4. **Read from any.** A read asks the store that answered last, and the next as well if that fails, lacks the file or takes 250 ms.
5. **Repair.** A file that is absent or damaged in one store is copied from another, after every checksum and hash has been checked.
