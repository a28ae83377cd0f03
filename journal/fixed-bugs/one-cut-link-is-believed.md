# A leader took one cut link for the whole truth

Subject: Witnesses

- **Outcome:** Fixed, once the cluster uses format 26.
- **Test:** `a_roster_names_a_start_that_only_followers_have_seen` and `a_node_that_is_cut_from_the_directorys_leader_is_up_and_gets_its_answers`.
- **Cost:** Two new messages.

## How it showed

An independent tester of the core (a model) cut one link each time. A leader that was cut from one witness missed its restart, and a zone's loss then stopped its shards. A node that was cut from the directory's leader passed for down, and the replicas of its dead partner were never rebuilt.

## The cause

Only a shard's leader renews its roster, and did so from its own contacts. Only the directory's leader judges who is up, and heard nodes only directly.

## The fix

Followers tell their leader of starts that the roster does not name. A name only says that the start began before the roster, which holds whoever saw it. The leader uses such news only while a majority of named starts answers it, so the rules for many restarts and for abandonments never rest on it.

The directory's members pass reports and commands on to its leader, which sends its answers and orders back the same way. We did not use the mesh's relays, since they exist only on a grid, and any node may be one.

That first caused a worse bug, which a second tester (a model) found. A node that reached only its own zone stayed up by the detour, so its replicas were never rebuilt. Such a report now counts only while one of the node's replicas leads, or answers its leader promptly. [We first asked that of all of them](cut-link-stops-repairs.md). [A slow node needed more](cut-link-stalls-a-drain.md). The test is `a_node_that_reaches_a_member_of_the_directory_and_none_of_its_partners_is_down`.
