# A node that hung ousts its replacement

- **Outcome:** Not tried yet.
- **Test:** `test_woken_twin_ousts_its_replacement` in `scenes/`, which is expected to fail.
- **Still open:** If a node wakes after its replicas were rebuilt elsewhere, its replacement stays ready and refuses everything.

An independent tester of the witnesses (a model) showed it. Starts are ordered for each replica, and the woken process creates its new replicas afresh, above the replacement's. Peers write only to the newest link, so the replacement never hears of that.
