//! Minting very many coins at once, and `tollgate import`, which is built on that.

pub mod import;
mod minting;
mod once;
mod progress;
mod set_name;

pub use minting::{Minter, mint_all};
pub use once::{ImportRows, Ladder, ListVersion, MintService};
pub use progress::bar;
