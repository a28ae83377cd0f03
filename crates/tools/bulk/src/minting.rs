//! Minting in bulk, as fast as the cluster takes it.
//!
//! The mints are ordinary payments. Sending one twice does no harm, but signing it with two expiries may: see
//! [`Ladder`](crate::Ladder).

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, TryRecvError};
use indicatif::ProgressBar;
use rayon::prelude::*;
use sha2::{Digest, Sha256};
use tollgate_client::dispatch::{Dispatcher, Policy, Purpose};
use tollgate_client::feed::{FeedCursor, FeedReader, OwnerFilter};
use tollgate_client::{Client, ConnectionError, Endpoint, PaymentState, Present, Timeouts, id_at};
use tollgate_payment::{
    Asset, ClientRequest, ClientResponse, Expiry, Issuer, Ledger, Payment, PaymentId, PaymentKind,
    RetryReason, SignedPayment, Verdict,
};

use crate::once::{ListVersion, MintService};

/// In every limit below, a mint counts once for each this many outputs, so that wide mints fill neither our memory nor
/// the cluster's queues.
const OUTPUTS_PER_WEIGHT: u16 = 200;
const MINTS_PER_CHUNK: usize = 256;
const MINTS_SIGNED_AT_ONCE: usize = 16_384;
/// At most this many mints are in flight, plus as many as were accepted in the last [`WINDOW`]. So the queue grows with
/// the cluster's throughput, which the number of endpoints does not reveal.
const FEWEST_OPEN_MINTS: usize = 1024;
const WINDOW: Duration = Duration::from_millis(150);
const OPEN_MINTS_PER_ENDPOINT: usize = 4096;
/// One importer can keep many more nodes busy than an ordinary client does.
const LINKS: usize = 32;
const TICK: Duration = Duration::from_millis(2);
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

/// A submission, by its position in the caller's list.
struct MintRequest {
    position: usize,
    coins: u16,
}

impl Purpose for MintRequest {}

fn weight(coins: u16) -> usize {
    coins.div_ceil(OUTPUTS_PER_WEIGHT).max(1).into()
}

type RequestChunk = Vec<(MintRequest, ClientRequest<Bytes>)>;

/// Signs and submits mints of one asset, and returns when all are accepted. It fails if one expires.
pub async fn mint_all(
    endpoints: &[Endpoint],
    ledger: Ledger,
    issuer: impl Into<Issuer>,
    mints: impl Iterator<Item = Result<Payment>> + Send + 'static,
    progress: &ProgressBar,
) -> Result<()> {
    let mut mints = mints.peekable();
    let asset = mints.peek().and_then(|it| it.as_ref().ok()).map(Payment::first_asset).unwrap_or_default();
    let mut minter = Minter::connect_for(asset, endpoints, ledger, issuer, progress).await?;
    minter.sign_and_submit(mints, |_| bail!("the mints expired before all were accepted")).await
}

/// The issuer's connection to a cluster.
pub struct Minter {
    dispatcher: Dispatcher<MintRequest>,
    endpoints: Vec<Endpoint>,
    /// It is opened when it is first read, since only an import needs it.
    feed: Option<(FeedReader, Present)>,
    /// The first prefix of each shard that the feed has named, in any epoch.
    shards: BTreeSet<u32>,
    client: Client,
    ledger: Ledger,
    issuer: Issuer,
    asset: Asset,
    most_open: usize,
    /// When each answer of the last [`WINDOW`] came, repeated for its weight.
    recent: VecDeque<Instant>,
    progress: ProgressBar,
}

async fn ensure_is_current(issuer: &Issuer, asset: Asset, client: &Client) -> Result<()> {
    let current = client.authority_expecting(asset, PaymentKind::Mint, issuer.owner()).await?;
    let current = current.with_context(|| format!("the asset {asset} is not registered"))?;
    ensure!(issuer.owner() == current, "this key is not the issuer's, which is {current}");
    Ok(())
}

impl Minter {
    /// For the founding asset.
    pub async fn connect(
        endpoints: &[Endpoint],
        ledger: Ledger,
        issuer: impl Into<Issuer>,
        progress: &ProgressBar,
    ) -> Result<Self> {
        Self::connect_for(Asset::FOUNDING, endpoints, ledger, issuer, progress).await
    }

