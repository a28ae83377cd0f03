# With five replicas, two nodes with lossy links kept leading

Subject: Overload and slow machines

- **Outcome:** Fixed.
- **Test:** `among_five_voters_one_good_link_is_too_few` and `a_fault_is_shared_only_if_no_sound_majority_is_left`, in the mesh. They test the new rule, so only the tester's script was seen to fail first.
- **Cost:** None. With three replicas the rule is the same as before.

An independent tester of the core (a model) dropped 27% of the packets on one zone's uplink, or on all links of two nodes. Three sound replicas were left, but payments waited for up to 36 s for as long as the fault lasted.

[The rule for bad links](node-with-a-bad-link-keeps-leading.md) was written for three replicas. A node blamed itself only if it had no good link at all, and the one to its neighbour in the zone was good. And any partner's complaint excused it, so two lossy nodes excused each other.

Both halves now count majorities. A node complains if its good links give it a majority in none of its groups, [not counting voters that are down](lossy-leader-beside-a-dead-zone.md). It is excused only if some group has no majority that does not complain.

In one run of each of the tester's two scenes, the longest wait was 6.1 and 7.2 s, and after the first 15 s it was 0.1 s.

`a_node_finds_its_link_bad_while_that_is_full` now names its partners as a group, and asserts what it did before.
