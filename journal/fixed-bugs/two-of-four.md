# In a group of four, one old disk could give a term two leaders

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `two_of_four_do_not_cover_for_a_silent_voter`.
- **Cost:** A shard of five replicas that has dropped one waits for every other voter when a replica restarts, as it used to.

## How it showed

An independent reviewer found it by reading [the rule for five replicas](restart-stall-of-five.md), which had brought it in. No release had it. In the test, two replicas apply different entries at the same term and index, and neither notices.

## The cause

A replica could rejoin without a silent voter if every majority had another member that had answered. Of four voters, two were enough. But a change of membership takes effect at each replica only when it is applied.
A, B, C, D and E drop E. Before B, D and E know that this is committed, they elect B as three of five. B then comes back on an old disk, and rejoins with A and C, which have never heard of its term. They elect a second leader in that term.
A group that has grown from three voters to four has the same gap.

## The fix

The voters that cover for a silent one must be a majority themselves. A majority meets every majority of the membership before, since that differs by one voter or is joint. Nothing changes for an odd number of voters.

## Review

A second independent reviewer reasoned through groups that grow from three to five, shrink to four and grow again, joint memberships, learners, a rejoiner with a stale membership, splits and dropped replicas. They found no further hole.
The argument needs two other rules: a leader proposes nothing while a change is pending, and a rejoin is fenced at the last change. So every payment that an earlier membership committed lies below the fence.

Two settled voters of four still let a replica skip the marks. They tried two old disks just after a drop, in `two_old_disks_of_four_lose_nothing_that_the_dropped_voter_helped_to_commit` and
`two_old_disks_of_four_that_forget_an_election_leave_one_history`, and nothing was lost. The first fails without the fence at the last change. No model has both this rule and changes of membership.
