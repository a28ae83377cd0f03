# Several assets in one ledger

Subject: Assets, issuers and imports

- **Decision:** an asset is its code of 8 bytes. Version 2 of a payment lists the assets after the reference, a coin's tag covers its asset, and registering an asset is a rotation.
- **Status:** stands.
- **Key figure:** a coin stays at 24 bytes, and `retail` in the founding asset costs the lanes 0 to 0.4% more.
- **What lost:** numbered assets, assets inside the records, mixing the asset into the owner, and a registry of its own.

## The problem

A review from a payment processor's side could not hold euros beside dollars. With a key for each currency, an exchange whose amounts were swapped was accepted.
A coin had to stay at 24 bytes, `retail` could cost at most 2% more, and all that deabbc1e stored had to open as it was.

## The options

Only the chosen ones were built. The others lost by argument, and have no figures.

| question | chosen | what lost, and why |
| --- | --- | --- |
| What names an asset? | Its code. | A number is 4 bytes shorter. But every reader of the feed or the archive would need the registry, and a number that a restore had lost could come back as another currency. |
| Where in the body? | After the reference, so the records keep their widths of 74 and 40 bytes. | Wider records would give every loop over inputs two strides. A table of assets with an index for each coin saves 7 bytes a coin, and needs rules to keep the encoding unique. |
| How does it enter the tag? | It lengthens SipHash's message from 62 bytes to 70. The founding asset adds nothing, so stored coins keep their tags. | See below. |
| How is it registered? | As a rotation, in the ledger's one sequence. | A registry of its own would need its own steps at shards, files in the archive, repair, witnesses and rules for restores. Rotations had all those, with a model and a scenario. The price is that two proposals for different assets can collide on a number. |
| How do old types carry it? | An escape in a value that cannot occur: an amount of zero, or a number's top bit. | New variants of `Write`, `Read` and `ShardReply` would have doubled the cases in the validator and the proposer. |

**A wrong guess.** We first meant to leave the shards alone, by replacing the owner with a hash of owner and asset. That is broken: anybody can pay the founding asset to that hash, since an owner is any 32 bytes, and then spend the coin as euros with their own key.
XOR has the same flaw. The asset must be in a place that no owner can reach.

**A trap in the feed.** deabbc1e's index trusts the feed, and does not check a payment's version. It would have read version 2 as version 1, and added euros to the founding asset. So a reader now states `max_version`, and the node stops one that would get a later payment.
That also stops old readers which only store the bytes. We prefer the refusal.

## In detail

- A body is of version 2 exactly if version 1 cannot say it. So decoding and encoding again gives the same bytes, and no caller chooses a version.
- A mint or a redemption has one asset, so it has one signer beyond its owners. The proof's terms already named that signer, and the home compares it with the tenure of the payment's asset.
- A lane answers `not_upgraded` until its view uses format 27. Nothing with an asset reaches a message or a disk before that.
- A shard counts what it has minted and redeemed of each asset, but cannot divide its coins by asset. So a quiet audit compares one sum over all assets, as a checksum, and never shows it. Exports and the archive's audits check each asset.
- A restore notices a lost registration as it does a lost rotation: by the witnesses' number, or by the last mint and redemption of each asset, which the manifests keep.
- The registered assets may use 900 of the 1,000 rotations, so that they cannot use up those which would replace a stolen founding key.
- A charter has room for a freeze authority and its right to seize. Both are signed, and must be empty. A build that cannot freeze thus refuses an archive that has one.

## How it is checked

- `tollgate-sim --assets` registers three assets during the storm. It catches the planted bugs `tag-without-asset` and `split-forgets-assets`.
  Its checker first forbade any `not_issuer` for a registered asset. Seed 271 showed that to be wrong: a machine that is reverted with its memory gives that retry until it is deposed. The mint must now be decided in the end.
- The scenario `assets` does the same on real processes, amid a kill, splits, the death of every node and a restore. Its traders keep their own record, and it is compared with the audit, with each coin's status and with DuckDB.
- `released::assets` raises a stored cluster of format 26, and registers an asset in it. `rolling-upgrade` does so under load, and was run from deabbc1e.

## What it costs

286eac44 was compared with itself plus the changes to `protocol` and `core`. The machine was crowded and had no counters, so the two builds ran [at once on one core](lane-cost.md#how-we-measured), on three cores.

| for a payment of the founding asset | before | after |
| --- | --- | --- |
| `lane_cost`, µs | 16.55, 16.77, 16.88 | 16.55, 16.81, 16.95 |
| decoding two inputs and two outputs, ns | 434, 441, 452 | 475, 464, 476 |

Together that is 0.3 to 0.6% of those two, and less of a whole node, which was not measured.
A payment of a registered asset is 16 bytes longer, and 8 more for each input and output. An export's row grows from 77 bytes to 81, plus the code.
