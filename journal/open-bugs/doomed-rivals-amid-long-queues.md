# In the simulator, doomed rivals can keep a coin for 10 s while claims queue

- **Outcome:** Found, and not traced.
- **Test:** None yet.
- **Still open:** With the settings of the storm 70036199, whose resolver waits 250 ms and whose claims queue for longer, rivals that can never be accepted kept a coin from its owner for 10 s.

A second reader (a model) gave `clients_are_answered_though_claims_queue_for_longer_than_the_resolver_waits` its 400 seeds back, and seed 198 failed so. Nodes do not have those settings.

That test tolerates this one symptom, in at most three seeds and none of the first forty. One seed in 400 is too few for a test that must fail, since any change to the core gives each seed another course.
