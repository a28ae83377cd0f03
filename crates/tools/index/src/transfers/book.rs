//! The bodies of a lane that are **open:** the database shows neither their expiry past, nor a coin of theirs spent.
//!
//! It also caches what nodes have said of them. That only tells which coins to choose, and never frees a key.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_client::Client;
use tollgate_index_store::{Account, Snapshot};
use tollgate_payment::{Payment, PublicKey};

/// After this, a body that has not been accepted no longer keeps its coins from other keys.
const HOLD_FOR: Duration = Duration::from_secs(3);
const ASK_AFTER: Duration = Duration::from_millis(8);

#[derive(Default)]
pub(super) struct Book {
    of_owner: HashMap<PublicKey, Vec<Open>>,
    first_live: u32,
}

pub(super) struct Open {
    pub body: Payment,
    pub account: Account,
    /// No coin of it was spent by this time.
    read_until_us: u64,
    seen: Instant,
    ask_at: Instant,
    fate: Arc<Mutex<Fate>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    UnderWay,
    /// Its caller is slow or dead.
    Stalled,
    Accepted,
}

impl Open {
    pub fn fate(&self) -> Fate {
        *self.fate.lock()
    }
}

impl Book {
    pub fn add(&mut self, bodies: Vec<Payment>, read_until_us: u64) {
        let seen = Instant::now();
        for body in bodies.into_iter().filter(|it| it.expiry().0 >= self.first_live) {
            let (account, fate) = (Account::of(&body.input(0)), Arc::new(Mutex::new(Fate::UnderWay)));
            let open = Open { body, account, read_until_us, seen, ask_at: seen + ASK_AFTER, fate };
            self.of_owner.entry(account.owner).or_default().push(open);
        }
    }

    /// The oldest come first.
    pub fn of(&self, owner: &PublicKey) -> &[Open] {
        self.of_owner.get(owner).map_or(&[], Vec::as_slice)
    }

    pub fn drop_before(&mut self, first_live: u32) {
        if std::mem::replace(&mut self.first_live, first_live) != first_live {
            self.of_owner.retain(|_, open| {
                open.retain(|it| it.body.expiry().0 >= first_live);
                !open.is_empty()
            });
        }
    }

    /// Drops these owners' bodies that have a coin spent, by themselves or by a rival.
    pub async fn drop_decided(&mut self, owners: &[PublicKey], snapshot: &mut Snapshot<'_>) -> Result<()> {
        let (now_us, mut unread) = (snapshot.complete_until_us, HashMap::<Account, u64>::new());
        for open in owners.iter().flat_map(|it| self.of(it)).filter(|it| it.read_until_us < now_us) {
            unread
                .entry(open.account)
                .and_modify(|it| *it = open.read_until_us.min(*it))
                .or_insert(open.read_until_us);
        }
        let unread = Vec::from_iter(unread);
        let spent = snapshot.spent_since(&unread).await?;
        for (account, _) in &unread {
            self.of_owner.entry(account.owner).or_default().retain_mut(|it| {
                it.read_until_us = it.read_until_us.max(now_us);
                !it.body.inputs().any(|input| spent.contains(&input.coin))
            });
        }
        Ok(())
    }

    /// Asks in the background about these owners' bodies, and ever less often about each.
    pub fn ask_about(&mut self, owners: &[PublicKey], client: &Client) {
        let (now, mut asked) = (Instant::now(), Vec::new());
        for owner in owners {
            let due = self.of_owner.get_mut(owner).into_iter().flatten().filter(|it| it.ask_at <= now);
            // An answer that is still awaited holds the fate.
            for open in due.filter(|it| Arc::strong_count(&it.fate) == 1 && it.fate() != Fate::Accepted) {
                let age = now - open.seen;
                open.ask_at = now + ASK_AFTER + age / 4;
                asked.push((open.body.id(), open.fate.clone(), age >= HOLD_FOR));
            }
        }
        if asked.is_empty() {
            return;
        }
        let client = client.clone();
        tokio::spawn(async move {
            join_all(asked.into_iter().map(async |(id, fate, is_old)| match client.is_accepted(id).await {
                Ok(true) => *fate.lock() = Fate::Accepted,
                Ok(false) if is_old => *fate.lock() = Fate::Stalled,
                _ => {}
            }))
            .await
        });
    }
}
