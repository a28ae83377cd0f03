//! Bare `MultiRaft`s with witnesses, whose links are opened and cut one hop at a time.

mod abandoning;
mod annexes;
mod bad_days;
mod catching_up;
mod changes;
mod cluster;
mod elections;
mod fences;
mod flipped_bits;
mod forgetting;
mod hashes;
mod open_bugs;
mod overlap;
mod process;
mod quorums;
mod rebuilds;
mod seals;
mod search;
mod second_guards;
mod slow_disks;
mod slow_files;
mod staging;
mod stalls;
mod starts;
mod tape;
mod two_checkpoints;
