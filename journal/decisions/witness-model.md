# Checking witnesses: four models, and the simulator

Subject: Witnesses

- **Decision:** Each question about witnesses has a small exhaustive model in `crates/testing/witness-model`. The simulator runs the real code with witnesses, and lets any number of replicas forget in any way.
- **Status:** In use.
- **Key figure:** The models corrected five rules before they were built. The simulator then found a double spend that the last release had too, and three stalls.
- **What lost:** One model of everything. Three terms and one old disk already take 30 million states.

## The problem

The design came with a model of quorums and one of a shard. Ranks, splits, moves, snapshots, changes of trio, retirement and asking the partners at a start were only argued, or modelled one at a time.

## The models

| model | what is in it | widest search that passes |
| --- | --- | --- |
| `numbers` | Witnesses alone. Leaders hold any log, and use any reply however late. | A twin and a change of roster: 26 million states |
| `ranks` | Terms and ranks, for any count of marks and leaders, given that quorums meet. | Four terms and two rosters: 137,000 |
| `group` | Three replicas and a newcomer, with elections, fences, snapshots, a move and two trios. From every state the group must be able to commit again. | Three terms, with an old disk on a replica and on a witness: 27 million |
| `family` | A split, two trios, a witness's twin or a loser's mark, and a restore that retires them. | Both shards change their rosters: 4.4 million |

`cargo test --release -p tollgate-witness-model` takes about 40 s of CPU, and shows a counterexample for each rule that is left out. With `-- --ignored` it takes 20 minutes of CPU. Both were timed on a busy machine.
Some counterexamples lie ten million states deep, so the quick tests begin those searches after a few given steps.

Adding terms to `numbers` would have given each witness 18 marks for each number. But a mark depends only on lower numbers and its own. So `ranks` takes the numbers in order, keeps the set of marks that anybody could send, and forgets the number itself.

## What the models found

| the rule as designed | what goes wrong | the rule now |
| --- | --- | --- |
| A sealed leader takes its rank into the next roster. | A replica hears that the new roster is committed, wins a lower term with a forgetful voter, and acks there. The first leader outranks that ack, and a coin is spent twice. | Each roster is sealed anew, and a commit index brings its term. |
| Votes carry no commit index. | A commits the start of a move. B is elected without knowing so, appends only to the newcomer and dies. A needs the newcomer, which takes itself for a learner. One crash stalls the shard. | Replicas without a leader tell each other of commits. |
| Fences heed only the highest rank. | A replica lacks marks of ranks 2, 1 and 1. It ignores the last two, and so finds a quorum that is clear. | Only a mark that it contains, or takes as its fence, outranks others. |
| Partners tell a starting replica their last committed entry. | A follower holds an acked entry without knowing so. One old disk and a reverted witness overwrite it. | They tell their last entry, or their fence. That binds only while they go on answering. |
| A restore retires witnesses until the marks' ranges cover all IDs. | A new shard may have no mark, so that never ends. | Such a range is empty once every witness is retired. |

Our first cure for the first row was only to reset the rank. The search then showed a late append that overwrites the ack, which the term prevents.
We also expected two rules to be needed that are not. A mark need not stop at a change of members, since joint majorities suffice. And a restore may use any of a group's ranges, if it follows every group that has a mark.

## What is still only argued

- The product confirms a commit that it hears of by reading the witnesses. `group` compares hashes there instead.
- `ranks` seals each roster anew, and `group` has the term that comes with a commit. No model has both, as the product does.
- `ranks` and `numbers` are joined by argument. In `group`, three terms with a forgetful witness are searched in full only with no payment, and otherwise after five given steps.
- A spare is a change of one witness. With a payment and a replica on an old disk, that holds in 27 million states. With a witness on an old disk too, the search ran out of memory at 20 GB.
- Five witnesses, the copies in the archive, and the rule that only a minority may be on other disks. The simulator has all three.
- A split has no elections in it, and `group` has one change of trio. An election is one step, and progress means that one fair schedule succeeds. That is how the models missed `half-known-trio`, below.

## The simulator

A simulated witness runs the real `Witness` behind a disk that syncs in groups. It crashes, pauses, is cut off, loses its disk, gets a twin or dies, and the operator adds, replaces and removes witnesses. Nobody vouches.

| runs | who may forget | what is demanded |
| --- | --- | --- |
| four in seven | A minority of each group's replicas, and one witness, though not with its memory | Right answers, and full recovery |
| two in seven | Any number of replicas, and that witness | The same, unless no voter's disk has a marked entry. Then a replica must report that. |
| one in seven | No replica, but any number of witnesses, with their memory too | Right answers, and full recovery |

