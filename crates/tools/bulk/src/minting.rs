//! Minting in bulk, as fast as the cluster takes it.
//!
//! The mints are ordinary payments. The same mint always has the same ID, so sending one twice does no harm.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, TryRecvError};
use indicatif::ProgressBar;
use rayon::prelude::*;
use tollgate_client::Endpoint;
use tollgate_payment::{ClientRequest, ClientResponse, Ledger, Payment, SecretKey, Verdict};

use crate::bulk_client::{BulkClient, Purpose};

const MINTS_PER_CHUNK: usize = 256;
const MINTS_SIGNED_AT_ONCE: usize = 16_384;
/// At most this many mints are in flight, plus as many as were accepted in the last [`WINDOW`]. So the queue grows with
/// the cluster's throughput, which the number of endpoints does not reveal.
const FEWEST_OPEN_MINTS: usize = 1024;
const WINDOW: Duration = Duration::from_millis(150);
const OPEN_MINTS_PER_ENDPOINT: usize = 4096;
const TICK: Duration = Duration::from_millis(2);
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

struct Mint {
    coins: u16,
}

impl Purpose for Mint {}

type MintChunk = Vec<(Mint, Bytes)>;

/// Signs and submits the mints, and returns when all are accepted.
pub async fn mint_all(
    endpoints: &[Endpoint],
    ledger: Ledger,
    issuer: &SecretKey,
    mints: impl Iterator<Item = Result<Payment>> + Send + 'static,
    progress: &ProgressBar,
) -> Result<()> {
    ensure!(issuer.public() == ledger.issuer, "this key is not the issuer's, which is {}", ledger.issuer);
    let (sender, chunks) = crossbeam_channel::bounded(2 * MINTS_SIGNED_AT_ONCE / MINTS_PER_CHUNK);
    let issuer = issuer.clone();
    let signer = tokio::task::spawn_blocking(move || sign(mints, ledger, &issuer, sender));
    let most_open = OPEN_MINTS_PER_ENDPOINT * endpoints.len();
    submit(BulkClient::connect(endpoints, None).await, chunks, most_open, progress).await?;
    signer.await?
}

fn sign(
    mut mints: impl Iterator<Item = Result<Payment>>,
    ledger: Ledger,
    issuer: &SecretKey,
    chunks: Sender<MintChunk>,
) -> Result<()> {
    let sign_one = |mint: &Payment| {
        let signed = mint.sign(&ledger, &[issuer]).expect("only the issuer signs a mint");
        (Mint { coins: mint.output_count() }, signed.bytes().clone())
    };
    loop {
        let unsigned: Vec<Payment> = mints.by_ref().take(MINTS_SIGNED_AT_ONCE).collect::<Result<_>>()?;
        let signed: Vec<MintChunk> = unsigned.par_iter().map(sign_one).chunks(MINTS_PER_CHUNK).collect();
        signed.into_iter().try_for_each(|chunk| chunks.send(chunk))?;
        if unsigned.len() < MINTS_SIGNED_AT_ONCE {
            return Ok(());
        }
    }
}

async fn submit(
    mut bulk_client: BulkClient<Mint>,
    chunks: Receiver<MintChunk>,
    most_open: usize,
    progress: &ProgressBar,
) -> Result<()> {
    let (mut last_accepted, mut lately) = (Instant::now(), VecDeque::new());
    loop {
        let mut coins = 0;
        for reply in bulk_client.collect() {
            if let ClientResponse::Submit(Verdict::Rejected(rejection)) = reply.answer {
                bail!("the cluster rejected a mint: {rejection}");
            }
            coins += u64::from(reply.purpose.coins);
            last_accepted = reply.at;
            lately.push_back(reply.at);
        }
        let now = Instant::now();
        while lately.pop_front_if(|at| now - *at > WINDOW).is_some() {}
        progress.inc(coins);
        if last_accepted.elapsed() > GIVE_UP_AFTER {
            let commonest = bulk_client.retries.iter().max_by_key(|(_, count)| **count);
            let why = commonest.map_or("no endpoint answers".to_owned(), |(reason, _)| reason.to_string());
            bail!("no mint was accepted for {GIVE_UP_AFTER:?}: {why}. It is safe to import again");
        }

        while bulk_client.open() < most_open.min(FEWEST_OPEN_MINTS + lately.len()) {
            match chunks.try_recv() {
                Ok(chunk) => chunk
                    .into_iter()
                    .for_each(|(mint, bytes)| bulk_client.ask(mint, ClientRequest::Submit(bytes))),
                Err(TryRecvError::Disconnected) if bulk_client.open() == 0 => return Ok(()),
                Err(_) => break,
            }
        }
        bulk_client.dispatch();
        tokio::time::sleep(TICK).await;
    }
}
