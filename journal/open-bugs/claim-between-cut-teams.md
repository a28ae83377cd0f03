# A claim stays for as long as its shard's nodes cannot reach any node of the payment's home

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/claim-between-cut-teams.py), which is expected to fail.
- **Still open:** A claim stays for as long as its shard's nodes cannot reach any node of the payment's home. Both shards may have a majority.

An independent tester (a model) showed it on real processes.

**Cause.** Only the replicas of the coin's shard resolve a claim, and a detour goes only through a member of the home.

**A possible fix, not tried.** Let the rival's validator resolve it, or take any node as a detour.
