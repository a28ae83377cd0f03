//! `tollgate import`: an existing set of coins becomes mints.
//!
//! The file is read twice. The first reading checks every row, and takes a fingerprint of them all. The
//! second makes the mints, each with its number as nonce and the fingerprint as reference. So the same rows
//! always give the same mints, and two different sets never share one. A [`Ladder`] chooses their expiries so that
//! each is accepted once.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use csv::{ByteRecord, ReaderBuilder, Trim};
use indicatif::HumanCount;
use serde_json::json;
use sha2::{Digest, Sha256};
use tokio::task::spawn_blocking;
use tollgate_client::{ConnectArgs, wallet::IssuerArgs};
use tollgate_durable::Readers;
use tollgate_payment::{Address, Draft, Expiry, Output};

use crate::minting::Minter;
use crate::once::Ladder;
use crate::progress::bar;

/// Changing either would change the coins' IDs, and so make an earlier import unsafe to repeat.
const ROWS_PER_MINT: usize = 16;
/// Three groups are in memory at a time, of about 50 MB each: one being read, one being minted and one being written
/// out.
const MINTS_PER_GROUP: u64 = 65_536;
const MOST_ERRORS_SHOWN: usize = 20;

/// Load an existing set of coins in bulk
///
/// Nothing is minted unless every row is good. Importing the same rows again changes nothing, so an import
/// that was interrupted is simply repeated: at any later time, from any machine, even while the first is running. It
/// finds its earlier mints on the ledger, and needs no files of its own. A file with any other rows is a new set, and
/// is minted in full.
#[derive(clap::Args)]
pub struct Args {
    /// A CSV file with a row for each coin: the owner's address or public key, and the amount. It may have a header
    file: PathBuf,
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

/// What the first reading found.
#[derive(Debug)]
struct CoinSet {
    coins: u64,
    total: u64,
    fingerprint: [u8; 32],
}

pub async fn run(args: Args) -> Result<()> {
    let started = Instant::now();
    let set = check(&args.file)?;
    let coins_out = args.coins_out.clone().unwrap_or_else(|| args.file.with_extension("coins.csv"));
    if !args.check {
        let same_file = coins_out.canonicalize().ok() == Some(args.file.canonicalize()?);
        ensure!(!same_file, "the coin IDs would overwrite the file that is being imported");
        let (issuer, ledger) = (args.issuer.key()?, args.connect.client()?.ledger().await?);
        let progress = bar("Importing", set.coins);
        let minter = Minter::connect(&args.connect.endpoints()?, ledger, &issuer, &progress).await?;
        let cannot_write = || format!("cannot write {}", coins_out.display());
        let ids = tollgate_durable::Draft::new(&coins_out, Readers::Anyone).with_context(cannot_write)?;
        let writer = BufWriter::new(ids.file().try_clone()?);
        mint(&args.file, set.fingerprint, minter, Ladder::of(ledger.id), writer).await?;
        ids.replace().with_context(cannot_write)?;
    }

    let (CoinSet { coins, total, .. }, seconds) = (set, started.elapsed().as_secs_f64());
    let what = format!("{} coins worth {}", HumanCount(coins), HumanCount(total));
    if args.json {
        let coins_out = (!args.check).then_some(coins_out);
        println!(
            "{}",
            json!({ "coins": coins, "total": total.to_string(), "seconds": seconds, "coins_out": coins_out })
        );
    } else if args.check {
        println!("The file is good: {what}.");
    } else {
        println!("Imported {what} in {seconds:.1} s. Their IDs are in {}.", coins_out.display());
    }
    Ok(())
}

fn check(file: &Path) -> Result<CoinSet> {
    let (mut coins, mut total, mut fingerprint) = (0, 0u128, Sha256::new());
    let (mut bad_rows, mut errors) = (0, String::new());
    for row in rows(file)? {
        match row {
            Ok(Output { owner, amount }) => {
                coins += 1;
                total += u128::from(amount.get());
                fingerprint.update(owner.0);
                fingerprint.update(amount.get().to_be_bytes());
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
    ensure!(coins > 0, "{} holds no coins", file.display());
    let total =
        total.try_into().ok().with_context(|| format!("the amounts add up to more than {}", u64::MAX))?;
    Ok(CoinSet { coins, total, fingerprint: fingerprint.finalize().into() })
}

/// Mints the rows, and writes them to `ids` with their coin IDs.
async fn mint(
    file: &Path,
    fingerprint: [u8; 32],
    mut minter: Minter,
    mut ladder: Ladder,
    mut ids: BufWriter<File>,
) -> Result<()> {
    writeln!(ids, "owner,amount,coin")?;
    let read = |mut rows, first| spawn_blocking(move || (next_group(&mut rows, first, fingerprint), rows));
    let (mut reading, mut writing) = (read(rows(file)?, 0), spawn_blocking(|| Ok(ids)));
    for group in 1.. {
        let (mints, rows) = reading.await?;
        let mints = mints?;
        if mints.is_empty() {
            break;
        }
        reading = read(rows, group * MINTS_PER_GROUP);
        let expiries = ladder.mint_once(&mut minter, &mints).await?;
        let ids = writing.await??;
        writing = spawn_blocking(move || write_ids(ids, &mints, expiries));
    }
    Ok(writing.await??.flush()?)
}

/// The mints from number `first` on. It is empty at the end of the file.
fn next_group(
    rows: &mut impl Iterator<Item = Result<Output>>,
    first: u64,
    fingerprint: [u8; 32],
) -> Result<Arc<[Draft]>> {
    let mut mints = Vec::new();
    for number in first..first + MINTS_PER_GROUP {
        let outputs: Vec<Output> = rows.take(ROWS_PER_MINT).collect::<Result<_>>()?;
        if outputs.is_empty() {
            break;
        }
        mints.push(Draft { reference: fingerprint.into(), ..Draft::mint(number, outputs) });
    }
    Ok(mints.into())
}

fn write_ids<W: Write>(mut ids: W, mints: &[Draft], expiries: Vec<Expiry>) -> Result<W> {
    for (mint, expiry) in mints.iter().zip(expiries) {
        let id = mint.clone().expiring(expiry).seal()?.id().to_string();
        for (index, Output { owner, amount }) in mint.outputs.iter().enumerate() {
            writeln!(ids, "{owner},{amount},{id}:{index}")?;
        }
    }
    Ok(ids)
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
        let fingerprint = |text: &str| check_text(text).unwrap().fingerprint;
        assert_eq!(fingerprint(&format!("{address},5")), fingerprint("KEY,5"));
        let error = check_text(&format!("{},5", "00".repeat(32))).unwrap_err();
        assert!(error.to_string().contains("line 1: anybody can sign"));
    }

    #[test]
    fn the_fingerprint_depends_on_the_rows_and_not_on_how_they_are_written() {
        let fingerprint = |text| check_text(text).unwrap().fingerprint;
        assert_eq!(fingerprint("KEY,5\nKEY,7"), fingerprint("Owner,Amount\r\n\"KEY\", 5\r\n\r\nKEY,7\r\n"));
        assert_ne!(fingerprint("KEY,5\nKEY,7"), fingerprint("KEY,5\nKEY,8"));
    }
}
