//! Bare `MultiRaft`s with witnesses, whose links are opened and cut one hop at a time.

mod abandoning;
mod changes;
mod cluster;
mod fences;
mod hashes;
mod open_bugs;
mod process;
mod quorums;
mod seals;
mod search;
mod slow_disks;
mod staging;
mod stalls;
mod starts;
mod tape;
