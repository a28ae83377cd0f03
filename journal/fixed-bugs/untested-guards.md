# Thirteen guards could be deleted without failing a test

Subject: Testing

- **Outcome:** Fixed.
- **Test:** see the table.
- **Cost:** None.

## How it showed

A reader deleted guards one at a time, and ran the unit tests, 300 seeds and every attack. Thirteen deletions went unnoticed. Some of those guards
are all that prevents a repeated mint or a false `expired`. None of them was wrong.

## The fix

| guard | what fails without it |
| --- | --- |
| `host/history.rs`: `replayed`, `overlapping`, and `pending_destroys` twice | The simulated disk, which refuses to free rows that a checkpoint on it needs. |
| `host/history.rs`: `.chain(incoming)` in `forget_expired` | `a_new_shard_frees_no_rows_that_a_snapshot_of_its_source_is_bringing` |
| `sealer.rs`: nothing is sealed beyond the leader's time | `nothing_is_sealed_beyond_the_leaders_own_time` |
| `sealer.rs`: two checks that a seal leaves no gap | `a_seal_that_leaves_a_gap_raises_no_horizon` |
| `snapshot.rs`: a piece's sender, and its index | `a_fetch_takes_only_the_pieces_that_it_asked_of_one_checkpoint` |
| `snapshot.rs`: `abandon_fetch_from` | the attack `restarted-sender` |
| `validator.rs`: the number of the task that asked the archive | `a_late_answer_from_the_archive_does_not_go_to_another_payment` |
| `history/mod.rs`: IDs with the same first eight bytes are sealed together | `a_part_to_seal_keeps_ids_with_the_same_first_eight_bytes_together` |

`tollgate-sim --hostile` adds wide payments, lies about pending parents, children of losers and payments below the horizon, amid many moves
and splits. CI runs 60 of its seeds.

## The last guard

The thirteenth is `.chain(incoming)` in `forget_expired`, which keeps the rows of a snapshot that is being fetched. The simulated disk's check covers
it, but no seed reaches it. It matters only if a fetched checkpoint overlaps a replica with a higher horizon. A script on bare Raft groups now brings that about.
A node that has lost its replica fetches a checkpoint from before a split, and installs the new shard's later snapshot first. Without the guard, the simulated disk stops the test with "the checkpoint of 00000000 needs freed rows".

## Review

An independent reviewer read the tests of snapshots, of the validator and of sealed parts, and the hostile episodes, but deleted no guard. `Fetch::awaits` is the old condition, and the attack `urgent-snapshot` has the same steps as before.
