# `witness remove` failed at a node of 1.0.0, although it had removed the witness

Subject: Upgrades

- **Outcome:** Fixed.
- **Test:** `the_wait_for_a_removal_ends_at_a_node_of_the_first_release`.
- **Cost:** None.

An independent tester of the operator's tools (a model) ran the new command during a rolling upgrade. It ended with "there is no such route", at every repeat.

The command now waits until every process refuses the certificate, and asks for that by a route that 1.0.0 lacks. Such a node shows that the cluster is in format 25, where a new node does not wait either. So that answer ends the wait.
