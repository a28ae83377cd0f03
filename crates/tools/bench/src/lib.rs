//! Load for a cluster, and the commands that are built on it: `bench` and `demo`.
//!
//! A [`Workload`] says what payments are like. A [`Stock`] is the coins to start with, all derived from a
//! seed, and [`mint_stock`] creates them. A [`Load`] spends them to a [`Plan`], and gives a [`Tally`].
//!
//! ```no_run
//! # use {std::sync::Arc, tollgate_client::Endpoint, tollgate_bench::*, tollgate_payment::*};
//! # async fn example(endpoints: &[Endpoint], ledger: Ledger, issuer: &SecretKey) -> anyhow::Result<()> {
//! let stock = Arc::new(Stock::new(ledger, &Workload::retail(), 1_000_000, 7)?);
//! mint_stock(endpoints, issuer, &stock, LoadPart::WHOLE, &ProgressBar::hidden()).await?;
//!
//! let load = Load::new(Workload::retail(), stock, LoadPart::WHOLE, 1)?;
//! let run = load.start(endpoints, Plan::new(20_000, 3600)).await?;
//! // The load runs in the background, while we break things.
//! let (load, tally) = run.stop().await?;
//! assert_eq!(tally.violations, 0, "{:?}", tally.examples);
//! # Ok(()) }
//! ```

pub mod bench;
pub mod demo;
mod demo_shop;
mod display;
mod load;
mod minting;
mod part;
mod stock;
mod target;
mod tokens;
mod workload;

pub use indicatif::ProgressBar;
pub use load::{
    Conduct, Exchange, Latencies, Load, NEVER_MS, Observer, Plan, Progress, RunningLoad, SampledPayment,
    Second, SentMix, Signing, Tally, is_premature,
};
pub use minting::{mint_idle_coins, mint_stock};
pub use part::LoadPart;
pub use stock::Stock;
pub use target::{audit_when_quiet, endpoints_of, ensure_worthless};
pub use tokens::Tokens;
pub use workload::{Chains, Counts, Extra, Impatience, Shapes, Workload};
