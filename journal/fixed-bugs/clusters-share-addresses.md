# Two temporary clusters could get the same addresses

Subject: Testing

- **Outcome:** Fixed.
- **Test:** `two_temporary_clusters_run_at_once_although_they_have_drawn_the_same_addresses`, which failed before.
- **Cost:** Each temporary cluster holds one more socket.

## How it showed

CI failed on a commit on which it had passed before. `with_no_archive_and_no_disk_payments_are_refused_and_none_is_lost` failed before any other test of a cluster with two stores had ended,
and `a_mismatch_raises_an_alarm_and_stops_the_trimming`, which starts at the same moment, failed much later. The part of the output that was kept has neither message. Both tests then passed in 72 runs of 72.

## The cause

The tests, `demo` and `bench` start clusters on loopback addresses of their own. Each cluster drew one of 65,024 ranges at random, and nothing checked that it was free. The tests start over 200 clusters, 32 at a time,
so two that run together draw the same range in up to one run of ten.

We made those two tests draw the same range, six times. Each time one failed at once, with `Address already in use`. Once, each cluster had got some of the ports, and the other test failed after waiting 180 s for its first node.
That is the order of events in CI. Without the messages, it is strong evidence and not a proof.

## The fix

A temporary cluster listens on one more port of its first address for as long as it exists, and draws again if that port is taken. That also works between processes, and while the nodes are down.

The tests of `up` chose their ports on 127.0.0.1 in a similar way, with a check that missed those of a test whose nodes were not running. They now count on from one random port. That change has no test.

Neither of the two tests that failed was changed.

## Review

An independent reviewer read the change and found no fault. Every test that draws a range also reserves it, and no other test listens on a fixed port of those ranges. The Python tests draw their own ports, but run after the others.

The new `some_port` is as strict as the old. It checks the same ports in the same way, and no test's limits or assertions depend on which it returns. Its few calls stay below the ports that Linux hands out, and do not reach each other's peer ports.
