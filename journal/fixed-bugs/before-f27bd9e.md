# Bugs that the fault tests found

Subject: Testing

- **Decision:** We record every bug that a fault test finds, and have every change to a fault test reviewed by somebody who did not make it.
- **Status:** A running record. Some of the fixes below have since been replaced, as their links say. The bugs that the first
  version's tests missed are listed in [the guarantees](../retired/what-earlier-versions-got-wrong.md#what-the-first-version-got-wrong).
- **Key figure:** 23 of the simulator's first 100 seeds failed. At 4b0d03b, one of 226,000 did.
- **What lost:** Trusting 20,000 clean seeds, and several changes to tests that the review found too lenient.

## Storage: a purge and a replaced entry stopped the node

- **What.** `raft-engine` panicked when a write replaced entries of a group whose old entries a purge was
  copying. The node stopped; the tests saw no data lost.
- **How found.** The storage test that kills a writing process, about once in a thousand rounds. At first it showed only in the
  output, because the test did not fail when its child process died by itself. Now it does.
- **Fix.** Our first guess, that only appends below a log's first entry caused it, was wrong: the same test failed
  again. Now any write that replaces entries waits for the purge (b2cd956). 6,000 rounds then passed.

## Storage: damage reported as a failing disk

- **What.** The flag that marks a write of the log as compressed lies outside its checksums. When it was flipped, the engine gave
  an error that we took for an I/O error. So the directory was not marked as damaged, and the node would have restarted on the
  same data.
- **How found.** The test that damages stored files, run for longer.
- **Fix.** That error counts as damage (b2cd956). The same test showed that fjall could lose all history
  silently: see `history-store.md`.

## Found by the simulator

In a simulated run, the *storm* is the period in which faults are injected. A replica's *tail* is the uncommitted end of its log, and a
*tombstone* is the record that a removed replica leaves on its node.

Any change to the code changes what a seed does, so a seed shows its bug only on the code from before the fix.
The first seeds below are of b9829c1, the simulator's first commit, where 23 of the first 100 failed. None of
those gave a wrong answer; all were stalls.

- **A rejoining replica waited for ever for a voter that had been removed** (seed 57: never caught up). It asked only the voters
  that had not answered, so it never heard that the others had since dropped the silent one. It now asks everyone until it has
  joined.
- **A move waited for a dead voter, and the planner would not drop one during a move** (seed 11). The directory's own model tests
  found this at the same time, and de8ab98 fixed it.
- **A payment with an unseen parent was told `no_majority` for ever** (seed 10, with a short timeout for the resolver). Its ticket
  was aborted while it was parked, the home reported the dead ticket before the missing parent, and so each
  new ticket began the wait again. The home now reports the missing parent first.
- **A group with a majority could not elect a leader, because only a removed member knew of its removal** (seed
  11, five replicas). `raft` applies a membership change when it learns of the commit, and does not sync the
  commit index. The removed replica deleted itself; the others restarted, forgot the commit, and went on counting
  it as a voter. With three replicas, one death at the end of a move would have stopped the shard for good.
  Now a membership change syncs the commit index, a tombstone answers any Raft message with what it knew to
  be committed, and a leaderless replica whose log has that entry takes it as committed.
- **A leader dropped a live voter just after another had died** (seed 294), which left two voters, one of them dead. It had
  counted the dead one as alive for a second after its last message. An order to drop a voter now waits until the remaining voters
  have been heard from since the order came.
- **Wide payments starved each other on a full shard** (seed 38: 78 clients still waiting 30 s after the faults).
  The shard let in some of a payment's claims and refused the rest, so its log filled with claims that were
  then released. A payment's claims on one shard are now admitted together.
- **A retried payment queued behind itself** (seeds 1706 and 1763). Its new claims were parked as rivals of its old
  ones, which overflowed the space for parked requests, which caused another retry. Claims for one payment no longer wait for
  each other.

The next bugs were found at f37237c, where 12 of the first 12,000 seeds failed. Again, all were stalls.

- **A validator stopped talking to a healthy shard for good** (seed 1126). A range map keeps the highest term that it hears of. A
  candidate announced its new term, and crashed before syncing it. The old leader carried on in the term below, so all news of
  that leader looked stale. Range maps now ignore a term that has no leader.
- **Two dead nodes kept each other from being removed** (seeds 1295, 8227, 9372; five replicas). The directory
  took them for an outage and repaired nothing, and refused to remove either while its partner was down. A dead node
  can now be removed whenever its groups have a majority without it.
- **A move reset a claim's age** (seed 1868: still there 10 s after the last fault). The new replica got
  the claim in a snapshot and was made leader at once. Claims from a snapshot now count as old.
- **A slow shard never worked off its queue** (seeds 1763, 5272, 7383, 7717). The queue was bounded only in bytes. With small log
  entries, it held more than the log could take before validators gave up and asked again. That cannot happen with the default
  sizes, but could with other settings. The queue is now also bounded by a number of entries.

The next bugs were found at 4b7aa6a, which added targeted rollback faults and runs without a directory.

- **A learner's log kept three healthy voters from electing anyone** (seeds 7418, 11672). The leader had sent its
  learner a promotion and some more entries, and lost them itself. The voters rejoined, took the learner's tail as
  their fence, and waited for a candidate that had it; but a learner cannot stand for election. A first fix left the
  case of two voters, which seed 12749 of ab3f19c then hit. Now a leader proposes nothing while a change of members
  is uncommitted, and a learner's tail never counts. See [rejoining.md](../decisions/rejoining.md).
- **A shard could not be found while the directory was down** (seed 9359: claims still there after 10 s). It had
  split and moved off every node that the validator knew it on. A validator now also asks all other nodes in turn
  for a shard that stays silent.
- **A live voter helped to commit its own removal, and the group was lost** (seed 17373 of ed249cf, the only failure
  in 20,000). It had wrongly been taken for dead, and another voter died while the entry was pending. A leader now
  refuses to drop a voter that it still hears. A voter that is silent and then returns could still do this, until the fix for seed
  39177 below.
- **Repairs queued behind slowly written checkpoints** (seed 8455 of 15cdc1c: not done after 120 s). Since b5574d2 a checkpoint
  that nobody waits for is written slowly, but a lane writes one at a time, so a learner of another shard did wait
  for it. It now goes at full speed whenever any checkpoint on the lane is awaited.

### In 100,000 seeds

20,000 clean seeds had made us think that we were done. Seeds 0 to 99,999 failed four times at 6e27d18, and twice more after those fixes,
since any change gives every seed a different run. For the same reason a seed that passes after a fix proves little. So for the
first three we replayed the failed run unchanged, with only the fix switched on, and each run then passed.

- **Two of three healthy voters could not elect anyone** (50953, 74300). The leader committed a removal and died. Only the directory
  told the removed member, so its tombstone knew the new members but not that the entry was committed, and the survivors still needed three
  votes of four. A membership now carries the term and index of its entry (d3a5c3b). Letting tombstones vote was the other idea, and is
  unsafe: enough of them could elect a stale member.
- **One group's lost hello messages crowded out another's** (52581). Hellos had one rate limit for each destination node, and the
  directory's group, which was cut off, always used it up. Each group now has its own limit.
- **Repairs still queued behind a slowly written checkpoint** (62028). A slow checkpoint pauses after each piece, for up to 10 s
  for each shard, and the earlier fix let the current pause run to its end. It is now cut short.
- **A shard forked** (39177 of d3a5c3b), the only wrong state in these runs. While a voter that was to stay was cut off, a new leader that had
  not yet heard from the leaving voter took it for dead. A dead voter could be removed under weaker conditions, so the leader
  proposed the removal, and the leaving voter's own vote then committed it. The cut-off voter never learned of the move. The other
  two old members later came back on old disks, and all three then agreed on the membership from before the move. Now the voters
  that stay must be able to commit a removal alone (4da1f6a), which a truly dead voter made necessary anyway.
- **Late messages made a follower keep supporting a leader that had stepped down** (60287 of d3a5c3b). A follower that has just
  heard from its leader refuses to vote for others, and each late message renewed that refusal, for 10 s in all. A request for
  votes from that very leader now ends that refusal (dc37fb0). We did not replay this one with the fix alone.
- **That fix was too narrow** (158734 of dc37fb0, the one failure when we went on to 200,000). A leader that has died asks for no votes, and its late messages
  held off the election for 8 s. Messages now carry their sender's clock, and a message is dropped if one that was sent 200 ms
  later has already arrived (2200640).

The first fix changed what is stored and sent, and we forgot to raise the formats' versions: an older directory was set aside as damaged.
Review caught it. No test would have.

### Claims that outlived their 10 s

At 2200640, seeds 0 to 199,999 gave no wrong answer ([the runs](../../results/simulator.jsonl)), but in two a claim lasted too long. They looked
alike, with a voter dead and the others vouched for again and again, and had different causes.

