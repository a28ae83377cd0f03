# The restore: one way back from a disaster

Subject: Restores and audits

## The problem

Tried as a new operator would, the old restore (`vouch --accept-loss`, then a replay of the archive in place) lost 117 of 987 acks without naming them, and left 1,800 more than had been minted.
Witnesses refuse a shard that goes back in time, so a cluster that has them needs another way.

## The rule

No shard goes back. A new cluster is founded in a new epoch, from the largest set of archived payments in which each has its parents.
A prototype had compared the cuts over eight kills. In the first, they lost 56,828 acks (lowest watermark), 31,333 (by serials), 27,771 (parent-closed) and 27,741 (with a cover).

The property test in `closure.rs` compares the rule with a replay that knows only coins. The rule drops just the payments that lack a coin, and the cover saves them all and leaves no coin over.

## Choices

These were argued, and not measured against each other.

| question | chosen | rejected, and why |
| --- | --- | --- |
| One command or two? | `plan` writes a file, and `found` takes its hash. | One command that plans again on approval. Without witnesses the plan depends on the clock, so the hash would never match. |
| Who builds the first state? | Each node stores a checkpoint before its lanes start. A restored shard is never a founding group in memory. | Filling the founding state at every start: one missed case would start an empty shard. Shipping checkpoints from the operator's machine: every coin crosses it three times. |
| Where is `maybe_lost` decided? | In the lane, which rewords the validator's answer from holes in the genesis. | In the shards: a stored type changes, and answers from sealed files pass no shard. |
| Do nodes list dropped IDs? | No. A range that drops any is a hole from the cut on. | A list is exact, but has no bound after `--until`. |
| How far back are IDs read? | By the longest lifetime, which the export's totals now keep. | By `max_lifetime_s`, which may once have been higher. A missed ID lets a mint be repeated. |
| Who seals the kept IDs again? | The new shards, from their history, as usual. | The restore itself: a second writer of sealed files. |
| The new ranges | The old ones, halved until there are enough, unless nothing is carried. | The union of old and even boundaries, which leaves slivers. Merging: timestamps of two shards tie. |
| A mark's bounds | The leader sums each entry while it encodes it. Only a leader that does not serve yet decodes. | Decoding every entry again for its mark. |
| A drill | A copy of the archive, and another ledger ID for signatures. | Reading through to the real archive, which every reader of it would have to learn. |

## What was wrong at first

An independent trial on real processes found these in the first build.

- A hole ended at the mark's highest expiry. A shard forgets that at its horizon, so after `--until` a dropped ack was `expired`.
- `found` ignored what was archived after the plan, on the guess that a retired cluster uploads nothing. It does, for up to 10 s.
- `--retire` retired the witnesses in reach before it knew that they were enough.
- Claims in the stores were thought to exclude rivals. Two restores from disjoint stores both found the witnesses retired, and founded two clusters.
- A withdrawn claim was not deleted, and a crash just before `epoch.json` left a folder that no reader could pass.
- A drill could copy an idle watermark beyond the segments that it had copied.

## Not built

[Salvage and the follower](salvage.md) came later, as did the rebuild of one shard and the upgrade.
One machine counts every coin, so that nothing is begun on an archive that cannot be loaded. At billions of coins that step needs workers.

## On a disk

`restore_time` needs 90 GB for 200 million coins, and the disk had 53. So we ran its steps as commands, with e2411da2: 40 million coins from narrow mints and the rest from wide ones, on 72 shards, into one store.
That store was moved to a virtual disk with only its last export, 25 GB in all. Three of the six new nodes wrote their 8.4 GB there too, and the others to memory. Builds shared the disk and the 20 cores.

The store was dropped from the page cache before each step, though the host may have a cache of its own. `plan --retire` took 12.4 s, `found` 13.7, and the load 37.0. The disk read 25, 26 and 33 GB meanwhile, and the audit passed.
