//! `tollgate audit`: of a quiet cluster, of one under load, or of the archive alone.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tokio::time::sleep;
use tollgate_admin::{Admin, AssetBooks, Audit};
use tollgate_client::{Client, ConnectArgs};
use tollgate_durable::Readers;
use tollgate_export::{
    Books, Crew, Limits, Source, Worker, audit_books, audit_history, audit_since, audit_stores, show_time,
};
use tollgate_payment::{Asset, Ledger, LedgerId, PublicKey, Sums};
use tollgate_process::LogFormat;

use crate::endpoints::Endpoints;
use crate::operate::print_json;
use crate::stores::{self, StoreArgs, WorkersArg};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A ledger is under load if it changes within this time, after the wait for quiet is over.
const LOAD_SHOWS_WITHIN: Duration = Duration::from_secs(3);
const ARCHIVED_WITHIN: Duration = Duration::from_secs(60);

/// Check that the ledger's totals add up
///
/// Minted minus redeemed must equal unspent, no claim may be left, each shard's replicas must agree, and
/// the shards must cover every ID. Exits with an error if not. A leader and a majority of each shard are enough, and nodes that
/// do not report are named.
///
/// The shards' totals add up only while no payment is under way. If payments go on beyond --wait, the books are
/// checked in the archive instead, at its lowest watermark, and no claim may be more than 10 s old.
#[derive(clap::Args)]
pub struct Args {
    /// How long to keep looking while the last payments settle
    #[arg(long, value_name = "TIME", default_value = "15s", value_parser = humantime::parse_duration)]
    wait: Duration,
    /// Ask no node. Read the whole archive, check every hash and signature, and look for gaps and double spends
    #[arg(long, conflicts_with = "wait")]
    offline: bool,
    /// The founding issuer, in hex [default: from ledger.json in --admin-dir]
    #[arg(long, value_name = "KEY", requires = "offline")]
    issuer: Option<PublicKey>,
    /// Go on from the audit that this file records, if it exists, and record this one there. No store is read whole
    #[arg(long, value_name = "FILE", requires = "offline")]
    record: Option<PathBuf>,
    #[command(flatten)]
    workers: WorkersArg,
    /// Where to sort what is read from the archive [default: the folder for temporary files]
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir(), hide_default_value = true)]
    scratch: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: ConnectArgs,
    #[command(flatten)]
    stores: StoreArgs,
}

pub async fn run(args: Args) -> Result<()> {
    tollgate_process::start_logging(LogFormat::Text, "warn")?;
    let audit = async { if args.offline { of_archive(&args).await } else { of_cluster(&args).await } };
    // Dropping the audit deletes its scratch folder, which may be very large.
    tokio::select! {
        result = audit => result,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("the audit was interrupted"),
    }
}

async fn of_cluster(args: &Args) -> Result<()> {
    let (mut audit, is_under_load) =
        Endpoints::of(&args.connect)?.ask(async |admin| look(admin, args.wait).await).await?;
    let mut books = None;
    if is_under_load {
        match books_at_watermark(args).await {
            Ok(found) => {
                audit.set_supply(&found.totals.supply());
                (audit.coins, audit.is_unbalanced) = (found.totals.coins(), false);
                (audit.problems, audit.unsettled, books) = (Vec::new(), 0, Some(found));
                (audit.unheard, audit.unheard_problems) = Default::default();
            }
            Err(error) => audit
                .problems
                .push(format!("payments are under way, and the audit of the archive failed: {error:#}")),
        }
    }
    let Audit { coins, claims, shards, replicas, absent, problems, .. } = &audit;
    if args.json {
        let mut object = json!(audit);
        object["archive"] = books.as_ref().map(books_as_json).into();
        print_json(&object)?;
    } else {
        let each = |column: fn(AssetBooks) -> u128| {
            Sums::from_iter(audit.books().map(|(asset, it)| (asset, column(it))))
        };
        println!("minted    {}\nredeemed  {}", each(|it| it.minted), each(|it| it.redeemed));
        println!("unspent   {}, in {coins} coins", each(|it| it.unspent));
        println!("claims    {claims}\nshards    {shards}, with {replicas} replicas\n");
        problems.iter().for_each(|problem| println!("PROBLEM: {problem}"));
        absent.iter().for_each(|node| {
            println!("NOT CHECKED: replicas on {node}, which did not report or have yet to catch up")
        });
        if let Some(Books { time, .. }) = books {
            println!("NOT CHECKED: the shards' own totals, since payments are under way");
            println!("The archive's books balance as of {}, and no claim is stuck.", show_time(time));
        } else if problems.is_empty() {
            if !audit.assets.is_empty() {
                println!(
                    "NOT CHECKED: each asset by itself, since only the archive names a coin's. Use --offline"
                );
            }
            let which = if absent.is_empty() { "all replicas" } else { "the other replicas" };
            println!("The books balance, no claim is left, and {which} agree.");
        }
    }
    ensure!(
        problems.is_empty() || problems.len() > audit.unheard_problems,
        "the audit failed to hear from every shard, so it cannot say whether the books balance. Repeat it with a longer --wait"
    );
    ensure!(problems.is_empty(), "the audit failed");
    Ok(())
}

