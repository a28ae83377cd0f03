# A replica that another history had removed deleted its entries

Subject: Replication, splits and moves

- **Outcome:** Fixed, in format 26.
- **Test:** `replicas_that_another_history_has_removed_keep_their_entries`, and the three tests of `witnessed/forgetting/contradicted.rs` that name another history, in the simulator.
- **Cost:** A checkpoint has 24 more bytes for each of the last 4,096 terms. A replica that missed its own removal keeps its data until a member of the group answers.

An independent tester of the witnesses (a model) saw it after [a wrong rebuild](rebuild-believes-abandoned-witnesses.md). Faults beyond the model can make two histories, and one replica may then have the last copy of some acks.
It stopped and kept them only if it saw one of its committed entries contradicted. A removal or a snapshot names a position beyond the end of its log, and so contradicted nothing.

Each state now keeps its [lineage](../../crates/core/multiraft/src/lineage.rs): the position and hash of each term's first entry. That goes into checkpoints, and so into snapshots, and a split's new shard inherits it.

- A snapshot is installed only if its lineage has the replica's last applied entry.
- A replica that has only heard of its removal asks the members whether theirs has it. So does one whose node is to get a new replica of the group.

If not, the replica stops, keeps its data and raises `two_histories`. A unit test compares every pair of logs of five entries, four terms and rival leaders: the rule sees each fork, and never a false one.

We first thought of sending the terms with each removal. But removals travel in every membership, through the directory and saved views too, and a question costs nothing until it is needed.
The lineage lies in the checkpoint's first piece and not in its header, so checkpoints of format 25 are read as before.

The rule cannot see a fork that is older than the lineage. [One within a term](fork-within-a-term.md) needed more.
