# Replication without witnesses

This is the manual's account as of 064f1c65, the last commit that had these mechanisms. Its links to code are of that commit.
[One way](../decisions/one-way.md) says why they went.

A cluster that was formed without witnesses commits as Raft does. It guards against forgetting by rejoining, and by holding answers until the archive has their mark. These sections replace
committing with witnesses and starting and electing for such a cluster, and a mark here is a file in the archive.

## Rejoining after a restart

### The problem

Raft assumes that a replica never forgets a vote or an entry that it has acknowledged. A disk that was restored from a backup breaks
that assumption, and still passes its own checksums. Suppose that A and B have stored a payment and C has missed it. If B restarts
on an old disk, B and C can elect a leader that lacks the payment, and its coins can be spent again.

A node cannot tell whether its own disk is old. So it treats **every** start as if it might be, and recovers what it may have promised
from the other replicas. This resembles **recovery in Viewstamped Replication**, where a replica that has lost its memory sends a
nonce to the others, and takes no part until enough have answered. There are two differences. Our replica waits for *every* other
voter, because a vote or an acknowledgement may be known to just the one replica that received it. And it does not fetch the log
during recovery. It only learns how far the log may reach, and Raft then copies the entries as usual.

### The steps

```mermaid
sequenceDiagram
    participant N as Up to six non-members
    participant B as B (restarted)
    participant A as A (leader)
    participant C as C (follower)
    Note over B: new incarnation, log ends at entry 80,<br/>takes no part in Raft
    B->>A: hello, with a fresh nonce
    A-->>B: reply (and the same in reverse, and with C)
    Note over A: forgets what B's earlier start acknowledged
    B->>A: recovery request
    B->>C: recovery request
    A-->>B: term 7, last entry 100, members
    C-->>B: term 7, last entry 90, members
    B->>N: has this group changed its members?
    N-->>B: no (or 1 s passes)
    Note over B: rejoins in term 7 and casts no vote in it,<br/>sets its fence at entry 100
    A->>B: entries 81 to 100
    Note over B: the fence is lifted
```

1. **Shut out the earlier start.** Each start of a node draws a random number, its **incarnation**. Nodes learn each other's by a
   fresh challenge, and every message between replicas travels in an envelope that names the incarnations of both ends. Messages of
   other starts are dropped, and a leader forgets what an earlier start acknowledged.
