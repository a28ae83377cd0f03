//! Exports of made-up ledgers, compared with a plain model.

mod support;
mod unspent;
