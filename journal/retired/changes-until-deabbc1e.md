# Every change in 1.0.0 and deabbc1e

[The changelog](../../CHANGELOG.md) has the steps for upgrading from each release.

## deabbc1e

### Fixed

- `restore found` could give the new stores a damaged `watermark` that one old store had sound.
- An unmounted store could raise a false `archive_damaged`, and have files skipped in a pass of reading back.
- After a failover on slow disks, copies of one payment kept each other from finishing for up to 25 s.
- Payments that wait for their parents no longer take a small node past its memory limit.
- A burst of payments with very many inputs no longer takes a node past its memory limit. Malformed requests are charged to the rate limit.
- Two wrong clocks of a shard's six could expire a payment or open a time lock 10 s early, or get every payment told `expiry_too_far`.
- A node with a lossy or narrow link gives up its leaderships, and gets them back only when that has been sound for a while.
- When many shards catch up over one full link, one goes first, so statuses are served again sooner.
- Clocks that are all over ten minutes ahead at a restart are not followed at once. So after a long outage, ledger time begins to catch up as much as ten minutes later.
- A start uses a free file of the log, where it needed room for a new one.
- Once faults had made two histories of a shard, a snapshot or a removal could destroy the replica with the last copy of some acks. It now stops and keeps them (format 26).
- A process that starts while no store answers asks its peers which machines are removed, before it trusts any (format 26).
- `node rebuild` amid a move keeps the replica that was leaving (format 26). `witness add` mends an uneven trio before it forms another.
- A witness that was reverted with its memory went unnoticed, even by nodes that had heard from it since. It now exits, and its supervisor must start it again (format 26).
- A node that was reverted with its memory could take a reply from before the revert for the answer to a new request or read.
- A cluster that started from a backup could spend a coin twice, if the store with the first spend was slow, or if that spend was another shard's payment. `audit --offline` missed it beyond the lowest watermark.
- `upgrade` from 657d967a waits until the nodes have shown from their own logs that they accepted nothing after its proof. Start them with this build while it waits. It no longer reports success when it reaches no node of a cluster that is already upgraded.
- A coin could be spent twice when `witness abandon`, `node rebuild` or `restore plan` followed another of them, or when `--old-cluster-is-stopped` was given for a running cluster. A plan that has a rival is now refused before it retires the cluster.
- After a start from a backup, `restore plan --retire` said `missing none` and dropped the acks that were not archived. [Salvage now recovers them](../../docs/upgrade-and-restore.md#after-a-start-from-a-backup).
- After such a start, a restore, an export or an audit could call a sound segment damaged, and the feed could fail or leave out payments.
- After a restore into new stores, the same commands could found a second cluster from the old ones. If you have made such a restore with 1.0.0, delete or lock away the old stores.
- So they could if the new buckets had the old ones' names on another server. `restore found`, `upgrade` and `give-up-store` took such buckets for one store.
- `move-archive` refuses a copy in which a file is cut short or damaged, and a move away from stores that are not mounted where it runs.
- Nodes no longer archive into the stores that a restore has left behind, or into clones of every store while the witnesses have the true ones (format 26).
- `restore plan` notices a lost rotation even if its issuer has signed nothing (format 26).
- After a power cut, shards compare themselves with the archive sooner, and skip the segments that spend none of their coins.
- A follower stores new payments first while it reads back. It needs no archive to pass a split, or for its first start unless the ledger was restored.
- Nodes repair damaged notes, and the damaged `watermark` of a busy shard.
- A lost or damaged `epoch.json` in one store stopped all archiving after a restart. A node with an empty disk now starts beside a damaged store.
- A restore no longer relies on sealed files that are absent, or on the newest if they are damaged, so those old statuses are answered again.
- A node whose memory has changed a payment that waits for the archive stops, and no longer uploads it.
- `audit` under load passes if each shard has reported in some look. If one never does, it says that it cannot tell, and not that the books are wrong.
- `feed --since 10min` left out payments while ledger time lagged after an outage. A time ago now counts from the ledger's present, so it waits until every shard of its range answers.
- Under load, a store that replaced a lost one could be called a fork for ever. A segment that was damaged before it reached the second store stopped its shard's uploads.
- A replacement store "passed its comparison" without the files that the other store had refused to read meanwhile.
- `audit --offline` finds a sealed file that is absent, and no longer fails while a split is on its way to a slow store.
- A follower whose directory is unmounted raises its alarm and waits, and no longer fills the mount point.
- `restore found` fails unless each store has got every file. A restore no longer takes a store's outage for a gap or for damage.
- `restore salvage --without-witnesses` loses no ack if most of each shard's disks are salvaged. Salvage goes on past a file that it cannot read.
- Each store keeps a rotation twice. `restore plan` refuses if a payment shows that one is lost, or that the founding issuer is another.
- A restore works from a store that lacks the latest split, or whose export is ahead of its streams.
- An old node that wakes after a restore or an upgrade no longer breaks the ended epoch. A restored node refuses old data that its folder was copied over.
- `audit --offline` reads the sealed files, and every file in every store. `audit` and `export_behind` go by ledger time, and not by the clock.
- Nodes that were cut off during a move of the archive no longer drop payments into the old stores, and restores and audits no longer read those.
- Nodes also repair `archive.json`, the watermarks of ended epochs, founders' claims and the notes of an upgrade or restore. So a replaced store can be restored from, also one that 1.0.0 filled, as long as another store has those files.
- A segment of an ended epoch that every store has lost raises `archive_damaged`. A node that loses a file of its spool stops, and is repaired at its next start.
- A new archive is refused below an S3 prefix that would be escaped, such as `team~a`. One that is already there opens as before.
- The exporter and salvage finish on a slow link.
- A follower stores payments after a long stop, after a restart while the archive is down, past a silent connection, and with a long `--keep`. It saves a cursor below `tails/`, and logs `follower_behind` when it lags. Its first start reads back as far as `--keep`.
- After an upgrade or a restore, the outage of one store no longer stops new readers of the feed.
- A listing of a store no longer leaves out a file whose `stat` fails, or ends quietly at a 404.
- A node that could not read `archive-checked` believed any store, even a fork. That file now has a checksum.
- A node that started while the stores were full or read-only refused old statuses, and after a full restart all payments.
- A witness that was seated while it could not reach the archive blocked the next start of the whole cluster.
- `audit --offline` passed although a shard's whole stream was lost.
- A bad link, `witness remove` or `witness replace` could give one zone a quorum of witnesses, so that its loss stopped shards. A trio that is in that state raises `under_replicated`, and takes any spare that mends it.
- A node that woke from a long hang left its replacement refusing everything. A superseded process that was restarted ousted its successor.
- `upgrade` from 657d967a could lay shards on a majority of nodes that were down, and gave up after its fence if a node hung.
- A stray file or folder in a node's data stopped it at every start, with "the disk failed".
- `/readyz` passed at a node that was cut off or removed, and could fail for good at one that once had a new disk. `no_witness_quorum` rose although other witnesses had stood in.
- One cut link could hide a witness's restart from a shard, so that a zone's loss stopped it, or hide a node from the directory, which then made no repairs. Both fixes need format 26. A cut link also stalled drains.
- With five replicas, two nodes with lossy links kept their leaderships.
- While a store was down, spools could fill a small node's memory, and payments got `ledger_full`. Together they now get a sixteenth of it.
- Twins of a node that has no replicas both went on. `awaiting_witnesses` rose for a follower that was only cut from its leader.
- `node rebuild` failed if the only survivor's successor had just been promoted. The fix needs format 26.
- A payment's read-back was told `archive_unavailable` if its shard's leader was out of reach. So was every old status while the stores were slow.
- A shard that refused its repair amid a split held up other repairs to the same node.
- Drained nodes that were switched off kept a restarted cluster from accepting and archiving payments.
- Python's `refund` refuses a payment that a restore has lost.
- Webhooks outlast a database that comes back old or empty. Waiting for an invoice no longer needs the databases of other owners. Rust's `Index` follows no redirect.
- The Rust client's payments no longer expire after its machine has slept, or under one slow clock after a restore. Many large payments now pass a link of 400 kbit/s.
- Python's `refund` waits until no refund that a restore has lost can be sent again. That needs upgraded nodes and an upgraded index.
- A backup of a wallet could receive an invoice's coin again. `receive` without `--invoice` now refuses a payment whose reference names an invoice that was taken: pass `--invoice` for those.
- A node that lost power just after its first start could refuse to start while the archive was down.
- After `restore --cover`, the wallet and Python repeated a refund whose coin was covered, and the wallet paid such a request again. After a restore had lost a receipt, a backup of the wallet took its invoice again with the same coin. The fixes need the new call `GetCover`, so in a restored ledger upgrade a node before the wallets. After a cover, `refund` and `receive` refuse every payment that may be older than it.
- Without `--invoice`, a backup of the wallet could receive a coin with which an invoice was taken.
- The pages of the index's `coins` could list a spent coin and its change, or neither. `history` on an index from an export left out the earlier payments without saying so.
- A late copy of a request that names no `revision` no longer deletes a newer webhook, or leaves its deliveries unverifiable.
- The index has the nodes' limits on connections, and takes up a renewed certificate without a restart.
- In Go and TypeScript, one slow clock no longer makes every payment expire, a rejection such as `policy_unmet` is final, and a long list passes a narrow link.
- In Python, a slow clock or a sleep of the machine no longer makes a client's first payment expire.
- In Python, Go and TypeScript, one slow clock no longer gets every payment rejected as `maybe_lost` after a restore.
- Copies and backups of a wallet could take an invoice twice, or pay a request twice. Refunds by the wallet or by Python could exceed their payment.
- `wallet receive` took the wallet's own change or a refunded payment, refused an invoice that was paid in two outputs, took an invoice though it could not say so, and after a restore said to refund an invoice's only payment.
- `wallet balance` could call a false balance complete while the key was paying, and never ended on a large restored ledger or with very many coins. `wallet history` now marks what a restore has lost.
- A sweep never ended if a restore had lost one of its receipts.
- A forked Python child could hang if another thread was building a payment.
- Over HTTP, `fields` reported a bad amount before earlier rules.
- Two equal payments from `proposal` or an SDK could get one ID, so that both were reported accepted and the payee was paid once.
- All pages of the index's payments or statements are about the first one's moment. The index answers nothing from before a restore, and a statement that is cut short fails behind nginx too.
- `import` no longer mints a row again after `restore --cover`, beside a lost mint of another version of the file, or under a name such as `GROSSKUNDEN` after `Großkunden`.
- Revocations that the directory has and the shards lack, such as those from before an upgrade, no longer make nodes refuse every token.
- Witnesses took a removed node's certificate, and so did a node that had missed the removal.
- A token could pass its quota of coins by moving them between shards, several tokens could fill the ledger together, and a token was charged for coins that were spent long ago.
- A node that was cut off, or had been suspended, still gave a revoked token some answers. Repeating a failed `revoke` could revoke the name's new token.
- The index refuses an SQLite file beside another file's log, and leaves its files whole at SIGTERM.
- A webhook is stored durably even with `synchronous_commit=off`. Changes to webhooks take a `revision`, which the SDKs send, so that a late copy of a request undoes nothing.
- A delivery is given up only after three days of its receiver's failures. Deliveries go on after the index's clock is set back, try each address of a name, and are not delayed by another receiver with many webhooks.
- A database of the index that hangs or takes no writes no longer stops the others. The index leaves a frozen PostgreSQL server, takes URLs with several hosts, works on a drill, and refuses a pooler of transactions at its start.
- Nodes send the feed in batches of up to 32 KiB, so a reader on a narrow link catches up.
- `proposal submit` reports a rotation as finished only once its endpoints all name the new issuer.
- `witness abandon` of a whole trio reported success and did nothing. `node rebuild` could report failure after it had succeeded.

## 1.0.0

### Added

- Witnesses, with spares, and the command `witness`.
- [Restores, drills and rolling upgrades](../../docs/upgrade-and-restore.md): `restore`, `follow`, `node rebuild` and `upgrade`. A restore reads the archives of f27bd9e too.
- `export`, `audit --offline`, and audits under load.
- `index`, for [balances, statements and webhooks](../../docs/balances.md), with `wallet wait`, `refund` and `statement`.
- [Policies](../../docs/policies.md) of several keys and times, and replacing the issuer.
- [SDKs for Go and TypeScript](../../sdk/README.md), batching and `AsyncClient` in Python, [routing](../../docs/protocol.md#routing) in Rust, and the calls `GetWatermark` and `GetAccess`.
- [An image and a Helm chart](../../deploy/README.md), a Grafana dashboard, more alarms, the scope `view`, and a log of admins' commands. `status` shows versions, and works while the directory is down.
- `import` reads files as spreadsheets save them. `bench` has `--stores` and `--store-latency-ms`.
- The setting `lane_priority`, and `scripts/build-tuned` for a profile-guided build.

### Changed

- No new payment waits for the archive, and no restart for a dead node. A silent leader is replaced after 450 ms, and not 700.
- Payments take less CPU, less room in the archive, and far fewer requests to an object store. Reading them back, and old statuses, are quicker. `bench` counts the archive in `disk_bytes_per_payment`.
- Clients, relays and leaders avoid a slow or busy node. The Rust SDK gathers requests for up to 8 ms when latency is high.
- Payments wait in line for a congested shard, oldest first. Claims end sooner on slow disks and narrow links.
- From 50 nodes on, busy nodes keep a common timetable of packets, and may exceed `mesh.packets_per_s`.
- The wallet shows a reference that is not text as `hex:` and digits.
- A payment is told `too_early` if an input's shard is over four minutes ahead of true time. Raise `max_lifetime_s` by the gap to let it through.
- The log is written once, so a replica whose last write is damaged is copied from another node.

### Fixed

- **Double spends and lost payments** after old disks, reverted or cloned machines, a flipped bit in a validator, an outage of the archive, or `--accept-loss`. [The fault model](../../docs/guarantees.md#the-fault-model) says what remains.
- A revoked token went on working at a node that had missed the revocation.
- A stalled shard or directory filled every disk, and a shard whose time was far ahead made others answer `expiring`.
- A slow shard went on refusing payments for seconds. A client with too many requests about old payments was told `archive_unavailable`, and not `rate_limited`.
- A Rust client with many retries waiting stopped batching, which prolonged an overload. Closing a proxy's connection lost other clients' answers.
- A node that came back on an old disk during a move could exit as superseded. A new shard could overrun a full follower's reserve.
- A shop could not recover its takings from its key, and a wallet with an old backup said `balance 0`.
- A corrected import minted both amounts, and `--coins-out` replaced any file.
- Nodes did not back off when a store answered 503 or 429, or repair its files after a 503. `AWS_*` variables overrode explicit settings.
- A node hung if its standard error was not read, and exited when clients used up its open files. IPv6 hosts and changed addresses did not work.
- Python's `FeedReader` gave empty batches for ever with a bad token, and ignored `TOLLGATE_CA`.
