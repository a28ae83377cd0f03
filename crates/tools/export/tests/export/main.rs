//! Exports of made-up ledgers, compared with a plain model.

mod audit;
mod copies;
mod crews;
mod crowds;
mod ended_epochs;
mod exporter;
mod known_ids;
#[path = "../../../../server/archive/tests/archive/programs.rs"]
mod programs;
mod support;
mod unspent;
mod went_back;
