//! Signing ahead of time.
//!
//! A copy of the script runs ahead of the one that sends, and keeps nothing but the signatures: 70 bytes of
//! a retail payment's 335. It stops when its memory is full, and goes on as the signatures are used.

use std::sync::{Arc, LazyLock};
use std::{thread, vec};

use bytes::Bytes;
use crossbeam_channel::{Receiver, TryRecvError};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tollgate_payment::Signature;

use super::script::{Script, Unsigned};
use crate::Stock;

const TURNS_PER_CHUNK: u64 = 2048;

/// Signing gives way to sending, whose delays count as latency.
static SIGNERS: LazyLock<ThreadPool> = LazyLock::new(|| {
    let give_way = |_| {
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(5);
    };
    let pool = ThreadPoolBuilder::new().thread_name(|_| "signer".into()).start_handler(give_way);
    pool.build().expect("threads can be started")
});

/// The signatures for a script's payments, in order. Dropping it ends the signing.
pub(super) struct Signatures {
    chunks: Receiver<Vec<Signature>>,
    chunk: vec::IntoIter<Signature>,
    signer: thread::JoinHandle<()>,
}

impl Signatures {
    /// Signs the first `turns` of `script`, never more than `turns_ahead` before they are needed.
    pub fn start(mut script: Script, stock: Arc<Stock>, turns: u64, turns_ahead: u64) -> Self {
        let (sender, chunks) =
            crossbeam_channel::bounded(turns_ahead.min(turns).div_ceil(TURNS_PER_CHUNK).max(2) as usize);
        let signer = thread::spawn(move || {
            for first in (0..turns).step_by(TURNS_PER_CHUNK as usize) {
                let mut wanted = Vec::new();
                for turn in (first..turns.min(first + TURNS_PER_CHUNK)).map_while(|_| script.next_turn().ok())
                {
                    for Unsigned { payment, signers } in turn.payments() {
                        let digest = payment.digest();
                        wanted.extend(signers.iter().map(|&owner| (&stock.keys()[owner as usize], digest)));
                    }
                }
                let signatures = wanted.par_iter().map(|(key, digest)| key.sign(&stock.ledger().id, digest));
                if wanted.is_empty() || sender.send(SIGNERS.install(|| signatures.collect())).is_err() {
                    return;
                }
            }
        });
        Self { chunks, chunk: Vec::new().into_iter(), signer }
    }

    /// How much of the head start is signed, from 0 to 1.
    pub fn head_start(&self) -> f64 {
        let room = self.chunks.capacity().unwrap_or(1);
        if self.signer.is_finished() { 1.0 } else { self.chunks.len() as f64 / room as f64 }
    }

    /// Whether the next turn must wait for the signer. Once that has ended, the script will say why.
    pub fn are_late(&mut self) -> bool {
        if self.chunk.len() == 0 {
            match self.chunks.try_recv() {
                Ok(chunk) => self.chunk = chunk.into_iter(),
                Err(error) => return error == TryRecvError::Empty,
            }
        }
        false
    }

    /// The submission for the script's next payment.
    pub fn attach(&mut self, Unsigned { payment, signers }: &Unsigned) -> Bytes {
        let signatures = &self.chunk.as_slice()[..signers.len()];
        let bytes = [&payment.body()[..], signatures.as_flattened()].concat();
        self.chunk.nth(signers.len() - 1);
        bytes.into()
    }
}
