# A second reading of the changed tests, and of two safety rules

Subject: Testing

A reader who wrote none of the changes (a model) compared 9b92fcfe with 9506ce4b. Nothing was run, so each hole below is argued and not shown.

## Tests

| Test | Verdict | Why, and what restores it |
| --- | --- | --- |
| `with_no_archive_and_no_disk_…` | **Weaker** | A full disk had to answer `ledger_full` at the first request. It may now be silent or say `overloaded` for 90 s. Ask once in that step. While the spool fills, a retry is fair, but within a client's 30 s. |
| `old-ledger`, and the load's `signs_again` | **Weaker in effect** | The stated 30 s stay, from the first planned time. But any expiry used to fail the run, so a stall of 6 to 30 s after one kill now passes. Fail if a payment is signed again, or record the eased limit as an exception. |
| `a_lost_store_is_given_up_…` | As strict, but for one setting | It demands the refusal, and then service within the old 90 s. It sets `archive_interval_s` to 0.2, where the old test had the default. Begin it with `TestCluster::start()`. |
| `a_store_that_hangs_leaves_a_start_unchecked_…`, `old_disks_are_noticed_although_…` | As strict | The faults and old checks stay, with the wait for every store. |
| `a_snapshot_is_not_made_of_two_checkpoints` | As strict | The script must reach the branch, and each step compares the replicas with one history. |
| Two tests in `moved_archive.rs`, one in `mishaps.rs`, one in `losses.rs` | As strict | They give a flag that is now needed. The refusal without it is tested. |
| `no_backup_takes_an_invoice_again` | As strict | The blind receipt was the bug, and another test demands its refusal. |
| Python's wrong clock | Stricter | The old assertions stay in a second test. |
| The header `owner,cents` | As strict | Accepting it was the bug. Other unknown headers must be refused. |
| `repeatable_transfer`, `repeatable_redeem` | Unchanged | They are the old constructors, so workloads and seeds stay. |
| The simulator's archive and tape, the rigs, the client's stub, `listed.rs`, moved tests | As strict | No check is lost. |
| The scene `lossy_node_keeps_leading` | **Removed** | The open bug names packet loss too, and no scene shows that now. Bring it back with the fix at the latest. |

## Patches of testers' scripts

| Patch | Verdict | Why, and what restores it |
| --- | --- | --- |
| `index6` | **Weaker** | The new condition also matches `idle in transaction` after a finished `INSERT`, which is the control's moment. Cut the link amid a statement, as `a_process_that_falls_silent_amid_a_write_loses_its_locks` does. Only that test shows the fix. |
| `witnesses7` | **Weaker** | Once both nodes raise the alarm, the cut heals at any moment, and not between two checks. Wait for that pause first, and go by the alarms only if the 40 s run out. |
| `suspects7` | As strict, with a gap | The shorter cut sets the scene. But the statuses after `--cancel` are only printed. Demand that some payment was acked, and that each reads `accepted`. |
| `reports12` | Another verdict, and a fair one | It also passes on an exit that names `pool_mode = session`. Such a pooler is refused, and not supported. |
| `K45a`, `K47`, `shop3`, `shop4a` | As strict | Faults and verdicts stay. The longer waits only replace starting over. |

## Safety rules

| Rule | Hole | Remedy |
| --- | --- | --- |
| Leaving | **An old disk votes.** `follow_proof` calls `leave` without `reaches`. A and B ack past the fence, and B starts from a backup. B and C say `NothingMore`, which outvotes A's `MayHavePayments`, and the ack is lost. A shard that the log lacks also counts as clean, and `reaches` is content with any one shard. | Count a node only for shards whose end its log reaches. Let any `MayHavePayments` withdraw the proof. |
| Leaving | **An empty mount point undoes it.** There `Ends` reads as absent, so the node comes back while its `NothingMore` stands, and advises starting the old release. That release passes the fence without stores. | Come back only if every store shows this ledger's manifest. |
| Leaving | **The voters are those of the proof.** Past the fence, C can be replaced by D, and A and D can ack. The move's entries are small, so B and C say `NothingMore`. D's note is not even read unless it votes elsewhere. | Treat an entry of a move as a payment, and read every node's note. |
| Election | **A split in doubt takes away a vote.** B has the split's entry, but no stored replica of the new shard, on which A and C ack. B's whole log then ends with the lower range, and its new shard has no `replica`. With A and B salvaged, the ack stays `unproved`, though the manual says that most disks lose none. | Let the source's replica vote for a new shard that the disk has never stored. |
| Election | None was found in the order of logs, in joint memberships, or between twins. | |

## What came of it

`old-ledger` is [as it was](old-ledger-when-starved.md). The test of a full disk asks once, and the test of a lost store has the default settings. The upgrade's three holes are closed. The hole in the election of salvaged disks is [listed](../untested.md).

Another reader (a model) went on to 3104cdc5. It found the later changes as strict, but `with_no_archive_and_no_disk_…` still weaker than at 9b92fcfe: its payments may be asked for again for 30 s, and its alarm may take a while to say "missing".
