# A voter that reaches no witness keeps a restarted partner from electing a leader

- **Outcome:** Not fixed. Our attempt let a coin be spent twice.
- **Test:** `a_voter_that_reaches_no_witness_binds_no_restarted_partner`, in the simulator's `witnessed` tests, which is expected to fail.
- **Still open:** One voter has an entry that the others lack, and reaches them but no quorum of witnesses. If another voter has restarted, the shard has no leader until that cut ends or the first voter is stopped.

A reviewer of [the witnesses](../decisions/breaking-witnesses.md) (a model) found it. A replica that starts may have an old disk, so it votes for no log behind that of a partner who answers. This partner cannot lead, and only a leader hands on entries.

## The attempt that failed

We let a start ignore the ends of its partners' logs, and go by the witnesses. The test then passed. But `that_voter_may_be_the_last_holder_of_an_ack` and `a_holder_in_reach_makes_up_for_a_reverted_witness` each ended in two histories.

In the first of those, the other two voters hear just what they hear in this bug, so no narrower exception is safe either.

A fix is left to try: let a voter that cannot lead hand its last entries to one that can. That changes Raft, and needs a model first.
