# In the simulator, payments take up to tens of milliseconds too long while a slow leader hands over

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/slow-leader-misses-its-limit.py), which is expected to fail, as is `a_slow_leaders_handover_costs_only_its_messages_and_syncs` on 200 seeds.
- **Still open:** In the simulator, payments take up to tens of milliseconds too long while a slow leader hands over. That shows in about a fifth of the seeds of `slow-leader`.

It showed in our own runs.

**Cause.** The attack's limit leaves out the witnesses' marks, so the test may be at fault. The Rust tests play eight seeds that pass. [Its entry](../decisions/one-leader-for-a-team.md#the-attack-slow-leader) has more.

**A possible fix, not tried.** Count the marks in the limit, and have a second reader check that.
