# Nodes exited when a lost store was replaced by a copy of the other

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `no_node_exits_when_a_lost_store_is_replaced_by_a_copy_of_the_other` on real nodes, `a_reverted_machine_writes_to_a_store_that_has_lost_its_marks_only_what_another_has_kept` and `a_machine_that_has_found_its_marks_lost_passes_no_round_for_a_read_either`.
- **Cost:** A node's rounds fail until its next regular write of marks, which is within a second, or for as long as no other store answers. They open no shortcut meanwhile.

## How it showed

An independent reviewer read it in [the check for a reverted machine](reverted-machine-refills-its-marks.md), before that was released. In the first test, two of three nodes exited with status 3, after which systemd leaves a node stopped.

## The cause

An operator who [replaces a store](../../docs/deployment.md#the-archive) may copy all of `epochs` from the other. Files of marks last for about two seconds, so the copy may have a register and lack the files that it counts.
Each store numbers those files by itself, and the one that stayed up has got further. So each node found that a store had lost marks beyond any that it had written there, and took its machine to have been reverted.

## The fix

The node still writes nothing of its own to such a store, and its rounds fail. But it now looks in the other stores (then `crates/server/archive/src/mirrors/marks.rs`), as a new start would. If one that is believed has lost none of its marks, it copies them
and goes on. It exits only if all of those have answered and none has them. Readers and the comparison of the stores already let one store answer for another in this way.

The other store may have been down while the lost marks were written. That is [a mark in one store](../limits/mark-in-one-store.md) on a reverted machine, which remains open.

## Review

An independent reviewer agrees that the copy trusts no store that a new start would not, and found one gap. Only rounds with a new mark failed, since no other reads the register. A reverted machine used to exit within a second.
Now, with the other store down, it went on passing rounds for reads on the older marks that the first store still had. The third test showed that in the archive's crate; we did not take it as far as a wrong answer.
Once a write has found such a loss, every round now looks at it again, and fails until the marks are back.

By reading, one race is wider than it was. If the other store has lost the node's entry in the register as well as its marks, the reverted process may fill that store first, and then copy its own old marks from there.
Before, it had to exit before that write. A store without its entry [is no witness](reverted-machine-refills-its-marks.md), and nothing here changes that.

A second reviewer read `recheck_known_loss`, ran nothing, and found no fault. Its flag changes only under the writer's lock and stays set if the store fails, and the lock is released before the round writes.
The regular write still copies the marks back or ends the process. Until some write has found the loss, which usually takes under a second, rounds for reads pass as they did before.
