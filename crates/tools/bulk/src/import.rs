//! `tollgate import`: an existing set of coins becomes mints.
//!
//! The file is read once, into memory, so what is minted is what was checked. A [`Ladder`] then mints each row once.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use csv::{ByteRecord, ReaderBuilder, Trim};
use indicatif::HumanCount;
use serde_json::json;
use tollgate_client::{ConnectArgs, wallet::IssuerArgs};
use tollgate_durable::Readers;
use tollgate_payment::{Address, Output};

use crate::minting::Minter;
use crate::once::{ImportRows, Ladder};
use crate::progress::bar;

const MOST_ERRORS_SHOWN: usize = 20;
/// There is no default, because a repeat and a file of other coins can have the same rows.
const NEEDS_A_SET: &str = "nothing was imported, because these coins need a name: add `--set NAME`.
  If this file has been imported before, in part or in another version, give the name that it had then, or `default` if it had none. Its rows are then not minted again.
  If all its rows are new coins, give a name that no import has had.";

/// Load an existing set of coins in bulk
///
/// Nothing is minted unless every row is good. A row of a set is minted once, whatever its place
/// in the file and whatever other rows are there. So an import that was interrupted, or whose file has grown, is simply
/// repeated: at any later time, from any machine, even while the first is running. Identical rows of one file are
/// different coins. A row whose owner or amount has been changed is a new row, and its old coin remains.
///
/// It finds its earlier mints by reading the whole feed, so its credential needs the scopes `pay` and `feed`.
#[derive(clap::Args)]
pub struct Args {
    /// A CSV file with a row for each coin: the owner's address or public key, and the amount. It may have a header
    file: PathBuf,
    /// The name of this set of coins, which every import needs. Repeat an import under the name that it had: under
    /// another, every row is minted again. Give files of different coins different names: under one, a row that is in
    /// both is minted only once
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    set: Option<String>,
    /// Where to write the rows with their coin IDs [default: FILE with the extension .coins.csv]
    #[arg(long, value_name = "FILE")]
    coins_out: Option<PathBuf>,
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

/// What the file holds.
#[derive(Debug)]
struct CoinSet {
    outputs: Vec<Output>,
    total: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let (started, version) = (Instant::now(), version_of(&args.file)?);
    let CoinSet { outputs, total } = check(&args.file)?;
    let (coins, mut earlier) = (outputs.len() as u64, None);
    let coins_out = args.coins_out.clone().unwrap_or_else(|| args.file.with_extension("coins.csv"));
    if !args.check {
        let set = args.set.as_deref().context(NEEDS_A_SET)?;
        let same_file = coins_out.canonicalize().ok() == Some(args.file.canonicalize()?);
        ensure!(!same_file, "the coin IDs would overwrite the file that is being imported");
        let (issuer, ledger) = (args.issuer.key()?, args.connect.client()?.ledger().await?);
        let (mut rows, progress) = (ImportRows::new(set, outputs)?, bar("Importing", coins));
        let mut minter = Minter::connect(&args.connect.endpoints()?, ledger, &issuer, &progress).await?;
        // The last row of a file that is still being written may have lost some digits of its amount.
        ensure!(
            version_of(&args.file)? == version,
            "nothing was imported, because the file is still changing"
        );
        let cannot_write = || format!("cannot write {}", coins_out.display());
        let ids = tollgate_durable::Draft::new(&coins_out, Readers::Anyone).with_context(cannot_write)?;
        earlier = Some(Ladder::default().mint_once(&mut minter, &mut rows).await?);
        write_ids(BufWriter::new(ids.file()), rows).with_context(cannot_write)?;
        ids.replace().with_context(cannot_write)?;
    }

