//! `tollgate feed`: prints accepted payments as they happen.

use std::fs::File;
use std::io::{BufWriter, ErrorKind, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tollgate_client::feed::{Accepted, FeedCursor, FeedReader, IdRange, OwnerFilter};
use tollgate_client::{Client, ConnectArgs, Error};
use tollgate_payment::{Address, Payee, PaymentKind, SignedPayment, owners_in};

/// How often the cursor is saved, and progress reported.
const REPORT_EVERY: Duration = Duration::from_secs(1);

/// Print accepted payments, from the beginning of the ledger and then as they happen
///
/// It needs a credential with the `feed` scope. Payments come in the order of their shard, and shards are interleaved.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tollgate feed --since now --owner ADDRESS       watch one owner's payments
  tollgate feed --cursor feed.cursor --json       go on from where the last run stopped
  tollgate feed --since 1h --until now --json     the last hour, and then exit")]
pub struct Args {
    /// Only payments from or to these addresses or keys, separated by commas. For a payment request, only those that
    /// settle it [default: all that the token may see]
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',', value_parser = parse_owner)]
    owner: Vec<Payee>,
    /// Only payments whose IDs begin in this range, such as 00000000-7fffffff
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_range)]
    range: Option<IdRange>,
    /// Only payments with timestamps after this time: so much ledger time ago, such as 10min, a time with its offset such as
    /// 2030-01-31T09:00:00Z, or a timestamp in Unix microseconds.
    /// With `now`, all that are accepted once the cluster has answered, whatever the clocks say
    #[arg(long, value_name = "TIME", value_parser = parse_moment)]
    since: Option<Moment>,
    /// Only payments up to this time. Exit once they have all been printed.
    /// With `now`, all that were acked before the command began, whatever the clocks say
    #[arg(long, value_name = "TIME", value_parser = parse_moment, conflicts_with = "cursor")]
    until: Option<Moment>,
    /// Keep the cursor in this file, and resume from it if it exists. It then decides the range and the first time. After a
    /// crash, the last second's payments are printed again
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Print one JSON object on each line: a payment, or `complete_until`
    #[arg(long)]
    json: bool,
    /// Print only how many payments came in each second, and how old they were
    #[arg(long, conflicts_with = "json")]
    count: bool,
    #[command(flatten)]
    to: ConnectArgs,
}

#[derive(Clone, Copy)]
enum Moment {
    Present,
    /// Before the ledger's present. This machine's clock may be far ahead of that after an outage.
    Ago(Duration),
    At(u64),
}

pub async fn run(args: Args) -> Result<()> {
    let is_unread = |error: &std::io::Error| error.kind() == ErrorKind::BrokenPipe;
    match print_feed(args).await {
        // As in `tollgate feed | head`.
        Err(error) if error.downcast_ref().is_some_and(is_unread) => Ok(()),
        ending => ending,
    }
}

