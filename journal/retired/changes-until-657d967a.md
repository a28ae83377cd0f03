# Every change up to 657d967a

## 657d967a

The wire and storage formats have changed, and there is no tool to migrate. This version needs a new cluster.
[The journal](outcomes.md) has an entry for each bug, and [what the fixes cost](../decisions/cost-of-correctness.md).

### Fixed

- **Lost data:** after an accepted loss, a leader that handed over for balance or speed early in its replay made its successor undo the last acked payments, whose coins could then be spent again.
- **Double spend:** a payment that one accepted loss had given up came back with a second if the archive had no trace of the first. The era now also comes from the shard's route, so a vouch for the whole disk waits for the directory.
- **Double spend:** a follower went on excusing missing marks after they had come back, and could later lead past a second loss without a replay. It now reads them each second until they are back.
- **Double spend:** a replica that had not seen the marks come back, or was reverted with its memory, still passed over their second loss. A vouch now covers only the loss with one number, which comes from the archive's register.
- **Lost data:** a voter whose process had restarted without a reboot, and which rejoined before the loss of the marks was accepted, used its vouch to begin a second era.
- **Double spend:** during the move of a shard with one voter, a replay without marks could keep a payment that only the new voter had stored.
- **Lost data:** after marks were lost, a voter that rejoined just after its partners and then led used its vouch to begin a second era, whose replay undid the last acked payments.
- **Double spend:** a second accepted loss, on a newer disk, could pass over spends that had followed the first under slow clocks. It could also keep a payment that the watermark of its stream's last segment ruled out.
- **Double spend:** after an outage of the archive, a leader that was reverted with its memory could go on with a replica on an old disk, although the third voter had told that replica of the payment. Rejoins and votes now compare hashes.
- **Double spend:** a node kept the payments of a history that its shard had lost, through a crash, a snapshot or the deletion of its replica, and later took them for accepted.
- **Double spend:** after a power cut, a last write that was damaged in the log and in its copy passed for a torn one, and the node took an ordinary vouch.
- **Double spend:** marks that the archive had lost were read as if none had been written, so old disks went unnoticed. Shards now wait, and the stores copy marks to each other.
- **Double spend:** a machine that was reverted with its memory could hide that loss. It now exits, unless another store has those marks. Each write of marks costs one more read.
- **Double spend:** a working archive could count as out, as just after a start or beside one store that hung, so that payments were acked without a mark.
- **Double spend:** it also could when one request hung on a broken connection to an object store, which now gets a second request after 200 ms, or when a peer objected to a store for a moment and then fell silent.
- **Double spend:** a working object store counted as out if three or more idle connections to it had broken silently. A late request is now also made on a new connection, and the idle ones are dropped if that is answered first.
- **Double spend:** machines that were reverted to a moment at which the archive hung went on answering without it. They now try it afresh if a clock jumps or a peer connects anew. A revert that shows no such sign is still a known bug.
- **Double spend:** a shard that replayed its own split made a second new shard beside the one that had moved away. It now waits for those nodes, or for a vouch that names it.
- **Double spend:** `vouch --accept-loss` for a whole disk revived a shard that had moved to nodes which were cut off. It waits in the same way.
- **Double spend:** after `vouch --accept-loss`, a shard whose clock was behind did not wait for other shards' spools, and a late Commit could use a claim that the shard had forgotten.
  A replay now sends every shard a fence, which is a new kind of request and of write, and each Commit carries a token that shows which fences it follows. It no longer waits for ledger times to catch up after a long stop, or begins again at each election.
- **Double spend:** a payment that every voter had stored was acked before the archive had a mark for it, so voters that all went back, or two that were vouched for, could lose it. Machines that were
  all reverted with their memory could lose a payment of any age.
- **Double spend:** a payment that one `vouch --accept-loss` had given up came back if a loss was then accepted on a newer disk.
- **Double spend:** a store that replaced another never got the marks of nodes that were down, so old disks could go unnoticed.
- **Double spend:** a node that had applied a losing fork's payments took them for accepted in shards that the true history had split off.
- **Double spend:** a hung process that woke beside an old disk which was vouched for could lose what its stand-in had acked. A shard whose voter may have such a twin, as after a reboot, now waits for one store of the archive.
- **Double spend:** two disks that went back by less than a second, or to a moment in an outage of the archive, or a clone that was vouched for, could lose acked payments.
  A shard now answers only once the archive has a mark for the entry, or the archive is out and every voter has it.
  Where the archive fails quickly, each answer tries it first, since its machine may have been reverted into the outage. A node logs a warning while it answers without marks.