2. **Ask every other voter** for its term, its last log position and its membership. Until all have answered, the replica neither
   votes nor acknowledges entries. If it hears of a newer membership, from them or from the directory, it asks those voters too.
   A replica that is itself rejoining does answer, from its own log and not from any fence. That is why restarting everything
   works: each promise is still on some disk that is current, and every replica hears from all of them.
   With five replicas, [three others may be enough](#five-replicas). During a move the learner must answer too. It may have been promoted since, and be the only one left who knows.
3. **Ask up to six nodes outside the group** whether the group has moved. The voters that an old disk names may all have left the
   group since, and may be on old disks themselves. The replica waits at most a second for these nodes, so that a group can start
   without the rest of the cluster. Every leader also compares memberships with one of those nodes every 3 s, so former members that have
   revived a group stop once they reach anybody who knows of its true members.
4. **Take the highest term, and cast no vote in it,** since the earlier start may already have voted in that term.
5. **Set a fence** at the highest log position that was reported. A **position** is an entry's term and index. As in Raft's
   elections, positions compare by term first, so entry 90 of term 8 is higher than entry 100 of term 7. Until its own log reaches
   the fence, the replica does not stand for election, and refuses its vote to any candidate whose log is behind the fence. In the
   example, it would refuse C.

Not every reported position counts towards the fence. From a replica that is not a voter, and from everybody when the replica rejoins
under a [vouch](#the-price-and-vouching), only the *committed* position counts. The holder of an uncommitted tail might be unable to
lead, and then nobody could ever reach the fence. Nothing is lost by this: a learner's acknowledgement commits nothing until it is
promoted, and a disk that is vouched for has forgotten nothing.

The fence is never below the entry that made the newest known membership. A voter that this entry removed is no longer asked, but may have helped
to commit everything up to it.

The fence may lie at an uncommitted entry that is later lost, so a fenced replica that sees no leader asks every voter again, and sets
its fence afresh. That may safely lower it. A committed entry never leaves the log of a voter that holds it, so the second round finds
it just as the first did. Only a tail that was never committed can have gone. The fence is not stored: the next start asks again.

One start of each replica has nothing to forget, and [skips these steps](#who-may-skip-rejoining). The code for the rest is in
`rejoin.rs`.

A replica that was dropped for damage is also fenced at the position that its log had reached.

### Five replicas

A replica need not wait for a silent voter if every majority has another member that has answered, and that has itself rejoined and reached its fence.
With five replicas, three such voters are enough. This trusts no disk. A promise counts only as part of a majority, so suppose that B's earlier start had acknowledged
an entry to the silent A. To commit it, A also needs one of the three. If that one stored the entry before it answered, B has heard of it. If it does so later, its
acknowledgement names B's new start, and A forgets what the earlier one acknowledged.

Those voters must also be a majority themselves, so two of four are not enough. A group of four has just had three or five voters, and replicas that have yet to apply
that change could still form a majority without the two.

### Marks: when a majority may have forgotten

Those steps find an acked payment only if some disk that acked it is still current. **Marks** check that. A mark is a log position that is
committed, and that one replica has synced, with [the hash of the log](#the-hash-of-a-log) up to it. That stays true for ever, so a mark may be too low but is never wrong. Each node writes its
mark in each group to each store of the archive, every second and before each segment. Those marks stop at the [released](#holding-answers) position. A leader also marks all that it has applied before it answers. A mark never
falls, and it outlives its replica, since former members may come back.

A rejoining replica needs the marks only if it and the voters that are silent, or are rejoining too, could be a majority. So the restart of
one node does not touch the archive. Otherwise it reads the marks of every member in [every store](../limits/mark-in-one-store.md) (for the directory, in any), and
applies these rules:

1. It waits until its own log, or that of a voter that has answered, reaches the highest mark. That mark is also its fence.
2. If it is behind its own node's mark, its disk is old. It then also waits while the voters that are silent, or behind theirs, are a
   majority. They may have committed more after their last marks.
3. A replica that is behind its own node's mark is [in doubt](#the-price-and-vouching), and takes no ordinary vouch.

For example, A and B store entry 100 while C is down, and both come back on disks that end at entry 80. Their marks say 100, so all three
wait, and raise `rejoin_stalled`. They go on by themselves once A or B is started on its newest disk. Only a vouch with `--accept-loss`
overrides the marks. The replica then moves to a much higher term, so that new marks lie above the lost ones, and the shard replays the archive before it answers.

The shard may have moved since, and serve elsewhere. So a vouch for a whole disk first searches every node's marks in every store, and waits for an answer from each other node that has held a later replica.
It also waits for the directory, whose routes show an earlier accepted loss. A vouch that names the shard waits for neither.

Marks only ever make a shard wait. An entry that has none yet is as safe as the steps above make it.

**While the archive is down,** a replica does without the marks if its disk is proved to have every write since it was last current. The proof
is the number of the last synced write, in a file in shared memory, which no backup of the disk takes back in time. It ends at a
reboot. So after a power cut, and at its very first start, a cluster waits for every store of its archive. The proof never stands in for a silent voter.

**The segments are a second check.** A leader that finds a segment with records that it lacks has been deposed, or its shard has forgotten
payments. It then answers and seals nothing, and raises `archive_mismatch`. It tells its followers, which do the same if they come to lead. This takes effect only with
its first upload, up to a second after its election.

**Two histories.** After a loss has been accepted, a replica that still has the lost entries may come back. It
stops when its leader's log contradicts a committed entry, or names a record that its spool lacks. It also stops when a membership
that is no older than its own has a member that its log has removed. It keeps its data, even if its group removes it, and raises an alarm. The node's other replicas go on.
A later start tries to rejoin, but until it is current again it is neither deleted nor replaced by a snapshot.

**Lineages.** A replica that only hears of its removal, or is offered a snapshot, sees no entries. So every replica keeps a lineage: the first entry of each
term and each change of members, up to the last 512. The side that forgot an entry had to hold an election, so two histories always differ there. The rules are:

1. A removed voter leaves Raft at once, but is deleted only when a member shows it a lineage that contains its own. A snapshot's lineage must contain it too. Otherwise it stops, as above.
   So does a replica that has missed more than 512 elections and changes. Two replicas on one node whose ranges overlap both stop if their lineages have forked or the source shard has stopped for a fork.
2. A replica that has stopped for other members, or hears of a membership that its log never had, shows its lineage to those members.
3. If they have changed members since the two histories parted, and could have a majority of their own, a replica goes on only if its history has the higher version *and* is provably the original:
   it committed entries in the last shared term, which the other went on without. So one side stops or both do, and an operator chooses.
4. If an operator has accepted a loss on one side only, that side's terms are of a later era. The other side then always stops. An era's first entry raises the membership's version by 100,000, so that routes follow the later era, and it goes on.
5. A replica that has only heard of another history's members, and met none since its start, goes on if an operator accepts the loss in that shard by name. The shard begins a new era, so routes follow it again.

### Missing marks

An empty folder of marks does not show that its node has answered nothing. So each node enters a **register** in each store with its first file of marks. A store has lost a node's marks if the node is registered and has no file, if a file that counts is damaged,
or if the node has no file and the register itself is gone. Every second a node also notes there how far its files have got. A start, a rejoin and the comparison read that, and so notice a folder that has lost its newest files. Another store must then answer for the node, and the comparison of the stores copies the marks back.

If no store has them, they are **missing**, and count as a mark that no log has. A replica that needs the marks does not rejoin, and a leader stops serving. That ends in one of three ways.

- A node that has run since before the loss writes its marks again, within a second or two.
- A node that has restarted writes none, since those of an old disk would hide the loss. It first waits until each of its replicas has rejoined and caught up, as they do by themselves if their partners have stayed up.
- An operator accepts the loss. The shard then replays the archive, and does without the marks of a node that is down until they are back, or that node or the one that took the vouch restarts.
  The vouch is for that loss alone. A reader numbers each loss by the node's entry in the register, or by the name of the damaged file, so a later loss has another number [unless it leaves the register as the first did](../fixed-bugs/vouch-outlives-its-loss.md).

A node reads its own entry before each write. If a store has lost marks that are later than the node remembers, its machine may have been reverted, and it passes no round until it has copied them from another store. If none has them, it exits.

The loss from every store of [a node's last second of writes](../fixed-bugs/last-marks-lost-everywhere.md) goes unnoticed.

### The hash of a log

Raft takes two logs for equal if they have one term at an index. That fails if two processes win a term as one node, or if a leader is reverted with its memory and writes
an index again. So a leader stamps each entry with a running hash of the log, which also covers its own incarnation. A follower stops, as for any other history, if its leader
has another hash at a position that both hold, in its log or in a snapshot. A leader counts an acknowledgement only if the hashes agree, and steps down if a follower has entries of its term that it has never written.
It answers a read only once it has applied the confirming followers' last entries of its term, since it may have forgotten that it committed them. A follower exits if a heartbeat shows that it has forgotten its own acknowledgement.

A follower on an old disk has forgotten the entries that would show this. So each answer to a rejoin names the hash of the voter's last entry, and a fenced replica acts as if it held those that lie beyond its log.
It names them in every envelope, and stores no other entry that the leader of their term sends in their place. A leader or candidate whose log ends in that term counts the replica only if it has them all.
A vote also names the voter's own last entry, so a reverted leader wins no later term from a voter that holds what it has forgotten.

A replica keeps the hashes from its *released* position on, which is as far as clients may have been told, and checkpoints carry them. It needs no older ones, however long a node has been dead.
Of any two released logs one contains the other, so a mark at or below that position is either in this log or was never released.

For the same reason, a mark is dropped only once some log is released beyond it, and not because another is higher. Files of marks are never replaced, since a twin or a reverted machine could
then erase a mark. Each write creates a file, whose name has the hash of its contents. A node deletes its older files, and those of its other starts, once it has stored one that covers them.

### The price, and vouching

While one replica of three is gone, a second that restarts cannot rejoin, so the shard [stalls](../fixed-bugs/restart-stall.md) and raises the alarm `rejoin_stalled`.
The stall ends when the missing node returns, or when an operator runs `tollgate vouch`. To **vouch** is to state that a disk was never
restored or copied, so that its replicas may rejoin without the silent voter. A wrong vouch can lose payments.
A vouch excuses only a minority: the replica and those that have answered it must be a majority, as they must be to serve.

The command first asks which incarnations are running (`GET /v1/admin/starts`), and then names those in its vouch. So a later start
cannot use the vouch, however long the request waits at a loading or paused node. The directory has no part in this, since it may be stalled too. For the same reason every node can list what
its own replicas wait for, and `tollgate status` and the console show that while the directory is silent.

A node may know better than its operator. It counts a **doubt** when a peer
reports a start that its disk does not know, or when damage leaves it unable to prove that it has its last write. The count is on disk, and a new doubt voids every vouch. A replica that has rejoined and caught
up saves the count. Any other replica is **in doubt**, including one that the disk has forgotten and that is created again. So is a dropped replica. Only a vouch
with `--accept-loss` covers it, also when it has rejoined and asks again from behind its fence. The code is in `crates/core/multiraft/src/vouch.rs`.

### Two processes with one identity

Suppose that node B hangs, and an operator starts a **stand-in** from B's backup. The stand-in rejoins, and stores a payment together
with A. Then the first B wakes. It rejoined long ago, so it would vote at once, and with C it would be a majority that has never heard of the
payment. We call the two processes **twins**. There are two defences.

**A copy does not become a twin.** A data directory records the machine and the path at which it was first opened
(`place.rs`). Opened anywhere else, it is set aside and the node joins under a new ID, as with an empty
disk. So the stand-in is normally another node, and ordinary moves give it B's shards. The directory admits it only while each of B's groups has a majority up
without B, since a disk that has merely moved looks the same, and its data may be needed.

That misses a cloned machine that keeps its machine ID, a copy of a founder's folder from before its first start, and a mistaken
`tollgate node move-disk`. For those, each group enforces this rule: **once a later start of a replica has counted, an earlier one never does.**

**A group orders the starts of its members.** A clock may be wrong, and a counter on disk is copied with the disk, so neither can say which
start is later. Instead each start registers a number, its **generation**, with the other voters as it rejoins. This is a *crash vector*
(Michael et al., 2017). In the example:

| what happens | B's start, as A and C know it |
| --- | --- |
| The first B rejoins, with generation 5. | 5 |
| It hangs. The stand-in's backup says 3, so the stand-in tries 4. A and C answer that they know of 5. | 5 |
| The stand-in takes 6 and asks again. A and C each sync that before they answer. | 6 |
| The first B wakes, and asks C for its vote under generation 5. C refuses the message, and says why. The first B exits. | 6 |

The rules are in `supersede.rs`:

1. Every replica keeps a table of the highest start that it knows of each member. The table is on disk and in every envelope, so a new member
   learns it with the log. The incarnation breaks a tie between equal generations.
2. A rejoining replica takes a generation above any that it hears of for itself, and then asks every voter again. Such news also shows that
   its disk is old, so it counts a doubt. So does news of a lower start that the disk does not know: a voter's answer names the start that the asker's displaced.
3. A voter syncs that generation before it answers, and from then on refuses messages from any lower start.
4. A replica that has rejoined never raises its generation. If it hears of a higher one, its process exits with status 3. Safety
   depends on the refusals, and not on the exit.

Two groups could order the same two starts differently, and both processes would exit. So a replica that is about to outrank an unknown start first waits up to 2 s, until
the majority of another group has answered its process without refusing it.

The answers of a recovery round tell only of lower starts. A process that hung before it had rejoined may wake later, outrank its stand-in, and acknowledge entries.
The voters then refuse the stand-in, but it does not know that until it hears from one. So a replica that has caught up asks once more, and logs
`this replica is current` only when a majority has answered. It serves meanwhile. The line goes on `as of this process's start`, since no process can know what another does while it is paused.
The answers must be to a request of the last 2 s, and arrive within one tick, from replicas that have rejoined, know of the same membership as the asker, and hold no uncommitted change to it. The same goes for the asker.
Every change needs a majority, so that membership is still in force, and a higher start would have had to register with its voters.

### Who may skip rejoining

Rejoining needs every other voter. If new replicas had to rejoin, then while one node was down no shard could be repaired, and the new shard of
a split could not start. So **the log entry that makes a replica a member names one start of its node, and that start alone skips rejoining.**
In a move, the entry that adds the learner names it (`moves.rs`). In a split, `Split` names a start for each
member, from the leader's table (`split.rs`).

The named process was already running when the replica came to exist, so no earlier process on its disk can have promised anything there.
It takes generation zero (`create_uninitialized`). Every other start must rejoin, and so gets a higher one.

For example, B is running when its shard splits, so it serves the new shard at once. Had it been down, its next start would have had to rejoin the new
shard like any other. If it hangs and has a twin, the twin rejoins with generation 1, and the voters refuse B from then on.

The simulator checks the rule at every Raft message, and
a model searches every order of events for a twin, a split and two moves. A second one covers an election among five voters, two of them with twins, whose stand-ins may rejoin without one voter.

## Holding answers

A committed entry may be on two disks only. If both go back in time, or one of them gets a twin, the shard can go on without it. So a shard tells nobody of an entry until it is
**released**, which its leader brings about in one of two ways.

- **A round.** The leader writes a [mark](#marks-when-a-majority-may-have-forgotten) for what it has applied, and *then* reads the marks of the members. The round passes if its log contains them all.
  Of two leaders with different histories, the one that reads last sees the other's mark.
- **The shortcut.** Every voter has acknowledged the entry. A leader takes it only while the archive is [out](#when-the-archive-is-out). It has the right to it only once a round has passed in its term, and needs another round after each change of voters.
  It also needs one after a voter's new start, since the earlier start may only be hung, unless the file in shared memory proves that the earlier start has ended and that the disk has all its writes, and the other voters stay up until it has rejoined. A shard with one voter needs a round after every restart.

A new leader inherits the shortcut with no round once every voter has its first entry and testifies that it has helped to elect nobody else in the term, provided that no voter has ever had an entry
overwritten above the released position. A deposed leader leaves out its own entries that it had not committed. So handovers, splits, elections and one restart at a time without a reboot need no archive once every voter is up.

The archive also bears on who leads. A leader that cannot answer for want of a round hands over to a voter that has just written to every store.
While rounds fail, no leadership moves for speed or balance, since the successor answers only once it has heard from every voter. Only a leader whose slowness is over half a second still hands over.

While the archive works, every answer waits for a round. One exchange with the archive serves all the leaders of a lane, which begins at most 100 a second unless they take under 2.5 ms.
A round must pass in every store, or in any one if every voter has the marked entry. Otherwise two leaders could each use a store of their own. The entry that drops a voter always needs every store, and so does the first of an era.
So does a term's first release, if a voter has had an entry overwritten that may have been released, since the store that answers [may have gone back in time](../fixed-bugs/only-store-goes-back.md). The same goes after a majority has rebooted.

For example, A and B store entry 100 while C is down. A marks it before it answers. If both then come back on disks that end at entry 99, that mark keeps them from rejoining.

| what waits | for what |
| --- | --- |
| Replies to validators, and grants to other shards | The release of all that was applied when they were made. A deposed leader sends those who wait to its successor. |
| A read that needs the leader | A majority's confirmation, and then a reading of the marks. While any store is down, every voter's confirmation. |
| A follower's `accepted`, the feed and look-ups | They stop at the released position, which the leader sends to its followers. |
| Uploads, seals and the horizon | The release of the entries that they rest on. |
| The proposal of `Split` | The release of every entry before it. The leader holds back writes meanwhile, unless its answers have stalled. |
| A new shard's first election | The release of `Split` in the source shard. |
| Each step of a move | A round that covers the step before. For a change of voters it must have passed just now, or an outage would stop the shard. |

**While the archive is down,** payments go on in each shard that keeps every voter, also through handovers and splits. These shards wait, answer `archive_unavailable` after a second, and raise `answers_held`:

| the shard | goes on by itself when |
| --- | --- |
| lacks a voter, while any store is down | the voter is back, or every store is |
| has just dropped a voter, had an entry overwritten by an election, or rejoined after a majority rebooted, while any store is down | every store is back |
| has new voters, a voter that has rebooted or been vouched for, voters that have restarted together, or a leader that could not inherit the shortcut, while every store is down | any store is back, if it has every voter |

They still say `accepted` of released payments. Their claims last until they go on.

A leader that reads a mark which it lacks stops serving. Usually it has only been deposed. If the shard has two histories, it stays so until an operator [chooses one](../../docs/runbook.md).

**The directory's answers are not held.** It decides no payment, and shards check their own ranges and members. It must also go on while a node and the archive are both down, to raise the alarms and to take
the operator's commands. So two of its disks that go back by less than a second can still lose its last change unnoticed, and [a vouched clone can fork it](../fixed-bugs/vouched-clone-forks-the-directory.md).

### When the archive is out

An answer that takes the shortcut has no mark yet, and has met none. So each lane decides reluctantly that the archive is **out**: when an exchange has taken half a second, or
when exchanges have failed in every store for 150 ms. It counts its own ticks, so a pause of the process does not count. Only the first answers of an outage wait for that. The lane logs a warning once a minute while it lasts.

A machine may be reverted to a moment in an outage. So where exchanges fail within 300 ms, each answer also waits until one that began after it has failed.
And the lane forgets its verdict at any sign of a revert: a jump of a second in its monotonic or its wall clock, or a new connection to another replica's node, which counts once in 3 s. The next answers then wait as the first did.

A request for marks that an object store has not answered within 200 ms gets a second one beside it, so that one broken connection does not put the archive out.
A third goes out on a new connection. If that is answered first, the node drops its idle connections to the store, which may all have broken.

Some exchanges [do not count](../fixed-bugs/start-counts-as-an-outage.md): those that fail while a store takes probes and has yet to be confirmed, until some node has said for 3 s that it is a copy or cannot be used, and those of a node whose own marks are missing.
Nor does the time after one store has finished an exchange that needs them all, or time in which the node's thread for the archive does not run.

Leaders go on trying rounds meanwhile. The first exchange that passes promptly closes the shortcut, and so does 300 ms without any exchange.
After an exchange has failed, the node still reads whatever marks it can, as from a store that is full or not confirmed. They release nothing, but they stop a leader that lacks one.

One store that is down does not put the archive out, since a round in the other counts once every voter has the entry. If some leader needs every store, its whole lane waits up to 3 s for the last, but only once for one that hangs. Any other round uses every store that answers within 350 ms. One that has been late
is left out until it takes the regular marks promptly again, or a leader needs it.

**What remains:** if two voters forget an entry that took the shortcut before its mark is written, and an operator vouches for them while the third is silent, [it is lost](../fixed-bugs/outage-forgotten.md). So it is if all three forget it.
The same goes for an entry whose round [passed in only one store](../limits/mark-in-one-store.md), if the machines are reverted with their memory and that store does not answer.
And machines that are all reverted with their memory do not notice that while the archive is out, or [for a moment](../fixed-bugs/reverted-into-an-outage.md) if it hung or was slow at their snapshot and they show no sign of the revert.
