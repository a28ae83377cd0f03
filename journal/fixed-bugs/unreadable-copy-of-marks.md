# A witness waited for a copy of its marks that the stores hid, or could not read

Subject: Witnesses

- **Found by:** an independent tester of the operator's tools (a model), and a run of the full ledger.
- **Outcome:** Fixed, from format 28 on. A store that fails both files of a copy still counts as down.
- **Test:** `a_copy_that_cannot_be_read_is_written_again`, `an_old_disk_gets_its_marks_although_either_file_is_hidden_or_unreadable_in_every_store`, `files_of_marks_that_a_power_cut_has_spoilt_hold_up_no_payment`, and the model `copies`.
- **Cost:** A witness makes a second write and a further read each second in each store. That about doubles its bill for requests.

## How it showed

The tester had one store answer 503 for one `.marks` file, which is how a store with checksums shows rot. After a power cut no payment was accepted, until `give-up-store`.

On 126 machines, [36 shards waited four minutes](../decisions/where-the-time-goes.md#what-the-operations-showed) after every process was killed, since both stores said that one witness's copy did not exist.
We guess that it was killed while replacing both, and that MinIO hid them until it had healed them. **We have not shown that.** One MinIO process with twelve drives kept the old object or the new one through 1,775 interrupted writes. It would not form a cluster of several processes on our one machine.

## The cause

Each store had one file, which the witness replaced every second, in all stores at the same moment. A start must not go on without it, since it may be the only sign of an old disk. For the same reason, a file that could not be read was never replaced.

## The fix

A copy has two files. A round writes both in turn, begins with one that is not sound, and ends at the first failure. So a kill spoils one at most, and either has all that the last whole round wrote. A start needs one sound file, or must find both absent, as it did one.

The model has no harm in 7,358 states, and a counterexample for each of five rules that is left out. It leaves out a write that takes effect after the witness has given it up and finished another.

An earlier build would leave a second file behind, and a later start could believe that. So there is none until format 28 is required. A disk that was made after the raise is never told of it, so a witness also takes any other's second file as proof.

## What lost

| option | why |
| --- | --- |
| Write the two files by turns, one each second | It costs no more writes. But in the model, a start that cannot read the newer file then misses a mark that was copied. |
| Write to one store at a time | A store that hangs would hold up the other's copy, and one store would gain nothing. |
| A new name for each write | Each start, of any process, would list a folder that only deletions keep short. |

## Changed tests

Those that lose, damage or block a store's copy now do so to both files, and wait for both to be written. `a_store_that_fails_for_one_copy_of_marks_can_be_given_up` is one of them.
