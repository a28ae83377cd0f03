# Breaking the restore

Subject: Testing

- **Outcome:** Ten faults were found and fixed, and [an eleventh](../fixed-bugs/restore-reads-no-disk.md) later.
- **Test:** `disasters::mishaps`, in the cluster tests.
- **Cost:** A witness stores one more kind of record. After a restore with a cover, each input of a submission is looked up among the barred parents. That was not timed.

The first version of the restore, the export and the audits was read for ways to make or lose money, and then used as an operator would.

## What broke

| | fault | how it showed | the rule now |
| --- | --- | --- | --- |
| 1 | One restore from a store, and another from its mirror, founded two clusters. | A test spent one coin in both, with no false `--old-cluster-is-stopped`. | Witnesses note each plan's stores, and refuse a plan that shares none with an earlier one. |
| 2 | After `--until`, an acked payment was `expired`. A mark's highest expiry leaves out what lies below the horizon, so an idle shard's hole was empty. | Test | A hole reaches at least to the plan's time. |
| 3 | `found` dropped whatever was archived after the plan. | A test restarted the old cluster in between, and the plan was still taken. | It refuses a stale plan, until the epoch has begun in some store. |
| 4 | `--retire` retired the witnesses in reach, and then refused because they were too few. | Test | It checks the quorums first. |
| 5 | A crash between making the epoch's folder and its first file made a lone store unreadable. | Test, with the folder planted | A folder with no description and no stream is no epoch. |
| 6 | Withdrawing a claim deleted the wrong path, so two racing restores would bar each other for good. | Reading. Its test came with the fix. | The path is right. |
| 7 | A drill could copy an idle mark without the segment before it, and then never load. | Reading. Its test came with the fix. | A mark beyond the stream's copied end is replaced. |
| 8 | `audit --offline` called a drill's own payments forged. | Use | The epoch names the drill's ledger. |
| 9 | On MinIO, `found` failed with a reset connection while creating a file again. It treated each store twice, as old and as new. A second run finished. | Use, once. There is no test. | Each store is treated once. |
| 10 | After `--cover`, a kept child of a barred parent got `parent_unseen` when it was sent again. So did a new spend of a covered coin. | Use: 87 of 5,514 kept acks, and 274 of 1,032 second spends. | Such a submission is answered from its status: `accepted`, or else `spent_or_missing`. |

Three cures were weighed for the first, and only the last was built.

- A flag by which the operator states that a store is lost would only move the blame.
- Witnesses could hold the claim itself. But `found` would then need them and the old authority, and a split vote would bar every restore.
- Plans whose stores meet already exclude each other by their claims. So witnesses only have to make the stores meet. `any_two_restores_that_majorities_admit_share_a_store` searches three restores over three stores and three witnesses.

That rule knew a store by its name, and was skipped if no witness answered. [Notes in the stores](notes-in-the-stores.md) have closed both gaps.

## What held

Each cluster was secure, on one busy machine. A Python client kept its own list of acks, with lifetimes of 6, 20 and 900 s. These runs were made before the fixes.

| disaster | acks | `accepted` | `maybe_lost` | other |
| --- | --- | --- | --- | --- |
| Three nodes destroyed under load, on directories. The four new ones were killed 2 s after loading. | 3,794 | 2,222 | 1,572 | 0 |
| Three nodes destroyed under load, on two buckets of MinIO. | 2,474 | 1,341 | 1,133 | 0 |
| The first of those ledgers again, with a node added and a witness replaced, while 24 shards split into 77. The nodes, another witness and a store were lost. With `--cover`. | 8,187 | 5,514 | 2,673 | 0 |
| A cluster of 657d967a, stopped after its last uploads, and restored with witnesses. | 1,155 | 1,155 | 0 | 0 |

In each, all kept acks were sent again, and over 1,000 of their inputs were spent again. No mint was repeated, no second spend was accepted, and the audit passed.

Across the first restore:

- The payer's wallet found its coin again, and refused to pay the lost request anew before it expired. The payee's dropped the lost coin.
- `import` minted its 300 lost rows once.
- `tollgate feed` and the Python reader were told of the cut. From there the Python reader got 579 payments, none twice.
- An exporter that ran throughout crossed into the new epoch by itself.

Reading found no fault in the choice of orphans, the sealed IDs, ledger time, or retirement across changes of roster. A new shard uploads nothing before its split is archived, so that is not mistaken for a gap.
Rival exporters can delete each other's files, but a lost file is made again from the streams. Rival exporters were not run.

## Rough edges that remain

No answer of the cluster is wrong in these.

- A child of a payment that is lost for good, and not barred, gets `parent_unseen` for minutes, like that of any expired parent.
- By reading: if a store fails for a moment while `plan` reads, and the other lacks a file, `plan` reports a gap and suggests `--until`. Running it again finds the file.