A tie between rival marks also excuses a run, if the third witness cannot decide it. About one run in ten is excused from recovery. In every run, an entry must be on a majority before it is marked, and marked before it is applied.

A lane cannot be copied, but it is deterministic. So to revert or clone a node with its memory, the simulator plays its recorded inputs again. Messages that were on a link at that moment are lost, as their connections would be.

| found | cause | test |
| --- | --- | --- |
| A double spend, and wrong answers | [A reverted validator](../fixed-bugs/reverted-validator.md) | `reverted-validator`, `reverted-command` |
| A shard waited for good, with its holder in reach | Two replicas knew one witness of the new trio, and so had no fence. Their vain elections then fenced the holder. A reading now also asks the witnesses that a mark names. | `half-known-trio` |
| A split was never closed | The source's leader had learned of the new shard's commits only by rejoining. | `unclosed-split` |
| Both twins exited | The design's one order of starts had not been built. | `twin-in-new-shard` |

On 1978bec4, seeds 3000..4500 gave no wrong answer and no needless wait, in 35,000 faults and 362,000 payments. 163 runs had lost an entry or a majority, and were excused from recovery.

Three of the new checks were themselves wrong at first.

| seed | what the check demanded | now |
| --- | --- | --- |
| 1742 | Recovery when only a learner holds the marked entry | A voter must hold it. |
| 2033 | That chosen marks have rising numbers, although two witnesses were reverted | Marks are followed by their entries. |
| 4231 | A report of the lacked entry, when damage had taken the state of every replica | It is enough that all report no state. |

## The faults that the review of the design found

Each is an attack, which `tollgate-sim --attack NAME` runs. `tests/witnessed` has finer scripts on bare groups, and those catch every planted bug of the rules.

| fault | attack | a planted bug that it catches |
| --- | --- | --- |
| A commit is believed by its position | `twice-elected` | `commit-on-hearsay`, but not `commit-by-vote`, since the fence stops the campaign |
| A new shard has two trios | `split-and-new-trio` | None is known |
| A seal ties with a lower term's mark | `tied-seal` | `no-ranks`, though another check fires before the tie |
| A replica cannot read its witnesses | `gone-trio`, `half-known-trio` | None is known, but the second failed before its fix |
| Only a removed replica knows of its removal | `removed-alone` | None is known |
| A reverted witness and an old disk, with a holder in reach | `holder-in-reach` | `start-unasked` |

The finer scripts catch a planted bug for each of the faults that have none above, and for the review's other faults about witnesses.

| fault | planted bug |
| --- | --- |
| A new shard has two trios | `inherit-last-roster`. Neither the attack nor the first script caught it, since their laggards applied the split before the later roster arrived. A new script delivers both in one turn. |
| A true `abandon` spends a coin twice | `seal-unmustered`, `lead-through-abandon` |
| A mark cannot know its last serial | `bound-applied-only` |
| Retirement misses a quorum | `omit-successor`. The restore's own part is outside the simulator, and `family` leaves out each of its rules. |
| A rebuild deletes the winner | `rebuild-unmarked` |
| A replica cannot read its witnesses | `ask-old-roster-only` |
| Only a removed replica knows of its removal | `ignore-told-commit` |
| A replica is set aside for contradicting a witness | `set-aside-fenced` |
| A revoked token goes on paying | `split-forgets-revoked`, which a test of the ledger catches |

## The 20 bugs that witnesses were to remove

| bug | attack on a cluster with witnesses |
| --- | --- |
| outage-forgotten | `forgotten-in-outage` |
| reverted-into-an-outage | `reverted-into-outage` |
| restart-beside-a-reverted-machine | `restart-beside-reverted` |
| current-with-a-stopped-clock | `stopped-clock`. The log still has the line, but no vouch rests on it. |
| vouch-outlives-its-loss | `lost-twice` |
| vouched-clone-forks-the-directory | `forked-directory` |
| answers-wait-for-the-archive | `slow-leader`, `lost-offers`, `rings`, `rivals`, `crowded-*` and `slow-log`, beside any archive. **One attack [still misses its limit](../open-bugs/rivals-amid-handovers.md)** in a tenth of its seeds. |
| applied-split-stops-the-replay | `forgotten-split` |
| both-twins-exit-after-a-cut | `twin-in-new-shard` |
| claims-on-a-slow-archive | `dead-validator`, and the test `with_witnesses_claims_end_when_a_node_dies_beside_a_very_slow_archive`. **Only partly removed:** see below. |
| empty-disk-and-restart | `empty-disk-and-restart` |
| objections-in-turn | `reboots-in-outage`. The simulator has no objections, so this shows only that a start needs no store. |
| one-reboot-in-an-outage | `reboots-in-outage` |
| overwritten-in-an-outage, overwritten-with-a-store-down | `overwritten-in-outage` |
| reboot-with-a-store-down | `power-cut-without-store`. It assumes that one store is enough for a witness. |
| restart-does-not-end-a-fork | `revived-members` |
| restarts-together-in-an-outage | `restarts-in-outage` |
| unreleased-fork-needs-an-operator | `unmarked-fork` |
| voter-and-store-down | `zone-and-archive` |

