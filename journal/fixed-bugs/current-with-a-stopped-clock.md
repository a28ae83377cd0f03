# A machine that is paused with its clock can call an old replica current

Subject: Replication, splits and moves

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). No vouch relies on that line of the log.
- **Test:** In [the simulator](../decisions/successors-in-the-simulator.md): the attack `stopped-clock`; `late_answers_to_a_paused_start_lose_no_ack`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `late_answers_do_not_make_a_replica_current_whose_clock_stood_still`, which is expected to fail. `a_vouch_that_takes_the_line_for_more_than_it_says_loses_no_answer` shows that the marks catch a vouch that follows.
- **Cost:** None.
- **What was open:** If a machine is paused together with its clock while another process runs as its node, it can wake and report a replica as current that lacks that process's entries. Rule out other processes before you vouch. No client gets a wrong answer from this alone.

## How it showed

This is the first test of [false-current](../fixed-bugs/false-current.md), unchanged. That fix covers a pause that the process's clock shows.

## Why no fix exists

Take any run in which a process rightly reports that a replica is current. In a second run, stop its machine and its clock just after the last answer has arrived, let another process of the node store an entry, and resume the first.
It has the same memory, disk, time and messages in both runs, so it reports the same. A further question does not help, since the pause can follow its answer too. Only a process that never reports is never wrong.

So the line in the log now says `as of this process's start`, which is true in both runs.
