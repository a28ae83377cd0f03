//! Exhaustive models of the rules by which groups commit through witnesses.
//!
//! One model of everything would be too large to search, so each takes one question:
//!
//! | model | question |
//! | --- | --- |
//! | [`numbers`] | Do quorums meet, when witnesses forget and replies are late? |
//! | [`ranks`] | If they meet, is there one history, with terms and ranks and any count of marks? |
//! | [`group`] | Do replicas keep what was acked, and can their group always commit again? |
//! | [`family`] | Do a new shard and a restore find the right witnesses, after splits and changes of trio? |
//! | [`notes`] | Does one history serve the ledger, whatever restores, abandonments and rebuilds overlap? |
//! | [`revocation`] | Can a token pay once `revoke` has returned, through nodes that have not heard of that? |
//! | [`cold_start`] | Does a shard that has gone back with its witnesses notice what the archive knows? |
//! | [`copies`] | Does a witness that is killed while it replaces its copy find one that it may believe? |
//! | [`gaps`] | May a follower acknowledge entries in an annex, while its log lacks older ones? |
//!
//! Each names its rules, and the tests show what goes wrong without each one. The models share no code with the
//! product. `journal/decisions/witness-model.md` says what they leave out.

pub mod cold_start;
pub mod copies;
pub mod family;
pub mod gaps;
pub mod group;
mod log;
pub mod notes;
pub mod numbers;
pub mod ranks;
pub mod revocation;
mod search;

pub use search::{Harm, Model, assert_finds, assert_holds, assert_needed};
