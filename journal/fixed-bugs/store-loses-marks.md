# A store that lost a dead node's marks did not get them back

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_store_that_has_lost_the_marks_of_a_dead_node_does_not_answer_without_them`, `each_store_in_turn_loses_the_marks_of_a_dead_node_and_gets_them_back` and
  `a_start_on_an_old_disk_gives_a_store_the_marks_that_it_has_lost_and_not_just_its_own` in the archive's tests; `a_new_node_does_not_believe_a_replaced_store_before_the_others_do` on real nodes.
- **Cost:** Until a store has a member's marks again, rounds need another store. The nodes of the first shard read every node's marks in each comparison, at its usual pace. A node that checks a probe makes one more call, and has one more answer (wire version 21).

## How it showed

An independent reviewer found two cases by reading [the fix for replaced stores](marks-not-copied.md). Nothing restored the marks of a node that was down, if one store lost them. And a node with an empty data directory believed a replaced store
before it had been given its marks. The independent checker took the first to 1,117 coins spent twice, with old disks and the other store down.

## The cause

A store without a node's marks answered as if there were none. Only a node itself wrote its marks, and only a node that had used the earlier store could tell that one had been replaced.

## The fix

- A store that [has lost a node's marks](../retired/replication-without-witnesses.md#missing-marks) no longer answers for that node. A store that starts empty has no register, so the same goes for it, whoever reads it.
- The regular comparison copies marks and the register, as vetting does. It also replaces a damaged file.
- A node that restarts gives such a store the marks that another has, and never only those of its own disk.
- A replaced store may be an old copy, whose marks look whole. So a node of the panel says when a store is new to it, and a node that has used none then vets it as the others do.
  Before, a rejoin also believed such a store alone.

## Review

An independent reviewer read the copying of marks and of the register beside running writers and a store that returns. It [registered a node without giving it a file](comparison-loses-empty-marks.md), which is fixed.
The test that was expected to fail lost only its marker.