- **Double spend:** a machine that was reverted with its memory could help to form a majority that lacked acked payments.
- **Double spend:** a majority on old disks, former members of a shard, or an old disk that was vouched for could serve without acked payments. Nodes now
  record marks in the archive, and such a shard refuses until its newest disks are back. So does a leader that finds the archive ahead of it.
- **Double spend:** a shard that former members had revived went on beside the true one if it had made as many moves or more, and could have the true replicas deleted.
- **Double spend:** after a power cut, loss in the last 250 ms of a log went unseen. A torn write no longer puts a disk in doubt either.
- **Double spend:** the holders of a move that `vouch --accept-loss` had given up could come back and serve, in place of the shard or beside it.
- **Double spend:** after `vouch --accept-loss`, a shard let coins be spent again that archived payments had spent, and the feed could pass over payments.
- **Double spend:** two machines that a shard had left could start in turn during an outage, one of them by a vouch, and answer without the archive. A shard now needs a store after a rejoin by a vouch.
- **Double spend:** disks that went back in time were not noticed if the only store with the later marks was down. After a majority has rebooted, a shard now waits for every store.
- **Double spend:** one voter and one store that went back in time, while the other store was down, could lose an acked payment. A shard now needs every store after an election has overwritten an entry, and a read needs every voter while a store is down.
- **Money minted twice:** `import` minted rows again if the file had grown or been reordered since an earlier run, or changed during one.
- **Lost ledger:** a client could craft a payment so that a torn write of it passed the log's checksum. After a power cut every node then panicked at every start.
- **Lost ledger:** one flipped bit made a node discard all its replicas, so two bits could lose every shard. Damage to a checkpoint, a page, an entry or a block of history now costs only the replicas that it hits.
- **Lost ledger:** `node remove` could take a shard's majority away, bar its true disks from returning, or revoke the certificate of a live node of the same name.
- **Lost ledger:** a removal counted on a partner whose log hung, that had stopped with another history, or that was cut off from its leader.
- **Lost ledger:** a voter whose disk was only unmounted was dropped before its successor was whole.
- **Lost ledger:** if a founder's folder was read-only, empty disks could found the same ledger again.
- **Lost payments:** a vouch that waited at a loading or paused node covered processes that started later. `vouch --here` vouched for every node in `TOLLGATE_ENDPOINTS`.
- **Lost data:** a snapshot of a history that its shard had lost could replace entries that the replica had acked during the fetch, or overwrite pages of its spool.
- **Lost data:** a replica with the only copy of some entries was deleted or overwritten, with no alarm, if its shard had removed it or trimmed its log by the time that it came back.
- **Lost data:** one flipped bit in the structure of the log cost a node all its replicas. A start now corrects it.
- **Lost data:** a damaged sector, header or last write of the log, or a lost log file, cost a node all its replicas. A start now rebuilds the log, and drops only the replicas whose entries are gone.
- **Lost data:** just after a voter was removed, one damaged or old disk could lose an acked payment.
- **Lost data:** one read or `stat` that failed during a start, or a read that raced with two purges, made a node discard a sound disk.
- **Lost data:** setting data aside deleted what had been set aside before, even by an interrupted attempt. Later folders are now `set-aside-2` and so on.
- **Lost data:** a node whose data had moved gave it up while its partners still needed it. A join could replace a node that was up.
- **Lost records:** one lost file of the archive lost acked payments. Every file is now kept in two stores, read from either, and restored from the other.
- **Lost records:** damaged rows that nobody read could stay in one store for ever. Every file is now read back whole within `archive_read_back_s` (30 days), or an alarm says so.
- **Lost records:** shards trimmed their spools into copies of the archive, and two leaders with a copy each could witness each other.
- **Wrong answer:** a replica that had stopped for another history went on serving the feed, with payments that its group had given up. So did one that contradicted the archive.
- **Wrong answer:** an accepted payment that was sent again could be rejected, if its Settle had reached a restored shard during the replay and met an older claim there.
- **Wrong answer:** after `vouch --accept-loss`, a node that had stayed up could go on rejecting spends of a lost payment's coin, even one that had been accepted.
- **Wrong answer:** after `vouch --accept-loss`, a lost payment that was sent again could be acked by the shard of one of its inputs, although its home did not have it.
- **Wrong answer:** after `vouch --accept-loss`, a deposed leader could accept payments that it had never committed and that had since been rejected. The feed gave them, and the replay stopped for good. A replay now undoes them.
- **Wrong answer:** a node that knew of a move which the directory had lost kept that view for good, took its tokens, and passed it to peers. Views and reports now carry the directory's era, and a token in dispute gets 503.
- **Wrong answer:** peers took a view with 64 leaders that the directory had lost. A node that cannot compare a peer's view with its own now takes only its addresses.
- **Wrong answer:** a node took tokens that the directory had lost with 64 leaders, or with an accepted loss, although its peers lacked them.
- **Wrong answer:** peers took a view with an accepted loss that the directory had lost, and its tokens. The alarm `node_down` now says when a node is running and its reports are ignored.
- **Wrong answer:** after a `fork`, the Python client shared its connection with its parent, and could raise `Rejected` for an accepted payment.
- **Skipped payments:** `feed --since now` left out later payments after an outage, or with a clock that was ahead. Both SDKs took a cursor that had been cut short for a whole one.
- **Security:** a revocation could be acknowledged on the word of a member of the directory that had since gone back to an old disk.
- **Security:** after the directory had lost changes, a node that returned late could miss a revocation for good, and tokens from the lost changes went on working. A revived directory could bring revoked tokens back.
- **Security:** a token that expired while its request's body was held back could still pay or give an admin's command, and a revoked admin could read traces in that way.
- **Security:** after a cold restore, a node took revoked tokens until it had read the archive. It now waits up to 3 s for that. The last working admin's token could also be revoked then.
- **Security:** after a cold restore in an outage of the archive, a revoked admin could issue tokens that stayed valid. A node now issues none until it has read the archive since its start, unless `trust_saved_credentials` is set. An empty replacement of a store no longer passes for the archive's list of revoked tokens.
- **Security:** a member of the directory on an old disk could confirm a revoked token. Revocations are now kept in the archive too.
- **Security:** `tollgate bench` minted into the ledger at `TOLLGATE_ENDPOINTS`, to keys that a stranger could work out.
- A node no longer loses all its replicas with its last write and the copy of that, with two of the files beside its log, or with one small file such as its identity.
- A node with a view of another history finds a directory on nodes that it does not know, and returns to the true directory after a mistaken `--accept-loss` at former members.
- A `vouch` that fails now says what it has vouched for all the same, and `vouch --all` says if it leaves out nodes that may have taken it.
- A replay stopped for good if the surviving log ended just after a split that was not archived. A leader now holds back writes until all are released, and only then proposes a split.
- No alarm rose for a shard that had never had a leader since the directory's last election, or for IDs whose shard a restored directory could not find. Both now raise `no_leader`.
- While no name server answers, requests to an object store keep at most 48 threads, so that a directory beside it goes on working.
- The alarm `answers_held` blamed a change of leader or voters even if the node was only waiting for its stores to be confirmed.
- When the nodes' stores became unshared copies, nothing was answered for over 10 s, and claims lasted as long. That now takes about 3 s.
- A replay no longer undoes the last acked payments just because the archive has lost marks, or a store is down. It still undoes what a deposed leader never committed.
- A shard that had lacked a voter and a store for over an hour did not go on when that voter came back from a reboot.
- One flipped bit in the number of the log's last write no longer costs a node all its replicas.
- A replay made no progress in its last pass while one call in 100 to the stores failed.
- `archive_unusable` could stay raised for up to an hour after an unmounted store was back.
- Rivals had no winner, and claims lasted over 10 s, once a round in the archive took 350 ms: a claim was aborted while its reply was held.
- `status --restartable` says no while a node cannot use a store of the archive, since a restart would then stop shards.
- A leader that cannot reach the archive, or whose calls to it hang, hands over to a voter that can. During an outage, a shard goes on after an election, and leaderships no longer move for speed or balance.
- A paused process could log `this replica is current` on answers from before the pause. Those no longer count, and the line now says as of when it holds.
- A snapshot could use up the reserve of a nearly full disk, and the node then exited. It now waits where its room ends, and is abandoned if no more comes.
- The archive's checks ran at a pace that followed `archive_interval_s`. A short interval wasted processor time, and a long one left lost files unrestored for hours.
- Former members that had revived a shard never stopped, and nodes panicked when two histories of a shard met. A replica that meets another history now keeps its data, also through restarts.
- A node that restarted while half of the archive's panel was dead could not use the archive.
- A request that was lost just after its shard had been slow could wait until its deadline.
- A store of the archive that had been replaced went unread until a node's next regular comparison, which takes minutes in a large cluster. It is now compared at once, and the node logs when it has passed.
- A store of the archive that had been replaced was never given the list of revoked tokens.
- A hung process that woke could supersede its stand-in in a new shard, so that both exited. It now first asks its other groups.
- With five replicas and one down, restarts no longer stall a shard.
- A cluster that was restored from a backup denied archived payments, and passed its audit. It now refuses until `vouch --accept-loss`, and then replays the archive.
  The replay waits for payments that other shards have yet to archive, and the audit fails if a restore has left more money than was minted.
