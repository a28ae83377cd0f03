# A load that ran out of coins dropped its open requests from the record

Subject: Testing

- **Outcome:** Fixed.
- **Test:** `hot::a_load_that_runs_out_of_coins_reports_only_that`.
- **Cost:** None.

## How it showed

One run of `overload`, on a starved host, [logged a violation whose text was lost](before-f27bd9e.md#a-violation-whose-text-we-lost). The same command on
one shared core logs one line from the harness, "the workload has run out of coins", and then 716 violations: a coin spent by nobody, and
archived payments that nobody sent. The lost text cannot be compared, so this is a likely match and not a proof.

## The cause

The capacity that the command states is several times what a starved host can do. The surge still had undecided payments after its minute,
so its load forgot the coins that it had earned, and had none for the next step. That error returned without recording the requests that were
still open, and the scenario's own clients dropped theirs too. The cluster accepted them, as it should, and the checker had never heard of them.
No coin was spent twice in that run's archive.

## The fix

A load and a batch of the scenario's clients record their open requests however they end. The side traffic stops even if the load has failed.
`overload` stops when the cluster could not finish the surge, and says that the capacity may be wrong. The first violations are printed as
they are recorded, so their text cannot be lost again.

The same command on one shared core now reports only what is true there: that the cluster could not finish the surge, and that requests were still open a minute after the load.

## Review

An independent reviewer read the change. A batch is recorded exactly once, when it is dropped, and the new condition in `overload` only adds a way to fail. No test was eased.