- **Voters that were vouched for waited for a tail that no leader could give them** (131886). Of five voters, one was dead and the
  one with the longest log was on an old disk, so it could not rejoin. The other three took its tail as their fence. It cost a
  failed election and a second round of recovery, 2.4 s, to lower the fence, and then as much again for a shard that had been split off
  it. A disk that is vouched for has forgotten nothing, so it is now fenced only by what is committed (c18e90f). With that
  switched on at the end of the storm, the same run ended its claims in 8.0 s. The attack `stranded-tail` fails in 100 seeds of
  100 without it.
- **The shard had no majority, and the simulator did not see it** (185017). A move had left it six voters. One was dead, and two waited for it
  on disks that could not be vouched for. One of those two was rolled back to before the shard was split off, so it had no replica of it, and
  the check looked only at replicas of the shard. The majority came back 8.1 s after the storm. The check now looks at the source shard there
  (5c6b498), and the old code then passes that seed, and still fails 131886.

8.0 s is close to the limit of 10 s. Failures of one in 100,000 are too rare to learn from, so for a while we
printed how long every run took to end its claims, and read the traces of the slowest. We also drew harsher faults: more deaths,
rollbacks and blackouts, and five replicas more often. That found five more delays, none of which had failed a seed yet:

- **Each generation of new shards waited its own second for a dead voter.** A new shard can start only after its source shard. A lane now waits for a
  silent node once (266ffbc).
- **A claim that was committed only after an election waited a full 3 s more for the resolver.** It now waits one second
  (d5e897d), and later the same was done for any claim that a new leader inherits. With these two fixes, among 6,000 seeds with
  harsh faults, those that took 6 s or more fell from 94 to 25, and those that took 7 s or more from 27 to 1.
- **A replica asked a dead leader for its snapshot for 5 s,** while the new leader could commit nothing without it (142 of
  56d3ff5). It now accepts another replica's offer after one second (fa1c3f1).
- **An uninitialized new shard cost two election timeouts,** for each generation of splits. One round of pre-votes created the
  replica, and only the next got its vote (4076 of 56d3ff5). A candidate now asks again every 200 ms (9a0914f). We replayed
  neither of these two with the fix alone.
- **Resolving claims created more work for the resolver** (10136, just before c977f77). Every scan of the claims resolved again
  those whose Release was still queued, and so queued another Release. Releases are never refused, so a slow log took seconds to
  work them off. Such claims are now skipped (c977f77). When we replayed the run with that fix, 7.2 s became 5.0.

The slowest runs now take 7 to 8 s. In those that we read, either snapshots were slow, or a claim was parked for up to 2 s and
granted only after its validator's deadline of 3 s, so that it then had to wait 3 s for the resolver.

Seeds 0 to 89,999 of bc99231 then failed twice, both for one reason: a node restarted with a view from before most of the cluster had joined, and asked
only the nodes in that view. Each run passed when we switched the fix on at the end of its storm.

- **A node never found the directory again** (38095), since all the others that it knew of were dead. The directory gave it up,
  though it still served its shards, and a move waited for ever. It now also asks the nodes that share its shards, as does the
  search for a silent shard.
- **A validator could not find a shard that had left its own node** (61926: a claim outlived its 10 s, with the directory down). The tombstone there
  named the new members, but probes were answered from the range map alone. Now they are answered from both.
- **A wrong guess at a new shard's members was never corrected** (10825 of 9880d4f, with that fix in). A map guesses that a new shard has its source shard's members,
  and marks the guess with membership version zero. If the source shard had moved since and the new shard never had, the true
  membership had version zero too. So it never replaced the guess, and the validator sent the new shard nothing. Members that
  include the leader now replace a guess that does not, and that run passed with this rule switched on late in it.

At c16c09a, 73,400 seeds failed twice, each with a claim that outlived its 10 s. Neither has to do with what had changed, which only gave each seed a different run.

- **A leader forgot its own log** (11792). A node can send a hello to itself. This one took the reply for a sign of a restart, and
  forgot what "that node" had acknowledged. The next write usually fixes that. But this leader had yet to commit its first entry,
  so there was no next write, and it needed itself for a majority. Fixed in 580ad4f. Without that, the attack `self-greeting`
  fails in 100 seeds of 100.
- **A new shard waited for its source shard's majority** (14979). One of its voters had not applied the split, and only a leader of the source shard could bring it that far.
  Such a new shard now [starts uninitialized](../retired/overdue-children.md) (f3ecf82).

At c320691, 222,000 seeds failed twice, and a review found a third case.

