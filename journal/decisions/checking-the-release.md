# Checking the upgrade from deabbc1e, and the earlier bugs

Subject: Testing

- **Decision:** Before a release, a tester who wrote none of it (a model) upgrades a loaded cluster with the real programs of the last release, runs the scripts of all earlier bugs, and runs new seeds.
- **Status:** Done, mostly at 3420fd27. It found no wrong answer and no lost payment. It found [one fault of the upgrade](../fixed-bugs/old-build-sets-new-data-aside.md) and [one of the simulator's checker](../fixed-bugs/checker-finds-an-entry-in-the-source.md), which are fixed. Signed tokens came later, and only the simulator ran with them.
- **Key figure:** 259,770 payments came whole through a rolling upgrade, a raise of the format, a new asset and a crash of every process.
- **What lost:** Relying on the stored clusters alone. They show that this build opens old data, but never start an old build on new data.

The machine's 32 cores were shared, with a load average of 130 to 340. So no time here is a measurement.

## The upgrade

deabbc1e ran six nodes, three witnesses, an index of three processes on two PostgreSQL databases, an exporter and a follower. Its `bench` made 1,000 payments a second.
Its Python SDK paid among 120 owners, 14 of them with webhooks, and kept a record of every ack. Its wallets paid, took and refunded invoices. One had a payment in doubt, and each had a backup.

The steps followed the manual. Two zones went back to deabbc1e on the way, and the format was held, released and raised. Then an asset was registered and used, every process was killed, and one database was emptied.

| run | build | result |
| --- | --- | --- |
| 1 and 2 | 3420fd27 | All was whole up to the crash. deabbc1e was then started on one node, and set its data aside. The runs ended there. |
| 3 | with the fix | All was whole. The tester's wrong flag had kept the exporter from starting, as in runs 1 and 2. |
| 4 | with the fix | All was whole, with the exporter. |

In run 4, `bench` had no wrong answer and no unanswered payment. Each owner's coins, balance and history agreed with the record of 9,738 payments, and a reader of deabbc1e's feed got each once.
All 4,046 webhooks came with their old secrets, including those that were failing during the index's upgrade. A deleted webhook and a revoked token's stayed silent. All 980 second spends were refused.
No copy of a wallet paid a request, took an invoice or refunded a sale again. Both audits passed.

The scenario `rolling-upgrade` passed from deabbc1e, and from this build to `tollgate-next`. For the former, its check of the refusal had to accept deabbc1e's words, "its version is 27". The latter's slowest payment took 1,139 ms, against an aim of 1,000. An earlier try of it was void, since `tollgate-next` had not been rebuilt.

## Older data

| release | what the tests keep | what was run besides |
| --- | --- | --- |
| deabbc1e | A cluster of format 26 from 415779ab, which is older, and a covered ledger of the release itself. | The same tests passed on a cluster that the release wrote. |
| 9b92fcfe | A cluster of format 25 from c694497d, which is 71 commits older. | The same. |
| 657d967a | A crashed cluster and a fenced one. | The scenario `upgrade` passed at 2,000 payments a second. |
| f27bd9e | Only its archive, which is restored. Its nodes' disks are not covered. | Nothing. |

A first run of `upgrade`, at the default 20,000 a second, failed in two ways. 657d967a's own nodes had 40,226 requests unanswered a minute after the load, on the starved machine. And DuckDB was not installed. It broke no other promise.

## deabbc1e's programs against this build

Its guide ran unchanged with its Python SDK. Its Go and TypeScript tests and shops passed, and so did all three merchants amid faults. Of 114 of its Python tests, three failed:

- Two ask the index for `covered-refund`, which the changelog lists as gone.
- One expects `unsupported_version` for a body that claims version 2, and now gets `malformed`.

Once the ledger had an asset, the old wallet, feed and exporter refused with the cause. The old `audit --offline` blamed a rotation's signature, which the changelog now mentions.

`cargo install --locked --git` of 0cf031ec worked outside the checkout, and its demo passed.

## The scripts of earlier bugs

Testers keep these outside the repository. Of 155 recent scripts, 131 passed unchanged, and of 92 older ones, 91. These are the rest. An adapted script keeps its fault.

| cause | scripts | outcome |
| --- | --- | --- |
| The wallet needs an index. | answers4, answers7, reports10, shop4a, shop5, shop12, K45a, K45b, K47 | They pass with one. answers5 had passed only because no wallet paid, and passes with all 40 paying. |
| `--cover` is gone. | answers1, answers2, shop3 | They pass without it. Successors: `no_coin_pays_twice_and_the_list_repays_only_what_is_gone` and `a_refund_stays_paid_if_only_its_sale_is_lost`. |
| The same | answers3 | It has no scene without a cover. Successor: `a_request_whose_lost_payment_may_be_covered_is_not_paid_again`. |
| The cure is a new command or call. | answers11, growth6 | They pass after `tollgate authority`, and with `Transfers`. |
| The exporter reads the archive back. | operator10 | It passes with an exporter. |
| The alarm `no_room_for_repair` is new. | growth2 | It passes if that alarm may be up at its start. |
| One transfer in sixteen scatters. | sdks4a | Its payment needed a shard that was down. It passes with a nonce, which does not scatter. |
| The node closed a connection that held too much. | announced_length | It passes if it goes on after that. The node grew by 85 MiB. |
| A documented limit | answers10 | **It still shows.** A node that was paused with both its clocks gives a revoked token a status and the metrics. It reads no payment back. |
| Open bugs | answers13, suspects13 | **They still show:** [a witness that restarts beside a dead one](../open-bugs/witness-restarts-at-a-bad-time.md), and [newest disks after a backup](../open-bugs/newest-disks-after-a-backup.md). |
| The machine was too busy. | growth8 | It could not set its scene, so the cost of idle readers is unknown. |
| Probably the same | payments1b | It failed once, with a claim of 26 s and over half of another client's payments refused. Run in turn with deabbc1e, this build then passed twice, and deabbc1e once of twice. |
| Not traced | storage5 | Once, a store's folder that had been moved away appeared again with something in it, so the script could not move it back. We suspect a write that was under way. It passed in a second run. |

## Seeds

The aim was 50,000 from 4,000,000 on, and **it was missed:** 27,000 ran, since the simulator ran at the lowest priority. Two fifths were plain storms. The others were divided among `--freezes`, `--teams`, `--assets`, `--old-format`, `--twins` and `--hostile`.

| core of | seeds | violations |
| --- | --- | --- |
| 3420fd27 | 12,500 | one, the checker's |
| the same, with the checker's fix | 6,000 | 0 |
| 72c33f1a, with that fix | 8,500 | 0 |

## Lines

Removing the wallet's scans and the cover was meant to shrink the clients. These counts leave out tests and generated code.

| | deabbc1e | 92465ecc, before assets and transfers | 72c33f1a |
| --- | --- | --- | --- |
| the wallet | 2,405 | 2,347 | 2,546 |
| the index and its store | 6,185 | 6,364 | 9,100 |
| Python, Go and TypeScript | 6,187 | 6,193 | 8,445 |
| Java | 0 | 0 | 3,053 |
