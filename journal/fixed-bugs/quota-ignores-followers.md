# The quota of coins went by the leader's memory alone

Subject: Tokens and security

- **Outcome:** Fixed, once the cluster uses format 26.
- **Test:** `a_quota_goes_by_the_member_with_the_least_room`, a unit test. No test in CI uses real processes for it.
- **Cost:** A new message. Each lane of a node that is about half full sends it to its partners four times a second.

An independent tester of the core (a model) let one of six nodes die, so that its partner held twice as much as the others. A token with a rate limit then took the partner to 91% of its memory, and 130 of another token's 150 purchases got `ledger_full`.

A shard is full as soon as any member is, but its leader worked out the quota from its own free memory. Members now tell each other how much room they have, and the least counts.
