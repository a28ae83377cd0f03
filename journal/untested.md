# Suspected faults that have no test yet

Testers and reviewers (models) found these, by reading or with scripts of their own. None has been shown by a test that we keep. Each should get a test, and then an entry among the [open bugs](open-bugs/README.md).

## Lost acks

| fault | more |
| --- | --- |
| A replica whose log was damaged counts as sound in a salvage without witnesses once it has a snapshot. If the leader's disk is lost before the later entries arrive, both holders have lost those acks, and the plan does not count the shard as `unproved`. | [entry](fixed-bugs/damaged-annex-leaves-no-trace.md#what-cannot-be-seen) |

## Security

| fault | more |
| --- | --- |
| A node that is paused with both its clocks gives a revoked token statuses and the operator's routes for the rest of its lease. Reverted voters of the directory give one the status. | [entry](decisions/lease-from-any-shard.md) |

## Stops and delays

| fault | more |
| --- | --- |
| While a majority includes replicas that copy a large ledger over narrow links, claims can last 27 s and statuses are refused, though annexes are on. | [entry](decisions/the-last-check.md#every-failure) |
| A torn write whose one block of proof is damaged too counts as damage, so its replica is fetched again. | [entry](decisions/disk-stalls.md) |
| On a full disk, a start that needs a new file for its log stops. | [entry](decisions/breaking-the-log-and-rebuild.md) |
| The scenario `old-ledger` fails on a starved machine, and so does the test of the archive's bill. | [entry](decisions/old-ledger-when-starved.md) |
| Coins of a shard that is over four minutes ahead get `too_early` elsewhere. | [entry](fixed-bugs/lead-spreads.md) |
| On too few cores, a backlog was still unanswered a minute after the load. A later run of `validator-crash` on crowded cores did not show it. | [entry](decisions/checking-every-promise.md#scenarios) |
| A call of the feed fails, and must be repeated, if a store dies in the middle of a segment that the other store has in another build's encoding. | [entry](fixed-bugs/stale-index-after-a-repair.md) |
| Twins of a node without replicas that are paused in turn, or cut off from each other, may end the later one or both. | [entry](fixed-bugs/woken-validator-ousts-its-replacement.md) |
| With `max_lifetime_s` below 300, an import waits until its five-minute expiry is that near. After two minutes it gives up with "the shard cannot be asked now". | `bulk/src/once.rs` |
| `move-archive` refuses if the ledger's ID in one note is damaged in both old stores. | [manual](../docs/runbook.md) |
| A store whose calls take 1 to 3 s may get no records of webhooks. | `mirrors/working.rs` |
| An upload is due as if each spool had 24 MiB, so a small node spills beside a sound archive. | [entry](fixed-bugs/spools-fill-memory.md) |
| Before a replica gives up its state, the entries that it has stored but not applied are not compared with its shard's. | [manual](../docs/replication.md#giving-up-a-state) |
| A relay cannot tell the ends of claims from new payments, and drops both after 500 ms on a congested link. The simulator's relays do tell them apart. | [entry](decisions/team-routing.md#next-steps) |
| A joined copy is told `overloaded` in place of a reason such as `parent_unseen`, and admission counts that as unserved. A stream with many such copies may pass for a flood. | `lane/src/copies.rs` |
| A locker's log takes values of any size, and a page does not count rival bids. Six racing appends of 3 MiB would make a page that no client reads. The index's records are far smaller. | `archive/src/locker_log.rs` |
| The feed gives up on a peer after a second, just when a kept connection that has died in silence would be tried anew. | `mesh/src/caller.rs` |
| Beside a node with a narrow link, on a starved machine, a payment can wait past 10 s. | [entry](decisions/ci-time.md#the-first-whole-run) |
| On the full ledger, spools that drained at full speed lowered goodput. They now yield to a busy lane, which is not measured. | [entry](decisions/where-the-time-goes.md#its-other-windows) |
| A disk that is too slow for spilling spools has clients wait 5 s, as a full one does. | [entry](fixed-bugs/slow-disk-called-full.md) |
| A restore of the full ledger takes far more than 30 minutes, and its workers can swamp the stores with reads. | [entry](decisions/where-the-time-goes.md#the-second-restore) |
| With a zone down, a team whose two nodes are both starved keeps its shards. | [entry](decisions/where-the-time-goes.md#on-noisier-hosts) |
| If every process is killed and both stores then hide one witness's copy of its marks, the shards of that trio wait. This once took four minutes. | [entry](decisions/where-the-time-goes.md#what-the-operations-showed) |
| Haste did not begin on one idle machine, so p99 at 5,000 a second was 18 ms and not 10. | [entry](decisions/haste.md) |
| An index that offers one part of a payout in successive answers gets it paid each time. A frozen payer's transfer seldom names the freeze. | [entry](decisions/breaking-freezes.md) |
| `team-leaders` fails when its nine nodes share one core at 3,000 payments a second. `zone-at-peak` has too few teams for a grid. | [entry](decisions/losing-a-zone-of-teams.md) |
| The attack `slow-leader` missed its limit in 42 of 200 seeds, none of them among the tests' eight. The limit leaves out the witnesses' marks. | [entry](decisions/one-leader-for-a-team.md#the-attack-slow-leader) |
| Where nodes share the leading, one that was only cut off takes clients while it catches up. | [entry](decisions/catching-up.md) |
| `statement.csv` and some of the wallet's refusals do not name their asset. | [entry](fixed-bugs/lists-that-forgot-their-asset.md) |
| A node with a hung disk passes both probes for 30 s. | [entry](decisions/disk-stalls.md) |
| Tills that share a wallet take about one invoice a second between them, so with a dozen, some must repeat the command. | [entry](fixed-bugs/wallet-stopped-by-an-outage.md) |
| While the archive is down, a wallet neither receives nor refunds a payment that is archived. | [entry](fixed-bugs/wallet-stopped-by-an-outage.md) |

## Tests that a second reader (a model) found weaker

| test | what would restore it |
| --- | --- |
| Ties of fates end unchecked, the test of power cuts takes any `InDoubt`, and a horizon beyond the directory's target is not checked. | Abandon and recover; bound the doubt by the damage's place; demand a stall first. |
| Wide sweeps, the quota, slow stores and an upgrade beside an absent node are tested without real processes. | Play their old scenes as tests that must pass. |
| The search of witnesses has a spare only in the third one's zone. | Choose its zone by the seed. |
| No test shows that a lagging horizon makes a checkpoint due while pages are in memory (88db6ce7). | Test that in `multiraft`. |
| The witness that tells a node of a removal is no longer restarted first. | Restart it without the archive. |
| No test fails if a follower on its way to the present reads the archive or jumps over a split, or if a slow clock stops the read-back of a sealed payment. | Test each in the archiver. |
| The follower's deletions have no bound on their listings, the secrets of 1.0.0 are not migrated in PostgreSQL, and no two indexes share a token amid failures. | Add each case again. |
| Most cluster tests keep their files in memory, which narrows the time between an append and its sync. | Delay their syncs. |
| The test of a narrow link runs alone, where its scene had up to three neighbours. | Trace its miss on a starved machine, and let it run among the others. |
| Three tests of floods went with their mechanism, and none now demands a flood's least share. | Demand it of credit. |
| `scale-out` judges balance by the cluster's own figure, and the test of an undecodable entry covers only the queue. | Compare teams from outside; play it on a whole leader. |
| A webhook's repeat of an earlier payment just after its token's revocation goes unseen. | End the race that repeats a new webhook's first payment. |
| Ten forgeries raise a client's charge 1.6 times, where the test used to demand over three. That follows from charging the true cost. | Nothing, unless a forger should pay a penalty too. |
| No test shows that one dead connection has all others to that address closed. | Count the dials in `mesh/tests/mesh/calls.rs`. |
