# Without witnesses, salvage cannot use an annex

- **Outcome:** Open. With witnesses it is fixed.
- **Test:** `an_annex_saves_its_acks_without_witnesses_too`, which is expected to fail.
- **Cost:** None.
- **Still open:** One replica is down, and another acknowledges entries in [an annex](../decisions/annexes.md). The leader's disk and most of the witnesses are then lost. Though two disks of three survive, the acks that are not archived come back as `maybe_lost`.

No wrong payment gets in, and the plan reports the hole. deabbc1e would have made those payments wait, so it loses none.

The disks' election would have to count an annex's end as a vote, and a log with its loan as a candidate ([details](../decisions/checking-annexes.md#how-salvage-now-reads-an-annex)).
