# Handovers stopped a shard while the archive could be read but not written

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_shard_goes_on_once_its_voter_is_back_although_the_archive_is_full`, and `a_trial_writes_a_file_although_it_has_no_new_mark` for real stores.
- **Cost:** A lane that has lost the archive, or follows a stalled leader, writes one small file a second to each store. On a full archive, a read that shares an exchange with such a trial waits 200 ms for the next.

## The cause

A stalled leader [hands over](leader-without-archive.md) to a follower whose trial of the archive has passed, and a trial only read. The successor stalled too, and handed back after 20 s.
A term had then gone by without an answer, so [nobody could inherit the shortcut](elections-in-an-outage.md), even once the missing voter was back.

## The fix

A trial now writes a file of marks, even if it has nothing new to put in it. An exchange that only reads no longer counts as a sign that the archive works.

## Changed tests

The full archive of the bare Raft groups used to refuse each exchange that had a mark. It now refuses trials too, as a real one does.

## Review

An independent reviewer read the change, and found no fault. The changed harness is as strict: it refuses more, and a trial does now write.
