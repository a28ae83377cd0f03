# A vouch that was carried out late covered a process that nobody had vouched for

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_vouch_that_is_carried_out_late_does_not_cover_a_later_start`, `a_vouch_needs_no_directory_and_ends_with_the_process`, `a_vouch_here_takes_no_nodes_from_the_environment`, and the attack `lingering-vouch` with the planted bug `vouch-for-any-start`.
- **Cost:** A vouch takes two requests. `POST /v1/admin/vouch` takes `starts` in place of `node`, and the wire version is 19.

## How it showed

`tollgate vouch --all` timed out at a node that was loading or paused. Another node was then restored from a snapshot and started. The first node went on, and carried out the vouch. Of 4,021 acked coins, 3,068 were left.

Separately, `vouch --here` without `--endpoints` vouched for every node in `TOLLGATE_ENDPOINTS`.

## The cause

The node that received the command asked which starts were running when it carried the command out, and not when the operator gave it.

## The fix

The command line first lists the running starts, which has no effect, and then names them in its vouch. It gives up if the list comes more than 15 s after the command began. `--here` refuses to take its nodes from the variable.

Other commands waited at a loading node in the same queue. A lane now drops a command whose caller has gone. At a paused node, a change of settings whose caller had timed out was not carried out in four tries of four.
A command whose connection stays open, as behind a proxy, can still run late. None of the others depends on which process is running.

## Changed tests

`a_finished_vouch_does_not_reach_a_later_start`, `a_vouch_covers_only_the_start_that_is_running`, `a_vouch_needs_no_directory_and_ends_with_the_process`, the vouches in `damaged_log.rs`, `giving_up.rs` and `old_views.rs`, and the attack `lingering-vouch` now list
the starts before they vouch. They assert what they did before. The third and the last also repeat the vouch after the restart.

## Review

An independent reviewer read the change, and found no way for a vouch to reach a start that it does not name. They did not run it on real processes.
