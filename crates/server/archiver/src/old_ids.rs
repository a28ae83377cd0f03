//! Queries about payments below the horizon, which the sealed files answer.
//!
//! A read takes a whole row group, and answers every waiting query that falls within it. So a backlog needs no more reads than
//! it touches row groups, and a query that is repeated needs none of its own. Each client's oldest query chooses its next read.

use std::collections::BTreeMap;
use std::iter::{from_fn, successors};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::Instant;
use tollgate_archive::{Lookup, SealedPart, expiry};
use tollgate_flow::Holdings;
use tollgate_lane::ArchiveAnswer;
use tollgate_payment::PaymentId;
use tollgate_topology::ClientId;

use crate::ration::ReadRation;

/// For each client, from all lanes together. It is what one lane allows, and takes about 50 MB.
const MAX_WAITING: usize = 1 << 18;

#[derive(Debug, Clone, Copy)]
pub struct Query {
    pub lane: usize,
    pub tag: u64,
    pub client: ClientId,
    pub payment: PaymentId,
}

/// Gives each query exactly one answer. The lanes bound the channel. `read` gives `None` if the archive does not say.
pub async fn serve<F: Future<Output = Option<SealedPart>>>(
    queries: &mut UnboundedReceiver<Query>,
    ration: &ReadRation<ClientId>,
    read: impl Fn(PaymentId) -> F,
    answer: impl Fn(Query, ArchiveAnswer),
) {
    let (mut backlog, read) = (Backlog::default(), &read);
    let (mut reads, mut reading) = (FuturesUnordered::new(), Holdings::default());
    // The last time at which a read succeeded, or none was under way.
    let mut healthy = Instant::now();
    loop {
        let client = tokio::select! {
            biased;
            Some((client, place, part)) = reads.next() => {
                reading.remove(client, 1);
                let mut ended = vec![place];
                if let Some(part) = &part {
                    healthy = Instant::now();
                    ended.extend(backlog.places_within(part));
                } else if healthy.elapsed() >= ration.patience() {
                    ended.extend(from_fn(|| backlog.next_to_read(client)));
                }
                for query in ended.into_iter().filter_map(|place| backlog.take(place)) {
                    answer(query, answer_from(Option::as_ref(&part), query.payment));
                }
                client
            }
            Some(query) = queries.recv() => {
                if reads.is_empty() {
                    healthy = Instant::now();
                }
                if !backlog.add(query) {
                    answer(query, ArchiveAnswer::TooMany);
                }
                query.client
            }
            else => return,
        };
        while reading.of(client) < ration.at_once()
            && let Some(place) = backlog.next_to_read(client)
        {
            reading.add(client, 1);
            reads.push(async move { (client, place, ration.run(client, || read(place.1)).await) });
        }
    }
}

fn answer_from(part: Option<&SealedPart>, payment: PaymentId) -> ArchiveAnswer {
    match part.map_or(Lookup::Unknown, |part| part.lookup(&payment)) {
        Lookup::Accepted(_) => ArchiveAnswer::Accepted,
        Lookup::NeverAccepted => ArchiveAnswer::NeverAccepted,
        Lookup::Unknown => ArchiveAnswer::Unknown,
    }
}

/// A query's expiry, its ID, and its number in the order of arrival.
type Place = (u32, PaymentId, u64);

#[derive(Default)]
struct Backlog {
    arrived: u64,
    by_place: BTreeMap<Place, (usize, u64, ClientId)>,
    /// Those that have yet to choose a read, by their numbers.
    unread: BTreeMap<(ClientId, u64), PaymentId>,
    counts: Holdings<ClientId>,
}

impl Backlog {
    /// Returns whether there was room.
    fn add(&mut self, Query { lane, tag, client, payment }: Query) -> bool {
        let has_room = self.counts.of(client) < MAX_WAITING;
        if has_room {
            self.arrived += 1;
            self.by_place.insert((expiry(&payment), payment, self.arrived), (lane, tag, client));
            self.unread.insert((client, self.arrived), payment);
            self.counts.add(client, 1);
        }
        has_room
    }

    /// The place of the client's oldest query that has not chosen a read. That query stays until it is taken.
    fn next_to_read(&mut self, client: ClientId) -> Option<Place> {
        let ((_, number), payment) =
            self.unread.extract_if((client, 0)..=(client, u64::MAX), |_, _| true).next()?;
        Some((expiry(&payment), payment, number))
    }

    fn take(&mut self, place @ (_, payment, number): Place) -> Option<Query> {
        let (lane, tag, client) = self.by_place.remove(&place)?;
        self.unread.remove(&(client, number));
        self.counts.remove(client, 1);
        Some(Query { lane, tag, client, payment })
    }

