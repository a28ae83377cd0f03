# Look-ups blamed a sound archive

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_node_that_is_cut_from_a_leader_reads_its_payments_back` and `slow_stores_delay_an_old_status_and_do_not_refuse_it`.
- **Cost:** A read-back beside a silent leader takes half a second more. Stores that were slow and then hang are given up after as much as 30 s, and not 2.5 s.

## How it showed

An independent tester of the core (a model) cut a node from one zone, and its read-backs got `archive_unavailable` for as long as that lasted. So did every old status while each call to the stores took 1.4 s, with no alarm.

## The cause

The search for a record went once to the leader alone, and every failure was given one name. The calls of one old status shared 2.5 s, however long each took.

## The fix

The followers are asked in turn after a silent leader, and if none can say, the answer is `no_majority`. A read gets the time of 16 of the stores' recent calls, up to 30 s, and raises `archive_unusable` if even that is too little.
The test of slow stores runs on simulated time. On real processes it took a minute, and over 200 s in nine runs of ten on a swamped machine.
Raising the limit for all was ruled out, since an archive that hangs should still be refused soon.

The tester's script for slow stores had once run for over 400 s. It was waiting for uploads: an earlier fix had made a lease on the stores that slow ones could never renew.
