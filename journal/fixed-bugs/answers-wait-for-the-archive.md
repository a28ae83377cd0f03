# Every answer waits for the archive, and nine attacks miss their limits beside a slow one

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). Answers wait for the second fastest witness instead.
- **Test:** On real processes, `a_shard_that_lacks_a_voter_goes_on_while_every_store_is_down`. In [the simulator](../decisions/successors-in-the-simulator.md): `every_attack_is_withstood`, whose seeds draw archives of any speed.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `answers_keep_their_limits_beside_any_archive`, which is expected to fail. It runs the attacks `slow-leader`, `lost-offers`, `rings`, `rivals` and `rivals-amid-handovers` as they were, and four of the five that the review names.
  `claims_end_and_rivals_find_a_winner_beside_any_archive_while_every_voter_is_up` passes.
- **Cost:** This is the cost of [marks first](../fixed-bugs/shortcut-forgotten.md).
- **What was open:** Each step of a payment, and each read, waits for one or two rounds in the archive. So beside an archive whose rounds take some hundred milliseconds, a payment can take a second and a contested one several. No answer is wrong.

## How it showed

Those attacks demand an answer within a few hops and syncs, or within 150 ms to 1.5 s. Their seeds draw archives whose rounds take up to two seconds, which a shard with every voter did not wait for.
`slow-leader` now saw 92 ms where it allows 26 ms, and `rivals` 3.1 s where it allows 800 ms.

## Why both cannot be had

An answer that comes sooner than a write to the archive has no mark, and is lost if the voters go back at that moment. A lower bound on a round would keep the looser limits, but an ordinary object store would then always count as out.
We keep the fix, since the old bug was a double spend.

## Changed tests

The five attacks run with rounds that take no time, and keep their limits, loads and seeds. Their old forms are the test above.

## Review

An independent reviewer found that five more attacks had been given quick rounds, and that their old forms ran nowhere. The test now runs those too. It also stopped at the first complaint, so a late answer could hide a wrong one.
Each of the ten now runs all of its usual eight seeds. After a listed complaint the run goes on to the closing checks and audits, and any other failure fails the test.

| attack | seeds that complain | of what |
| --- | --- | --- |
| `crowded-crash`, `crowded-step-down`, `crowded-split` | about 1 in 5 | The payments are not in place after 150 ms, or a rival has to ask again. Or a link of a chain overtakes its parent, for which a validator waits only 100 ms. The shard then parks it. |
| `slow-log` | 19 of 300 | The payment is not at its step in time. |
| `twin-as-new-member` | 14 of 400 | The script's payment times out. Seeds 45 and 426 do so with quick rounds too. In both, the planner has undone the second move by then, so the script's one link is no majority. |

In 300 or more seeds of each of the ten, no check of safety failed. The reviewer saw no way to make the old forms pass, since their seeds draw rounds that are longer than the time which the scripts allow.

## `twin-as-new-member` raced the planner

That attack's timeouts were a fault of its script, and not of slow rounds. The script moves a replica away and back with orders of its own, which on real nodes only the planner gives. The planner sets its goals every 2 s, from where
the replicas then are. If it did so while the replica was away, it undid the move back. The script then cut every link but one to a node that was no longer a voter, and the shard rightly accepted nothing.

The script now repeats the move back until the replica has stayed for 2 s. A run in which it stays the first time has the same steps as before, and the checks are unchanged. The attack needs no quick rounds any more, so it runs beside any archive,
as it first did, and has left the test that is expected to fail. The old script timed out on 5 of the seeds 0 to 1,999, even with quick rounds. The new one passes the seeds 0 to 2,999.
Each catches the planted bug `skip-for-any-start` on 137 of the seeds 0 to 199.

An independent reviewer judged the new script as strict as the old. The repeated move only prepares the attack: the payment, the waking of the hung process and every check come after it, and are unchanged. If the replica never stays, the script still fails.
Each move back makes a new member, which is what the attack needs, and the seeds now include slow archives. The reviewer ran the seeds 40 to 49, 426 and 3,000 to 3,099, but not the planted bug.
The set-up that two scripts in `old_starts/old_tails.rs` now share has the same steps as each had before.