    /// `progress` counts the coins of accepted mints.
    pub async fn connect_for(
        asset: Asset,
        endpoints: &[Endpoint],
        ledger: Ledger,
        issuer: impl Into<Issuer>,
        progress: &ProgressBar,
    ) -> Result<Self> {
        let (issuer, client) = (issuer.into(), Client::new(endpoints.to_vec())?.with_deadline(GIVE_UP_AFTER));
        ensure_is_current(&issuer, asset, &client).await?;
        let policy = Policy::balanced(endpoints, LINKS);
        Ok(Self {
            dispatcher: Dispatcher::new(endpoints.to_vec(), policy, Timeouts::default().patience),
            endpoints: endpoints.to_vec(),
            feed: None,
            shards: BTreeSet::new(),
            client,
            ledger,
            issuer,
            asset,
            most_open: OPEN_MINTS_PER_ENDPOINT * endpoints.len(),
            recent: VecDeque::new(),
            progress: progress.clone(),
        })
    }

    /// Fails unless the token may reserve turns. An import would otherwise learn that only after reading the whole feed.
    pub(crate) async fn check_token(&self) -> Result<()> {
        let long_expired = PaymentId([0; 32]);
        self.client.reserve(long_expired, [0; 32]).await.map(drop).context(
            "an import needs a token from `tollgate credential issue NAME --scope pay,feed --no-rate-limit`, and every shard",
        )
    }

    async fn sign_and_submit(
        &mut self,
        mints: impl Iterator<Item = Result<Payment>> + Send + 'static,
        mut expired: impl FnMut(usize) -> Result<()>,
    ) -> Result<()> {
        let (sender, chunks) = crossbeam_channel::bounded(2 * MINTS_SIGNED_AT_ONCE / MINTS_PER_CHUNK);
        let (ledger, issuer, progress) = (self.ledger, self.issuer.clone(), self.progress.clone());
        let signer = tokio::task::spawn_blocking(move || sign(mints, ledger, &issuer, sender));
        let hear = |request: MintRequest, response| match response {
            ClientResponse::Submit(Verdict::Accepted) => {
                progress.inc(request.coins.into());
                Ok(())
            }
            ClientResponse::Submit(Verdict::EXPIRED | Verdict::MAYBE_LOST) => expired(request.position),
            ClientResponse::Submit(Verdict::Rejected(rejection)) => {
                bail!("the cluster rejected a mint: {rejection}")
            }
            other => bail!("a mint was answered {other:?}"),
        };
        self.ask_all(chunks, hear).await?;
        signer.await?
    }

    /// Otherwise the feed would wait for idle shards, and the next rung would be chosen by an old time.
    async fn hurry_past(&self, rung: Expiry) {
        if let Some((_, present)) = &self.feed {
            let last_second = Expiry(Expiry::after(Duration::ZERO).0.saturating_sub(1));
            tokio::join!(
                present.hurry_past(&self.client, rung),
                present.hurry_past(&self.client, last_second)
            );
        }
    }

    /// Calls `hear` with the final answer to each request.
    async fn ask_all(
        &mut self,
        chunks: Receiver<RequestChunk>,
        mut hear: impl FnMut(MintRequest, ClientResponse) -> Result<()>,
    ) -> Result<()> {
        let Self { dispatcher, recent, most_open, issuer, asset, client, .. } = self;
        let (mut last_answer, mut open, mut refusals) = (Instant::now(), 0, None);
        loop {
            for reply in dispatcher.collect() {
                let weight = weight(reply.purpose.coins);
                hear(reply.purpose, reply.response)?;
                (last_answer, open) = (reply.at, open - weight);
                recent.extend(std::iter::repeat_n(reply.at, weight));
            }
            let now = Instant::now();
            while recent.pop_front_if(|at| now - *at > WINDOW).is_some() {}
            if let Some(denial @ ConnectionError::Denied(_)) = &dispatcher.setbacks.last_failure {
                bail!("{denial}. It is safe to import again");
            }
            // The issuer may have been replaced meanwhile, or just before the first check.
            let refused = dispatcher.setbacks.retries.get(&RetryReason::NotIssuer).copied();
            if std::mem::replace(&mut refusals, refused) != refused {
                ensure_is_current(issuer, *asset, client).await?;
            }
            if last_answer.elapsed() > GIVE_UP_AFTER {
                let commonest = dispatcher.setbacks.retries.iter().max_by_key(|(_, count)| **count);
                let why =
                    commonest.map_or("no endpoint answers".to_owned(), |(reason, _)| reason.to_string());
                bail!("no mint was decided for {GIVE_UP_AFTER:?}: {why}. It is safe to import again");
            }

            while open < (FEWEST_OPEN_MINTS + recent.len()).min(*most_open) {
                match chunks.try_recv() {
                    Ok(chunk) => chunk.into_iter().for_each(|(request, client_request)| {
                        open += weight(request.coins);
                        dispatcher.ask(request, client_request)
                    }),
                    Err(TryRecvError::Disconnected) if open == 0 => return Ok(()),
                    Err(_) => break,
                }
            }
            dispatcher.dispatch();
            tokio::time::sleep(TICK).await;
        }
    }
}