/// Audits the shards until they pass or the time is up. Also returns whether a load explains all that is wrong.
async fn look(admin: &Admin, wait: Duration) -> Result<(Audit, bool)> {
    let deadline = Instant::now() + wait;
    let once = || admin.audit_until(deadline.saturating_duration_since(Instant::now()), |_| true);
    let mut looks = Looks::default();
    // Under load, one look that meets a change of leader must not decide.
    let mut has_seen_load = looks.shows_load(once().await?);
    while !looks.last.problems.is_empty() {
        let overtime = Instant::now().checked_duration_since(deadline);
        let is_over =
            overtime.is_some_and(|it| it > LOAD_SHOWS_WITHIN || !(has_seen_load || looks.may_be_load()));
        if is_over && !looks.needs_another {
            return Ok((looks.failure(), false));
        }
        sleep(LOOK_EVERY).await;
        let shows_load = looks.shows_load(once().await?);
        if shows_load && overtime.is_some() {
            return Ok((looks.last, true));
        }
        has_seen_load |= shows_load;
    }
    Ok((looks.last, false))
}

#[derive(Default)]
struct Looks {
    last: Audit,
    /// The latest look that has proved a fault. A load must not hide it afterwards.
    fault: Option<Audit>,
    /// A load would explain the last look but not the one before, and it takes two to show one.
    needs_another: bool,
    /// The shards that no look has heard. On crowded machines, each look may miss another.
    never_heard: Option<BTreeSet<String>>,
}

impl Looks {
    fn may_be_load(&self) -> bool {
        let Audit { unsettled, unheard_problems, problems, .. } = &self.last;
        self.fault.is_none()
            && self.never_heard.iter().all(BTreeSet::is_empty)
            && *unsettled > 0
            && unsettled + unheard_problems == problems.len()
    }

    /// Takes the next look, and returns whether it and the last one show a load and nothing else.
    fn shows_load(&mut self, next: Audit) -> bool {
        let (could_be_load, has_changed) = (self.may_be_load(), next.digest != self.last.digest);
        // Two equal looks are a true picture of a moment between them. With no claim, nothing was under way then.
        let was_still = could_be_load && next == self.last && next.claims == 0 && next.unheard.is_empty();
        if next.replicas_differ || (was_still && !next.balances()) {
            self.fault = Some(next.clone());
        }
        self.never_heard = Some(self.never_heard.as_ref().unwrap_or(&next.unheard) & &next.unheard);
        self.last = next;
        self.needs_another = !could_be_load && self.may_be_load();
        could_be_load && has_changed && self.may_be_load()
    }

    /// Leaves out what a load would explain, if anything else is wrong.
    fn failure(self) -> Audit {
        let mut audit = self.fault.unwrap_or(self.last);
        if audit.unsettled < audit.problems.len() {
            audit.problems.truncate(audit.problems.len() - std::mem::take(&mut audit.unsettled));
        }
        audit
    }
}