    let seconds = started.elapsed().as_secs_f64();
    let what = format!("{} coins worth {}", HumanCount(coins), HumanCount(total));
    if args.json {
        let (total, coins_out) = (total.to_string(), (!args.check).then_some(coins_out));
        let outcome = json!({
            "coins": coins, "total": total, "minted_earlier": earlier, "seconds": seconds, "coins_out": coins_out,
        });
        println!("{outcome}");
    } else if args.check {
        println!("The file is good: {what}.");
    } else {
        println!("Imported {what} in {seconds:.1} s. Their IDs are in {}.", coins_out.display());
        if let Some(earlier @ 1..) = earlier {
            let earlier = HumanCount(earlier);
            println!("An earlier import had minted {earlier} of them, and those were not minted again.");
        }
    }
    Ok(())
}

fn version_of(file: &Path) -> Result<(u64, SystemTime)> {
    let metadata = file.metadata().with_context(|| format!("cannot read {}", file.display()))?;
    Ok((metadata.len(), metadata.modified()?))
}

fn check(file: &Path) -> Result<CoinSet> {
    let (mut outputs, mut total) = (Vec::new(), 0u128);
    let (mut bad_rows, mut errors) = (0, String::new());
    for row in rows(file)? {
        match row {
            Ok(output) => {
                total += u128::from(output.amount.get());
                outputs.push(output);
            }
            Err(error) if error.is::<csv::Error>() => {
                return Err(error.context(format!("cannot read {}", file.display())));
            }
            Err(error) => {
                bad_rows += 1;
                if bad_rows <= MOST_ERRORS_SHOWN {
                    errors += &format!("\n  {error:#}");
                }
            }
        }
    }
    ensure!(bad_rows == 0, "nothing was imported, because {bad_rows} of the rows cannot be used:{errors}");
    ensure!(!outputs.is_empty(), "{} holds no coins", file.display());
    let total =
        total.try_into().ok().with_context(|| format!("the amounts add up to more than {}", u64::MAX))?;
    Ok(CoinSet { outputs, total })
}

fn write_ids(mut ids: impl Write, rows: ImportRows) -> Result<()> {
    writeln!(ids, "owner,amount,coin")?;
    for row in rows.into_coins() {
        let (Output { owner, amount }, coin) = row?;
        writeln!(ids, "{owner},{amount},{coin}")?;
    }
    Ok(ids.flush()?)
}

fn rows(file: &Path) -> Result<impl Iterator<Item = Result<Output>> + use<>> {
    let reader = ReaderBuilder::new().has_headers(false).flexible(true).trim(Trim::All).from_path(file);
    let mut records =
        reader.with_context(|| format!("cannot read {}", file.display()))?.into_byte_records().peekable();
    records.next_if(|first| first.as_ref().is_ok_and(|first| first[0].eq_ignore_ascii_case(b"owner")));
    Ok(records.map(|record| {
        let record = record?;
        parse(&record).with_context(|| format!("line {}", record.position().map_or(0, |at| at.line())))
    }))
}

fn parse(row: &ByteRecord) -> Result<Output> {
    if row.len() != 2 {
        bail!("a row has two fields, the owner and the amount, but this has {}", row.len());
    }
    let [owner, amount] = [0, 1].map(|field| String::from_utf8_lossy(&row[field]));
    Ok(Output { owner: Address::parse_or_key(&owner)?.0, amount: amount.parse()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_text(text: &str) -> Result<CoinSet> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, text.replace("KEY", &"ab".repeat(32)))?;
        check(file.path())
    }

    #[test]
    fn every_bad_row_is_named_with_its_fault() {
        let error = check_text("owner,amount\nKEY,5\nabc,5\nKEY,0\nKEY,1.5\nKEY\n").unwrap_err().to_string();
        let expected = "nothing was imported, because 4 of the rows cannot be used:
  line 3: a public key is 64 hexadecimal digits
  line 4: an amount is a whole number from 1 to 18446744073709551615
  line 5: an amount is a whole number from 1 to 18446744073709551615
  line 6: a row has two fields, the owner and the amount, but this has 1";
        assert_eq!(error, expected);
        let overflow = check_text("KEY,18446744073709551615\nKEY,1\n").unwrap_err();
        assert!(overflow.to_string().contains("add up to more"));
    }

    #[test]
    fn an_owner_may_be_an_address_and_is_never_a_weak_key() {
        let address = Address("ab".repeat(32).parse().unwrap());
        let outputs = |text: &str| check_text(text).unwrap().outputs;
        assert_eq!(outputs(&format!("{address},5")), outputs("KEY,5"));
        let error = check_text(&format!("{},5", "00".repeat(32))).unwrap_err();
        assert!(error.to_string().contains("line 1: anybody can sign"));
    }

    #[test]
    fn the_rows_do_not_depend_on_how_they_are_written() {
        let outputs = |text| check_text(text).unwrap().outputs;
        assert_eq!(outputs("KEY,5\nKEY,7"), outputs("Owner,Amount\r\n\"KEY\", 5\r\n\r\nKEY,7\r\n"));
        assert_ne!(outputs("KEY,5\nKEY,7"), outputs("KEY,5\nKEY,8"));
    }
}