impl MintService for Minter {
    async fn submit(
        &mut self,
        mints: impl Iterator<Item = Result<Payment>> + Send + 'static,
    ) -> Result<Vec<usize>> {
        let (mut mints, mut expired) = (mints.peekable(), Vec::new());
        let rung = mints.peek().and_then(|mint| mint.as_ref().ok()).map(Payment::expiry);
        let note = |position| {
            expired.push(position);
            Ok(())
        };
        self.sign_and_submit(mints, note).await?;
        if let Some(rung) = rung.filter(|_| !expired.is_empty()) {
            self.hurry_past(rung).await;
        }
        Ok(expired)
    }

    async fn reserve(
        &mut self,
        turn: [u8; 32],
        rung: Expiry,
        version: ListVersion,
    ) -> Result<Option<ListVersion>> {
        let key = match self.issuer.keys.iter().find(|key| key.public() == self.issuer.owner()) {
            // Only the issuer can know this, so no other client can take the turn.
            Some(key) => Sha256::digest(key.sign(&self.ledger.id, &turn)),
            // Imports that have different keys of one policy must agree on it, and share no secret. No token with a
            // rate limit can reserve it.
            None => Sha256::digest([&self.issuer.policy.encode()[..], &turn].concat()),
        };
        let key = PaymentId(key.into());
        let holder = self.client.reserve(key.with_expiry(rung), version).await?;
        if holder.is_none() {
            self.hurry_past(rung).await;
        }
        Ok(holder)
    }

    /// A hole has the range of an old shard, so one absent ID of each shard finds it.
    async fn may_have_lost(&mut self, rung: Expiry) -> Result<bool> {
        let is_restored = self.feed.as_ref().is_some_and(|(feed, _)| feed.cursor().epoch() > Some(0));
        for first in self.shards.iter().filter(|_| is_restored) {
            let state = self.client.status(id_at(*first).with_expiry(rung)).await?;
            if matches!(state, PaymentState::MaybeLost { .. }) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_caught_up(&self) -> bool {
        self.feed.as_ref().is_some_and(|(feed, present)| present.is_reached_by(feed.cursor()))
    }

    async fn read_feed(&mut self) -> Result<(Vec<Payment>, u64)> {
        let (feed, _) = match &mut self.feed {
            Some(feed) => feed,
            none => {
                let feed =
                    FeedReader::new(self.endpoints.clone(), FeedCursor::default(), OwnerFilter::default())?;
                none.insert((feed, self.client.present().await?))
            }
        };
        let (began, complete) = (Instant::now(), feed.complete_until());
        loop {
            let read = feed.next_of_shard().await;
            let read = read.context(
                "an import reads the whole feed, to find what is minted. It is safe to import again",
            )?;
            self.shards.extend(read.as_ref().map(|(place, _)| place.range.first));
            let read = read.map(|(_, payments)| payments).unwrap_or_default();
            if !read.is_empty() || feed.complete_until() > complete {
                let payments =
                    read.into_iter().map(|it| Ok(SignedPayment::decode(it.signed)?.into_payment()));
                return Ok((payments.collect::<Result<_>>()?, feed.complete_until()));
            }
            let why = feed.trouble().unwrap_or("ledger time stands still");
            ensure!(
                began.elapsed() < GIVE_UP_AFTER,
                "the feed has not moved for {GIVE_UP_AFTER:?}: {why}. It is safe to import again"
            );
        }
    }
}

fn sign(
    mints: impl Iterator<Item = Result<Payment>>,
    ledger: Ledger,
    issuer: &Issuer,
    chunks: Sender<RequestChunk>,
) -> Result<()> {
    let sign_one = |&(position, ref mint): &(usize, Payment)| {
        let signed = issuer.propose(ledger, mint.clone()).finish()?;
        Ok((
            MintRequest { position, coins: mint.output_count() },
            ClientRequest::Submit(signed.bytes().clone()),
        ))
    };
    let mut mints = mints.enumerate().map(|(position, mint)| Ok((position, mint?))).peekable();
    // A caller's mints are about equally wide, so the first of a batch stands for the rest.
    while let Some(first) = mints.peek() {
        let weight = first.as_ref().map_or(1, |(_, mint)| weight(mint.output_count()));
        let unsigned: Vec<_> = mints.by_ref().take(MINTS_SIGNED_AT_ONCE / weight).collect::<Result<_>>()?;
        let signed: Vec<RequestChunk> = unsigned
            .par_iter()
            .map(sign_one)
            .chunks(MINTS_PER_CHUNK / weight)
            .map(Result::from_iter)
            .collect::<Result<_>>()?;
        signed.into_iter().try_for_each(|chunk| chunks.send(chunk))?;
    }
    Ok(())
}
