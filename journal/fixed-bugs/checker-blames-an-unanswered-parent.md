# The scenarios' checker blamed a parent whose answer a destroyed cluster still owed

Subject: Testing

- **Found by:** An independent tester (a model), in `assets` with seed 17078, on a saturated machine.
- **Outcome:** Fixed. The fault was the checker's: the archive had the parent 1.7 s before the child.
- **Test:** `a_parent_that_a_destroyed_cluster_never_answered_is_judged_by_the_archive`.
- **Cost:** Each scenario that destroys its cluster reads the old archive once more.

A child was acked while its parent's answer was outstanding, and then the cluster was destroyed. `learn_spends` knew only answers, and said that the "parent was not accepted". Other scenarios ask again in their closing checks, but here nobody was left to ask.

The harness now records the old archive, up to the time to which it is complete. A parent's timestamp is below its child's, so if that part has the child, it must have the parent. A parent that was rejected or had expired is still a violation.
If the child is beyond that time, nothing can tell, and the parent is excused. We did not ask for the whole archive, since each shard's stream ends at another time, and a child can be in it without its parent.

The run of seed 17078 depended on the machine's load, and we have not repeated it.
