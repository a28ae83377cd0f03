//! `tollgate import`: an existing set of coins becomes mints.
//!
//! The file is read once, into memory, so what is minted is what was checked. A [`Ladder`] then mints each row once.

mod amount;
mod coin_list;
mod conflicts;
mod currencies;
mod table;

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::builder::NonEmptyStringValueParser;
use indicatif::HumanCount;
use serde_json::json;
use tollgate_client::{ConnectArgs, wallet::IssuerArgs};
use tollgate_payment::Asset;

use self::amount::AmountFormat;
use self::coin_list::CoinList;
use self::table::CoinTable;
use crate::minting::Minter;
use crate::once::{ImportRows, Ladder, NOTHING_IMPORTED};
use crate::progress::bar;

const MOST_ROWS_SHOWN: usize = 20;
/// There is no default, because a repeat and a file of other coins can have the same rows.
const NEEDS_A_SET: &str = "nothing was imported, because these coins need a name: add `--set NAME`.
  If this file has been imported before, in part or in another version, give the name that it had then, or `default` if it had none. Its rows are then not minted again.
  If all its rows are new coins, give a name that no import has had.";

/// Load an existing set of coins in bulk
///
/// Nothing is minted unless every row is good. A row of a set is minted once, whatever its place
/// in the file and whatever other rows are there. So an import that was interrupted, or whose file has grown, is simply
/// repeated: at any later time, from any machine, even while the first is running. Identical rows of one file are
/// different coins. A file in which a minted row has been changed or removed is refused.
///
/// It finds its earlier mints by reading the whole feed, so its credential needs the scopes `pay` and `feed`, and no rate limit.
#[derive(clap::Args)]
pub struct Args {
    /// A CSV file with a row for each coin: the owner's address or public key, and the amount. With a header that names
    /// `owner` and `amount`, it may have a title and other columns
    file: PathBuf,
    /// The name of this set of coins, which every import needs. Repeat an import under the name that it had: under
    /// another, every row is minted again. Give files of different coins different names: under one, a row that is in
    /// both is minted only once
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    set: Option<String>,
    /// The asset of every coin. Each asset has its own sets [default: the founding one]
    #[arg(long, value_name = "CODE", default_value_t, hide_default_value = true)]
    asset: Asset,
    /// Where to write the rows with their coin IDs. Only an earlier list of this set is replaced [default: FILE with the extension .coins.csv]
    #[arg(long, value_name = "FILE")]
    coins_out: Option<PathBuf>,
    #[command(flatten)]
    format: AmountFormat,
    /// Refuse the file unless its amounts add up to this, which is written as they are
    #[arg(long, value_name = "AMOUNT")]
    expect_total: Option<String>,
    /// Only check the file
    #[arg(long)]
    check: bool,
    /// Print the outcome as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    issuer: IssuerArgs,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let (started, version) = (Instant::now(), version_of(&args.file)?);
    let table = args.read().context(NOTHING_IMPORTED)?;
    let (coins, total, zero_rows) = (table.outputs.len() as u64, table.total, table.zero_rows);
    let coins_out = args.coins_out.clone().unwrap_or_else(|| args.file.with_extension("coins.csv"));
    if args.check
        && let Some(name) = table.others.iter().find_map(|it| it.check(args.asset, &[]).ok()?)
    {
        eprintln!(
            "note: the rows are in {name:?}, which is taken for the founding asset. If it is a registered one, give --asset"
        );
    }
    let earlier = if args.check { None } else { Some(args.mint(table, version, &coins_out).await?) };

    let seconds = started.elapsed().as_secs_f64();
    if args.json {
        let outcome = json!({
            "coins": coins, "total": total.to_string(), "zero_rows": zero_rows, "minted_earlier": earlier,
            "seconds": earlier.and(Some(seconds)), "coins_out": earlier.and(Some(coins_out)),
        });
        println!("{outcome}");
        return Ok(());
    }
    let of = if args.asset.is_founding() { String::new() } else { format!(" of {}", args.asset) };
    let what = format!("{} coins worth {} minor units{of}", HumanCount(coins), HumanCount(total));
    match earlier {
        None => println!("The file is good: {what}."),
        Some(_) => println!("Imported {what} in {seconds:.1} s. Their IDs are in {}.", coins_out.display()),
    }
    if let Some(earlier @ 1..) = earlier {
        let earlier = HumanCount(earlier);
        println!("An earlier import had minted {earlier} of them, and those were not minted again.");
    }
    if zero_rows > 0 {
        println!("Rows that make no coin, since their amount is zero: {}.", HumanCount(zero_rows));
    }
    Ok(())
}

impl Args {
    fn read(&self) -> Result<CoinTable> {
        let file =
            std::fs::read(&self.file).with_context(|| format!("cannot read {}", self.file.display()))?;
        let mut table = table::read(&file, self.format, self.expect_total.is_some())?;
        table.outputs.iter_mut().for_each(|output| output.asset = self.asset);
        conflicts::check_asset(&table, self.asset, self.format, &[])?;
        if let Some(expected) = &self.expect_total {
            let is_right = self.format.parse(expected).context("--expect-total")? == table.total;
            ensure!(
                is_right,
                "the amounts add up to {}, and not to {expected}",
                self.format.show(table.total)
            );
        }
        Ok(table)
    }

    /// Returns how many of the rows had been minted before.
    async fn mint(&self, table: CoinTable, version: Version, coins_out: &Path) -> Result<u64> {
        let set = self.set.as_deref().context(NEEDS_A_SET)?;
        let (issuer, client) = (self.issuer.read()?, self.connect.client()?);
        let (ledger, coins) = (client.ledger().await?, table.outputs.len() as u64);
        conflicts::check_asset(&table, self.asset, self.format, &client.assets().await?)
            .context(NOTHING_IMPORTED)?;
        let mut rows = ImportRows::new(set, table.outputs)?;
        let cannot_write = || format!("cannot write the coin IDs to {}", coins_out.display());
        let list = CoinList { path: coins_out, is_default: self.coins_out.is_none(), client: &client };
        let draft = list.begin(&rows).await.with_context(cannot_write).context(NOTHING_IMPORTED)?;

        let progress = bar("Importing", coins);
        let mut minter =
            Minter::connect_for(self.asset, &self.connect.endpoints()?, ledger, issuer, &progress).await?;
        minter.check_token().await.context(NOTHING_IMPORTED)?;
        let is_first_check = Cell::new(true);
        let approve = |rows: &ImportRows| {
            // The last row of a file that is still being written may have lost some digits of its amount.
            ensure!(
                !is_first_check.take() || version_of(&self.file)? == version,
                "the file is still changing"
            );
            conflicts::check_rows(rows, &table.lines, self.format)?;
            conflicts::check_name(set, rows, &table.lines)
        };
        let earlier = Ladder::default().mint_once(&mut minter, &mut rows, approve).await?;

        list.finish(draft, rows).await.with_context(cannot_write)?;
        Ok(earlier)
    }
}

/// A file's length, and when it was last changed.
type Version = (u64, SystemTime);

fn version_of(file: &Path) -> Result<Version> {
    let metadata = file.metadata().with_context(|| format!("cannot read {}", file.display()))?;
    Ok((metadata.len(), metadata.modified()?))
}

/// The first few, each on a line of its own.
fn listed(rows: impl IntoIterator<Item = String>) -> String {
    rows.into_iter().take(MOST_ROWS_SHOWN).map(|row| format!("\n  {row}")).collect()
}
