# Looking elsewhere for three mistakes of the backups

Subject: Restores and audits

- **Decision:** Where a clock meets ledger time, an error meets absence, or code meets a later epoch, we went through each use by hand, and keep a test of a ledger's whole life.
- **Status:** Stands.
- **Key figure:** One wrong result among about 45 readings of the wall clock in `crates/`.
- **What lost:** Two types for the two kinds of time, through all crates.

Several bugs of the follower, the archive and the restore had one of these three causes. A developer (a model) searched `crates/` for the rest.

## The wall clock and ledger time

Ledger time lags after an outage, so no reading of a clock can stand for it.

| reading | verdict |
| --- | --- |
| `feed --since` and `--until` with a time ago | [It left out payments.](../fixed-bugs/time-ago-by-the-clock.md) It is now a kind of `Moment` of its own, which only the cluster can turn into a timestamp. |
| `restore plan --until` with a time ago | Kept. No cluster can be asked, a time beyond the cut is refused, and the operator approves the cut and the count of dropped payments. |
| A plan without marks | The clock only raises the new time and widens the holes. |
| `feed --since now` | The clock only limits what is left out of the past. |
| `feed --count` | It prints ages that are too high while ledger time lags. |
| The exporter's pause, and `give-up-store`'s trial read | They cost only reads. |
| The follower's deletions | A file must be old by both times. |
| Lanes and witnesses | They are what ledger time follows. |
| Clients' expiries, and `time` in the ledger's details | They have [their own entry](expiry-in-clients.md). |
| Certificates, tokens, the scrub, traces and webhooks' signatures | They compare a clock with a clock. |

Ledger times are plain integers in stored formats and in public types of the SDK, and the core must mix the two kinds on purpose. A second type would have changed those interfaces for one find.

## Errors taken for absence

We searched for `exists`, `is_file` and `is_dir`, and for results of reads that are dropped or given a default.

| place | verdict |
| --- | --- |
| `restore found`: its claim, its draft and its finished folders | A failed `stat` could replace the claim. It is now an error. |
| A witness's first disk | A failed `stat` could give it an empty disk instead. It is now an error. |
| `move-archive`: an old store that is not mounted | [It is now refused.](../fixed-bugs/move-takes-an-incomplete-copy.md) |
| The checks of stores, repairs, and the feed's searches | A failure means "unknown", and is tried again. |
| `upgrade`: stopped nodes beside `admin` | A folder that cannot be read gives no report, so the command waits. |
| Guards against overwriting in `init`, `node new` and the wallet | Unchanged. They pass if `stat` fails, and rely on the write to fail too. |

## Later epochs

`each_store_alone_restores_every_ack_all_through_a_ledgers_life` takes a ledger through ten steps under load. After each, it audits each store, restores a drill from that store alone, and reads every record and the whole feed there. So those paths run in epochs 1 to 3, as do exports and the replacement of a store in a restored cluster.
The tests of the index and of outages still run mostly in epoch 0.
