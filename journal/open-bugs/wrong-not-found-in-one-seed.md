# One simulated run answers `not_found` wrongly after an accepted loss

- **Outcome:** Not reached.
- **Test:** `no_status_is_wrong_in_a_run_with_an_accepted_loss` in the simulator, which is expected to fail.
- **Cost:** None.
- **Still open:** In one of 100,000 simulated runs, the status of a payment was wrongly given as `not_found`, some seconds after `vouch --accept-loss`. The cause has not been traced. It may be one of the other bugs of accepted losses, a new one, or a fault of the simulator's check.

## How it showed

`tollgate-sim --seeds 9205612` reports `Status(NotFound) is a wrong answer` at 27,490 ms, on 133e8b5e and on cbb6d20e alike. Its trace shows that losses were accepted on one node until about 22,500 ms.

We found it just before the release, and tried no fix.
