# A machine that was reverted with its memory hid the loss of its marks

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_machine_that_is_reverted_with_its_memory_does_not_hide_the_loss_of_its_marks` and `no_round_of_a_reverted_machine_passes_over_its_lost_marks`.
- **Cost:** Each write of marks first reads one small file. That makes a round longer by one request to each store, which we have not measured.

## The cause

A process that had run since before [the loss](restore-without-marks.md) trusted its memory to have all that it had written. It filled the folder again, and lowered its entry in the register.

## The fix

Before every write, in a round or not, a process reads its entry in the register (then `crates/server/archive/src/mark_files.rs`). An entry beyond its own sequence was made by a twin, or by this machine before it went back.
If the folder still has those marks, the process adds them to its own. If not, it writes nothing until it has [copied them from another store](copied-store-stops-every-node.md). If no store has them, it exits as a superseded process does, and a new start waits as usual. The tests show the refusal. None shows the exit.

The first proposal was to look only when the previous file is gone, and then to delete the new one. That is cheaper, but misses a folder that has lost only its newest files.

The register is the only witness. If it is lost or lowered too, as by a write that was under way in the snapshot, this is a case in which [everything goes back](../limits/everything-goes-back.md).

## Changed tests

The first test's two processes left their probes as the same node, so one could by chance replace the other's, which would fail the test before its assertion. They now use different names for that, as in the neighbouring tests.

## Review

An independent reviewer read the fix and the changed test, which is as strict, and saw both tests fail without the fix. A plain restart never exits like this, since it takes its sequence from the register first.
A second reviewer found that [a copy of another store](copied-store-stops-every-node.md) made sound nodes exit.
