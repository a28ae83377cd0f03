# In the simulator, slow leaders sometimes do less than they could

- **Outcome:** Found, and not traced.
- **Test:** `credit_gives_leaders_with_costly_turns_their_work_on_every_seed`, which is expected to fail.
- **Still open:** If a leader's turns have a high fixed cost, a cluster at 70% of its capacity falls behind or refuses payments in some seeds. If disks turn slow amid an overload, it seldom does under 85% of its capacity.

A second reader (a model) played the scripts of overload with more seeds than the one that they had had. No answer was wrong.

- `leaders_whose_turns_have_a_high_fixed_cost_are_given_all_their_work` failed with seeds 1, 3 and 6 of the first eight.
- `nor_are_disks_that_turn_slow_amid_an_overload` failed with seed 3 of 24. That is too rare for a test that must fail.

Both test [credit](../decisions/credit.md), so we guess that it holds back too much. We have not measured by how much they miss. `SEEDS=24` makes either test name its failing seeds.
