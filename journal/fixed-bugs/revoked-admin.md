# A revoked admin came back through a node that had been down

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `the_directory_itself_refuses_the_commands_of_a_revoked_admin`, in the directory's tests; `a_node_that_missed_a_revocation_takes_no_vouch_from_that_admin_and_shows_it_no_payment`
  and `payments_go_on_through_a_node_that_starts_while_the_directory_is_down`, in the cluster tests.
- **Cost:** While most of the directory's members are not running or cannot be reached, a node takes no vouch, and serves no feed, audit or whole payment. A node that starts then takes no payment for 3 s.
  A revocation takes two or three seconds. Every node makes one small call a second to each member. Wire version 19.

## How it showed

An admin's token was revoked while one node was down. When that node started, the token's holder asked it for a new admin's token, and got one that worked on every node.
Until its first update, such a node also took a vouch from that admin, and showed payments and the feed to any revoked token.

## The cause

A node judged tokens by the view that it had saved, and the directory carried out whatever a node passed on.

## The fix

A command carries the hash of its token, and the directory judges that when it decides the command.

A vouch cannot go that way, since it may be the only way to bring the directory back. But it can do that only if a majority of the directory's voters are running, and
running processes can answer a call. So a revocation is acknowledged only once a majority of the voters have saved it, and every node asks each voter once a second for newer credentials. Two majorities
share a voter, so a node that a majority has answered knows of every revocation that was acknowledged before it asked. It also learns of the voters' own replacements in this way.

A vouch waits for answers to questions that were asked after it arrived. The feed, whole payments and the audit need answers from the last 5 s, so a node that is cut off just before a revocation
serves them for up to that long.

Payments, their status, metrics and alarms do not wait for that majority, or the loss of two nodes would stop every shard. After a start or a pause they wait until the node has tried for 3 s, during which
it takes the newest view of any node that it asks. [What that leaves open](../fixed-bugs/revoked-token-pays.md) has its own entry.

## Attempts that failed

None was built. Waiting for the directory's first update would have made a stalled directory impossible to vouch for. Trusting any one other node would let two nodes that missed the same revocation confirm each other.

## Review

An independent reviewer read the fix, and found that it could lock the operator out for good. With two of the directory's three disks lost, no node ever took a vouch again, so a shard that had
outlived the directory stopped for ever at its next restart beside a dead partner. Nobody could read the feed or a whole payment either, and the runbook still said that `vouch` goes on.
No token can be trusted to override this, so the override is a setting of the node, `trust_saved_credentials`.
`a_shard_can_be_vouched_for_and_read_after_the_directory_is_lost` shows the refusal, and then the way out. The reviewer also found [that versions of views could be reused](reused-view-versions.md).

By reading, a vouch that can bring the directory back is not refused, with three or five members and whatever their disks hold, since it needs a majority of them running anyway.
The exception is the second or so after a change of members, while saved views still name the old ones. The setting covers that too.
The two majorities share a voter only if it still has what it saved: a member on an old disk and one that missed a revocation [confirm each other until the third answers](old-voter-confirms-revoked-token.md).

A second independent reviewer read `trust_saved_credentials`. It is off by default, only the node's own settings can turn it on, and a node with it still takes newer credentials from any member that answers. It does not make a revocation count as saved.