async fn print_feed(args: Args) -> Result<()> {
    let saved = args.cursor.as_deref().map(load_cursor).transpose()?.flatten();
    let range = args.range.unwrap_or(IdRange::ALL);
    // How far the saved cursor is complete, if there is one.
    let mut saved_until = saved.as_ref().map(FeedCursor::complete_until);
    let ledger_time = async |moment| match moment {
        Moment::Present => present(&args.to, range).await,
        Moment::Ago(span) => {
            Ok(Duration::from_micros(present(&args.to, range).await?).saturating_sub(span).as_micros() as u64)
        }
        Moment::At(time) => Ok(time),
    };
    let start = match (saved, args.since.unwrap_or(Moment::At(0))) {
        (Some(saved), _) => saved,
        (None, Moment::Present) => FeedCursor::at_present(range, unix_us(SystemTime::now())),
        (None, since) => FeedCursor::new(range, ledger_time(since).await?),
    };
    let owners = OwnerFilter::of(args.owner.iter().map(|owner| owner.address().0));
    let mut reader = FeedReader::new(args.to.endpoints()?, start.clone(), owners)?.within_token();
    let has_requests = args.owner.iter().any(|owner| matches!(owner, Payee::Request(_)));
    let is_wanted = |payment: &Accepted| !has_requests || args.owner.iter().any(|it| concerns(payment, it));
    let until = ledger_time(args.until.unwrap_or(Moment::At(u64::MAX))).await?;
    let mut out = BufWriter::new(std::io::stdout());
    let save = |cursor: &FeedCursor| {
        args.cursor
            .iter()
            .try_for_each(|path| save_cursor(path, cursor))
            .map(|()| Some(cursor.complete_until()))
    };
    let (mut reported_at, mut reported_time, mut last_trouble) = (Instant::now(), 0, None);
    let mut ages_us = Vec::new();
    loop {
        let (payments, now) = (reader.next().await?, unix_us(SystemTime::now()));
        for owner in &args.owner {
            if let (Payee::Request(request), Some(ledger)) = (owner, reader.cursor().ledger()) {
                ensure!(request.ledger() == ledger, "{request} is not for this ledger, which is {ledger}");
            }
        }
        if saved_until.is_none() {
            saved_until = save(&start)?;
        }
        for payment in payments.iter().filter(|payment| payment.timestamp <= until && is_wanted(payment)) {
            match args.count {
                true => ages_us.push(now.saturating_sub(payment.timestamp)),
                // In one piece, so that a kill leaves no half line for the next run to append to.
                false => out.write_all((describe(payment, args.json)? + "\n").as_bytes())?,
            }
        }
        out.flush()?;
        let (complete_until, is_due) = (reader.complete_until(), reported_at.elapsed() >= REPORT_EVERY);
        // A first complete time says that `--since now` leaves nothing more out, which must hold after a restart too.
        if is_due || (saved_until == Some(0) && complete_until > 0) {
            saved_until = save(reader.cursor())?;
        }
        let is_done = complete_until >= until;
        if is_due || is_done {
            if args.count {
                writeln!(out, "{}", summary(std::mem::take(&mut ages_us), reported_at.elapsed()))?;
            } else if args.json && complete_until > reported_time {
                writeln!(out, "{}", json!({"complete_until": complete_until.min(until)}))?;
            }
            (reported_at, reported_time) = (Instant::now(), complete_until);
        }
        out.flush()?;
        if is_done {
            return Ok(());
        }
        if is_due {
            if let Some(trouble) =
                reader.trouble().filter(|trouble| Some(*trouble) != last_trouble.as_deref())
            {
                eprintln!("warning: trying again after {trouble}");
            }
            last_trouble = reader.trouble().map(String::from);
        }
    }
}

/// No payment of the range that was acked before the call has a later timestamp.
async fn present(to: &ConnectArgs, range: IdRange) -> Result<u64> {
    let client = Client::new(to.endpoints()?)?;
    loop {
        match client.present_in(range).await {
            Err(error @ Error::Unavailable(_)) => eprintln!("warning: trying again after {error}"),
            // A cursor is complete until zero before any node has judged its request.
            present => return Ok(present?.latest().1.max(1)),
        }
    }
}

fn concerns(payment: &Accepted, owner: &Payee) -> bool {
    match owner {
        Payee::Address(address) => owners_in(&payment.signed).any(|owner| owner == address.0),
        Payee::Request(request) => SignedPayment::decode(payment.signed.clone())
            .is_ok_and(|signed| request.is_settled_by(signed.payment())),
    }
}

fn describe(accepted: &Accepted, as_json: bool) -> Result<String> {
    let signed = SignedPayment::decode(accepted.signed.clone())?;
    let (payment, Accepted { id, serial, timestamp, .. }) = (signed.payment(), accepted);
    let kind = format!("{:?}", payment.kind()).to_lowercase();
    if !as_json {
        let time =
            humantime::format_rfc3339_micros(SystemTime::UNIX_EPOCH + Duration::from_micros(*timestamp));
        let outputs = payment.outputs().map(|it| format!("{} to {}", it.money(), Address(it.owner)));
        // A redemption's outputs are only its change.
        let redeemed = payment.issued().filter(|_| payment.kind() == PaymentKind::Redeem);
        let outputs = redeemed.map(|it| format!("{it} out of the ledger")).into_iter().chain(outputs);
        return Ok(format!("{time}  {id}  {kind:8}  {}", Vec::from_iter(outputs).join(", ")));
    }
    // Amounts are strings, as in the HTTP API, since many JSON readers round large numbers. The founding asset is left out.
    let mut line = json!({
        "id": id, "serial": serial, "timestamp": timestamp, "kind": kind,
        "inputs": Vec::from_iter(payment.inputs()), "outputs": Vec::from_iter(payment.outputs()),
        "reference": hex::encode(payment.reference()), "signed": hex::encode(signed.bytes()),
    });
    if let Some(key) = payment.key() {
        line["key"] = json!(key);
    }
    Ok(line.to_string())
}

fn summary(mut ages_us: Vec<u64>, elapsed: Duration) -> String {
    ages_us.sort_unstable();
    let age_ms = |percent| ages_us.get(ages_us.len() * percent / 100).map_or(0, |age| age / 1000);
    let (count, seconds) = (ages_us.len(), elapsed.as_secs_f64());
    format!("{count} payments in {seconds:.1} s, aged {} ms at p50 and {} ms at p99", age_ms(50), age_ms(99))
}