- **One lost disk could destroy a new shard,** in [two ways](../retired/overdue-children.md#one-lost-disk-could-destroy-a-new-shard) (607470, and the review). Fixed in 3af94c1.
- **Slow, not stuck** (803460). The last step of a run spends every coin, and is allowed 30 s. This seed's mix allows one entry of
  300 bytes in flight on a slow disk, and the run had over 500 payments of twelve inputs to make. They were accepted at a steady
  15 a second or so, and 67 were left. No promise covers that time. We left the limit alone. Later we found that [the resolver was
  filling the slow log](../decisions/splits.md#two-seeds-that-we-had-left-failing), and the seed passes.

At 3af94c1, 206,000 seeds failed once, and a review found that [the last fix could deadlock](../retired/overdue-children.md#one-lost-disk-could-destroy-a-new-shard).

- **The directory was never repaired** (1003454). It had two voters, both in one zone. Each in turn became leader, and its planner
  transferred the leadership to the other before repairing anything. That put a new planner in charge, which did the same. A group
  that is short of voters is now repaired first (6e3daf3). That changes the seed's course, so its passing proves little.

At 6e3daf3, 221,000 seeds failed once: **a leader waited for a snapshot that it could not make** ([2078166](../retired/overdue-children.md#one-lost-disk-could-destroy-a-new-shard), fixed in 4b0d03b).

At 4b0d03b, 226,000 seeds failed once. **A replica finished its own checkpoint before it fetched a snapshot** (3148029). Two voters of five were dead, so the shard needed it,
and the checkpoint took over 9 s. An offer now [abandons that checkpoint](../decisions/splits.md#two-seeds-that-we-had-left-failing).

**Still open.** Seed 3474 of 9880d4f passed, but took 9.0 s. Its majority needed a snapshot, which took 5.5 s in 500-byte pieces on a slow disk, after a
first fetch had been given up at 3 s. We think that the sender of the snapshot finished a newer checkpoint meanwhile. A slower run of that kind would fail.

### Which attack replays which bug

The test `seeds_that_found_rare_bugs_pass` ran fourteen of the seeds above, and proved nothing about their bugs: every later change had
given those seeds another course. We deleted it. Each bug now has an attack, and a planted bug that takes its fix out again, so
`plant-bugs.sh` keeps showing that the attack still reaches it. With the fix, each attack passed seeds 0 to 999 when it was written.

| seed | bug | attack | planted bug | seeds of 100 that fail with it |
| --- | --- | --- | --- | --- |
| 14979 | A new shard waited for its source shard's majority. | `missed-split` | `wait-for-split` | 100 |
| 38095 | A node never found the directory again. | `old-view`, `old-tombstone` | `ask-view-only` | 100 |
| 39177 | A voter committed its own removal, and the shard later forked. | `unheard-voter` | `count-unheard-voter` | 100 |
| 50953, 74300 | Nobody alive knew that a removal was committed. | `unannounced-removal` | `ignore-made-by` | 100 |
| 52581 | One group's lost Hellos starved another's. | `lost-hellos` | `pace-hellos-by-node` | 100 |
| 60287 | A follower kept supporting a leader that had stepped down. | `deposed-leader` | `keep-deposed-leader` | 100 |
| 61926 | A validator could not find a shard that had left its node. | `departed-shard` | `route-from-map-only` | 100 |
| 62028 | A move waited for the pause of a slow checkpoint. | `awaited-checkpoint` | `finish-pause` | 93 |
| 131886 | Vouched voters waited for entries that nobody could bring. | `stranded-tail` | `fence-vouched` | 100 |
| 158734 | A dead leader's late messages held off the election. | `late-heartbeats` | `accept-overtaken` | 100 |
| 607470 | One lost disk destroyed a new shard. | `only-child` | `skip-open-split` | 48 |

To repeat a row, run `plant-bugs.sh`, and then `TOLLGATE_PLANT=BUG target/planted/release/tollgate-sim --attack ATTACK --seeds 0..100`.

- `unheard-voter` checks the rule that was broken, and does not go on to the fork, which took two rollbacks as well.
- The fixes for 14979 and 607470 were later [replaced](../decisions/splits.md). Their planted bugs take out the replacements.
- **185017 has no attack.** The simulator's check was wrong, so there is no fix in the product to take out.
- **1003454 has no attack.** Two successive planners must each prefer the other's node as the directory's leader. An attack gives orders to
  groups, but cannot choose a planner's goals, and we have not found a layout that forces these.

**Writing these attacks found one more bug.** `departed-shard` failed in 2 seeds of 100 with no bug planted: a healthy cluster answered `no_majority`.
The shard had split after it left the node. One lane guessed that the new shard had the old members, and searched for it only on the nodes in its
old view, although its own map named the source shard's new members. Our first fix added those to the search for a shard that is down. That search
begins only after 2 s of silence, so seed 228 still got one `no_majority`. Now the first probe for a new shard goes to the source shard's members too.
The attack `guessed-members` failed in 100 seeds of 100 before either fix. Our first try at that attack, with payments to random lanes, passed without the fix, since the other lane
then corrected the guess.

The node in those two attacks holds no replica, and its search for the directory did not use its tombstone of the directory. So it went on
validating payments, but got no newer view. A lane now starts from the tombstone's members if they are newer (`departed-directory`).

### A snapshot made of two checkpoints

After the horizon was added, one seed in 4,000 had a replica refuse a payment that its leader had accepted, though that run's horizon never moved. The replica's snapshot lacked coins.
A fetch names a checkpoint by its log index. The sender finished a second checkpoint at the same index in mid-fetch, cut into other pieces, and the fetch took some of each.
We had guarded against that only across a restart of the sender. But a replica that applies nothing can also checkpoint twice,
because its count of log bytes restarts from a random value, which can make the next checkpoint due at once.

A replica now takes no checkpoint at the position of its last, and the simulated disk asserts it. Before the fix that assertion failed on 64 of 200 seeds, so the cause was common and only the overlap with a fetch was rare.

That assertion then failed three times in 140,000 runs (seeds 4019301, 4066482 and 4076196, at 41a5400), and the fault was in the simulated disk. In each, a torn write took a new shard's first
saved state after its first checkpoint was in place. Real storage deletes such a checkpoint when it is opened (`a_group_without_a_state_is_deleted_at_the_start`). The simulated disk kept it,
hidden from the replica, which then wrote another at that index. It now deletes it too, and the assertion is unchanged.

**`this replica is current` could be false, and a term could have two leaders.** Once the simulator checked that line against the disk, it failed in about one
random run of 3,400. There were two causes, and the rarer was in the system: [a rejoining replica never asked its learner](../decisions/rejoining.md#the-learner-must-answer-too).
The other was in the check. The simulated operator also vouches for a restored disk whose replica has since been removed, or which rejoined before the entry that
it lost was committed. The group needs nothing from such a disk, and a vouch tells the node not to ask. The check now waives just the entries that a disk lacks at such a vouch.

**Two runs in 18,000 were too slow,** on the code of cc60aad before its last rebase. Neither gave a wrong answer. In seed 3000184 a claim outlived its 10 s
because both followers of a shard needed a snapshot, which [they now fetch at full speed](../decisions/urgent-snapshots.md).
In seed 3000491 an owner could not spend a coin for 10 s, because [copies of its own payments had filled a slow log](../decisions/starvation.md#what-we-got-wrong). That is fixed too.

**A dead voter was never replaced** (seed 4006986 at 41a5400). The leader of a source shard had skipped the split by a snapshot, and its replica of the new shard
waited to rejoin, for a voter that had died. A leader closed a split only when that replica had applied an entry or the new shard had changed its members, so the split stayed open, and
the source refused every move. The planner kept ordering that move, which took the one slot of the node that should also have repaired the new shard. Now the commit
index in the answers to a rejoining replica also closes the split. The attack is `unclosed-split`, and the planted bug `close-only-if-applied`.
The refused repair of its source could also hold up others, which was [fixed later](refused-repair-holds-up-others.md).

### Two alarms in 140,000 seeds that were the simulator's own

Both seeds are of 41a5400. Neither needed a change to the protocol.

**Two leaders in one term, after a false vouch** (seed 4100993). A move replaced n4 by n3 while n1 was cut off, and n3 led term 4. Then n4 was rolled back to before
the move, and cut off together with n1. By what those two knew, they were a majority. For almost four seconds n4 rightly waited for the others. But the simulated
operator took its disk for current, since n4 was no longer a member, and vouched for all of it. So n4 voted for n1 in term 4. The runbook forbids that vouch: the disk had been
restored, and had not logged `this replica is current` for that shard. We had seen such vouches before (above), and only excused them in one check. The operator now leaves out a group in which
an old disk may have brought back a removed replica, until the node has heard of the removal, and vouches for the other groups one by one.

**A "lost" entry that had never been committed** (seed 4130100, five replicas). Only n1 and n5 had synced entry 21. Then n1 was rolled back, and as it rejoined, n5's twin answered
in n5's place, from a disk without the entry. That is two old disks of five, and nothing was promised: the three others had never seen it. A second later n5 led, and committed the entry with
those three. The check then blamed n1, because the entry was committed and n1 had once synced it. It now excuses an entry only if, while the node rejoined, no majority had synced it and
every other node that had was running twice.

With both changes on the same code, the second seed takes the same course and passes, and the first is the same up to the vouch. Seeds 4,100,000 to 4,101,999 inject as much as before: 3,959 rollbacks
against 3,958, and 22,934 rejoins under a vouch against 22,870.

### History that an abandoned snapshot left behind

Seed 6153829, at 3962139. Node n3 began a slow snapshot of a shard, and then caught up from another leader's log, while the fetch went on. The shard split, and the new
shard moved away from n3. Its history was due to be freed, but lay in the range of the snapshot, so it was taken off the list. Only installing a snapshot put a range back on
that list, and this one was abandoned as no longer needed. So the rows stayed until the next restart or sweep. That wasted disk, and no answer was wrong. Now the range of a fetch
stays on the list until the fetch has ended. The test is the seed itself, which will drift as the code changes; no scripted attack covers this yet.

### A "lost" entry that had been overwritten

Seed 6085195, at 3962139. The check was wrong. Nodes n2 and n3 synced entry 5 of term 2, while the disk of the leader, n1, was stalled. A replica applies only what it has synced, so nobody
applied the entry, and all three crashed. Damage took it from n3, and a rollback from n2. Later n1 committed an entry 5 of term 3. The check took the first entry for
committed, because a majority had once synced it and the group had applied its *index*. Here the entry vanished because two disks of three lost it. A separate reason to skip such entries is that
Raft itself can overwrite one that a majority holds, with no old disk at all (figure 8 of its paper).
The check now skips an entry if the group has applied a later term at or before its index, which proves that it is not in the committed log.

Seed 6137825 is alike: n1 and n3 synced entry 14, the leader crashed before it heard so, and both were rolled back in turn. So are 6199795, 6209828 and 6279401. With the new check all five pass.

The first two runs, which we read most closely, were also harsher than what we assume. The simulator took the entry from the second disk while the first still lacked it, since it counts a disk as current once it has
everything that has been applied. We left that as it is.

An independent review found the new check as strict for every entry that was applied. It no longer sees an entry that Raft committed, nobody applied, and a later leader overwrote. No ack depends on such an entry.

## Found by faults on real processes

- **Claims lasted as long as one link was down, though every shard had a majority** (`partition`, seed 1: 55 claims
  outlived their 10 s). A claim is resolved by its own shard's leader, which sent the Abort only to the home's leader.
  With those two cut from each other and a third zone talking to both, neither stepped down. Now, when a leader has
  been silent for 1.2 s and a follower still names it, requests and replies go by way of that follower.
- **A starved cluster collapsed and stayed down** (`scale-out`, seed 1, with half a core for each node: 1% of the work
  was useful, and claims lived 86 s). The work in flight was not limited by how fast the cluster could finish it, so every attempt
  passed its deadline, released its claims and was sent again, and each request was also copied every second. Now, if most of a
  shard's writes take over 150 ms, a validator keeps only as many requests outstanding there as the shard answers in 200 ms, and
  resends none. Settle and Release are never refused.
- **That detour through a follower came too late for a shard that already counted as down** (`partition`, seed 1, unchanged: 17
  claims). The first two detours had been the node itself and a follower on its own side of the cut. The third would have worked.
  But after 2 s of silence a validator sends a shard no work, so no request ever tried it. Each detour now begins with a read, and
  members take turns.
- **`input_held` with no rival** (`empty-disk`, seed 1). A Commit that waited too long behind its own copy blamed
  another payment. It now says `overloaded`.
- **A node died without a message when a file could not grow** (`full-disk`, which limits the size of its files). The kernel's
  SIGXFSZ killed it before any write could fail, so its log gave no reason. No ack was lost. The node now catches the
  signal, and stops with "the disk is full".

## Found by growing a real cluster under load

- **Two splits at once left a shard without a leader for 3.7 s** (3 to 12 nodes, 8 million coins: 8,501 `no_majority`
  answers). Messages for a new shard wait until the split is applied. After each split all of them were delivered, including those
  for the second new shard, which had left its source shard but was not yet registered with the host. So the host created it
  uninitialized. Its followers then needed a snapshot of a shard that they already held. No answer was wrong, and the simulator
  allows such a stall. Messages now wait until all of a poll's new shards are initialized (e83e069). The same run then had no
  `no_majority`, and fetched exactly as many snapshots as it added learners.
- **A node stayed full after its shards had left** (same run: 1.2 GiB resident, though three quarters of its coins had
  moved). Near its limit it would have gone on refusing growth until a restart. The memory that departed coins had used now counts
  as free (a99912d).
- **A false `no_leader` alarm at handovers and splits** (same run). It now takes 4 s without a leader's report (182081d).

## Found by failing syncs, and by HTTP under faults

The `failed_sync` tests preload a library into a real node. It fails one sync and drops what that sync covered: of a log file, a purge's
file, a checkpoint, a run of history, its manifest, each of their folders, and the log's first sync at a start. No ack was lost. With an ack
before the sync planted, or an error ignored, the tests fail. At first their load only added coins, so no second checkpoint ever
fell due, and one of the faults was never injected. The load now also spends coins.

- **A failed sync of the log did not say where.** The last line of the node's log was the text of a library's `unwrap`. They now
  name the folder (5064d69).
- **A restart could build on writes that the failed sync had lost** (found by reading). Linux keeps them in its cache, marked as written. A start
  now drops the newest log files from the cache first. No test shows this: it takes a device that really fails.
- **A large HTTP/2 body without a token got a reset** in place of its 401. The node now reads and drops the body first (65dd937).

The `http` scenario found nothing. With `unavailable` planted to read `not_found`, it reports 88 hidden acks.

## Found by CI

- **A paused node outlived a killed `tollgate up`** (`up_keeps_its_data_grows_and_leaves_no_process_behind`, on a busy
  machine). We relied on the kernel hanging up on a stopped process group whose parent is gone, but it does so only if
  the stop is complete by then. With the two signals sent back to back, 30 of 60 nodes stayed. A supervised node now asks
  Linux to kill it with its parent, and 0 of 60 stay. The test is unchanged.
- **A busy shard kept its neighbours from checkpointing, so the log was never purged** (`a_failed_sync_of_the_log_stops_the_node` timed out in 6 of 12 runs).
  A replica whose horizon had jumped reported an urgency of exactly 1, however long its log was, and a neighbour that had checkpointed since the jump always reported more.
  The lagging horizon now only raises the urgency (bd1526e), and 16 of 16 runs pass. The test is unchanged. We first blamed an overloaded machine, because one run
  alone passed. The simulator missed it, since it does not check that logs stay bounded under load.
- **A status was `expired` while the archive was away** (`old_ledger`, on 87c17fa). The message did not say whether the ID was an accepted payment's, which would be a wrong answer, or its unsent rival's.
  - *Which it was.* The rival's. The checker judged the same record, and its rule "accepted and expired" did not fire: the scenario's own complaint was the only violation.
  - *The cause.* A node caches the index of a sealed file. An ID that sorts before the file's first row is in no row group, so it was denied without any read. The scenario's probes warm some of those caches,
    and now and then one of its 60 rivals sorts first. With every cache warmed and the lowest possible ID added, 87c17fa said `expired` of that ID 60 times in 60, and never of the 60 accepted payments or their rivals.
  - *Whether an accepted payment can be denied.* We found no way. A home says `expired` only at or above its horizon, where it has the rows, and a leader serves only once it has applied its own term. The archive says so only from a
    file whose checked header covers the ID, and a listed ID is always in a row group, which is read and checked. A missing or partial listing gives no answer. A new test takes the directory away at every step of a look-up, and
    brings it back at every later step, with nothing, half a listing, a listing or an index in the cache. It passed before the fix too.
  - *The fix.* The answer was true, so we could have excused it. But [the guarantees](../../docs/guarantees.md) say that a lost file never gives `expired`, and the same request should not depend on a cache. Such a look-up now reads
    the index again, which is one read like any other's. The scenario's demands are unchanged, and its message now names the ID.

## Found by hot coins and overload

- **The status named no leader for a second after a split.** A new leader's report could leave just before it began to serve, and
  the next report came only a second later. Found by `sweep-chain`, fixed in 685946e: see `hot-coins.md`.
- **A surge starved a client that needed half of capacity.** Found by `overload` on 8 cores, fixed in 192230c: see `admission.md`.

## Found by reading the code

We read it afresh, looking only for ways to lose a payment, spend a coin twice or give a wrong answer.

- **A history older than its checkpoint went unnoticed.** A backup of a running node, copied file by file, can hold one.
  It passed every checksum and the rejoin, and the log no longer had the missing rows. As leader, that replica would have
  denied accepted payments, and accepted an old mint a second time. Each checkpoint now names the edition of the history that it
  needs, and an older one counts as damage (`history_that_is_older_than_a_checkpoint_is_damage`, which failed before).
- **A pile of wide payments was lost as one message.** A validator put all that it had for a shard into one message, and
  a link drops any over 8 MiB: about a hundred of the widest mints, with everybody else's requests beside them. They
  fell due together, so the next try was lost too. Messages now end at 1 MiB
  (`a_pile_of_wide_payments_goes_in_messages_that_a_link_will_carry`, which failed before).
- **A snapshot could be put together from two checkpoints.** Pieces are asked for by log index. A sending replica that was rolled
  back might write another checkpoint at that index with its coins in another order, and only a 5 s timeout stood in
  the way. We did not reproduce it. A fetch now begins anew when the sending replica restarts.
- **Former members could revive a shard even on a sound network.** We had written that they must be cut off. But if they had held the directory
  too, they revived that as well, and asked nobody else. And a former member whose saved view recorded the move did not tell the
  others. Without the fix, a script for each fails in 100 seeds of 100: with "not found" for an acked payment, or two leaders in
  one term. See [rejoining.md](../decisions/rejoining.md) for the fix (b1b9c59).

## Tests that were themselves wrong

A fault test that was changed after it failed was checked by somebody who had not made the change. They compared the old
and the new with the promises, and where the new test demanded less than it could, they restored the demand and ran it. In the
table, the second column says what the old test did wrong, and the third gives the reviewer's verdict on the change.

| test | what was wrong with it | verdict |
| --- | --- | --- |
| simulator: repairs | demanded repairs with no operator, even during what the directory takes for an outage | Eased too far: the operator removed any dead node. A single death must again be repaired unaided. |
| simulator: late messages | blamed a claim that had only just arrived | Eased too far: the change let no delayed message arrive after the storm. Now only Claims must arrive before it ends. |
| simulator: orphans | demanded `parent_unseen` of orphans that had been refused for lack of room to park them | Eased too far: the change accepted any `retry`, which would have hidden seed 10's bug. Now only `parent_unseen` and `overloaded` are accepted. |
| simulator: lost majority | demanded progress without a majority | Right, by promise 5, and only a run that does stall is excused: 2 of 3,000. Orders to drop a voter had been made rarer too, and are now as frequent as before. |
| simulator: rollbacks | caused stalls that only vouching for an old disk could end | Eased too far: the change made rollbacks overlap less often. That is undone; see below. |
| checker: starting mints | took a parent that nobody had sent for a mint | Stricter than before. |
| checker: closing checks, probes | flooded a starved cluster; left a payment in doubt after the closing checks had been chosen | As strict: the same requests, limits and judging. |
| `full-disk` | expected a different error message from the one that the node gives | As strict. |
| `zone-loss` | failed on throughput when the machine could not carry the load | Throughput is now only reported. The change had demanded only that mints succeed instead. They make no claims, so the scenario now also demands payments between shards. |
| all scenarios as tests | ran ten clusters at once on a machine that was already overloaded | The checks are the same, but the conditions are easier. What it showed stands: nodes starved of CPU kept claims beyond 10 s. No answer was wrong. |
| schemathesis | took 413, for a batch of too many payments, as acceptance | 413 is allowed on that route alone, and a new test checks that only long batches get it. |
| storage: kill | panicked on comparing with an older log than the disk's | As strict: it still needs one exact match with a log that has all that was done. |
| mesh: three tests | see [links.md](../decisions/links.md) | As strict: only their setting up changed. |
| ledger: dead tickets in a split | released the coin before asking | The change was not needed. It now asks both before and after. |
| simulator: claims (5c6b498) | counted a voter as present though it had yet to split the shard off, and the source shard there waited for a dead voter | Right, by promises 3 and 6: that node cannot vote for the shard. Otherwise stricter: only the two shards that a claim needs excuse it. |
| checker: claims (9ee23f3) | let any outage excuse every claim | Stricter, but for one slip: `mixed` now records outages that hit no shard, and those excused a claim of unknown shards. They no longer do. |
| attack: `stranded-tail` | missed its limit of 3.2 s for a leader | Eased too far: it forbade a second round of recovery instead, and allowed 30 s. It now demands both, and seeds 0 to 2,999 pass. |
| attacks: `pay` | left its retries to any node, also one that the script had stuck | As strict: this step only prepares an attack, such a node may refuse, and every call must still be answered in the end. |
| `failed_sync` | only added coins, so that one fault never struck | Stricter: each fault must strike, and inputs must stay spent. It would have overlooked a wrong rejection, and now fails on one. |
| `overload`: the surge (62e15d8) | went on into the seconds that count as afterwards | Right, and offering too little is now a missed aim. The greedy client also stops on time, and has no such aim. |
| hot scenarios: capacity (2861763) | came from trials too short to hold a checkpoint | Easier by the 0 to 6% measured, and right: the p99 is still held to 100 ms for only 2 s, so the rate errs high. A stall in the long trial would lower every load, so read the rate with the result. |
| hot scenarios: finding the leader (fe6dffe) | failed if it read the status during a transfer of leadership | Right: nothing promises a leader at every instant, and the stale status itself was fixed. But 500 ms can hide the end of an election, and only `overload` counts lost leaders. |
| `storm`, and the recording client (fe6dffe) | timed the client's own packing and locks | As strict: the same rivals, limits and record. Packing no longer counts in the time to send the rivals, or in the 500 ms to answer them. The connections' queues now count in the time to send. |
| mesh: the quicker relay (5a4e160) | nothing: the rule that it tests was changed | As strict: it holds the threshold between 23 and 25 ms, where it was between 25 and 60. |
| simulator: `this replica is current` (cc60aad, f973993) | blamed a node for entries that a vouch or a twin had kept it from learning of | Eased too far: a vouch waived even an entry whose majority needed the node. An entry is now excused only if its other holders are a majority by themselves. No planted bug was aimed at this check; `current-early` now is, and fails 10 of seeds 0 to 19. |
| simulator: level groups (61b068f) | demanded one instant at which dozens of idle shards were all level | Right that nothing promises such an instant, but a run that waited 120 s for it lent that time to the spools and horizons. Such a run must now have drained its spools by then, and reached the horizon that was due when the wait began. With every wait forced to its limit, seeds 0 to 15 pass. |
| `zone-loss`: a torn write (fc7d207) | demanded that a vouch is taken after a kill had torn a write | Eased too far: any `torn/` was removed unseen. The vouch must now first be refused with `torn_write`, and the folder must hold exactly one copy, not all zeros. A node that cut off one sound write would still pass this step. Kills rarely tear a write, and this branch has not been seen to run. |
| simulator: seeds and planted bugs | nothing | They only gained cases. An old seed takes another course on newer code, so it does not replay its bug. |

For a while the simulator did not roll a node back while a partner was still behind in some other group. We put that back
for 19,000 runs (seeds below 8,000, on four builds). No answer was wrong, and one run kept a claim too long: its shard waited
8 s for the operator to vouch. The promise counts its 10 s from the majority's return, but the simulator counted from the
end of the storm.

Now the rollbacks are as they first were, and the 10 s run from the later of those two moments. A shard counts as without
a majority only while it has no leader and needs a voter that is gone, or one that waits for a dead voter and cannot be vouched
for yet. Elections, rejoining and the vouch itself count towards the 10 s, and a majority must be back within 30 s. On the build
where it had failed, that run passes. Seeds 0 to 1,499 pass too: in nine of them a shard had no majority after the storm, and
three lost one for good.

That change was checked in turn, by reading. Its faults are as harsh as the first version's, and no check of an answer
changed. Its deadline is later than before in those nine runs, as promise 3 allows, but it was too lenient in one way: a shard without a
majority restarts the 10 s of every claim, also of those that do not need it. The checker of real runs had the same leniency. The
other tests that changed since the review only gained cases.

Both now excuse a claim only for the two shards that it needs (5c6b498, 9ee23f3), and in the simulator a shard or a directory that
is lost for good no longer excuses the claims of the others. One thing was eased, for seed 185017 above: a voter also counts as away
if it has yet to split the shard off, and the source shard there waits for a dead voter and cannot be vouched for.

In the scenarios of hot coins, a surge ran on after its end (62e15d8), capacity came from trials too short to hold a checkpoint
(2861763), and the recording client stalled the clients that it timed (fe6dffe). That last change also packs a storm before its release, and
waits up to 500 ms for the status to name a leader. `hot-coins.md` and `admission.md` have the evidence.

### From 3d41e86 on

An independent review read every change to a test since 3d41e86, and compared each new test with the reproduction that it came from.

| test | what changed | verdict |
| --- | --- | --- |
| attack: `twin-vouched-alone` (10f0527) | It still failed after its fix, so its vouch was made to end before the hang. | **Eased too far.** Half of its vouches now last for 300 s. That failed in 20 seeds of 50, and [the system was fixed](../decisions/doubts.md). |
| planted bugs (10f0527) | `trust-unsplit` and `adopt-own-generation` were removed. | Right: the code that held them is gone. Their attacks remain, and the model of rejoining still plants both. |
| twin checker (7c8fdda) | It ignores a message that Raft discards for its term. | Right: such a message can give no vote and no acknowledgement. The sketch that it came from excused every fenced receiver, and it does not. But the model now *assumes* that the fence holds after a removal, and only the simulator checks that. |
| twins on real nodes (57e5d1c) | A stand-in is prepared with `move-disk`. | As strict: without it the copy would join as a new node, and be no twin. |
| torn writes, `zone-loss` (07029b9, def867a) | A kill without a reboot no longer causes a refusal. | As strict: `zone-loss` may no longer take the last resort, and the refusals are tested after an imitated reboot, and for an old disk too. |
| simulator: the operator (d71a8f2, a693408) | It no longer knows the truth. A referee releases what then waits, and at most a quarter of runs may wait. | Stricter: the referee does only what the old operator did, but later, and only for a group without a majority. No limit on time changed. The quarter is a new demand, and 213 of 1,500 runs wait. Passing shows progress *given* a well-judged `--accept-loss` in those runs. |
| attacks: `keep_log_for` (da5a29f) | The older attacks keep the log for 1 s. | As strict: that was the value before, and they need snapshots. Random runs draw both values. |
| archive: overlapping uploads (a7a6f68) | Two planted bugs and the tests of offers of different lengths went with that mechanism. | Stricter, with three new planted bugs and a store whose creates are not atomic. But the test of a backlog on a slow link was deleted, and the growing time limit that replaced the shrinking offer had none. It now has. |
| a copy of the archive (bdaac55) | The node on the copy no longer leads, so the test waits for its alarm. | As strict: a second case hides the copy from the probe, and there the node must lead as before. |
| queries of the archive (d9bfad9, 915196f) | The node's limits were raised after `old-ledger` failed. | Right: the system changed, and the scenario did not. The unit test has the same shares. |
| history and sealing (b47de3d) | The sealed ranges are finer. | Stricter than the reproductions: exactly 500 rows, and a bound on how many far expiries are accepted. The tests of one token and of a lost mount keep their reproductions' limits. |
| directory: slow nodes (e163aad) | Leaders hand over by themselves, and `nobody_is_slow_when_everybody_is` was deleted. | Eased: nothing replaced that test. The attack `all-slow` now does. |
| `slow-disk` (8c18ae1) | It watches throughout that the node is not made a leader again. | Stricter for the slowest disk, but it watched the other two for 1 s instead of 3 s. It is 3 s again. |
| attack: `slow-leader` (2d07422) | It times payments with a claim, and allows them six more hops. | Right for those, but the tighter limit for mints was lost. Half of the runs have it again. |
| attack: `rings` (eef8c0e) | It gained a handover, a longer limit, and lost the demand that no claim is left. | Eased. Half of the runs are as they first were. |
| the claims model (ca15220, 7219552) | The old cases run without Offers, which are on by default. | As strict for later tickets. With Offers, only smaller cases run unless `TOLLGATE_FULL_MODEL` is set. |
| routing to homes (7ec7fab, 68d5d70) | Its tests were deleted with it, and the gateways' workload now balances. | Right. Figures for that workload cannot be compared with older ones. The older scenarios' clients still send everything again, with no window. |
| admission (b4911e3, 5c9947e) | The unit tests follow the new rules, which refuse later. | Right: they restate the rules. The limits of `overload` and `hostile-client` are unchanged. |
| ledger: dry runs (eca3a10) | A dry run may now wait briefly for a holder, so its test allows 200 ms. | Right: the rule changed. It must still pass while the coin is held, and the attack `rivals` bounds the time. |
| the soak (5d7012d) | It runs for 20 s, where its sketch was run for 200 s. | The same checks, but only a few faults. Set `TOLLGATE_SOAK_SECONDS` before a release. |

The same review changed six tests that were wrong:

- **A validator that dies with three of its five claims.** The test paused two nodes, and demanded that the payment is not accepted. With Offers the two late Claims can commit it. That case
  now demands all or nothing. The old demand goes with a new case, in which the shard has no leader and so never stores those Claims.
- **A child of a forgotten parent.** [Under overload](../decisions/starved-retries.md), `old-ledger` took `spent_or_missing` for wrong, though [the protocol](../../docs/protocol.md) gives that answer for the
  output of an old payment that was never accepted. The generator now allows it if a parent is undecided and past its expiry, and then demands that the child is never accepted.
  The checker's rule is unchanged, but the closing checks now ask for the status of each such parent, which it needs as proof.
- **`http`.** A node that was cut off had to refuse a query for an invented ID, whose expiry happened to lie in 2015. Once it led that shard and had sealed, it answered `expired`,
  which is true and final without a majority. The ID now has a present expiry, and the demand is the same.
- **A node on a copy keeps its alarm.** The test looked for that alarm in the cluster's status, which shows one of each kind, and the other node's hid it. It now asks the node itself.
  The logs also showed a bug: the alarm lapsed for 9 s when a milder error followed. That is fixed, and the test forbids it.
- **A join under another name.** The test encodes its request by hand, and lacked a new field.
- **The API's routes.** Four tests counted a route that had been removed.

Nobody may judge their own changes, so a second independent review read those, and the ones that came later.

| test | verdict |
| --- | --- |
| a validator that dies (3848935) | As strict. The old demand stands where the Claims are lost, and the old fault still demands all or nothing within 10 s. In the new case the 10 s begin once the restarted nodes answer. |
| `old-ledger` (736b44e) | **Eased in the generator.** It excused `spent_or_missing` even if the parent was then accepted, as long as the child expired. The checker would have caught that, but `tollgate bench` runs without it. The generator now demands that some parent expires, and the branch has a test. |
| `http` (af24c1d) | As strict. The node must still refuse the same seven requests, and now a majority is needed for each. |
| a node on a copy, a join under another name (619b75d) | Stricter: the alarm must never lapse. The first no longer shows that this alarm reaches the cluster's status, which shows only one of a kind. The second only follows the format. |
| the API's routes (26eb12f) | As strict: each count fell by the one route that is gone. |
| `slow-disk`, `rings`, `slow-leader`, `all-slow`, the slow link (c281b84) | Stricter. Each only adds a demand, or time under watch. The variants of `rings` and `slow-leader` now share the seeds, so each gets half. |
| ledger: dry runs (eca3a10) | Right. It follows the new rule, and pins both sides of it: no answer at once, a grant by 200 ms, and none after 500 ms if the claim is being resolved. |
| the pacer (c9235c3) | As strict. The rule was reversed, so the test now demands that replication does not put its round off, and that the round pays for both packets to the microsecond. The test of the budget is unchanged. |
| `hostile-client` (435b3c3) | As strict. The attacks, their number, their length and the limits are the same, and the attackers have threads to themselves. |
| admission and intake (9e1e27d) | Right: they restate the new rules. A flood's batch is now passed on whole, so the test bounds the next batch instead of a part of this one. It excuses a machine that stalls for a second. |
| twin checker (21c022b) | **Weaker in one case, and rightly.** It excuses [a receiver that cannot know of the later start](#two-twins-in-one-group-of-five), which no system could pass. Every other receiver is held to the old rule. Random runs do not check directly that such a count completes no majority, and see it only if an answer or a leader is then wrong. The attack checks it for reads, and nothing does for votes. |
| the referee (6d7d3eb) | As strict. It uses the test of which memberships count that already judged a lost majority. It still releases only a replica that waits for a dead node and has lost nothing, and the run still counts towards the quarter that may wait. |

## A large, slow cluster collapsed under its own connection attempts

In `thousand`, at 300 nodes and more, slowness was taken for broken relays and dead leaders. Every node dialled every
other, and handshakes all timed out. See `thousand-nodes.md` for the fixes, and for what is left at 1,000 nodes.

## The simulator judged an answer before it had noted the horizon behind it

Five seeds of a large run at 3962139 (6019644, 6035658, 6141712, 6268420 and 6296491) reported `spent_or_missing` as a wrong answer
to a coin look-up. The answers were right. In seed 6141712 the coin's parent was rejected as expired at 212 ms. At 1,295.117 ms, in one poll,
the leader of its home applied a horizon above that expiry and answered the look-up from it, as [the protocol](../../docs/protocol.md) says it
should. The simulator saw the rise, but told the reference ledger only after it had checked that poll's responses.

Now it tells the reference ledger first, as it always did for accepted payments. The rule for the answer is unchanged, and so are the checks
of each rise. The debug trace now shows every rise of a horizon.

## Found by attacking the second review's fixes

Somebody who wrote none of it read the new code for replicas, the log, history and the archive, in order to break it. No wrong answer came of that. These did.

- **Binding a directory to its machine could discard a shard's only data.** A node whose machine ID, host name or path had changed joined afresh whenever the directory
  answered, and set its data aside. A container that is made anew gets a new host name, and its second such start deleted what the first had set aside. With one replica,
  one node was enough. A join now names the node whose data it discards, and the directory refuses it while any of that node's groups has no majority up without it.
  The tests are `a_moved_disk_that_a_shard_cannot_do_without_is_kept` and `a_node_may_not_give_up_data_that_a_group_needs_for_its_majority`. If two disks of a shard
  move at once, the first still joins. The shard then waits for `move-disk` on the second and for a vouch, but its majority's data stays in place.
- **A power cut during a purge could pass for damage.** `raft-engine` makes several writes to its rewrite queue before it syncs, and its recovery checks the entries of only the
  last. We copied four entries of 70 kB within that queue, put the old file back, and zeroed one block of the first write. Two entries then failed their checksums,
  although their sound copies were still there. That would have cost the node its data. The fault is old, but [zeros ahead of the log](../decisions/overwritten-log.md) make such
  holes likelier. Each write is now synced. No test guards this, since ours cannot cut the power between a write and its sync.
- **A large segment could time out for ever on a slow link,** in two ways. The store had one doubled time limit, which every small upload halved again. And a read never
  raised it, although a leader must read back a segment that is already there. Each file now has its own limit. The tests are in `archive/src/store.rs`.
- **Slow witnesses never counted.** A comment said that a late answer counts for the next attempt, but it was dropped unless that attempt was already waiting. With a store
  that takes over 4 s to read, every answer comes while the leader uploads again. A lane now remembers its last 256 answers. The test is in `lane/src/witnesses.rs`.
- **A node on a copy of the archive cleared itself when another node went down.** The panel was then divided, which counted as no news. The node dropped its true alarm, led
  again, and told the operator to restore files that were not lost. One node that sees another archive now keeps the check from passing. The test is
  `a_node_on_a_copy_keeps_its_alarm_when_another_node_goes_down`.

What held, by a test: history lost no row while two horizons went round its 128 groups, through seals, restarts and snapshots
(`no_row_above_its_horizon_is_lost_as_the_groups_wrap_around`).

What held, by reading alone:

| attack | why it fails |
| --- | --- |
| A range map guesses a new shard's members from its source, with the source's starts that need not rejoin. Two starts could then both skip. | A guess has version zero, and a host ignores those. That is the only guard. |
| Zeros ahead of the log hide a synced write, or make an older file look damaged. | They are written only beyond the end and within the room that closing cuts off. Recovery syncs its own truncation. |
| A power cut amid the first write of `place`. | It is replaced atomically, before the storage's `format` file exists. |
| Two leaders upload different records, when a cut is applied after a trim, a split or a snapshot. | The first cut applied counts on every replica, a checkpoint carries it, and a short trim leaves it in place. |
| A follower that is down for 60 s fills the leader's disk. | The log is still cut at the previous checkpoint. |
| A handover for slowness reaches a fenced or leaving voter, or interrupts a change of members. | Such a voter states no slowness or is left out, and the leader waits for the change. |
| Gradual freeing shortens a file that is still needed. | Only a file with no name left is shortened, after its folder is synced. |
| The walk through the archive runs past a shard's front or horizon after a split. | Both only grow, and a walk stops at the replica's own. |

What remains:

- A power cut to a whole cluster under load may put every node in doubt. That costs nothing if they all return. If one does not, its shards need `--accept-loss`.
- An old disk that restarts more often than the starts which it has forgotten, while it is cut off, outranks them. A peer now names the start that was displaced, [with two gaps](#a-hostile-reading-of-the-lanes-rounds-and-the-last-fixes).
- A slow leader whose only candidate was itself slow as the leader within the last 20 s keeps the leadership for as long as it stays slow, since that looks like a hot shard.

## Two bugs in a node's doubts

Seeds 20000000 to 20299999 ran on 930f6b6, and 27 failed. These two bugs explain 23 of them. Both are fixed in 5361280, and no check was changed.

**A vouch covered a replica in doubt, once it was fenced (seed 20227916).** A power cut took entry 40 off the end of n8's log, and n8 counted a doubt.
It rejoined properly, by hearing every voter, and was fenced. There was no leader, so it asked again. A replica counted as in doubt only *until it had rejoined*,
so an ordinary vouch covered this second round. A vouched round ignores uncommitted tails, since such a disk has forgotten nothing. The fence fell, and n8 said
that it was current without an entry that it had acknowledged. Seeds 20027136, 20050731, 20124608 and 20126150 failed the same check.
In seeds 20085328 and 20139460 the replicas went on to diverge, which showed as a ledger time that went back or differed. So an accepted payment could have been lost.
A temporary log line showed a vouch taken while fenced and in doubt in all seven, and each passes with this fix alone.
The documents had the right rule, which is "until it has caught up". A replica is now in doubt for as long as it is fenced, too. The price is that such a replica
needs `--accept-loss` if a voter is gone for good and no leader appears. The attack `vouched-behind-fence` failed in 50 seeds of 50 before the fix, and in none after.

**A sound disk was taken for an old one (16 seeds).** A node that had just started refused a message
from a peer on an old disk. Every envelope names its sender's start, and this refusal was the only one that did not wait for that start to be synced. The node crashed before
the sync. At its next start the peer named a start that the disk did not know, which is a doubt. In each of the 16 traces, the forgotten start had sent that group nothing but refusals.
No answer was wrong, but an operator could have been sent to the last resort for nothing. The refusal now waits for the sync. The attack `unsynced-start` failed in
31 seeds of 50 before the fix, and in none after. The fix shifts the timing of those seeds, so the attack is the evidence, and not that they now pass.
They are 20016323, 20028710, 20031612, 20041614, 20063970, 20086989, 20092567, 20095599, 20120707, 20123659, 20192828, 20205780, 20250364, 20266933, 20295628 and 20296876.

## A hostile reading of the lanes' rounds and the last fixes

Somebody who wrote none of it read the lanes' loop, the pacer and the gathering of responses at 930f6b6, and 98a27a6 and 8f3d625, in order to break them. That found no bug, though the simulator [soon found one in 98a27a6](#two-bugs-in-a-nodes-doubts), a needless doubt.

| attack | why it fails |
| --- | --- |
| A real-time lane spins. | Each deadline that a lane reports is one that its next turn moves. We also ran three nodes with two such lanes each, at 1,500 payments a second. A lane took 1% of a core when idle, about 20% under that load, 14% with every sync taking 1 s, and 8% with both peers paused. |
| Turns for replication starve the round, or entries and reads stay held. | Only a round moves the time at which the next is due. Every held turn is followed by the round's own, which holds nothing. |
| Holding proposals is unsafe, since the simulator never does it. | It only puts off an entry or a batch of reads. The simulator's gap between proposals does the first, and a batch that is under way does the second. |
| Responses stay behind on an idle node, or at shutdown. | The lane that adds one wakes for its deadline. Lanes run until the process exits, and the API waits for its streams. |
| A wake-up is lost. | Each flag is set and tested under the mailbox's lock. A signature thread looks at the queue after its gap. |
| A leader that a probe deposes unseats its rightful successor. | It asks for pre-votes, and stops once it knows of a leader. |

What remains, from reading alone:

- **A peer remembers only one displaced start.** If it hears of two starts of the old disk after the stand-in's, it names the first of those, which that disk knows. This takes a restart before the
  answer arrives and then a new vouch, or a message that outlives its process and its link.
- **A start that skipped the rejoin is never news.** A shard that was born on a stand-in therefore raises no doubt by itself. Its source does, if that answers within the second for which a vouch waits.
  In both gaps the vouch is untrue, which [the guarantees](../../docs/guarantees.md) leave to the operator.

The reading missed that a real-time lane which is merely full can cut its node off, as [a long run then showed](../decisions/fewer-turns.md). Our trial was far too light for that. Lanes have had ordinary priority again since df3f824.

## Two twins in one group of five

Seeds 20174457 and 20177753 of the same 300,000 broke [the rule on twins](../decisions/naming-starts.md), for one reason. Nodes A and B both hung, and both got stand-ins.
A's stand-in rejoined on the answer of B's stand-in, which had not yet counted itself. So B's first process never heard of it. It woke, and counted a message from A's first process.
In the first seed that was an answer to a pre-vote, and in the second an old acknowledgement that had waited in its queue.

**The check asked for too much.** Nothing can tell B's first process in time, short of taking answers only from replicas that have rejoined, and then no group could restart as a whole.
What must hold is that such a count never completes a majority. That takes a third replica, whose envelope names A's stand-in.

**The system did too little.** Neither seed gave a wrong answer, and it was tempting to excuse both. But on that news a replica forgot only A's acknowledgements of entries. It kept A's vote,
and A's confirmation of a read. The attack `two-twins` has the old leader confirm a read with the other twin and a laggard. With the old behaviour planted (`keep-twins-support`), it answers
`NotFound` for an accepted payment in 50 seeds of 50. A kept vote could likewise give one term two leaders; the attack `two-twins-vote`, written later, shows that in 300 seeds of 300 with `keep-twins-vote` planted. Groups of three are not affected, since two twins there
are outside the guarantees. A replica now forgets votes and confirmations too, and the attack passes in 50 seeds of 50.

The check now excuses a receiver only if it had joined before the later start did, and a younger process of its own node answered that start. What such a receiver does with the message is left to the attack,
and to the checks on answers and on leaders. The second seed passes because of this excuse, and the first had already stopped failing when other changes shifted its run.
So the attack is the evidence for the fix. Four older twin bugs are still caught when they are planted.

## Two missed time limits in the same 300,000

**A coin's holder queued behind its own rivals (seed 20180058).** An eager owner sent three rival payments about 600 times a second in all, beside a doomed one. The seed's tuning lets a leader
screen five inputs in a turn, where the shipped one allows about 8,000, so a backlog formed. It kept each client's writes in order of arrival. The senior attempt got all its coins, but its last Claim and its Commit
each waited for half a second or more, and the resolver aborts an awaited claim at 700 ms. The log itself was quick, so no dry run earned more time. No later attempt got as far as a Commit in 10 s. No answer was wrong.

Within a client's backlog, the writes of attempts that have passed a dry run now go first, by seniority. Dry runs get no priority, or rivals could starve that client's other payments. Fairness among clients is as before.
The attack `flooded-contest` failed in 43 seeds of 100 before the fix, and in none after. The fix changes the course of the seed's storm, so we also ran the seed with the fix switched on only when the contest
begins: the owner was then accepted at 26.1 s, about a second after it first asked. Our first version of the attack never failed, since its doomed payment never held the coin and the owner won before any backlog formed.

**The referee overlooked a wait that is by design (seed 20089549).** A leader committed the end of a move, which removed n2, but after the storm no replica knew that the entry was committed. So every survivor still
went by the joint membership, whose old half was n1, n2 and n4. The disk of n1 was gone, and n2 waited for it, which no ordinary vouch could end. The runbook's answer is `--accept-loss` on n2. The simulator's referee gives that vouch to
a replica that has in truth lost nothing, but it looked only at the committed members, where n2 no longer was. **The check was wrong, and the system is unchanged.** While no replica knows the newest membership, the referee now
looks at the one before it too, as the test for a lost majority already did. No limit or excuse changed. The same run now elects a leader and passes every check.

## The two long runs of this round

The run on 930f6b6 was stopped when 14 of its 16 parts had finished, so it covered somewhat fewer than the 300,000 seeds that the entries above speak of. It had 27 violations. The run on df3f824 covered
all of 21000000..21300000, and had two: seeds 21230595 and 21267350. In 14% of its runs a group waited for an operator's last resort. [Both are recorded.](../../results/simulator.jsonl)

## An outranked stand-in said that it was current

Seed 21267350 fails on df3f824 and 87c17fa: `n4 says that it is current in 80000000, but has lost entry 2`. [The fix has its own entry.](../decisions/saying-current.md) The check is unchanged.

n4 hung just after a start, before it had rejoined, and got a stand-in. The stand-in had both voters' answers by 1,288 ms, and then waited its second for the non-member n3. Meanwhile the first process woke.
Both had generation 2, and the first won the tie. It rejoined, acknowledged entries 2 to 6, and was ended at about 1,852 ms. It had received the voters' messages, so the stand-in never heard of it.
At 1,889 ms the stand-in finished its round on the old answers, and logged `this replica is current`. By then it ran alone and was the later of the two to have started, so the check held it to that line.

The line is false, but the run had no wrong answer up to that point, and both other voters held all five entries. The rest is from reading, not from a test. Every voter synced the higher start before it answered it.
So each refuses the stand-in, which on that news doubts its disk and exits. If it is restarted first and an operator vouches on the strength of the line, the vouch still needs a voter's answer, which names
the higher start and so raises a doubt. To lose a payment would take that vouch, a partner that is down, and the gap above, that a peer remembers only one displaced start.

Asking the voters again after the wait would pass this seed, but only narrows the window: a twin can outrank a start while any answer is on its way. So at first we left the code alone.

## One dead machine counted as an outage (seed 21230595, on df3f824)

A machine lost its disk and joined again, so n5 replaced n2, and then the machine died for good. Four seconds after n2's crash the directory still had a recent report from it, which the network must have delayed.
With n5 silent, it took n2 for a restored disk and made it active again. The zone now had three active nodes, two of them silent, which looked like an outage, and an outage holds repairs back for as long as it lasts.
So three shards stayed at two copies. No answer was wrong.

The test for an outage now counts machines, by their addresses, and not nodes. The seed then gives up both nodes and passes. No check changed. The directory's test `a_dead_machine_that_has_had_two_node_ids_is_no_outage` fails without the fix.

## A planted bug that a second rule hid

After 21c022b the attack `second-vote` no longer caught `vote-twice`. A candidate now forgets a vote when it learns of the voter's later start, so the second vote alone makes no second leader. The planted bug was
first changed to switch off both rules, which is the behaviour that it had before. An independent review found this **less strict than before:** deleting the abstention alone used to fail the attack, and then did not.
The abstention is still needed, since forgetting a vote cannot undo an election that is already won.

The attack `forgotten-win` now plays that case, and `vote-twice` again switches off the abstention alone. The first candidate wins and crashes before it has synced an entry, so no fence stops the second.
That gives a term two leaders in 78 seeds of 100 with the bug planted, and in none without. We had expected it to need five voters and a delayed request, but three voters do. Our first script caught nothing in the shard,
because it crashed the winner before the checker had seen it lead. `second-vote` is unchanged, and now fails only if both rules are lost.

## An independent review of the tests that changed after 87c17fa

The reviewer wrote none of these changes. Counts are of seeds 0 to 19, with the named bug planted.

| change | verdict |
| --- | --- |
| 83d987f: `old-ledger` names the ID that it complains of | **As strict.** It makes the same two requests, under the same condition. The system was fixed, and not the test. |
| The load engine's patience under `ExpiresSomeEarly`, from 60 s to 10 s | **At least as strict.** The test demands only that a violation is reported, and now allows less time for that. It had not been failing. |
| The model of claims on up to eight threads | **As strict,** by reading. It is the same exhaustive search, with the same cases and properties. |
| e559807: `scripts/test` and `.ci/run` | No command was dropped. But it was **less strict,** and is repaired. Failures were noted in a file, so a part whose shell was killed, or a failure on a full disk, ended in "All tests passed". We showed the first with stand-in commands. Failures are exit codes again. |
| 937f31f: `vote-twice` is the abstention alone | **As strict as before 21c022b.** `forgotten-win` catches it in 12 seeds, and `two-twins-vote` catches `keep-twins-vote` in 20. `second-vote` catches it in none, so no planted bug now shows that this older attack can fail. |
| c99b0cd: the twin attacks share their closing steps | **As strict.** Each takes the same steps in the same order. Nine of them were run with a planted bug, and caught it in 5 to 20 seeds. |
| fc6d797: the model of rejoining excuses two kinds of answer | **Stricter than before.** The excuses apply only to the new step, which changes no state, so the old property is checked in full. `twin-while-rejoining` catches `current-unconfirmed` in 11 seeds. But see below. |
| 128fbfb: two tests of contests renew their holder while they wait | **As strict** for the new rule, with the same times. A new test covers the holder that stops renewing. |
| a1a0934: the round trips of entries and of packed payments | **Stricter.** Both now compare the ID and the bytes. |
| a4978d3: the unit test of crowded quotas is deleted | Its mechanism is gone, and the test of real memory is **stricter.** So is 2573f05's change to that test, since a peak that is not reset can only be higher. |

One of the model's excuses hides a real gap. A rolled-back partner beside a twin makes two old disks, which the guarantees exclude. A voter that has left the group without knowing it is no second fault.
So with a twin and a move at once, `this replica is current` can still be false. The runbook tells the operator not to rely on the line if a twin may have run, and [replication.md](../../docs/replication.md) named the case.
Seed 51 then failed for a related reason. [One rule closed both](../decisions/saying-current.md#which-answers-count), and the model's excuses are gone.

## An independent review of the tests that changed after dada799

The reviewer wrote none of these changes. No assertion was removed, and no checker or limit in this repository changed.

| change | verdict |
| --- | --- |
| b9b4d95: `all-slow` has a second phase | **Stricter.** The first phase is as it was. Without the new rule the attack fails in 20 seeds of 20. But nothing tested that the rule ever lets go, and [it may not](#a-slow-leader-that-never-handed-over). |
| c55f958: the model of rejoining counts only settled answers | **Stricter.** Both excuses are gone, and the property and the cases are the same. It fails if an answer need not come from a replica that has rejoined, or may come from one that holds a later change. It passes without the demand for the same membership. |
| c55f958: `twin-of-learner` and `current-on-old-answers` | New, and they test less than they seem to. The planted bug switches off three conditions at once. With any one off, or the asker's own, 100 seeds of 100 pass. With both freshness and the same membership off, 87 fail. So no test of the code needs `is_settled`. |
| a8982bb: the model of claims ignores `Withdraw` | **As strict.** The model has no slow log, so it never sends one. A withdrawn Claim is only refused, and the model may refuse any call at any time. |
| 9a1cf0a, a8982bb, 2e0b170, 2282f53, ba86528, aeaecdf | They only add attacks, a scenario, tests or steps. |
| The outside client counts claims' ages from a node's waking | **Less strict than it need be,** and now tightened. It was right to excuse a deposed leader that has just woken. But after even the shortest pause it hid every age on that node for 10 s. The excuse now lasts 2 s. `tollgate-chaos` has long had the wider one, and still has. |
| 578684d: `scripts/test` passes failures as exit codes | A second engineer has read the script as it now is, and found it sound. |

The same reviewer [replaced one judgement of the outside schedule `slowclaims`](../decisions/independent-checks.md#what-slowclaims-judges).

## A slow leader that never handed over

Reading b9b4d95 showed this. A follower that is slower than 150 ms gets no leadership, but that rule looks at `expected`, which includes how slow the follower once was *as the leader*.
The rule for hot shards renews that memory for as long as the present leader is slow. So once both followers have led with a slow disk, a third slow leader stays, however slow it is and however quick they now are.

We gave two nodes syncs of 300 ms in turn, made both quick again, and then gave the third 1.2 s. Only one disk is ever slow, and no node dies. The outside schedule `rotation` does this with seed 70423.

| code | simulator: it led for over 3 s | real processes |
| --- | --- | --- |
| before b9b4d95 | 0 seeds of 20, with the rule switched off | On eb934fb it led nothing after 4 s. |
| c55f958 | 20 of 20, and still after 120 s | It kept 3 groups for all 40 s. **One payment held a coin for 19.2 s,** and 243 waited for over 10 s, the slowest for 40.8 s. |
| a trial that looks at what the follower states now | 0 of 100 | It led nothing after 4 s, and the slowest decision took 2.1 s. |

No answer was wrong, but this breaks the 10 s of promise 3, and the promise that a slow node stops leading within 3 s. **It is fixed in 711928c,** which is the trial fix as it stood, after a second engineer had read it. That engineer also read the outside checker's two changed rules (what `slowclaims` judges, and the shorter excuse after a pause), and found both as strict as the promises.
We also expected three equally slow leaders in turn to be taken for a hot shard. Two runs on real processes, at 300 ms and at 1.2 s, did not show that.

## A late answer still makes a replica current

The answers that confirm a replica must *arrive* within one tick, but every tick asks under the same round number, so an answer can be of any age. We held back a voter's answers in `twin-while-rejoining`, and
delivered them after the twin had stored a payment. The replica then said that it was current, and the simulator's check failed, in 48 seeds of 100. This is the limit that
[replication.md](../../docs/replication.md) states: the line holds as of those answers. It misleads only an operator who vouches although a twin has run. But a random seed may one day fail that check in this way.

We found no fault in `Withdraw`, the rule for stale claims, the candidate's timer or `Admission::next_batch`, by reading them.

## A transfer that overtook a commit

Seed 24071770 failed on 711928c, as the only one of about 250,000 on that commit and c55f958: `a healthy cluster answered no_majority`. No answer was wrong.

A leader removed a voter and then handed over. Its order to campaign overtook the heartbeat that said that the removal was committed. The successor got a majority of the votes, but meanwhile learned of the commit from the voters.
`raft` makes a candidate step down when that happens, so the shard had no leader for 800 ms. A follower now ignores the order while it holds an uncommitted change of membership, and the leader repeats it at each tick.

We could have made the leader wait for the successor's commit index instead. That would have changed the course of the seed before the race, and its passing would then have shown nothing.

## A violation whose text we lost

On 7764e65, `tollgate-chaos --scenario overload --seed 1 --capacity 98000 --seconds 10` logged one violation. It ran beside other scenarios on a starved host, and our script only counted such lines and then ended the run. The line came from the
harness, and not from the checker of the record. So it was an error of the scenario's own, a node that stopped by itself, a failed recovery, or a failed check of the audit, the archive or the feed. **We do not know which.**

The same command on 711928c had no violation, once on 32 cores and once confined to four, where it took as long as the failed run. That does not explain it, and it stays among the known bugs.

## The last long run

On dadeefe, the 300,000 fresh seeds from 25000000 had no violation. [results/simulator.jsonl](../../results/simulator.jsonl) has the counts.
