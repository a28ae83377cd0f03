# A replay undid acked payments that every disk still had

- **Outcome:** Partly fixed.
- **Test:** `the_newest_disks_keep_their_tail_if_only_the_marks_are_lost` and `a_tail_is_not_judged_until_every_store_answers`.
  `an_acked_payment_stays_although_the_log_ends_before_it_notes_the_release` and `the_tail_of_a_deposed_leader_is_contested_although_its_successors_marks_are_lost` are expected to fail.
- **Cost:** The first entry of an era is released only by a round in every store, which the replay needs anyway. Without marks, a deposed leader's tail is now undone only if its stream contradicts it.
- **Still open:** After `vouch --accept-loss`, a replay can misjudge the unarchived payments in about the last 200 ms of the surviving log. It undoes them, even if they were acked, if the lost history had a later leader, or if the lead changes or a loss is accepted again early in the replay. It keeps them, even if they were never committed and rivals have spent their coins, if every store has lost the later leader's marks and that leader had archived nothing later for the shard, which is normally so for up to 10 s.

## How it showed

The runbook says that accepting the loss of the archive's marks loses nothing if the disks are the newest. An independent reviewer tried that on three real nodes. They were killed just after 24 acks, the marks were removed,
and the nodes came back as after a reboot. Twelve of the payments were then not accepted, although no disk had lost anything.

## The cause

Two fixes met. One makes [missing marks](bug-restore-without-marks.md) need an accepted loss. The other has a replay [undo the end of the log](../docs/archive.md#the-end-of-an-old-log) unless the marks show that no other leader has followed.
Missing marks cannot show that, and the log notes a release only up to 200 ms after the ack. So that procedure undid the last payments of every busy shard.

So did any accepted loss while one store was down or late. The era's first entry was released without that store, and the tail was then never judged.

## The fix

Missing marks no longer count against the tail, and the first release of an era waits for every store. With that, four runs on real nodes lost none of the 24. That run is not in CI, since an election at the wrong moment would fail it.

The first change is a choice between two risks, since without marks the newest disks look just like older ones. Undoing loses acked payments, whose coins can then be spent again, whenever a busy cluster needs this procedure.
Keeping is wrong only if a leader was deposed with an uncommitted payment, its successor's disks were lost or set back within about 10 s, and every store has lost their marks too. Any later segment or idle watermark of the shard undoes the tail as before.

## Fixes left to try

The first leader could log its verdict, so that a change of leader no longer matters. It could also keep every entry that a majority of the voters held when they rejoined, since those were committed. Neither has been tried.
Comparing the tail's inputs with the other streams [is not enough](bug-given-up-payment-leaves-no-trace.md#an-attempt-that-failed).