- One token could fill a node's memory by announcing long gRPC messages, and strangers could fill a small node's, since the bound on clients ignored `memory_limit`.
- A stranger could flood a node's log with stray acknowledgements of pings.
- With most of the directory's members lost for good, no node took a vouch or showed a payment again. The new setting `trust_saved_credentials` lets one do so.
- After the directory had gone back to an earlier state, nodes with newer views ignored its changes, revocations too.
- A node that was catching up could keep a revoked token for a moment longer if its name had been issued again.
- `disk_written_bytes` left out the copies of the log's writes.
- A few tokens could take every connection, or get every request refused, so that no admin could revoke them.
- A flood of small HTTP batches was not recognised as a flood.
- A token that had just been issued got a final 401 at nodes that had yet to hear of it. It now gets the retry `credential_too_new`.
- A node that had missed a revocation took a vouch from that admin, and showed payments and the feed to revoked tokens.
- A node that came back after the directory had moved to newer nodes never found it, and called itself ready.
- Spool pages waited for the disk in a queue with no bound, in an outage of the archive and in the replay after it.
- Anybody who could reach the peer port could stop the cluster, with a long list of forged certificates or by replaying a ClientHello.
- A revoked admin could issue itself a new token through a node that had been down during the revocation. The directory now judges the token of each command.
- A node that had missed more than 8 MiB of credentials never heard from the directory again, and no node could join such a cluster.
- The last working admin's token could be revoked, because one that had expired counted as another.
- `up` overwrote a `cluster.toml`, disturbed a cluster that was already running, and told clients of its first node only.
- `TOLLGATE_TOKEN_FILE` in the environment overrode `--token`.
- A payment could be accepted with a timestamp past its expiry. It is now answered `expiring`.
- Two wrong clocks in a shard took its ledger time ahead, and payments then expired at once. One silent node and one slow clock stopped ledger time.
- `audit` passed with wrong totals while shards were stalled. `status --restartable` said yes although a zone held a majority or a disk hung.
- `drain NAME` and `vouch NAME` could go to a dead ID. `node drain` gave up when one endpoint died, and could watch another node.
- A node that could not write its data directory took a new ID at every start. `move-disk` run as root left a file that the node could not read.
- Under `deploy/tollgate.service`, nodes could not read each other's files in a shared archive.
- Copies of one payment piled tickets on its claim at quadratic cost, and deposed leaders. A claim now takes about 32.
- A claim never ended if its shard's leader could not reach the payment's home. Followers now resolve claims that are 5 s old.
- A leader whose disk hung stayed leader during a split or a move, or beside slow followers. A learner whose disk hung kept voters from rejoining.
- A snapshot began again for as long as its sender's disk took over 5 s for each piece, and could do so if its receiver's did. Both now wait up to 30 s for a live partner.
- Three snapshots that their shards' majorities needed in one lane, from different nodes with slow disks, displaced each other for ever.
- A snapshot never arrived over a link on which each piece took more than 500 ms, since the link filled up with copies.
- A node could be removed without a warning while its shards contradicted the archive, although its disk might hold what they had forgotten.
- The sound nodes' memory grew until they answered `ledger_full` when a follower's disk hung. A node whose log hangs for 30 s now exits.
- Doomed rivals could pass their dry runs by naming a parent that was only queued, and keep a coin from its owner.
- The status of an acked payment was refused during an election, or as `overloaded` after 3 s. Followers now answer too, and a query waits for up to 30 s while its shard is answering.
- A shard whose majority included a starved node could stay without a leader for over 10 s. The scenario `slow-survivor` no longer excuses that.
- A checkpoint could restart a snapshot that its shard's majority was waiting for.
- `tollgate_oldest_claim_seconds` read 0 for a shard without a leader.
- A hung mount of the archive silently stopped the feed, and with many shards and a slow store no old record could be read.
- A reader of the feed that was up to date waited 30 s for a hung archive if a shard had been without a leader for a moment.
- Statuses of old payments beyond 2,000 a second were refused as `archive_unavailable`. They now wait their turn, and a request that is sent again keeps its place.
- `archive_unusable` rose when a replica was merely behind.
- A stalled shard, or a repair, could fill the disks of sound nodes until they exited. Below `disk_reserve` a node's shards now refuse payments, and no shard is copied to it.
- A node on a fork of the archive called acked payments `expired`. A store that other nodes have not confirmed is now not used at all.
  One that has replaced a store which the node knew is not read or copied from until the whole panel uses it, and it is seen to have no file of its own.
