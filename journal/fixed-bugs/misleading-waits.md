# Two alarms misled about a wait

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `witnesses_are_not_blamed_for_a_follower_that_is_cut_from_leaders_which_commit` and `the_time_to_catch_up_includes_the_doubt_of_a_long_gap`, in the directory's tests.
- **Cost:** None.

An independent tester of recent fixes (a model) saw `awaiting_witnesses` in every run with a cut link, while payments went on. A follower that hears no leader reads the witnesses, and finds marks that it lacks. It cannot tell whether its partners go on committing, but the directory can. That now leaves the alarm out if the replica has no leader, and every group of its node has one with a chosen mark. The node's own alarms and its metric still show the replica, and the advice now names the links.

A reader (a model) found that `ledger_time_wrong` promised too early an end. It left out the time for which a leader that has just started [doubts a long gap](../open-bugs/all-clocks-ahead.md), which is up to ten minutes. The alarm and the leader now use one function for that, and the estimate is an upper bound.
