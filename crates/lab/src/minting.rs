//! Minting in bulk, as fast as the cluster takes it.
//!
//! The mints are ordinary payments. The same mint always has the same ID, so sending one twice does no harm.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use crossbeam_channel::{Receiver, TryRecvError};
use indicatif::ProgressBar;
use rayon::prelude::*;
use tollgate_client::Endpoint;
use tollgate_payment::{Answer, Ledger, Payment, Question, SecretKey, Verdict};

use crate::courier::{Courier, Purpose};
use crate::{Part, Stock};

const MINTS_PER_CHUNK: u64 = 512;
const CHUNKS_SIGNED_AT_ONCE: u64 = 32;
const OPEN_MINTS_PER_ENDPOINT: usize = 4096;
const TICK: Duration = Duration::from_millis(2);
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

struct Mint {
    coins: u16,
}

impl Purpose for Mint {}

/// Creates the starting coins, or `part` of them while other machines do the rest. `progress` counts coins.
pub async fn mint_stock(
    endpoints: &[Endpoint],
    issuer: &SecretKey,
    stock: &Arc<Stock>,
    part: Part,
    progress: &ProgressBar,
) -> Result<()> {
    let (ledger, count, stock) = (*stock.ledger(), part.among(stock.mints()), stock.clone());
    mint_all(endpoints, ledger, issuer, count, move |n| stock.mint(part.nth(n)), progress).await
}

/// Signs and submits `mint(0)` to `mint(count - 1)`, and returns when all are accepted.
pub(crate) async fn mint_all(
    endpoints: &[Endpoint],
    ledger: Ledger,
    issuer: &SecretKey,
    count: u64,
    mint: impl Fn(u64) -> Payment + Send + Sync + 'static,
    progress: &ProgressBar,
) -> Result<()> {
    ensure!(
        issuer.public() == ledger.issuer,
        "this key is not the ledger's issuer, who is {}",
        ledger.issuer
    );
    let issuer = issuer.clone();
    let sign = move |number| {
        let mint = mint(number);
        let signed = mint.sign(&ledger, &[&issuer]).expect("only the issuer signs a mint");
        (Mint { coins: mint.output_count() }, signed.bytes().clone())
    };
    let (sender, chunks) = crossbeam_channel::bounded(2 * CHUNKS_SIGNED_AT_ONCE as usize);
    thread::spawn(move || {
        let at_once = MINTS_PER_CHUNK * CHUNKS_SIGNED_AT_ONCE;
        (0..count).step_by(at_once as usize).try_for_each(|first| {
            let mints = (first as usize..count.min(first + at_once) as usize).into_par_iter();
            let signed: Vec<_> =
                mints.map(|number| sign(number as u64)).chunks(MINTS_PER_CHUNK as usize).collect();
            signed.into_iter().try_for_each(|chunk| sender.send(chunk))
        })
    });
    let most_open = OPEN_MINTS_PER_ENDPOINT * endpoints.len();
    submit(Courier::connect(endpoints, None).await, chunks, most_open, progress).await
}

async fn submit(
    mut courier: Courier<Mint>,
    chunks: Receiver<Vec<(Mint, Bytes)>>,
    most_open: usize,
    progress: &ProgressBar,
) -> Result<()> {
    let mut last_accepted = Instant::now();
    loop {
        let mut coins = 0;
        for reply in courier.collect() {
            if let Answer::Submit(Verdict::Rejected(rejection)) = reply.answer {
                bail!("the cluster rejected a mint: {rejection}");
            }
            coins += u64::from(reply.purpose.coins);
            last_accepted = reply.at;
        }
        progress.inc(coins);
        if last_accepted.elapsed() > GIVE_UP_AFTER {
            let commonest = courier.retries.iter().max_by_key(|(_, count)| **count);
            let why = commonest.map_or("no endpoint answers".to_owned(), |(reason, _)| reason.to_string());
            bail!("no mint was accepted for {GIVE_UP_AFTER:?}: {why}. It is safe to import again");
        }

        while courier.open() < most_open {
            match chunks.try_recv() {
                Ok(chunk) => {
                    chunk.into_iter().for_each(|(mint, bytes)| courier.ask(mint, Question::Submit(bytes)))
                }
                Err(TryRecvError::Disconnected) if courier.open() == 0 => return Ok(()),
                Err(_) => break,
            }
        }
        courier.dispatch();
        tokio::time::sleep(TICK).await;
    }
}