- A shard that came back hours behind, with a voter down and a slow clock, refused every payment although the other nodes knew the time.
- A payment that waited for a held coin until its deadline could be told `overloaded` in place of `input_held`.
- On a core that was fully used, a node read only about twenty batches of requests a second, and stayed minutes behind its clients.
- After a surge, clients that resend on a timer filled their sockets with stale copies, which took minutes to read. Streams are now read on, and excess refusals wait for up to 3 s instead.
- On links that were too narrow for the load, claims lasted for up to a minute. A congested link is now shared fairly, and a leader refuses new payments while its queue stands.
- While a shard had no leader, status queries that no follower could answer crowded out those that one could.
- A client with many streams of old statuses was told `archive_unavailable`. Its streams are now slowed instead.
- On starved nodes, a split vote could leave a shard without a leader for 6 s more, and a payment's new tickets could keep prolonging its claim.
- On starved nodes, a claim that was granted over 2.3 s after it was sent was left to the resolver, and so lasted longer.
- A leader without the archive kept choosing a successor whose disk hung, and shards passed their leadership back and forth while the archive was full or read-only.
- A node that came back with a move which `vouch --accept-loss` had given up stopped its shard. An accepted loss now raises the version of the membership by 100,000.
- A shard elected no leader if its majority needed a disk that took 4 s or more to store a vote.
- The route of a revived shard stopped the true replicas at every start. `vouch --here --shards NAME --accept-loss` now chooses their history.
- A revocation never reached the archive if the node that took the command died first. Every node now records the revocations that it knows of.
- After the directory had gone back twice, a view from between the losses could spread, and bring back a revoked token.
- A node whose view knew of a move that the directory had lost learned of no revocation.
- While the archive was down, a shard stopped for the rest of the outage after two elections in a row, or after a process had restarted or crashed. Only a reboot, or restarts of two voters together, now need a store.
- In an outage of the archive, a snapshot from a leader that had been reverted with its memory could replace an answered payment unnoticed.
- A new leader, or a new shard, accepted payments for a moment although a replica's disk was below its reserve. So did a new shard beside a follower whose memory was full.
- Two temporary clusters on one machine, as `demo`, `bench` and the tests start them, could get the same addresses.

