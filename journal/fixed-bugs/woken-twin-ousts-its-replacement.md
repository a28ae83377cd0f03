# A node that had hung ousted its replacement

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_process_that_has_hung_while_its_replicas_were_rebuilt_does_not_oust_its_stand_in`, `neither_of_two_processes_of_one_node_is_left_deaf` and `a_superseded_process_that_is_restarted_does_not_oust_its_successor`.
- **Cost:** After a start on an old disk, a lane that has no replica may take 2 s longer to join a group. A process on a disk that is two starts old exits needlessly if it is cut off, and its replicas are rebuilt, before it has met all of its groups.

## How it showed

An independent tester of the witnesses (a model) paused a node until its replicas were rebuilt elsewhere, and let a replacement get replicas again. The first process woke and took them all. The replacement stayed ready, and refused everything.

## The cause

Starts are ordered for each replica. No replica was left that had seen both, so the woken process passed for a new start on an old disk. And peers write only to the newest link, so the replacement heard nothing more.

## The fix

- A process exits if its groups have replaced its replicas in its absence, none is left that vouches for it, and an unknown start has held newer ones.
- A link that stays busy for 5 s although another is preferred is closed. Its process dials again, so twins always come to hear of each other.
- A superseded process leaves a note, and does not start again while the other answers. Under a supervisor that restarts every exit, the two took turns.
  At first it called only its own address. A second tester (a model) moved the successor, so it now also asks other nodes where that is, which delays such a start by 5 s. The test is `nor_does_it_oust_a_successor_at_another_address`.

We rejected having each peer order the starts as it first saw them: a peer that has restarted sees another order, and both would exit.
