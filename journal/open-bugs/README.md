# Open bugs

- [An abandonment needs further steps](abandoning-needs-more-steps.md)
- [Aborts can swamp a leader that has almost no processor](aborts-swamp-a-starved-leader.md)
- [After all clocks were ahead, payments expire at once](all-clocks-ahead.md)
- [A bit that flips in a validator's memory can get a valid payment a final rejection](bit-flip-in-a-claim.md)
- [While a needed replica catches up over a narrow link, nodes can refuse every token](catching-up-ends-the-lease.md)
- [A node that catches up while it is needed can pass its memory limit](catching-up-passes-the-memory-limit.md)
- [In the simulator, a claim can still last over a minute while its majority waits for a snapshot](claim-behind-a-snapshot.md)
- [A claim stays for as long as its shard's nodes cannot reach any node of the payment's home](claim-between-cut-teams.md)
- [After a long stall, a shard's claims wait for the archive](claims-after-a-long-stall.md)
- [Claims outlast 10 s when a node dies among slow disks or very starved nodes](claims-on-slow-machines.md)
- [What ends a claim queued behind new work on narrow links](claims-queue-on-narrow-links.md)
- [Wide payments that are rejected can take 450 MB of a leader's memory](contested-coins-fill-a-leader.md)
- [In the simulator, slow leaders sometimes do less than they could](credit-holds-back-slow-leaders.md)
- [A node is given up if it is cut from a leader that leads the directory and all its groups](cut-node-with-one-leader.md)
- [A voter that reaches no witness keeps a restarted partner from electing a leader](cut-off-voter-binds-a-partner.md)
- [A feed follower whose token has ended never logs `follower_behind`](dead-follower-raises-no-alarm.md)
- [A dead node of the panel keeps the others from using stores that look like copies](dead-panel-nodes.md)
- [In Go, TypeScript and Java, calls for a dead shard stall the client's other calls](dead-shard-stalls-a-client.md)
- [The 10 s hold only for zones within 50 ms of each other](distant-zones-miss-the-limit.md)
- [In the simulator, doomed rivals can keep a coin for 10 s while claims queue](doomed-rivals-amid-long-queues.md)
- [The wallet cannot make a refund that needs 2,048 coins](dust-cannot-be-refunded.md)
- [Payments that a receiver rejects delay the webhooks that it wants](dust-starves-a-webhook.md)
- [In Go, TypeScript and Java, a frozen payer's transfers stall other payers'](frozen-payer-stalls-other-transfers.md)
- [A few frozen payments stall the rest of a list in `submit_all`](frozen-payment-stalls-a-list.md)
- [A full disk raises an alarm in `status`, but no alert](full-disk-raises-no-alert.md)
- [A hung database delays the transfers of other databases' owners](hung-database-delays-other-owners.md)
- [A node whose disk hangs passes both probes for 30 s](hung-disk-passes-probes.md)
- [Idle readers delay others' feeds, and a paying token can keep a node's API busy](idle-readers-delay-the-feed.md)
- [With `max_lifetime_s` below 300, `import` can give up after two minutes](import-gives-up.md)
- [At the peak the index grows by 53 TB a day, and cannot add databases](index-grows-for-ever.md)
- [The index's metrics need no token](index-metrics-need-no-token.md)
- [Java's dropped clients keep their threads until a garbage collection](java-clients-leave-threads.md)
- [Java's SDK fails beside Jackson 2.18](java-needs-a-recent-jackson.md)
- [Java's calls get no answer while the program's common pool is busy](java-waits-for-the-common-pool.md)
- [A replica that is behind by few but large entries gets no annex](large-entries-get-no-annex.md)
- [A payout to 100,000 payees never starts over a link of 4 Mbit/s](large-payout-on-a-narrow-link.md)
- [With two processes of the index, a large transfer can lose every race](large-transfer-loses-every-race.md)
- [On busy machines, some runs missed the 10 s for causes that are not traced](late-on-busy-machines.md)
- [After a power cut, a shard that comes back late first reads the head of each segment since](late-shard-reads-its-absence.md)
- [Of two twins without replicas, the later one may exit](later-twin-exits.md)
- [`leader_zone` does nothing while `balancing` is off](leader-zone-misses-shards.md)
- [Look-ups alone make the cluster split shards, which never merge](look-ups-multiply-shards.md)
- [Hundreds of different receivers that hang delay a sound one's webhooks](many-dead-receivers.md)
- [With a million frozen owners, a burst of wide orders stops all payments](many-orders-stop-payments.md)
- [Putting the newest disks back stops the sound shards](newest-disks-after-a-backup.md)
- [An annex from an earlier outage stops a shard for the whole catch-up](old-annex-stops-a-shard.md)
- [A replica on an old disk may need the archive to catch up](old-disk-needs-the-archive.md)
- [After a node gets a new disk, `status` hides the old ID that must be removed](old-id-is-shown-nowhere.md)
- [A node reads only 2,000 old statuses a second](old-statuses-are-slow.md)
- [A token with no rate limit can stop all requests about webhooks](one-locker-stops-webhook-requests.md)
- [Four small requests can take 2 GB of the index's memory](one-request-fills-the-index.md)
- [Without the exporter, old archived files are not checked within 30 days](only-the-exporter-checks-old-files.md)
- [A node that was paused with its clocks answers a revoked token for up to 5 s](paused-node-serves-a-revoked-token.md)
- [The index refuses `sslmode=verify-full`, and takes `host=… password=…` for the name of an SQLite file](postgres-settings-are-misread.md)
- [A quiet audit compares only the sum of all assets](quiet-audit-mixes-assets.md)
- [Racing appends can make a page of a locker that no client reads](racing-appends-make-a-huge-page.md)
- [A reader of the feed that falls into the archive on a busy shard never catches up](reader-never-catches-up.md)
- [An invoice's key can refund a sale again, if the ledger has the wallet's refund and no receipt from that key](refund-without-its-receipt.md)
- [A flood of one shop's refunds stops the transfers of all others](refunds-stop-others-transfers.md)
- [A sale can be refunded too much](refunds-that-the-index-cannot-count.md)
- [Some refusals name the wrong cause](refusals-name-the-wrong-cause.md)
- [A full node takes over 10 s to restart](restarts-are-slow.md)
- [After a restore, a wrong clock can let a wallet's copy take an invoice again](restore-needs-right-clocks.md)
- [Abandoning two witnesses does not help a group that was in an election](rival-tails-stop-a-muster.md)
- [With witnesses, a contested payment can take over 1.5 s while leaders keep handing over](rivals-amid-handovers.md)
- [Valid rivals have no winner for over 10 s on slow disks](rivals-on-slow-disks.md)
- [Without witnesses, a salvage can miss that both holders of an ack have lost it](salvage-hides-a-double-loss.md)
- [`import` and `freeze --from-file` refuse some ordinary files with a false cause](saved-files-are-refused.md)
- [A second drain is taken though its zone lacks room, and never ends](second-drain-has-no-room.md)
- [While a shard is over four minutes ahead, its coins are refused elsewhere](shard-that-is-ahead.md)
- [Sometimes no annex can be used, and a shard waits for the whole copy](shard-waits-for-a-whole-copy.md)
- [With a zone down, shards stay on a team whose two nodes are starved](shards-stay-on-a-starved-team.md)
- [All tokens of one signing key share its limits](signed-tokens-share-one-limit.md)
- [The SDKs ask a signer for a signature that cannot count yet](signer-is-asked-in-vain.md)
- [On slow disks, look-ups of acked payments get `no_majority` though nothing has failed](slow-disks-end-the-lease.md)
- [In the simulator, payments take up to tens of milliseconds too long while a slow leader hands over](slow-leader-misses-its-limit.md)
- [With a signer that takes 2 s, a payout to 17,000 payees never ends](slow-signer-never-ends-a-payout.md)
- [With `leader_zone`, a zone whose disks slow down goes on leading](slow-zone-keeps-leading.md)
- [Several smaller faults are known from reading](smaller-faults.md)
- [A snapshot of a large shard can take a node past its memory limit](snapshot-passes-the-memory-limit.md)
- [After a surge, nodes spent minutes on stale copies of payments](stale-copies-pile-up.md)
- [A copy is not read if the other store is lost before the two have been compared](store-lost-before-a-copy-is-believed.md)
- [After a minute, the planner splits a busy sweep's slot, and the chain slows to a few hundred links a second for good](sweep-chain-is-cut.md)
- [The target for speed is missed](target-is-missed.md)
- [Some tests demand less than the promises](tests-are-weaker-than-promises.md)
- [Every transfer can fail while the index is ready and no alert fires](transfers-fail-without-an-alert.md)
- [After a long outage, transfers, balances and the wallet can stop until ledger time has caught up](transfers-stop-after-an-outage.md)
- [A replica that gives up its state does not compare the entries that it has not applied](unapplied-entries-are-not-compared.md)
- [If one shard is far wider than the others, all transfers stall for seconds at a time](unequal-shards-stall-transfers.md)
- [Release 1.2.0 broke some programs of 1.1.0](upgrades-broke-programs.md)
- [While a shard is down, requests with `wait_for=now` outlast their `timeout_s`](waits-queue-while-a-shard-is-down.md)
- [Without the index, a wallet receives nothing, refunds nothing, and at first pays no request](wallet-needs-the-index.md)
- [After a restore that loses the index's database, its webhooks are gone until the operator copies them](webhooks-need-their-old-token.md)
- [Shards stop if a witness restarts while another is down](witness-restarts-at-a-bad-time.md)
- [With S3, one witness whose clock is 15 minutes off keeps the whole cluster from starting](wrong-clock-stops-a-cold-start.md)