### Changed

- `credential revoke` of a name that is already revoked waits until that is saved and succeeds, where it said `not_found`.
- Every answer now waits for a write and a read of marks in the archive, unless that fails or takes over half a second. The archive's latency is therefore part of each payment's, and a busy lane makes
  such exchanges all the time.
- A shard that lacks a voter needs every store of the archive, and a leader that was elected without one needs any store. Otherwise it waits, and raises the new alarm `answers_held`. Moves wait for the archive too.
- `tollgate init --archive` and nodes need a second store (`--archive-mirror`, `archive_mirrors`), or the statement that the first is replicated (`--archive-is-replicated`, `archive_is_replicated`).
  Without `--archive`, `init` and `up` make both.
- A cluster needs every store of its archive at its first start, and after a majority of a shard's machines have rebooted.
- The limits on clients' bytes shrink on a node with less than 8 GiB. When clients have too many connections, the one with the most loses its oldest.
- A node takes no vouch, and serves no feed, audit or whole payment, unless most of the directory's members answer it. They need not have a leader. Payments go on regardless.
  `credential revoke` returns once most of those members have saved the change, which takes two or three seconds.
- `node remove` is refused while a shard needs the node, unless `--accept-loss` names the shards. Its route answers 200, and says whether the certificate still works.
- A replaced disk keeps its votes until its replicas are rebuilt, or its ID is removed. A join in another node's place waits until that one has been silent for 4 s.
- `status --restartable` fails if a zone holds a majority. `--one-node` and `GET /v1/restartable/node` ask about one node.
- No shard is split while one of its nodes has 2,048 replicas. A split pauses the shard's writes for about as long as one payment takes.
- `vouch --accept-loss` without `--shards` waits for the directory, and for a search of every store of the archive.
- The object store's option `randomize_addresses` is ignored, and addresses are always shuffled.
- The last admin's token that never expires cannot be revoked, and all credentials together may take 32 MiB.
- `bench` ignores `TOLLGATE_ENDPOINTS`. At a running cluster, `bench` and `tollgate-chaos` need `--worthless-ledger ID`, and every run needs the issuer's key.
- `import` makes one mint for each row, reads the whole feed first, and needs the `feed` scope. It also needs `--set NAME`, and files that hold different coins need different names. To repeat an import that had no name, give `--set default`.
- A token for some owners must name them when it reads the feed. It used to get only their payments without being told, and so a shop missed those of its invoices.

