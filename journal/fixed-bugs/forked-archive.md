# A node on a fork of the archive called acked payments expired

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_node_on_a_fork_of_the_archive_calls_no_accepted_payment_expired`, and `a_store_answers_nothing_before_it_is_confirmed_or_after_another_is_mounted_in_its_place`.
- **Cost:** A node that restarts while most of the panel is down cannot use the archive until the panel is back. Each call to a directory takes one more `stat`, and every node asks the panel every 10 s.
  The question now names a store (wire version 19).

## How it showed

A backup of a cluster and its archive was started once, as a drill. One real node later mounted the drill's archive. With its own alarm standing, it called 20 of 20 acked payments `expired`.

## The cause

A node trusted a location for good once it had passed the check that it is shared. A later failure only raised an alarm.

## The fix

A store is used only while it is confirmed: a majority of the panel has seen this start's probe in it, and a directory still holds that file after each call. A node that has been outvoted,
or not yet checked, neither writes, witnesses nor answers from that store, but still reads from another. The panel now takes its five nodes from each zone in turn, so that it survives the loss of a zone.

## Review

An independent reviewer found that [a fork of one store at most or all nodes](fork-of-one-store.md) was believed, and that [one zone could hold half of the panel](uneven-panel.md). Both are fixed.
They read the code for a cycle after a power cut, and found none: marks are read from a store that is not confirmed yet,
and the panel answers as soon as its stores are open, with no need for a leader.
With the panel's checks taken out, the test on real nodes failed with `expired`.
