# Witnesses: holding the commit

Subject: Witnesses

The rules are in [replication](../../docs/replication.md#committing-with-witnesses). This entry says how they came to be what they are.

## The problem

At 657d967a a shard applied an entry and then held the answer until the archive had its mark. That put an object store on the payment path. A quiet machine with 32 cores missed 100 ms
at 5,000 payments a second in two runs of three, where f27bd9e had held 200,000. With the latency of S3, one payment took 191 ms.

When the store was slow, leaders took a shortcut that was less safe. It and the repair of losses in place caused most of the 20 known wrong answers. And a replica that restarted waited for every voter, so one
dead node and one restart needed an operator.

## The options

| option | result |
| --- | --- |
| Keep the rounds, and patch the shortcut | Each patch had added cases. The open bugs grew from 38 to 55. |
| Witnesses as a role of nodes | The slowest in a skeleton of the payment path, since their syncs queue behind a busy log. One reverted zone takes a replica and a witness back together. |
| A mark beside the append, and not after it | It saves a round trip and a sync. But a leader can die with a chosen mark whose entry nobody else has. The model found that stall in four steps. The planted bug `mark-before-majority` keeps it. |
| Write the mark and then read, as the rounds did | Safe, but both sides of a fork can leave marks that stop each other for good. |
| Separate processes, a compare-and-swap on a number, and a held commit | Chosen. |

Holding the *commit* and not the answer makes every applied entry final, so nothing after apply needs a rule. `raft` needs no fork for it: `RaftNode` puts the commit index back after each call on a leader.
The price is one more round trip and one more sync for each write, and machines for the witnesses.

## What changed while it was built

The design had been modelled without splits, moves, snapshots or changes of witnesses. These rules differ from it.

**A leader seals each roster by itself.** The design carried a sealed leader's rank into the next roster. Suppose that term 3 commits `Witnesses`. C hears of that commit without its term, wins term 2 with a
forgetful voter, and seals and commits in the empty new roster. Term 3 then ignores that mark for its lower rank, and there are two histories. Sealing again costs two round trips for each change of roster.
We thought that this was enough. The model then showed that a late append of term 3 could still replace the entry of term 2. So a commit now also brings its term.

**Hearsay commits only after a reading.** Memberships and tombstones name a committed position and no hash, and their stored forms may not change. Without them a move can stall. We weighed three cures.

- A hash in each tombstone does not help a replica that was removed by the directory's word.
- Committing what a quorum holds exactly stalls if the leader's zone dies and the third witness had missed the mark.
- A log that a fresh reading finds clear has all that was committed, so its entry at that position is the right one. This needs no new data, and was chosen.

Votes lose their commit index too. The model found that this alone stalls a move after one crash. So a replica without a leader asks every member four times a second, and treats the answers as hearsay.

**A rank excuses other marks only if the replica has its mark.** The first rule took the highest rank among all replies. Three marks that the replica lacked, of ranks 2, 1 and 1, then read as clear.

**A starting replica heeds its partners' last entries,** and not their commit indexes, since a follower hears of a commit late. Our first version heeded them for two seconds, which a late
witness could outlast. Now an answer binds for as long as that partner repeats it.

**A read waits until the confirming mark is applied.** A reverted leader may be about to commit that mark for the second time.

**The table of starts stays, but safety no longer rests on it.** It only makes twins exit. A start that does not wait for every voter may later hear of a dead start with a higher generation. It would have exited,
so it now outranks that one once. Two groups could also order two twins differently, and both exited in 7 of 12 seeds of the attack `twin-in-new-shard`. A lane now remembers which starts
came before its process, and outranks those in every group. One order of starts in the directory would be simpler, and is not built.

**Campaigning at once after the wait for a dead partner was a mistake.** Five replicas with two dead then took over 2 s to commit in simulated time. The survivors were already standing.
The replica now leaves them three heartbeats, and it takes under 2 s.

**Followers tell the leader when a split can be closed.** A leader whose node had skipped the split used to learn that from the answers to its rejoin. Using the answers to its start instead still
stalled 1 of 20 seeds of `unclosed-split`, in which that node heard nothing at all from the new shard. With the followers' word, 60 seeds pass.

A mark need not stop at a change of members, as the model shows. It does so anyway, since one rule for every entry about the group is simpler.

## Spares

The design named a spare in each `Witnesses` entry. Every node already saves the list of witnesses with its view, so leaders take spares from there, and the entry stays as it was. A swap is an ordinary change of one witness, which the model covers.
The directory knows nothing of it, and goes on ordering the usual trio, which takes effect once the silent witness answers.

A review found a price. A spare from another zone gives that zone two seats. If zone A is out for 4 s and zone B is then lost, the return of A used to be enough, and would now have needed a restore.
So such a spare is taken only while every voter answers. The price remains where only the witness of A is down, and a spare in each zone avoids it.

Spares also showed a stall. A leader kept one order at a time, and an order that waited for a dead witness kept it from finishing a move. Orders for witnesses now have a place of their own.

## Abandoning witnesses

Two witnesses choose x and are lost. A replica forgets x, and seals at the third, which had missed it. The model loses x in 12 steps. So with a sole witness, a leader musters every voter.

We also tried leaving a leader in office if it had been elected before the statement. The model loses an ack there too, so the statement deposes it.
With both rules and two terms, the model finds nothing beside an old disk (373,964 states), a revert (1,311,936) or a twin (1,681,047). A search with three terms had not ended after four minutes on a busy machine.

The muster can refuse for good. The search abandoned all but one witness in 982 hostile runs, and went on cutting links meanwhile. None gave a wrong answer, and 170 never committed again. In some of those no witness of the roster was left.
Others had two logs of which neither contains the other. Leaving out empty entries that no voter has committed might save some of those, and has not been modelled.

## How it was checked

`crates/testing/sim/tests/witnessed` drives bare `MultiRaft`s. Its search strikes just after a vote, an append or a mark, with old disks, twins, reverts and late messages. 15,000 seeds found nothing.

That says less than it seems to. With 3,000 seeds, its first version caught only 11 of the 24 planted bugs, and three of those in one seed each. The second seal and the ranks need five to ten steps in
one order. So each planted bug has a script that fails with it and passes without.

In a cluster without witnesses, the simulator's fingerprint for seeds 0 to 9 is the same just before the rule (70841857) and with it (67c81ced).

## What is left

- If two rivals of one rank have each marked one witness, and the third dies or restarts, either mark may have been chosen. The group waits.