### Formats and protocols

This version has wire version 22, storage format 15, data directory version 11 and archive format 4. Each change below names the version that brought it.

- A fenced replica's envelopes name the last entries that the voters reported to it, and votes and answers to a rejoin name the sender's last entry (wire version 22).
- A replay's fence is a new request, reply and write, each Commit has a fence token, and entries and checkpoints hold the replay's progress (storage format 15, wire version 21).
- Envelopes and a replica's saved state say which entries were overwritten, and which starts continue a run without a reboot (storage format 15, wire version 21).
- Views and the directory's reports carry its era, and an answer to the search for the directory may hold every node's address (storage format 15, data directory 11, wire version 21).
- A shard's log notes how far it is released, and a replay has a step that undoes a payment (storage format 15, wire version 21).
- A view names 4,096 leaders of the directory, an update only the new ones, and an answer about views has the peer's revision (wire version 21).
- A view has the hashes of revoked tokens, and the authors of the views that its directory has passed (storage format 15, data directory 11, wire version 21).
- The files of a spool's pages are named by the snapshot that brought them too (storage format 15).
- A row of history names its author and takes 48 bytes, not 40. A checkpoint lists the authors that it counts (storage format 15, wire version 21).
- Each sector of `last-write-*` has a stamp, `synced` holds every replica's state, and each small file has a `-spare` (storage format 15, data directory version 11).
- The archive has a register of the nodes that have written marks, in `epochs/*/writers` (archive format 4). A shard's state says whether a replay made it (storage format 15), and so does a lineage (wire version 21).
- A leader tells its followers how far the log is released, and a checkpoint names the split that made its shard and the member that left last (storage format 14, wire version 20).
- Each log entry has a running hash of 17 bytes, which checkpoints, marks and acknowledgements carry too (storage format 14, wire version 20).
- The archive's format is 3. A node's marks are a folder of files that are never replaced, and nodes need the right to delete there.
- Storage format 14: each log entry names its region, and the copies of the log's last two writes hold every replica's state.
- The storage format is 13. Log entries are masked, the last two writes of the log have copies, other files have keyed checksums, and small files hold their contents twice.
  An older data directory is refused and left unchanged.
- `node.key` also holds a pass, which puts a node's handshakes ahead of strangers'. A key without one still works, as a stranger's would.
- A report to the directory says whether each replica is current, and an audit's answer whether it leads (wire version 19).
- Wire version 19: a command to the directory carries the hash of its admin's token.
- `POST /v1/admin/vouch` takes `starts`, from `GET /v1/admin/starts`, in place of `node`. A query about a membership carries the asker's (wire version 19).
- The archive has a file of marks for each node, and a replica's saved state has two more fields (storage format 13).
- Nodes check each store of the archive apart (wire version 19). A store gains the folder `receipts`, which readers ignore.
- `FeedCursor` has a new field, `began`. An empty stored cursor is refused.
- The directory's updates carry the median and the second slowest of all nodes' clocks (wire version 19).
- Wire version 19: a validator can ask any replica for the status of a payment.
- A view, and the directory's reports, updates and entries, say which process decided each version (storage format 14, wire version 20).
- A store of the archive gains the folder `revocations`. An answer about a view names the start that gives it (wire version 20).
- A checkpoint has an outline of its log, which replicas also send each other (storage format 14, wire version 20).
- The directory's updates say what time most clocks have reached (wire version 20).
- Wire version 20: a leader says whether a parked write waits for a rival or for its own copy. A replica says which statuses it cannot tell.

## f27bd9e

The wire and storage formats have changed, and there is no tool to migrate. This version needs a new cluster.

### Fixed

