//! Old disks, twins and reverted machines, on bare Raft groups. Many of these tests show bugs that are still open.
//!
//! A control leaves out the decisive step of the test before it.

mod cluster;
mod elections;
mod far_behind;
mod fences;
mod forked_directory;
mod forked_rows;
mod four_voters;
mod moved_away;
mod new_starts;
mod old_disks;
mod old_tails;
mod outages;
mod paying;
mod releasing;
mod restarts;
mod reverted;
mod revived_routes;
mod shortcut;
mod slow_files;
mod stalls;
mod twins;
mod two_histories;
mod unreleased_fork;
#[allow(dead_code)]
#[path = "../replication/words.rs"]
mod words;

/// How [`cluster::Cluster::assert_no_leader_lacks`] fails.
const LOST: &str = "without the committed word";