    /// It skips from one expiry to the next, and so does not visit the queries of other row groups.
    fn places_within(&self, SealedPart { ids, expiries, .. }: &SealedPart) -> Vec<Place> {
        let first_from = |expiry| Some(self.by_place.range((expiry, *ids.start(), 0)..).next()?.0.0);
        let waited_for = successors(first_from(*expiries.start()), |it| first_from(it.checked_add(1)?));
        let at = |expiry| self.by_place.range((expiry, *ids.start(), 0)..=(expiry, *ids.end(), u64::MAX));
        waited_for.take_while(|it| expiries.contains(it)).flat_map(at).map(|(place, _)| *place).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::time::Duration;

    use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
    use tokio::time::sleep;
    use tollgate_archive::AcceptedId;
    use tollgate_payment::Expiry;

    use super::*;
    use crate::ration::READ_WITHIN;

    /// A row group has the IDs with one `group` and an expiry in one period of 10 s.
    fn id(group: u16, row: u8, expiry: u32) -> PaymentId {
        let mut id = PaymentId([row; 32]);
        id.0[..2].copy_from_slice(&group.to_be_bytes());
        id.with_expiry(Expiry(expiry))
    }

    /// Even rows are accepted.
    fn part_with(payment: PaymentId) -> SealedPart {
        let (group, start) = ((payment.prefix() >> 16) as u16, expiry(&payment) / 10 * 10);
        let ids =
            (0..=u8::MAX).step_by(2).flat_map(|row| (start..start + 10).map(move |it| id(group, row, it)));
        let rows = ids.map(|id| AcceptedId { id, serial: 1, outputs: 1 }).collect();
        SealedPart { ids: id(group, 0, 0)..=id(group, u8::MAX, u32::MAX), expiries: start..=start + 9, rows }
    }

    fn is_right(&(query, answer, _): &(Query, ArchiveAnswer, Duration)) -> bool {
        answer == [ArchiveAnswer::Accepted, ArchiveAnswer::NeverAccepted][usize::from(query.payment.0[2] % 2)]
    }

    fn ask(node: &UnboundedSender<Query>, client: u32, payments: impl IntoIterator<Item = PaymentId>) {
        for (tag, payment) in (0..).zip(payments) {
            node.send(Query { lane: 0, tag, client: ClientId(client), payment }).unwrap();
        }
    }

    /// The answers in their order, each with its time.
    async fn answers<F: Future<Output = Option<SealedPart>>>(
        at_once: u32,
        read: impl Fn(PaymentId) -> F,
        clients: impl AsyncFnOnce(UnboundedSender<Query>),
    ) -> Vec<(Query, ArchiveAnswer, Duration)> {
        let ((node, mut queries), ration) = (unbounded_channel(), ReadRation::new(at_once));
        let (answers, began) = (RefCell::new(Vec::new()), Instant::now());
        let note = |query, answer| answers.borrow_mut().push((query, answer, began.elapsed()));
        tokio::join!(serve(&mut queries, &ration, read, note), clients(node));
        answers.into_inner()
    }

    /// With a read for each, they would take seven minutes.
    #[tokio::test(start_paused = true)]
    async fn ten_full_batches_are_answered_in_seconds_from_a_store_that_is_40_ms_away() {
        let read = async |payment| {
            sleep(Duration::from_millis(40)).await;
            Some(part_with(payment))
        };
        let ids = (0..10 << 14).map(|it: u32| id((it % 251) as u16, it as u8, it % 29));
        let mut answers = answers(16, read, async |node| ask(&node, 1, ids)).await;
        assert!(answers.iter().all(|it| is_right(it) && it.2 < Duration::from_secs(3)));
        answers.sort_unstable_by_key(|it| it.0.tag);
        assert!(answers.iter().map(|it| it.0.tag).eq(0..10 << 14), "each has one answer");
    }

    /// The backlog takes 16 s, and each caller asks again whenever it has waited for 4 s.
    #[tokio::test(start_paused = true)]
    async fn a_backlog_ends_although_its_callers_give_up_and_ask_again() {
        let ((node, mut queries), ration) = (unbounded_channel(), ReadRation::new(1));
        let (attempt, open) = (Cell::new(0), RefCell::new(Vec::from_iter((0..2000).map(|it| id(it, 0, 0)))));
        let note = |query: Query, _| {
            open.borrow_mut().retain(|&it| (it, attempt.get()) != (query.payment, query.tag))
        };
        let callers = async {
            for tag in 0..7 {
                attempt.set(tag);
                let query = |&payment| Query { lane: 0, tag, client: ClientId(1), payment };
                open.borrow().iter().map(query).for_each(|it| node.send(it).unwrap());
                sleep(Duration::from_secs(4)).await;
            }
        };
        tokio::select! {
            () = serve(&mut queries, &ration, async |it| Some(part_with(it)), note) => unreachable!(),
            () = callers => assert_eq!(open.borrow().len(), 0, "answers come after their callers have given up"),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_wait_for_an_archive_which_hangs_are_soon_given_up() {
        let ids = (0..2000).map(|it| id(it, 0, 0));
        let answers = answers(1, |_| std::future::pending(), async |node| ask(&node, 1, ids)).await;
        let given_up = answers.iter().filter(|it| it.1 == ArchiveAnswer::Unknown && it.2 <= 2 * READ_WITHIN);
        assert_eq!(given_up.count(), 2000);
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_file_fails_only_the_queries_about_it() {
        let read = async |payment| (expiry(&payment) == 0).then(|| part_with(payment));
        let ids = (0..1000).map(|it| id(it, 0, u32::from(it % 2) * 10));
        let answers = answers(1, read, async |node| ask(&node, 1, ids)).await;
        let (kept, lost): (Vec<_>, Vec<_>) = answers.into_iter().partition(|it| expiry(&it.0.payment) == 0);
        assert_eq!(kept.into_iter().filter(is_right).count(), 500);
        assert_eq!(lost.iter().filter(|it| it.1 == ArchiveAnswer::Unknown).count(), 500);
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_with_too_many_is_told_so_and_does_not_delay_another() {
        let read = async |payment| {
            sleep(Duration::from_millis(10)).await;
            Some(part_with(payment))
        };
        let answers = answers(1, read, async |node| {
            ask(&node, 1, (0..MAX_WAITING + 5).map(|it| id((it % 500) as u16, 0, 0)));
            ask(&node, 2, [id(500, 1, 0)]);
        });
        let (right, refused): (Vec<_>, Vec<_>) = answers.await.into_iter().partition(is_right);
        assert_eq!(Vec::from_iter(refused.iter().map(|it| it.1)), [ArchiveAnswer::TooMany; 5]);
        assert!(right.iter().any(|it| it.0.client == ClientId(2) && it.2 <= Duration::from_millis(30)));
    }
}
