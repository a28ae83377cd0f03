//! `tollgate import`: an existing set of coins becomes mints.
//!
//! The file is read twice. The first reading checks every row, and takes a fingerprint of them all. The
//! second makes the mints, each with its number as nonce and the fingerprint as reference. So the same rows
//! always give the same mints, which the ledger accepts once, and two different sets never share one.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::iter;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use csv::{ByteRecord, ReaderBuilder, Trim};
use indicatif::HumanCount;
use serde_json::json;
use sha2::{Digest, Sha256};
use tollgate_client::{ConnectArgs, wallet::IssuerArgs};
use tollgate_payment::{Address, Draft, Output, Payment};

use crate::minting::mint_all;
use crate::progress::bar;

/// Changing it would change every coin's ID, and so make an earlier import unsafe to repeat.
const ROWS_PER_MINT: usize = 16;
const MOST_ERRORS_SHOWN: usize = 20;

/// Load an existing set of coins in bulk
///
/// Nothing is minted unless every row is good. Importing the same rows again changes nothing, so an import
/// that was interrupted is simply repeated. A file with any other rows is a new set, and is minted in full.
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
        let unfinished = coins_out.with_added_extension("partial");
        let ids =
            File::create(&unfinished).with_context(|| format!("cannot write {}", coins_out.display()))?;
        let mints = mints(&args.file, set.fingerprint, BufWriter::new(ids))?;
        let minted =
            mint_all(&args.connect.endpoints()?, ledger, &issuer, mints, &bar("Importing", set.coins)).await;
        if minted.is_err() {
            let _ = fs::remove_file(&unfinished);
        }
        minted?;
        fs::rename(unfinished, &coins_out)?;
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

/// As it makes each mint, it writes that mint's rows and coin IDs to `ids`.
fn mints<W: Write>(
    file: &Path,
    fingerprint: [u8; 32],
    mut ids: W,
) -> Result<impl Iterator<Item = Result<Payment>> + use<W>> {
    writeln!(ids, "owner,amount,coin")?;
    let (mut rows, mut number) = (rows(file)?, 0);
    let mut next_mint = move || {
        let outputs: Vec<Output> = rows.by_ref().take(ROWS_PER_MINT).collect::<Result<_>>()?;
        if outputs.is_empty() {
            ids.flush()?;
            return Ok(None);
        }
        let mint = Draft { reference: fingerprint.into(), ..Draft::mint(number, outputs) }.seal()?;
        number += 1;
        let id = mint.id().to_string();
        for (index, Output { owner, amount }) in mint.outputs().enumerate() {
            writeln!(ids, "{owner},{amount},{id}:{index}")?;
        }
        Ok(Some(mint))
    };
    Ok(iter::from_fn(move || next_mint().transpose()))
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
        fs::write(&file, text.replace("KEY", &"ab".repeat(32)))?;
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