fn load_cursor(path: &Path) -> Result<Option<FeedCursor>> {
    let context = || format!("cannot read the cursor in {}", path.display());
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => decode_cursor(&bytes.with_context(context)?).map(Some).with_context(context),
    }
}

/// Protobuf skips unknown fields, so another kind of file could pass for a new cursor, and would then be replaced.
fn decode_cursor(bytes: &[u8]) -> Result<FeedCursor> {
    let cursor = FeedCursor::from_bytes(bytes)?;
    ensure!(cursor.ledger().is_some() || cursor.to_bytes() == bytes, "this is not a cursor");
    Ok(cursor)
}

/// A crash leaves the old cursor or the new one, and all that was printed before it.
fn save_cursor(path: &Path, cursor: &FeedCursor) -> Result<()> {
    match File::from(std::io::stdout().as_fd().try_clone_to_owned()?).sync_all() {
        // Pipes, sockets and terminals have nothing to sync.
        Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => {}
        synced => synced.context("cannot sync the output")?,
    }
    tollgate_durable::write(path, tollgate_durable::Readers::Anyone, cursor.to_bytes())
        .with_context(|| format!("cannot save the cursor in {}", path.display()))
}

fn unix_us(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

fn parse_owner(text: &str) -> Result<Payee> {
    Ok(Address::parse_or_key(text).map(Payee::Address).or_else(|_| text.parse())?)
}

fn parse_moment(text: &str) -> Result<Moment> {
    match (text, tollgate_client::index::read_time(text), humantime::parse_duration(text)) {
        ("now", ..) => Ok(Moment::Present),
        (_, None, Ok(span)) => Ok(Moment::Ago(span)),
        _ => parse_time(text).map(Moment::At),
    }
}

pub fn parse_time(text: &str) -> Result<u64> {
    let ago = if text == "now" { Some(Duration::ZERO) } else { humantime::parse_duration(text).ok() };
    let past = ago.map(|ago| SystemTime::now().checked_sub(ago).map_or(0, unix_us));
    tollgate_client::index::read_time(text).or(past).context(
        "a time names its offset, as 2030-01-31T09:00:00Z and 2030-01-31T11:00:00+02:00 do, \
         or is Unix microseconds, or a time ago such as 10min",
    )
}

fn parse_range(text: &str) -> Result<IdRange> {
    let (first, last) = text.split_once('-').context("expected two prefixes with a dash between them")?;
    ensure!(first.len() == 8 && last.len() == 8, "a prefix is 8 hex digits");
    let range = IdRange { first: u32::from_str_radix(first, 16)?, last: u32::from_str_radix(last, 16)? };
    ensure!(range.first <= range.last, "the range is empty");
    Ok(range)
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Amount, Draft, Ledger, LedgerId, Output, PaymentId, SecretKey};

    use super::*;

    #[test]
    fn a_redemption_is_not_shown_as_its_change() {
        let key = SecretKey::from_seed(&[1; 32]);
        let ledger = Ledger { id: LedgerId([1; 16]), issuer: key.public() };
        let francs =
            |amount| Output::new(key.public(), Amount::new(amount).unwrap()).of("CHF".parse().unwrap());
        let draft = Draft::redeem(vec![francs(1250).at(PaymentId([1; 32]).coin(0))], vec![francs(1000)]);
        let signed = draft.seal().unwrap().sign(&ledger, &[&key]).unwrap();
        let accepted = Accepted { id: signed.id(), serial: 1, timestamp: 1, signed: signed.bytes().clone() };
        assert!(
            describe(&accepted, false).unwrap().contains("redeem    250 CHF out of the ledger, 1000 CHF to")
        );
    }

    #[test]
    fn a_time_is_the_instant_that_it_names_or_is_refused() {
        for (text, time_us) in [
            ("2030-01-31T09:00:00Z", 1_896_080_400_000_000),
            ("2030-01-31T11:00:00.25+02:00", 1_896_080_400_250_000),
            ("2030-01-31 03:30:00.000001-05:30", 1_896_080_400_000_001),
            ("1896080400000000", 1_896_080_400_000_000),
            ("0", 0),
        ] {
            assert_eq!(parse_time(text).unwrap(), time_us, "{text}");
        }
        for text in ["2030-01-31T09:00:00", "2030-01-31T09:00:00.5+2", "1896080400", "1896080400000000000"] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
