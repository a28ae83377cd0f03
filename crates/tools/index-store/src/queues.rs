//! What each hook has yet to be sent.
//!
//! A delivery is queued by the transaction that moves a reader's cursor past its payment, so none is lost. A hook that
//! the database has learnt of late is [refilled](crate::refill).

use std::collections::HashMap;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::sql::{Row, Transaction, Value, row};
use crate::{Position, Posting};

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every event is a payment")]
pub enum Event {
    Payment(Posting),
    /// Payments beyond the cut may be lost.
    Restored {
        cut_us: u64,
    },
}

type ByOwner<'a> = HashMap<&'a [u8], Vec<&'a Posting>>;

pub(crate) fn by_owner(postings: &[Posting]) -> ByOwner<'_> {
    let mut of_owner = ByOwner::new();
    postings.iter().for_each(|it| of_owner.entry(&it.owner.0).or_default().push(it));
    of_owner
}

pub(crate) async fn enqueue(
    transaction: &mut Transaction<'_>,
    postings: &[Posting],
    now_us: u64,
) -> Result<()> {
    if postings.is_empty()
        || transaction.run("SELECT id FROM subscriptions LIMIT 1", row![]).await?.is_empty()
    {
        return Ok(());
    }
    let of_owner = by_owner(postings);
    let owners = Vec::from_iter(of_owner.keys().map(|owner| row![*owner]));
    let queues =
        transaction.run_on("SELECT id, owner FROM {given}, subscriptions WHERE owner = c1", &owners).await?;
    add_to(transaction, queues, &of_owner, now_us).await
}

/// Each queue is a hook's ID and one of these owners.
pub(crate) async fn add_to(
    transaction: &mut Transaction<'_>,
    mut queues: Vec<Row>,
    of_owner: &ByOwner<'_>,
    now_us: u64,
) -> Result<()> {
    queues.sort_unstable();
    let ids = Vec::from_iter(queues.iter().map(|queue| row![queue[0].clone()]));
    let sql = "UPDATE hooks SET due = free FROM {given} WHERE id = c1
        RETURNING id, (SELECT since FROM subscriptions WHERE subscriptions.id = hooks.id)";
    let woken = transaction.run_on(sql, &ids).await?;
    let since = HashMap::<&[u8], u64>::from_iter(woken.iter().map(|it| (it[0].bytes(), it[1].number())));
    let (mut deliveries, mut gone) = (Vec::new(), Vec::new());
    for queue in &queues {
        let id = queue[0].bytes();
        let Some(&since_us) = since.get(id) else {
            gone.push(row![id]);
            continue;
        };
        for &it in of_owner[queue[1].bytes()].iter().filter(|it| it.timestamp_us > since_us) {
            // It is due at once, whichever of the two clocks is ahead.
            let (due_us, event) = (now_us.min(it.timestamp_us), Value::encode(&Event::Payment(it.clone())));
            let (mut key, asset) = (it.position().key(id), it.account().asset);
            key.extend(asset.to_bytes().into_iter().filter(|_| !asset.is_founding()));
            deliveries.push(row![key, id, it.timestamp_us, due_us, event]);
        }
    }
    transaction.run_each("UPDATE subscriptions SET has_gap = 1 WHERE id = $1", &gone).await?;
    let sql =
        "INSERT INTO deliveries SELECT c1, c2, c3, c4, 0, c5 FROM {given} WHERE true ON CONFLICT DO NOTHING";
    transaction.run_on(sql, &deliveries).await.map(drop)
}

/// Drops the deliveries of payments that will be read again if they are kept, and tells every hook of a cut.
pub(crate) async fn rewind(
    transaction: &mut Transaction<'_>,
    time_us: u64,
    cut_us: Option<u64>,
) -> Result<()> {
    transaction.run("DELETE FROM deliveries WHERE time > $1", row![time_us]).await?;
    // A round that is under way must not strike off a delivery that has been queued again.
    transaction.script("UPDATE hooks SET free = 0, due = 0 WHERE due IS NOT NULL").await?;
    let Some(cut_us) = cut_us else { return Ok(()) };
    let mut after = Value::from(Vec::new());
    loop {
        let ids = transaction
            .run("SELECT id FROM subscriptions WHERE id > $1 ORDER BY id LIMIT 20000", row![after])
            .await?;
        let Some(last) = ids.last() else { return transaction.script("UPDATE hooks SET due = 0").await };
        tell_of_restore(transaction, &ids, cut_us).await?;
        after = last[0].clone();
    }
}

/// Each row begins with a hook's ID.
pub(crate) async fn tell_of_restore(
    transaction: &mut Transaction<'_>,
    hooks: &[Row],
    cut_us: u64,
) -> Result<()> {
    let event = Value::encode(&Event::Restored { cut_us });
    // Its key comes after those of all payments, so that it is not given up with the old ones.
    let key = |id: &Value| Position::end_of(!cut_us).key(id.bytes());
    let rows = Vec::from_iter(hooks.iter().map(|it| row![key(&it[0]), it[0].clone(), event.clone()]));
    let sql =
        "INSERT INTO deliveries SELECT c1, c2, 0, 0, 0, c3 FROM {given} WHERE true ON CONFLICT DO NOTHING";
    transaction.run_on(sql, &rows).await.map(drop)
}
