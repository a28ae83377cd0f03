//! Exports of made-up ledgers, compared with a plain model.

mod audit;
mod crews;
mod ended_epochs;
mod exporter;
#[path = "../../../../server/archive/tests/archive/programs.rs"]
mod programs;
mod support;
mod unspent;
mod went_back;
