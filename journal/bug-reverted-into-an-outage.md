# Machines that are all reverted to a moment in an outage take the shortcut at first

- **Outcome:** Partly fixed.
- **Test:** `machines_that_are_reverted_to_a_hung_archive_release_no_rival_at_once` and `machines_that_are_reverted_to_a_hung_exchange_release_no_rival`, which are expected to fail.
  `machines_that_are_reverted_to_an_outage_release_no_rival_at_once`, `machines_that_are_reverted_to_an_outage_answer_no_stale_read_at_once`
  and `machines_that_are_reverted_to_an_outage_try_the_archive_afresh` pass.
- **Cost:** In an outage whose exchanges fail quickly, each answer waits for one or two of them, and a busy lane tries the archive as often as it does when the archive works.
- **Still open:** If all machines of a shard are reverted with their memory to a moment at which the archive hung, was slow, or took over 300 ms to fail, they answer without it until their next exchange has ended, or for 300 ms if they begin none.
  A coin that was spent after the snapshot can be spent again in that time.

## The cause

A lane remembers that the archive is [out](../docs/replication.md#when-the-archive-is-out), so that only the first answers of an outage wait. A snapshot has that verdict too.

## The fix so far

Before [marks came first](bug-shortcut-forgotten.md), such machines never read the marks. Now the verdict lapses unless exchanges go on failing.

Where they fail within 300 ms, the verdict alone releases nothing. An entry takes the shortcut only once an exchange has failed that began after the entry was applied, and a read likewise. A failure from before the snapshot thus covers only entries
that were committed by then, which the later history has too. Anything newer meets the archive first.

That covers a directory that is gone or full. An object store that refuses connections is tried three times for each request, and may well take longer to fail.

## A failed attempt

Beside an archive that hangs, the same rule would make each answer wait for the lane's one exchange, which may take 10 s. So we let each answer wait half a second instead, in which an archive that works would close the shortcut.
The first of the tests that are expected to fail then passed. Beside rounds of 0.7 to 9 s, the longest claim of 33 simulated runs was 3.4 s, where it is 0.3 s today.
That gives up the quick answers which `only_the_first_answer_of_an_outage_waits_and_the_first_after_it_has_a_mark` demands, as any fix must: until a round of a working archive has passed, the two look alike.

An independent reviewer tried it further, and it is not in the code for two reasons.

- **It does not close the bug.** Beside a hung archive, a busy lane nearly always has an exchange under way at the snapshot, and begins no other until that has ended. If that exchange hung for another 700 ms after the revert,
  as it may on a broken connection, the rival was still released on bare Raft groups, although the archive worked. That is the second test.
- **It breaks the promise that a contest has a winner within 10 s, with no revert at all.** The attack `slow-rivals` has slow disks, and some of its seeds draw a slow archive. It failed in 2 seeds of 48 with the wait, and in none without.
  One of the two is among the eight that `every_attack_is_withstood` runs. Its contests took 3.9 s without the wait. The other 99 attacks passed their eight seeds.

We also ran the independent checker on real nodes, with rivals, 37 s in which every store hung, a paused zone, and then slow stores. The two builds ran side by side, on cores that other programs used to 90%, so the times are only a comparison.

| | without the wait | with it |
| --- | --- | --- |
| wrong answers, and refused statuses | none | none |
| longest claim | 6.6 s | 6.2 s |
| median time of a payment | 1.8 s | 6.7 s |
| valid spends that were refused at first | 3,068 | 14,601 |
| longest time for which one was refused | 12.0 s | 15.3 s |

## A fix to try

A second exchange beside the late one would reach a store that works. That has not been tried. It would only shorten the time in which a rival can be released, unless answers also waited for it, at the price above.

## Review

The rule for quick failures is an independent reviewer's. Its first test was expected to fail until then, and is otherwise unchanged. The test of reads was not run without the rule.
With the rule, the independent checker's elections in an outage kept every promise. Its flickering archive gave no wrong answer, and a claim of 13.7 s after a zone's power cut in the outage, against 13.5 s before marks came first.