[The guarantees](what-earlier-versions-got-wrong.md#what-the-first-version-got-wrong) explain each of these.

- **Double spend:** a hung node could wake after a stand-in had started from its backup, and vote. It is now refused, and exits with status 3.
- **Double spend:** a hung node could wake after its shards had been repaired away and given back to its stand-in, and vote without rejoining.
- **Double spend:** a node that had once been vouched for, truthfully, could hang and later outrank its stand-in. A vouch now needs a majority to answer,
  and a split names the starts that need not rejoin the new shard.
- **Double spend:** damage to the newest log file was silently taken for a torn write, and a vouch then lost payments.
- Payments with scattered expiries could make every node run out of open files, after a long outage or with one fast clock and one node down.
  Payments that shared a prefix could stop the horizon. Sealed files are now named by eight bytes of ID, so the archive's format is version 2.
- **Lost records:** a node whose path led to an old copy of the archive uploaded there and trimmed. So could two leaders on a store whose creates are not atomic.
- A few very slow shards could drown in their clients' retries, and the whole cluster then accepted far less than it could.
- One node without the archive stopped every horizon, and a lost file of the archive raised no alarm. See `archive_damaged`.
- While a sealed file was lost, a few IDs that had never been accepted were still answered `expired` from a cache, and not `archive_unavailable`.
- After a failed read, `archive_unusable` stayed raised for 30 s, whether or not the archive was back. It now ends when that read succeeds.
- Idle streams kept buffers that no limit counted, and a few dozen tokens could together fill a node.
- Idle streams, HTTP/2's queues and request headers took memory that no limit counted, so tokens could fill a node. All connections together now hold about 1 GiB,
  and beyond that the client with the most loses one.
- A power cut could empty `archive-checked`, settings and other small files.
- A shard whose syncs took about 400 ms or more could fail every election, and so stay without a leader although it had a majority.
- On slow disks, resending a payment could keep its claims for longer than 10 s, and valid rivals could keep each other from ever finishing.
- Under a flood of queries about old payments, a retry could be refused for minutes.
- A vouch also covered later starts of the node, on any disk.
- **Double spend:** a node that a peer had told that its disk was old still took a vouch. Its replicas now take none until they have caught up.
  The last resort is `vouch --accept-loss`, and no longer moving `torn/`. A write that is torn without a reboot no longer hinders a vouch.
- **Double spend:** a node that had restarted several times unheard did not learn of its stand-in, so a vouch that was still in force let it vote.
- **Wrong answers:** with five replicas, two hung nodes that woke after their stand-ins had started could help each other to a majority.
- A stand-in could log `this replica is current` after its hung original had woken and outranked it. It now asks a majority again first, and counts only fresh answers under a membership that is not changing.
- **Lost payments:** a replica in doubt took an ordinary vouch once it had rejoined, although it had not caught up.
- A node that crashed just after its start could take its sound disk for an old one.
- Losing one zone during a move, or one disk during a repair, could end a shard for good.
- A new shard could stall after a split, and a replica's own checkpoint could delay a snapshot beyond the 10 s limit on claims.
- `tollgate audit` failed while any node was down. It now needs only a majority of each shard, and names the nodes that it did not hear.
- Payments that could never be accepted could keep a coin from its owner without limit. On a slow log one of them was enough, if the owner sent copies.
- Two rivals, or the copies of one, could wait for each other for seconds in a healthy cluster, above all after a change of leader.
- After a brief stall of a log, a rival or a copy waited 3 s for the claim of a validator that had died. It now waits about a second.
- A node whose syncs took 200 ms or more kept its leaderships, and under load it could stay unready after a restart.
- A node that was away for seconds needed a snapshot if the leadership had moved meanwhile.
- `no_majority` was answered on a healthy cluster.
- After a shard was restored from backups, a validator that remembered another leader for the current term could not reach it until the next election.
- A client with no token could stop replication or exhaust a node's memory. One with a token could freeze a node or bypass `ledger_full`.
- A token that was limited to some owners could read other people's payments through look-ups.
- One token could fill a node with unread gRPC responses or invented cursors, or stop the feed for others. Every route's bytes now count
  against its client, and clients take turns at the archive and share the feed's rate equally.
- A stall of 100 ms caused refusals, and clients that sent everything again could keep a node overloaded. Status queries are now refused last.
  The cause `delay` of `tollgate_refusals_total` is gone.
- A flood of single calls crowded out the same client's streams. Its single calls now count as one stream.
- The wallet accepted a shop's own change, or one coin twice, and could lose the ID of a payee's coin.
- The Python client took any 2xx response for acceptance, and could hide accepted payments.
- `tollgate status` and the console showed nothing while the directory was stalled, and a node that waited to join did not answer.
- `tollgate status` looked healthy for a few seconds after a disk was replaced, which invited an unsafe restart.
- A snapshot could mix the pieces of two checkpoints that were taken at one position, and so lose coins.
- A replica that rejoined on an old disk did not ask a learner that had since become a voter, so two leaders could be elected in one term.
- A flood of rival payments could keep a coin from its owner, since the holder's writes waited behind them at the leader.

### Changed

- Both SDKs balance over a few endpoints, keep a window, budget their retries and leave a dead machine within about 300 ms. `bench` and `import` use the Rust
  SDK's code, and the scenario `retry-storm` tests it. Routing to homes is gone, with `Client::routed`, `to_home`, `bench --routing` and `GET /v1/leaders`.
- A starting node restores its shards on all its cores, and refuses to open a stream (`UNAVAILABLE`) until it has caught up.
- Replication no longer waits for a round of packets, and responses to clients are gathered.
- A lane spends less CPU time on a payment.
- A small node takes half the memory, since the archive's idle threads no longer pile up.
- Signatures are verified in batches that cost less without AVX-512 IFMA. `network_threads` is now an eighth of the cores by default.
- A dead leader is replaced after 0.7 s, where it took up to 1.05 s. A node that reboots catches up from the log, and reads its own log once instead of twice.
- A payment with an input on another shard takes three hops in place of four, because its Commit is [offered](../../docs/architecture.md#offers) along with its Claims.
- A data directory is bound to its machine and path. A copy that is opened elsewhere joins as a new node, unless `tollgate node move-disk` is run first.
  It waits, and keeps its data, while a shard has no majority without it.
- Each node measures its own slowness (`tollgate_slowness_seconds`). Clients, senders and leaders all use that one figure, and a slow leader hands over
  without the directory. Validators are told of the new leader at once.
- Every payment has a signed expiry, which is also the last four bytes of its ID, and `expired` is a final answer. The clients' `sweep` takes an
  expiry, and a Python mint with a fixed nonce needs one. `bench` runs that share coins need `--import-expiry`.
- Nodes forget a payment soon after its expiry, and the archive answers for it from then on. Any payment can be read back, with its timestamp.
- Every accepted payment is kept, with its signatures, in an archive of Parquet files. `tollgate init --archive` names a bucket or a shared directory.
- A node keeps a coin as a 24-byte tag and amount. `spent_or_missing` replaces `input_spent`, `wrong_owner` and the coin status `spent`.
- The metric `tollgate_answers_total` is now `tollgate_responses_total`, and `tollgate_questions_in_flight` is `tollgate_requests_in_flight`.
- The wallet pays to addresses with a checksum (bech32m). The ledger rejects outputs that anybody could spend, with `weak_owner`.
- Tokens have the scopes `pay`, `feed`, `metrics` and `admin`. Rate limits count the cost of requests, and are on by default.
- A node's certificate is bound to its ID. The public API has its own `api.key` and `api.pem`.
- The protocol no longer promises an order among the rejection codes for signatures and inputs.
- The log overwrites zeros that it has written ahead, so most syncs skip the file system's journal. Deleted history and checkpoints are freed gradually.
- `tollgate chaos` is now the separate program `tollgate-chaos`.
- The crates are grouped into `protocol`, `core`, `server`, `tools` and `testing`, and the Python package is in `sdk/python`. Many Rust
  types have new names.

### Added

- `tollgate bench --idle-coins` fills a ledger quickly with wide mints, and `workloads/steady.toml` keeps the number of coins steady for a soak.
- A key for each invoice, in the wallet and the clients, and `tollgate wallet history`.
- The setting `max_lifetime_s`, the alarms `clock_wrong` and `ledger_time_wrong`, metrics of clocks and ledger time, and the scenario `clock-jump`.
- `tollgate vouch --here --shards`, to vouch for single shards, and `GET /v1/node/alarms`.
- The feed of accepted payments, in gRPC, both SDKs and `tollgate feed`.
- `tollgate status --restartable` and `GET /v1/restartable`, which say whether a zone may be restarted now, and `/livez`.
- Sampled traces of payments, exported as OpenTelemetry and summed up by `bench`, and the `gateways` workload.
- The scenarios `starvation`, `hostile-client`, `slow-survivor`, `archive-outage`, `old-ledger` and `feed`, and fuzz targets (`scripts/fuzz`).

## The first version (e2d949f)

Signed UTXO payments on a sharded Raft ledger, with automatic splits, moves and repairs. HTTP and gRPC APIs, Rust and Python clients, a
wallet, a console, a benchmark, fault scenarios and a simulator. **It can spend a coin twice, so do not run it.**