/// Old books would pass whatever has happened since, so the watermark must reach the shards' present one. No clock can say
/// what that is, since ledger time lags after a stop.
async fn books_at_watermark(args: &Args) -> Result<Books> {
    let source = Source::open(stores::open(&args.stores.locations()?)?, None).await?;
    let client = Client::new(args.connect.endpoints()?)?;
    let ledger = client.ledger().await?.id;
    ensure!(
        source.signing_ledger(u64::MAX) == ledger,
        "it is that of ledger {}, but the cluster's is {ledger}",
        source.ledger()
    );
    let (_, present) = client.present().await?.latest();
    let deadline = Instant::now() + ARCHIVED_WITHIN;
    while let reached = source.lowest_watermark().await?
        && reached < present
    {
        ensure!(Instant::now() < deadline, "it is complete only up to {}", show_time(reached));
        sleep(Duration::from_secs(1)).await;
    }
    Ok(audit_books(&crew(args, &source).await?).await?)
}

async fn crew(args: &Args, source: &Source) -> Result<Crew> {
    let workers = Worker { count: args.workers.count(), ..Worker::ALONE };
    Ok(Crew::new(source, workers, &args.scratch, Limits::default()).await?)
}

/// The file changes only if the audit passes.
async fn since_record(args: &Args, path: &Path, source: &Source, issuer: PublicKey) -> Result<Books> {
    let read = || match path.try_exists()? {
        true => anyhow::Ok(Some(serde_json::from_slice(&std::fs::read(path)?)?)),
        false => Ok(None),
    };
    let earlier = read().with_context(|| format!("cannot read the record {}", path.display()))?;
    let record = audit_since(&crew(args, source).await?, issuer, earlier).await?;
    let written = tollgate_durable::write(path, Readers::Owner, serde_json::to_string(&record)?);
    written.with_context(|| format!("cannot write {}", path.display()))?;
    Ok(record.books())
}

async fn of_archive(args: &Args) -> Result<()> {
    ensure!(args.record.is_some() || args.workers.count() == 1, "with --offline, --workers needs --record");
    let locations = args.stores.locations()?;
    let stores = stores::open(&locations)?;
    let source = Source::open(stores.clone(), None).await?;
    let issuer = args
        .issuer
        .map_or_else(|| saved_issuer(&args.stores.admin_dir, source.signing_ledger(u64::MAX)), Ok)?;
    let mut problems = Vec::new();
    if args.record.is_none() {
        for (location, found) in locations.iter().zip(audit_stores(&source, &stores, issuer).await) {
            problems.extend(found.iter().map(|problem| format!("at {location}, {problem}")));
        }
    }
    let audited = match &args.record {
        Some(path) => since_record(args, path, &source, issuer).await.map_err(|it| format!("{it:#}")),
        None => audit_history(&source, issuer, &args.scratch, Limits::default())
            .await
            .map_err(|it| it.to_string()),
    };
    let books = audited.map_err(|problem| problems.push(problem)).ok();
    let rotations = if books.is_some() { source.rotations(issuer).await? } else { Vec::new() };
    if args.json {
        print_json(
            &json!({ "archive": books.as_ref().map(books_as_json), "rotations": rotations, "problems": problems }),
        )?;
    } else {
        if let Some(Books { time, totals, .. }) = books {
            let minted = totals
                .registered
                .iter()
                .map(|(asset, it)| (asset, it.minted))
                .chain([(Asset::FOUNDING, totals.minted)]);
            let redeemed = Sums::from_iter(totals.supply().iter().map(|(asset, it)| (asset, it.redeemed)));
            println!("as of     {}\npayments  {}", show_time(time), totals.payments);
            println!(
                "minted    {}\ncovered   {}\nredeemed  {}",
                Sums::from_iter(minted),
                totals.covered,
                redeemed
            );
            println!("unspent   {}, in {} coins\n", totals.unspent(), totals.coins());
        }
        if !rotations.is_empty() {
            crate::issuers::print(&Ledger { id: source.ledger(), issuer }, &rotations);
        }
        problems.iter().for_each(|problem| println!("PROBLEM: {problem}"));
        if problems.is_empty() {
            if args.record.is_some() {
                println!("NOT CHECKED: any later payment, and each store's own copy of each file");
            }
            println!("The books balance, every signature is right, and no coin is spent twice.");
        }
    }
    ensure!(problems.is_empty(), "the audit failed");
    Ok(())
}

