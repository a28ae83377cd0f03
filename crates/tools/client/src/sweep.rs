//! A sweep chain: each link spends the last one's output and one receipt, and makes the next output.
//!
//! A link's ID does not depend on any answer, so links are sent without waiting, in order, on one stream. All of them
//! follow their first input, so they meet in one shard's log. And a link cannot be accepted before its parent, so the
//! accepted links are always a prefix, and the ack of one link implies that all earlier links were accepted.
//!
//! A link's ID depends on its expiry, and so do the IDs of all later links. A merchant who signed a link twice with
//! different expiries, not knowing which was accepted, would lose track of the coin that holds everything. So a
//! sweep has one expiry, which the caller saves first, and it stops when the link after the accepted prefix expires.

#![allow(clippy::result_large_err, reason = "callers match on the head that an error holds")]

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::{mem, num::NonZero, pin::pin, sync::Arc, thread, time::Duration};

use futures::{Stream, StreamExt, future};
use thiserror::Error;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tollgate_payment::{
    Amount, ClientRequest, ClientResponse, Draft, Expiry, Input, InvalidPayment, Ledger, Output, Payment,
    PublicKey, RejectReason, Rejection, Retry, RetryReason, SecretKey, SignError, SignedPayment, Verdict,
};

use crate::{Client, CoinState, ConnectionError, Error, Tag, TryError, dispatch::open_stream};

/// The largest window, which is the number of links that are sent and not yet accepted.
const WIDEST_WINDOW: usize = 8192;
/// A refused link holds up every later link, so the window is then halved, though not below this size.
const NARROWEST_WINDOW: usize = 2048;
/// The window grows by one for every so many accepted links. It grows quickly up to half of its largest size so far,
/// since the cause may have been a brief stall, and slowly from there.
const LINKS_TO_WIDEN: u64 = 4;
const LINKS_TO_WIDEN_FURTHER: u64 = 32;
/// The window is also halved when a link takes this much longer than the quickest did. More links would only wait in a
/// queue at their shard, and delay other clients' payments.
const QUEUEING: Duration = Duration::from_millis(40);
/// Links are signed on other threads, up to this many at a time on each.
const LINKS_PER_CHUNK: usize = 128;
const MOST_SIGNING_THREADS: usize = 4;

fn knob(index: usize, default: usize) -> usize {
    static KNOBS: std::sync::OnceLock<Vec<Option<usize>>> = std::sync::OnceLock::new();
    let read = || std::env::var("SWEEP").unwrap_or_default().split(',').map(|it| it.parse().ok()).collect();
    KNOBS.get_or_init(read).get(index).copied().flatten().unwrap_or(default)
}

/// How far a chain has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Swept {
    /// The output of the last accepted link, which holds all that was gathered.
    pub head: Input,
    /// How many links were accepted. Each took one receipt.
    pub links: u64,
}

/// Why a sweep stopped. Each case says how far the chain is known to have come, and the error concerns the next link.
/// If that link was rejected for its input 0, the head itself cannot be spent, and leaving out receipts will not help.
#[derive(Debug, Clone, PartialEq, Eq, Error)]
pub enum SweepError {
    #[error("link {}: {}", .0.links, .1)]
    Invalid(Swept, InvalidPayment),
    #[error("link {}: no secret key was given for {}", .0.links, .1)]
    MissingKey(Swept, PublicKey),
    /// The next link expired, or was lost in a restore, so no later one can be accepted, and no receipt is at fault. Save this head with a new
    /// expiry, and sweep all the remaining receipts from there.
    #[error("link {}: it expired", .0.links)]
    Expired(Swept),
    /// A restore has lost the link that made this head. Sweep again from the last head that is unspent, with the expiry
    /// and the receipts that followed it.
    #[error("link {}: a restore has lost its head", .0.links)]
    HeadLost(Swept),
    /// Unless it was rejected, later links may have been accepted too. To resume, sweep from this head with the same
    /// expiry, however late it is, and the remaining receipts in the same order: that makes the same links.
    #[error("link {}: {}", .0.links, .1)]
    Stopped(Swept, Error),
}

