# A restart stalls a shard of three replicas while one is down

- **Outcome:** Not reached.
- **Test:** `two_of_three_serve_after_one_has_restarted` and `two_of_three_serve_after_a_power_cut`, which are expected to fail.
- **Cost:** None.
- **Still open:** While one replica of three is down, a second that restarts cannot rejoin, even on a sound disk. The shard waits for the missing node or for `tollgate vouch`. With five replicas the same holds unless three others have stayed up.

## The cause

B restarts, and A is silent. B and C see the same whether B's disk is sound, or is a copy from just before a payment that only A and B had stored. So they must wait in both cases, or serve in both.

## What has been considered

A prototype let B do without A if a file in shared memory proved that its disk had every write. It ended these stalls, but not after a reboot. And a machine that is reverted with its memory takes that proof back with it, so within the last second
it gave a wrong answer where we now wait. We did not take it. A real cure must first close [the last second](bug-last-second.md), so that the marks know of every answer.

[A review of held answers](held-answers-review.md#the-cure) has a cure for one restart, with a model and a plan for the code. It also proves that two restarts with the third voter down cannot be cured while payments go on in an outage of the archive.
