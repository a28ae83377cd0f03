//! The rules together, in a model of one node that moves in steps of a millisecond.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use tollgate_flow::{FairQueue, Intake, RefusalPace, StreamQueue};
use tollgate_payment::{ClientRequest, ClientResponse, PaymentStatus, Retry, RetryReason, Verdict};

/// The node's work in each step. It is enough for 40 payments.
const WORK_PER_MS: i64 = 4000;
const PAYMENT_WORK: i64 = 100;
const LOOK_UP_WORK: i64 = 5;
const REFUSAL_WORK: i64 = 1;
const OVERLOADED: Retry = Retry::new(RetryReason::Overloaded, 100);

/// It sends a look-up in each step too, and sends every refused payment again at once.
#[derive(Default)]
struct Client {
    per_ms: usize,
    /// The payments in its socket.
    unread: usize,
    intake: Intake,
    refusals: RefusalPace,
    accepted: usize,
    refused: usize,
    /// The last step in which a payment was refused, or was served after more than 100 ms.
    last_trouble_ms: u64,
}

impl Client {
    /// Passes the answers through its stream. It sends a new copy for each refusal that comes out.
    fn answer(&mut self, now: Duration, mut answers: Vec<(u64, ClientResponse)>) {
        self.intake.note_answers(now, answers.iter().map(|(_, answer)| answer));
        self.refusals.pace(now, &mut answers);
        self.unread += answers.iter().filter(|(_, answer)| answer.retry().is_some()).count();
    }
}

fn run(rates: &[usize], stall_ms: Range<u64>, end_ms: u64) -> Vec<Client> {
    let mut clients = Vec::from_iter(rates.iter().map(|&per_ms| Client { per_ms, ..Client::default() }));
    let (mut queues, mut work) = (FairQueue::<usize, (usize, StreamQueue)>::default(), 0);
    let payment = (0, ClientRequest::Submit(Bytes::from_static(&[0; 256])));
    for ms in 0..end_ms {
        let now = Duration::from_millis(ms);
        clients.iter_mut().for_each(|client| client.unread += client.per_ms);
        if stall_ms.contains(&ms) {
            continue;
        }
        work = work.min(0) + WORK_PER_MS;
        for (number, client) in clients.iter_mut().enumerate() {
            let (_, queue) = queues.enter(&number, || (number, StreamQueue::default()));
            let mut requests = Vec::new();
            while client.unread > 0 && client.intake.may_read(now) {
                let batch = client.unread.min(256);
                requests.extend(vec![payment.clone(); batch]);
                client.intake.note_read(batch);
                client.unread -= batch;
            }
            client.answer(now, vec![(0, ClientResponse::Status(PaymentStatus::NotFound))]);
            work -= LOOK_UP_WORK;
            queue.push(now, requests.len(), requests);
            while let Some((_, refused)) = queue.shed(now) {
                client.answer(now, vec![(0, payment.1.deferred(OVERLOADED)); refused.len()]);
                client.refused += refused.len();
                client.last_trouble_ms = ms;
                work -= REFUSAL_WORK * refused.len() as i64;
            }
        }
        while work > 0 {
            let serve = |(number, queue): &mut (usize, StreamQueue)| {
                let (served, client) = (queue.pop()?, &mut clients[*number]);
                client.answer(now, vec![(0, ClientResponse::Submit(Verdict::Accepted))]);
                client.accepted += 1;
                work -= PAYMENT_WORK;
                if now - served.arrived > Duration::from_millis(100) {
                    client.last_trouble_ms = ms;
                }
                Some(served.charge)
            };
            if queues.turn(serve).is_none() {
                break;
            }
        }
    }
    clients
}

#[test]
fn a_short_stall_at_four_fifths_of_capacity_causes_no_refusal() {
    for rates in [&[32][..], &[4; 8], &[1, 1, 2, 4, 8, 16]] {
        for stall_ms in [50, 300] {
            let clients = run(rates, 3000..3000 + stall_ms, 6000);
            assert!(clients.iter().all(|client| client.refused == 0), "{rates:?}, {stall_ms} ms");
        }
    }
}

#[test]
fn offered_twice_its_capacity_a_node_still_does_nine_tenths_of_it() {
    for rates in [&[80][..], &[10; 8], &[2; 40]] {
        let accepted: usize = run(rates, 0..0, 20_000).iter().map(|client| client.accepted).sum();
        let capacity = 20_000 * (WORK_PER_MS - rates.len() as i64 * LOOK_UP_WORK) / PAYMENT_WORK;
        assert!(10 * accepted as i64 >= 9 * capacity, "{rates:?}: {accepted}");
    }
}

#[test]
fn the_backlog_of_a_long_stall_drains_nearly_as_fast_as_spare_capacity_allows() {
    // At seven tenths of capacity, a node that wasted nothing would need 7 s.
    for client in run(&[4; 7], 2000..5000, 20_000) {
        assert!(client.last_trouble_ms < 15_000 && client.unread == 0, "{}", client.last_trouble_ms);
        assert_eq!(client.refusals.delayed(), 0);
    }
}

#[test]
fn a_flood_that_is_held_back_still_gives_way_to_a_client_that_needs_most_of_the_node() {
    let clients = run(&[24, 100], 0..0, 10_000);
    assert_eq!(clients[0].refused, 0);
    assert!(clients[0].last_trouble_ms < 1000, "{}", clients[0].last_trouble_ms);
    let flood = &clients[1];
    assert!(flood.unread + flood.refusals.delayed() > 800_000);
    // Its backlog waits, and does not go round as refusals and copies.
    assert!(flood.refused < 20 * flood.accepted, "{} for {}", flood.refused, flood.accepted);
}