/// The link that adds `receipt` to `head`.
pub fn sweep_link(head: Input, receipt: Input, expiry: Expiry) -> Result<Payment, InvalidPayment> {
    let total = head.amount.get().checked_add(receipt.amount.get()).and_then(Amount::new);
    let output = Output::new(head.owner, total.ok_or(InvalidPayment::Overflow)?).of(head.asset);
    Draft::repeatable_transfer(vec![head, receipt], vec![output]).expiring(expiry).seal()
}

impl Client {
    /// Gathers `receipts` into `head` as they come, and calls `accepted` for each link, in order.
    ///
    /// Every link has this `expiry`. Save it with `head` before calling, and choose another only when a sweep has
    /// completed or has returned [`SweepError::Expired`].
    ///
    /// It rides out faults, and gives up when no link has been accepted for the client's deadline.
    pub async fn sweep(
        &self,
        head: Input,
        expiry: Expiry,
        receipts: impl Stream<Item = Input>,
        keys: &[SecretKey],
        accepted: impl FnMut(&SignedPayment),
    ) -> Result<Swept, SweepError> {
        let swept = Swept { head, links: 0 };
        let ledger = self.ledger().await.map_err(|error| SweepError::Stopped(swept, error))?;
        let links = pin!(signed_links(swept, expiry, receipts, keys, ledger));
        let mut chain = Chain {
            client: self,
            links,
            accepted,
            swept,
            window: VecDeque::new(),
            width: knob(1, WIDEST_WINDOW),
            narrowed_at: 0,
            quickest: Duration::MAX,
            unsent: BTreeSet::new(),
            resume_at: Instant::now(),
            progress_at: Instant::now(),
            failures: 0,
            ending: None,
            rejected_receipt: None,
        };
        let outcome = chain.run().await;
        // A link whose input is lost only waits for it, and then expires.
        if let Err(SweepError::Expired(swept) | SweepError::Stopped(swept, Error::InDoubt(_))) = outcome {
            let client = self.with_deadline(self.timeouts.patience.min(self.timeouts.deadline));
            if let Ok(CoinState::MaybeLost { .. }) = client.coin(swept.head).await {
                return Err(SweepError::HeadLost(swept));
            }
            let next_receipt = chain.window.front().map(|(link, _)| link.payment().input(1));
            if let Some(receipt) = next_receipt.or(chain.rejected_receipt)
                && let Ok(CoinState::MaybeLost { for_good: true }) = client.coin(receipt).await
            {
                let rejection = Rejection { reason: RejectReason::SpentOrMissing, input: Some(1) };
                return Err(SweepError::Stopped(swept, Error::Rejected(rejection)));
            }
        }
        outcome
    }
}

type SignedChunk = Vec<Result<SignedPayment, SweepError>>;

/// Builds links one after another, since each names the last, and signs them side by side.
fn signed_links(
    mut swept: Swept,
    expiry: Expiry,
    receipts: impl Stream<Item = Input>,
    keys: &[SecretKey],
    ledger: Ledger,
) -> impl Stream<Item = SignedChunk> {
    let keys: Arc<HashMap<PublicKey, SecretKey>> =
        Arc::new(keys.iter().map(|key| (key.public(), key.clone())).collect());
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(MOST_SIGNING_THREADS);
    let build = move |receipt| {
        let before = swept;
        let link = sweep_link(before.head, receipt, expiry)
            .map_err(|invalid| SweepError::Invalid(before, invalid))?;
        swept = Swept { head: link.spend(0), links: before.links + 1 };
        Ok((before, link))
    };
    let sign = move |chunk: Vec<Result<(Swept, Payment), SweepError>>| {
        let keys = keys.clone();
        let sign_one = move |(before, link): (Swept, Payment)| {
            let signers: Vec<_> = link.inputs().filter_map(|input| keys.get(&input.owner)).collect();
            link.sign(&ledger, &signers).map_err(|error| match error {
                SignError::MissingKey(owner) => SweepError::MissingKey(before, owner),
                SignError::Invalid(invalid) => SweepError::Invalid(before, invalid),
            })
        };
        tokio::task::spawn_blocking(move || chunk.into_iter().map(|link| link.and_then(&sign_one)).collect())
    };
    receipts
        .map(build)
        .ready_chunks(LINKS_PER_CHUNK)
        .map(sign)
        .buffered(threads)
        .filter_map(|chunk| future::ready(chunk.ok()))
}