/// The archive does not name its issuer. If it did, whoever could forge a mint there could change that too.
pub fn saved_issuer(admin: &Path, archived: LedgerId) -> Result<PublicKey> {
    let path = admin.join("ledger.json");
    let read = || -> Result<Ledger> { Ok(serde_json::from_slice(&std::fs::read(&path)?)?) };
    let ledger =
        read().with_context(|| format!("give --issuer or --admin-dir: cannot read {}", path.display()))?;
    ensure!(ledger.id == archived, "{} is not of the archive's ledger; give --issuer", path.display());
    Ok(ledger.issuer)
}

fn books_as_json(Books { epoch, time, totals }: &Books) -> Value {
    let assets =
        BTreeMap::from_iter(totals.registered.iter().map(|(asset, it)| (asset, AssetBooks::from(it))));
    json!({
        "epoch": epoch,
        "watermark": time,
        "payments": totals.payments,
        "minted": totals.minted.to_string(),
        "covered": totals.covered.to_string(),
        "redeemed": totals.redeemed.to_string(),
        "unspent": totals.unspent().get(Asset::FOUNDING).to_string(),
    "assets": assets,
        "coins": totals.coins(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn unbalanced(digest: &str, claims: u64) -> Audit {
        let (problems, digest) = (vec!["it does not add up".into()], digest.into());
        Audit { minted: 10, unspent: 15, claims, problems, unsettled: 1, digest, ..Audit::default() }
    }

    fn ends_in_load(first: Audit, later: &[Audit]) -> bool {
        let mut looks = Looks { last: first, ..Looks::default() };
        later.iter().fold(false, |_, next| looks.shows_load(next.clone()))
    }

    #[test]
    fn only_a_ledger_that_changes_is_under_load() {
        assert!(ends_in_load(unbalanced("a", 1), &[unbalanced("a", 1), unbalanced("b", 1)]));
        assert!(!ends_in_load(unbalanced("a", 1), &[unbalanced("a", 1)]));
        let leaderless = Audit { unsettled: 0, ..unbalanced("a", 1) };
        assert!(!ends_in_load(leaderless.clone(), &[unbalanced("b", 1)]));
        assert!(!ends_in_load(unbalanced("b", 1), &[leaderless]));
    }

    #[test]
    fn a_failure_under_load_names_only_what_the_load_cannot_explain() {
        let mut leaderless = unbalanced("a", 1);
        leaderless.problems.insert(0, "no leader".into());
        let after = |later: &[&str]| {
            let mut looks = Looks::default();
            looks.shows_load(leaderless.clone());
            later.iter().for_each(|digest| _ = looks.shows_load(unbalanced(digest, 1)));
            looks
        };
        assert_eq!(after(&[]).failure().problems, ["no leader"]);
        assert_eq!([&[][..], &["b"], &["b", "b"]].map(|it| after(it).needs_another), [false, true, false]);
        assert_eq!(after(&["b", "b"]).failure().problems, ["it does not add up"]);
    }

    #[test]
    fn under_load_it_is_enough_that_each_shard_is_heard_in_some_look() {
        let without = |shard: &str, digest| {
            let mut audit =
                Audit { unheard: [shard.into()].into(), unheard_problems: 1, ..unbalanced(digest, 0) };
            audit.problems.insert(0, "no leader".into());
            audit
        };
        let ends_in_load = |looks: &[Audit]| ends_in_load(Audit::default(), looks);
        assert!(ends_in_load(&[without("1", "a"), without("2", "b"), without("2", "b"), without("1", "c")]));
        assert!(!ends_in_load(&[without("1", "a"), without("1", "b"), without("1", "c")]));
    }

    #[test]
    fn a_load_does_not_hide_a_fault_that_an_earlier_look_has_proved() {
        let differing = Audit { replicas_differ: true, ..unbalanced("a", 1) };
        for proof in [unbalanced("a", 0), differing] {
            assert!(!ends_in_load(unbalanced("a", 0), &[proof, unbalanced("b", 1), unbalanced("c", 1)]));
        }
    }
}
