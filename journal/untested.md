# Suspected faults that have no test yet

Testers and reviewers (models) found these, by reading or with scripts of their own. None has been shown by a test that we keep. Each should get a test, and then an entry among the [open bugs](open-bugs/README.md).

## Stops and delays

| fault | more |
| --- | --- |
| A torn write whose one block of proof is damaged too counts as damage, so its replica is fetched again. | [entry](decisions/disk-stalls.md) |
| On a full disk, a start that needs a new file for its log stops. | [entry](decisions/breaking-the-log-and-rebuild.md) |
| Below a small reserve, a checkpoint that is due for its log or its horizon may write more pages than the disk has room for. | [entry](fixed-bugs/full-disk-filled-itself.md) |
| The scenario `old-ledger` fails on a starved machine, and so does the test of the archive's bill. | [entry](decisions/old-ledger-when-starved.md) |
| On too few cores, a backlog was still unanswered a minute after the load. A later run of `validator-crash` on crowded cores did not show it. | [entry](decisions/checking-every-promise.md#scenarios) |
| A call of the feed fails, and must be repeated, if a store dies in the middle of a segment that the other store has in another build's encoding. | [entry](fixed-bugs/stale-index-after-a-repair.md) |
| A store whose calls take over 2 s and that is many entries behind may get no records of webhooks. | `mirrors/working.rs` |
| After a failover, a process of the index that was idle meanwhile, or is started later, may use an old primary that still takes writes. | `sql/servers.rs` |
| An upload is due as if each spool had 24 MiB, so a small node spills beside a sound archive. | [entry](fixed-bugs/spools-fill-memory.md) |
| A relay cannot tell the ends of claims from new payments, and drops both after 500 ms on a congested link. The simulator's relays do tell them apart. | [entry](decisions/team-routing.md#next-steps) |
| The feed gives up on a peer after a second, just when a kept connection that has died in silence would be tried anew. | `mesh/src/caller.rs` |
| On the full ledger, spools that drained at full speed lowered goodput. They now yield to a busy lane, which is not measured. | [entry](decisions/where-the-time-goes.md#its-other-windows) |
| If every process is killed and both stores then hide one witness's copy of its marks, the shards of that trio wait. This once took four minutes. | [entry](decisions/where-the-time-goes.md#what-the-operations-showed) |
| Haste did not begin on one idle machine, so p99 at 5,000 a second was 18 ms and not 10. | [entry](decisions/haste.md) |
| `team-leaders` fails when its nine nodes share one core at 3,000 payments a second. `zone-at-peak` has too few teams for a grid. | [entry](decisions/losing-a-zone-of-teams.md) |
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

## Found by reading, or seen without a script, since 1.2.0

- On starved machines, a node refused a token that `credential issue` had just returned, as unknown. 1.2.0 does so too. Not traced.
- Nodes compare revocations by a count and a plain sum of client IDs. Those are 32 bits of a hash or a key, so two sets agree by chance at most once in 2^32, and only an admin can choose one.
- `restore plan --until` does not learn of early timestamps if their leader died within half a second, or restarted before any store could be written.
- A folder whose note in `exports/scrubs` is deleted counts as read back when its worker starts.
- `move-archive` does not check that the copy has `notes/`, `lockers/`, `losses/`, `tails/` or `went-back`. A salvage that ends during a long `found` is left out with no refusal.