/// A link's tag is its position in the chain.
struct Chain<'a, L, A> {
    client: &'a Client,
    links: L,
    accepted: A,
    swept: Swept,
    /// The links after the accepted prefix, each with when it came in.
    window: VecDeque<(SignedPayment, Instant)>,
    width: usize,
    /// Where the window ended when it was last halved. Trouble with earlier links does not halve it again.
    narrowed_at: Tag,
    /// The shortest time in which a link was accepted on the current stream.
    quickest: Duration,
    /// The links of the window that are to be sent, or sent again, at `resume_at`.
    unsent: BTreeSet<Tag>,
    resume_at: Instant,
    /// When a link was last accepted, or the window last stood empty.
    progress_at: Instant,
    /// How many streams have failed since a link was last accepted.
    failures: u32,
    /// Once set, the window takes no more links, and the chain ends in this way when it is empty.
    ending: Option<Result<(), SweepError>>,
    /// The receipt of the earliest link that was rejected.
    rejected_receipt: Option<Input>,
}

impl<L: Stream<Item = SignedChunk> + Unpin, A: FnMut(&SignedPayment)> Chain<'_, L, A> {
    async fn run(&mut self) -> Result<Swept, SweepError> {
        loop {
            let position = self.client.in_use();
            let Err(try_error) = self.run_stream(position).await else {
                return self.ending.take().unwrap_or(Ok(())).map(|()| self.swept);
            };
            let stopped = |error| SweepError::Stopped(self.swept, error);
            self.failures += 1;
            let pause = self.client.recover(position, &try_error, self.failures).map_err(stopped)?;
            if self.progress_at.elapsed() >= self.client.timeouts.deadline {
                return Err(stopped(Error::InDoubt(format!(
                    "{}: {try_error}",
                    self.client.endpoint(position)
                ))));
            }
            sleep(pause).await;
        }
    }

    /// Drives the chain over one stream, until it ends or that stream is no more use.
    async fn run_stream(&mut self, position: usize) -> Result<(), TryError> {
        let patience = self.client.timeouts.patience;
        let (liveness, requests, mut responses) =
            open_stream(self.client.endpoint(position), patience).await?;
        (self.unsent, self.quickest) = ((self.swept.links..self.end()).collect(), Duration::MAX);
        let opened_at = Instant::now();
        let mut last_retry = None;
        let mut unresponsive = pin!(liveness.until_unresponsive());
        while self.ending.is_none() || !self.window.is_empty() {
            let stalled_at = self.progress_at.max(opened_at) + patience;
            let stalled = || last_retry.map_or(ConnectionError::silent().into(), TryError::Retry);
            let idle = self.window.is_empty();
            let due = !self.unsent.is_empty();
            if due && self.resume_at <= Instant::now() {
                let batch = self.take_unsent();
                // If the stream has ended, its answers are about to say why.
                let _ = timeout_at(stalled_at, requests.send(batch)).await.map_err(|_| stalled())?;
                continue;
            }
            let outcome = tokio::select! {
                () = sleep_until(self.resume_at), if due => Ok(()),
                () = sleep_until(stalled_at), if !idle => Err(stalled()),
                () = &mut unresponsive, if !idle && self.client.has_several_endpoints() => {
                    Err(ConnectionError::silent().into())
                }
                chunk = self.links.next(), if self.ending.is_none() && self.window.len() < self.width => {
                    self.extend(chunk);
                    Ok(())
                }
                batch = responses.next() => {
                    unresponsive.set(liveness.until_unresponsive());
                    batch.map_err(TryError::from).and_then(|batch| self.hear(batch, &mut last_retry))
                }
            };
            if idle {
                self.progress_at = Instant::now();
                unresponsive.set(liveness.until_unresponsive());
            }
            outcome?;
        }
        Ok(())
    }

    /// The position after the window's last link.
    fn end(&self) -> Tag {
        self.swept.links + self.window.len() as Tag
    }

    fn take_unsent(&mut self) -> Vec<(Tag, ClientRequest<bytes::Bytes>)> {
        let link = |tag: Tag| self.window.get(tag.checked_sub(self.swept.links)? as usize);
        let submit = |tag| Some((tag, ClientRequest::Submit(link(tag)?.0.bytes().clone())));
        mem::take(&mut self.unsent).into_iter().filter_map(submit).collect()
    }

    fn extend(&mut self, chunk: Option<SignedChunk>) {
        let Some(chunk) = chunk else { return self.ending = Some(Ok(())) };
        for link in chunk {
            match link {
                Ok(link) => {
                    self.unsent.insert(self.end());
                    self.window.push_back((link, Instant::now()));
                }
                Err(error) => return self.ending = Some(Err(error)),
            }
        }
    }

    fn hear(
        &mut self,
        responses: Vec<(Tag, ClientResponse)>,
        last_retry: &mut Option<Retry>,
    ) -> Result<(), TryError> {
        let mut outcome = Ok(());
        for (tag, response) in responses {
            if !(self.swept.links..self.end()).contains(&tag) {
                continue;
            }
            let position = (tag - self.swept.links) as usize;
            match response {
                ClientResponse::Submit(Verdict::Accepted) => self.accept(position + 1),
                ClientResponse::Submit(Verdict::Rejected(rejection)) => {
                    let before = Swept { head: self.window[position].0.payment().input(0), links: tag };
                    let error = Error::Rejected(rejection);
                    self.client.learn_time(self.window[position].0.id(), &error);
                    // This error is final only if all earlier links turn out to be accepted. Otherwise the error of an
                    // earlier link replaces it.
                    self.ending = Some(Err(if error.is_expired() || error.is_maybe_lost() {
                        SweepError::Expired(before)
                    } else {
                        SweepError::Stopped(before, error)
                    }));
                    self.rejected_receipt = Some(self.window[position].0.payment().input(1));
                    self.window.truncate(position);
                }
                ClientResponse::Submit(Verdict::Retry(retry)) => {
                    *last_retry = Some(retry);
                    // Overload does not move a chain, since that would send its whole window again.
                    if retry.reason == RetryReason::Overloaded {
                        self.narrow(tag);
                    } else if retry.elsewhere {
                        outcome = Err(TryError::Retry(retry));
                    }
                    // Only the earliest waiting link sets the pause. Otherwise its descendants would keep postponing
                    // the resend.
                    if self.unsent.first().is_none_or(|first| tag < *first) {
                        self.resume_at = Instant::now() + retry.after();
                    }
                    self.unsent.insert(tag);
                }
                ClientResponse::Status(_) | ClientResponse::Coin(_) => {}
            }
        }
        outcome
    }

    /// Halves the window because the link `tag` was refused or slow.
    fn narrow(&mut self, tag: Tag) {
        if tag >= self.narrowed_at {
            (self.width, self.narrowed_at) = (knob(3, NARROWEST_WINDOW).max(self.width / 2), self.end());
        }
    }

    fn accept(&mut self, count: usize) {
        let took = self.window[0].1.elapsed();
        self.quickest = self.quickest.min(took);
        if took > self.quickest + Duration::from_millis(knob(0, QUEUEING.as_millis() as usize) as u64) {
            self.narrow(self.swept.links);
        }
        for (link, _) in self.window.drain(..count) {
            self.swept = Swept { head: link.payment().spend(0), links: self.swept.links + 1 };
            (self.accepted)(&link);
            let step = if self.width < knob(1, WIDEST_WINDOW) / 2 { LINKS_TO_WIDEN } else { knob(2, LINKS_TO_WIDEN_FURTHER as usize) as u64 };
            if self.swept.links.is_multiple_of(step) {
                self.width = knob(1, WIDEST_WINDOW).min(self.width + 1);
            }
        }
        (self.progress_at, self.failures) = (Instant::now(), 0);
    }
}
