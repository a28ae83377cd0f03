# Open bugs

- [An abandonment needs further steps](abandoning-needs-more-steps.md)
- [Aborts can swamp a leader that has almost no processor](aborts-swamp-a-starved-leader.md)
- [After all clocks were ahead, payments expire at once](all-clocks-ahead.md)
- [After a long stall, a shard's claims wait for the archive](claims-after-a-long-stall.md)
- [Claims outlast 10 s when a node dies among slow disks or very starved nodes](claims-on-slow-machines.md)
- [What ends a claim queued behind new work on narrow links](claims-queue-on-narrow-links.md)
- [After a power cut, every leader lists every stream](cold-start-lists-every-stream.md)
- [A node is given up if it is cut from a leader that leads the directory and all its groups](cut-node-with-one-leader.md)
- [A voter that reaches no witness keeps a restarted partner from electing a leader](cut-off-voter-binds-a-partner.md)
- [A dead node of the panel keeps the others from using stores that look like copies](dead-panel-nodes.md)
- [An export that is made while ledger time lags can hide a new wallet's payments](export-while-time-lags.md)
- [After a power cut, a shard that comes back late first reads the head of each segment since](late-shard-reads-its-absence.md)
- [Snapshots of every store allow a second restore, if they are newer than the first plan](late-snapshots-of-every-store.md)
- [Hundreds of different receivers that hang delay a sound one's webhooks](many-dead-receivers.md)
- [Putting the newest disks back stops the sound shards](newest-disks-after-a-backup.md)
- [Abandoning two witnesses does not help a group that was in an election](rival-tails-stop-a-muster.md)
- [With witnesses, a contested payment can take over 1.5 s while leaders keep handing over](rivals-amid-handovers.md)
- [Valid rivals have no winner for over 10 s on slow disks](rivals-on-slow-disks.md)
- [After a surge, nodes spent minutes on stale copies of payments](stale-copies-pile-up.md)
- [A copy is not read if the other store is lost before the two have been compared](store-lost-before-a-copy-is-believed.md)
- [A witness never replaces a copy of its marks that a store cannot read](unreadable-copy-of-marks.md)
- [Without the index, a wallet receives nothing, refunds nothing, and at first pays no request](wallet-needs-the-index.md)
- [Shards stop if a witness restarts while another is down](witness-restarts-at-a-bad-time.md)
