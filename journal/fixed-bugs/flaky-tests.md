# Five tests could fail by chance

Subject: Testing

- **Outcome:** Fixed.
- **Test:** the five tests themselves, named below.
- **Cost:** None.

## How it showed

`feed::any_endpoint_serves_the_archive_and_then_the_spools_through_splits` gave up waiting for a split once in 64 runs. The scenario
`hostile-client` failed with seed 44, and with about one seed in six. [Reading](../decisions/ci-time.md#what-we-left) had found three more that a short stall
of the machine would fail.

## The cause

In each case the test was wrong, and not the system: it took for granted a step of its own set-up.

| test | what it took for granted | what it does now |
| --- | --- | --- |
| the feed's | That some shard of eight gets over 40 of 300 random coins. In 0.63% of runs none does. | It splits above 37, which some shard always exceeds. |
| `hostile-client` | That the node which it restarts is not the one to which it has a stream. | It connects again after the restart. |
| `validator-crash` | That the validator makes a claim within half a second. | It waits that half second, and then until there is a claim. |
| `a_cluster_for_measurements_raises_its_horizons_and_knows_nothing_below_them` | That a mint is accepted within its 5 s. | A mint that truly expires is signed again, with the same lifetime. |
| `wrong_archive`'s test of a node without its mount | The same for 100 mints of 3 s. | The same. |

## Changed tests

All five. No limit, fault or assertion changed, and `expired` before the expiry still fails the last two.

## Review

An independent reviewer read all five changes, and found each as strict as before. A shard splits above the setting, so 37 is right. The two mints keep their lifetimes, and fail on any other error.