Three tests of claims-on-a-slow-archive have slow machines too, and witnesses do not cure those. They belong with [claims on slow machines](../open-bugs/claims-on-slow-machines.md). With witnesses, in 20 seeds each:

| case | longest claim | runs over 10 s |
| --- | --- | --- |
| The archive takes seconds | 3.1 s | 0 |
| One follower stands still for up to 1.5 s | 11.0 s | 1 |
| Every node stands still for up to 0.8 s | 11.8 s | 2 |
| Every sync takes 700 ms | 19.6 s | 3 |

## In detail: the parts of a mark

| part of a [mark](../../crates/core/witness-rules/src/mark.rs) | meaning |
| --- | --- |
| Number | The roster, and a count within it. |
| Entry | A **position**, which is a term and an index, and the hash of the log up to there. |
| Leader | The sender's term, and its log's hash at that term's first entry. |
| Rank | The sender's term once its first seal is chosen. Until then, the highest rank that it has read in the roster. |
| Successor, range and bounds | For a restore: the next roster if the entry begins one, the group's range, and upper bounds on serial, time and expiry that count unapplied entries. |

## In detail: the leader's rules

A leader has one number under way at a time, though [marks may overlap](overlapping-marks.md) under it. At the end of each turn, a lane sends its groups' marks to each witness in one request. The rules are in [`marker.rs`](../../crates/core/multiraft/src/witnessing/marker.rs).

1. A witness's mark **counts** if it is the leader's own or of a lower term, and if the leader's log contains it or the leader has read a higher rank.
   A leader steps down if other marks keep it from a quorum.
2. The leader adopts the number and the rank of a mark that counts. Its own marks cover all that has counted in the highest rank.
3. It goes on to the next number only once a quorum's marks count under the present one.
4. A mark is **chosen** when a quorum returns exactly it.
5. In each roster, a leader's first two chosen marks are **seals**, which add nothing. The first shuts out lower terms. The second buries any mark that they left on a minority.
   Until then it sends no entries.
6. Each later mark adds what a majority has synced, and commits it.
7. A mark stops at an entry that changes the roster, the members or the range, until that entry is applied.

Two quorums share a witness that has forgotten nothing, and it takes one mark for each number. So a leader that lacks a committed entry cannot seal, whatever the replicas have forgotten.
In the example, C wins its election, meets A's mark and steps down. If C seals before A's mark arrives, it is A that steps down, and the payment was never acknowledged.

**A read** that needs the leader waits for a majority of the voters to confirm it, and for a mark to be chosen again. Both begin after the read arrives, and neither needs a sync.

## In detail: which witnesses a replica reads

A replica that reaches no quorum of witnesses does not campaign, but votes and follows as in Raft. So does one that waits for a snapshot. Replicas also read the witnesses of an uncommitted
`Witnesses` entry, since a crash can lose a commit index after the old ones are gone. And they read any that a partner or a mark names, since their own logs may have missed a change.

## In detail: incarnations that no roster names

An incarnation that is not named counts only if it has read its copies in the archive, and if the leader had heard of it before it asked. Otherwise witnesses that forget one after another could add up to a quorum.

## In detail: starting and electing

1. **It shuts out the earlier start.** Every message between replicas names the incarnations of both nodes, which they learn by a fresh challenge. A leader forgets what an earlier start acknowledged.
2. **It [asks the other voters](../../crates/core/multiraft/src/witnessing/startup.rs),** and waits up to a second for them. It casts no vote in their highest term. Until it has caught up, it helps to elect no log
   that is behind that of a voter who still answers. So a holder that is in reach protects an entry even if a witness has forgotten it too.
3. **It [reads the witnesses](../../crates/core/multiraft/src/witnessing/fence.rs),** as any replica does while it has no leader. If it could not seal, the lowest mark that would let it is its **fence**.
   It then does not campaign, and compares candidates with the fence *instead of* its own log, which may be of a history that has lost.
4. **It has caught up** once it has applied all that the first leader it heard had. It then logs `this replica is current`, and only then answers from its own state.

## In detail: changing the roster

A `Witnesses` entry in the group's log begins the next roster. When the directory orders other witnesses, the group logs them once each has answered.
A group seats a [spare](../../crates/core/multiraft/src/witnessing/seating.rs) by itself, and one from another zone only while every voter answers. The directory orders the silent witness back once it answers.
