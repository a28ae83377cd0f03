use bytes::Bytes;
use tokio::sync::mpsc::UnboundedReceiver;
use tollgate_payment::{Amount, ClientRequest, Draft, Input, Output, PaymentId, PublicKey, Verdict};

use super::*;

const PAYMENT_COST: u64 = 512;
const MS: Duration = Duration::from_millis(1);

struct TestClient {
    client: ClientId,
    bytes: Bytes,
    replier: Replier,
    replies: UnboundedReceiver<Vec<(Tag, ClientResponse)>>,
}

impl TestClient {
    fn of(client: u32) -> Self {
        let (replier, replies) = Replier::channel();
        Self { client: ClientId(client), bytes: vec![0; 256].into(), replier, replies }
    }

    fn ask(&self, admission: &Admission, now: Instant, payments: usize) {
        let requests = vec![(0, ClientRequest::Submit(self.bytes.clone())); payments];
        admission.offer(now, self.client, requests, &self.replier);
    }

    /// How many requests were refused for this reason since the last call.
    fn refused(&mut self, reason: RetryReason) -> usize {
        let responses = std::iter::from_fn(|| self.replies.try_recv().ok()).flatten();
        responses
            .filter(|(_, it)| matches!(it, ClientResponse::Submit(Verdict::Retry(it)) if it.reason == reason))
            .count()
    }

    fn share_of(&self, parts: &[StreamBatch]) -> usize {
        parts.iter().filter(|part| part.stream.replier == self.replier).map(|part| part.requests.len()).sum()
    }
}

fn with_room_for(payments: u64) -> (Admission, Instant) {
    (Admission::new(payments * PAYMENT_COST, Arc::default()), Instant::now())
}

fn take(admission: &Admission, now: Instant, batches: usize) -> Vec<StreamBatch> {
    (0..batches).flat_map(|_| admission.take_batch(&mut admission.state.lock(), now)).collect()
}

fn turn_away(StreamBatch { stream, requests, .. }: StreamBatch) {
    let cost = requests.len() as u64 * PAYMENT_COST;
    stream.answer(defer(requests, OVERLOADED_HERE), cost);
}

#[test]
fn clients_share_equally_however_many_streams_they_open() {
    let (admission, now) = with_room_for(100_000);
    let (greedy, modest) =
        ([TestClient::of(1), TestClient::of(1), TestClient::of(1), TestClient::of(1)], TestClient::of(2));
    greedy.iter().chain([&modest]).for_each(|client| client.ask(&admission, now, 5000));

    let parts = take(&admission, now, 8);
    assert_eq!(modest.share_of(&parts), 512);
    assert_eq!(greedy.map(|stream| stream.share_of(&parts)), [128; 4]);
}

#[test]
fn the_single_calls_of_a_client_are_one_stream() {
    let (admission, now) = with_room_for(100_000);
    let call = |now, tag| {
        let (replier, replies) = Replier::single_call();
        admission.offer(now, ClientId(1), vec![(tag, ClientRequest::Submit(vec![0; 256].into()))], &replier);
        (tag, replies)
    };
    let (mut calls, burst) = (Vec::from_iter((7..3000).map(|tag| call(now, tag))), TestClient::of(1));
    burst.ask(&admission, now, 256);
    let parts = take(&admission, now, 4);
    assert_eq!(burst.share_of(&parts), 256);
    parts.into_iter().for_each(turn_away);

    calls.push(call(now + 700 * MS, 0));
    admission.sweep(now + 760 * MS);
    assert_eq!(admission.meters.refusals.lock().of(Cause::Flood), 1);
    admission.sweep(now + 1010 * MS);
    for (tag, mut replies) in calls {
        assert!(matches!(replies.try_recv().unwrap()[..], [(answered, _)] if answered == tag));
        assert!(replies.is_closed());
    }
}

#[test]
fn a_flood_of_small_batches_is_one_stream_and_leaves_a_burst_of_the_same_client_its_share() {
    let (admission, now) = with_room_for(100_000);
    let call = |now| {
        let (replier, replies) = Replier::batch_call();
        let batch = (0..3).map(|tag| (tag, ClientRequest::Submit(vec![0; 256].into())));
        admission.offer(now, ClientId(1), batch.collect(), &replier);
        replies
    };
    let (mut calls, burst) = (Vec::from_iter((0..1000).map(|_| call(now))), TestClient::of(1));
    burst.ask(&admission, now, 256);
    let parts = take(&admission, now, 4);
    assert_eq!(burst.share_of(&parts), 256);
    parts.into_iter().for_each(turn_away);

    calls.push(call(now + 700 * MS));
    admission.sweep(now + 760 * MS);
    assert_eq!(admission.meters.refusals.lock().of(Cause::Flood), 3);
    admission.sweep(now + 1010 * MS);
    for mut replies in calls {
        let mut tags =
            Vec::from_iter(std::iter::from_fn(|| replies.try_recv().ok()).flatten().map(|it| it.0));
        tags.sort_unstable();
        assert_eq!(tags, [0, 1, 2]);
    }
}

#[test]
fn wide_payments_are_charged_for_their_width() {
    let (admission, now) = with_room_for(100_000);
    let (wide, narrow) =
        (TestClient { bytes: vec![0; (64 << 10) - 256].into(), ..TestClient::of(1) }, TestClient::of(2));
    wide.ask(&admission, now, 100);
    narrow.ask(&admission, now, 200);

    let next_batch = |_| {
        narrow.ask(&admission, now, 64);
        take(&admission, now, 1)
    };
    let parts = Vec::from_iter((0..20).flat_map(next_batch));
    assert!(narrow.share_of(&parts).abs_diff(wide.share_of(&parts) * 128) <= 128);
}

/// How many payments an honest client is served for each of one that has forged so many of its signatures, and opens a new stream.
fn honest_per_forger(forged: usize, of: usize) -> f64 {
    let (admission, now) = with_room_for(100_000);
    let (forger, honest) = (TestClient::of(1), TestClient::of(2));
    forger.ask(&admission, now, 10);
    take(&admission, now, 1)[0].stream.judge(of - forged, forged, tollgate_payment::Backend::Ifma);

    let (forger, mut parts) = (TestClient::of(1), Vec::new());
    [&forger, &honest].iter().for_each(|client| client.ask(&admission, now, 400));
    parts.extend(take(&admission, now, 4));
    honest.share_of(&parts) as f64 / forger.share_of(&parts) as f64
}

#[test]
fn a_forger_is_charged_what_its_signatures_cost_even_on_a_new_stream() {
    // A signature takes 6 µs in a sound batch, 10 µs if one in a hundred is forged, and 14.5 µs alone.
    for (forged, cost) in [(10, 1.0), (100, 1.6), (1000, 2.45), (10_000, 2.45)] {
        let ratio = honest_per_forger(forged, 10_000);
        assert!((ratio / cost - 1.0).abs() < 0.15, "{forged} forged: {ratio}");
    }
    let ratio = honest_per_forger(10, 10);
    assert!((1.5..1.8).contains(&ratio), "ten forgeries already raise the charge: {ratio}");
}

#[test]
fn a_flood_gets_a_smaller_share_until_it_stops() {
    let (admission, start) = with_room_for(100_000);
    let (flood, modest) = (TestClient::of(1), TestClient::of(1));
    let shares_at = |now| {
        let parts = take(&admission, now, 4);
        [&flood, &modest].map(|client| client.share_of(&parts))
    };
    flood.ask(&admission, start, 1000);
    flood.ask(&admission, start + 110 * MS, 9000);
    flood.ask(&admission, start + 110 * MS, 1000);
    modest.ask(&admission, start + 110 * MS, 500);
    let [floods, modests] = shares_at(start + 110 * MS);
    assert!(floods > 0 && modests > 3 * floods, "{floods} and {modests}");

    let later = start + 10_000 * MS;
    take(&admission, later, 1);
    [&flood, &modest].iter().for_each(|client| client.ask(&admission, later, 400));
    assert_eq!(shares_at(later), [256, 256]);
}

#[test]
fn requests_refused_after_the_queue_do_not_count_as_served() {
    let (admission, now) = with_room_for(100_000);
    let client = TestClient::of(1);
    let next_part = || {
        client.ask(&admission, now, 100);
        take(&admission, now, 1).remove(0)
    };
    let parts = Vec::from_iter((0..20).map(|_| next_part()));
    let is_flood = || {
        let clients = &admission.state.lock().clients;
        let stream = clients.get(&client.client).unwrap().streams.get(&client.replier).unwrap();
        stream.queue.is_flood(now - admission.began)
    };
    assert!(!is_flood());
    parts.into_iter().for_each(turn_away);
    next_part();
    assert!(is_flood());
}

#[test]
fn a_surge_becomes_a_flood_whose_queue_is_kept_short_until_it_ends() {
    let (admission, start) = with_room_for(100_000);
    let mut flood = TestClient::of(1);
    let mut refused_at = |(ms, payments)| {
        flood.ask(&admission, start + ms * MS, payments);
        flood.refused(RetryReason::Overloaded)
    };
    assert_eq!([(0, 3000), (90, 5), (110, 10), (150, 1), (170, 1)].map(&mut refused_at), [0, 0, 0, 0, 10]);
    let served: usize = take(&admission, start + 170 * MS, 30).iter().map(|it| it.requests.len()).sum();
    assert_eq!(served, 3007);
    assert_eq!([(430, 10), (600, 10)].map(&mut refused_at), [0, 0]);
}

#[test]
fn a_burst_may_wait_but_is_answered_in_the_end_even_if_the_lanes_take_nothing() {
    let (admission, start) = with_room_for(100_000);
    let mut client = TestClient::of(1);
    (0..6).for_each(|tenth| client.ask(&admission, start + 100 * tenth * MS, 100));
    assert_eq!(client.refused(RetryReason::Overloaded), 0);
    admission.sweep(start + 1510 * MS);
    assert_eq!((client.refused(RetryReason::Overloaded), admission.queued()), (600, 0));
}

#[test]
fn look_ups_go_first_and_are_not_refused_with_the_payments_around_them() {
    let (admission, start) = with_room_for(1000);
    let mut client = TestClient::of(1);
    client.ask(&admission, start, 1000);
    let look_ups = vec![(0, ClientRequest::Status(PaymentId([0; 32]))); 100];
    admission.offer(start, client.client, look_ups.clone(), &client.replier);
    let (_, refusal) = client.replies.try_recv().unwrap()[0];
    assert!(refusal.retry().unwrap().elsewhere && client.replies.is_empty());
    assert_eq!(take(&admission, start, 1)[0].requests[..100], look_ups);

    admission.offer(start, client.client, look_ups.clone(), &client.replier);
    admission.sweep(start + 5000 * MS);
    assert_eq!(take(&admission, start + 5000 * MS, 1)[0].requests, look_ups);
}

/// The shares of the work that look-ups and payments get, in percent, while so many clients have a backlog of each.
fn percents_of(pollers: u32, payers: u32) -> [u64; 2] {
    let (admission, now) = with_room_for(1_000_000);
    let look_ups = vec![(0, ClientRequest::Status(PaymentId([0; 32]))); 10_000];
    for poller in (0..pollers).map(TestClient::of) {
        admission.offer(now, poller.client, look_ups.clone(), &poller.replier);
    }
    (0..payers).for_each(|payer| TestClient::of(payer).ask(&admission, now, 2000));
    let requests = Vec::from_iter(take(&admission, now, 10).into_iter().flat_map(|part| part.requests));
    let cost_of = |is_look_up| -> u64 {
        requests.iter().filter(|(_, it)| it.is_look_up() == is_look_up).map(|(_, it)| cost(it)).sum()
    };
    [true, false].map(|is_look_up| 100 * cost_of(is_look_up) / (10 * BATCH_COST))
}

#[test]
fn payments_and_look_ups_each_have_a_share_that_the_other_cannot_take() {
    for (pollers, payers) in [(100, 1), (1, 100), (1, 1)] {
        let [look_ups, payments] = percents_of(pollers, payers);
        assert!(look_ups >= 33 && payments >= 60, "{pollers} and {payers}: {look_ups}% and {payments}%");
    }
    assert!(percents_of(1, 0)[0] >= 100 && percents_of(0, 1)[1] >= 100);
}

#[test]
fn a_status_query_does_not_wait_behind_another_clients_backlog_of_them() {
    let (admission, now) = with_room_for(100_000);
    let (pollers, calm) = ([(); 8].map(|()| TestClient::of(1)), TestClient::of(2));
    let look_up = (0, ClientRequest::Status(PaymentId([0; 32])));
    pollers.iter().for_each(|it| admission.offer(now, it.client, vec![look_up.clone(); 5000], &it.replier));
    admission.offer(now, calm.client, vec![look_up], &calm.replier);
    assert_eq!(calm.share_of(&take(&admission, now, 1)), 1);
}

#[test]
fn work_that_stays_unanswered_always_leaves_room_for_others() {
    let (admission, now) = with_room_for(1000);
    let mut flood: Vec<TestClient> = (0..50).map(|_| TestClient::of(1)).collect();
    flood.iter().for_each(|client| client.ask(&admission, now, 1000));
    assert_eq!(flood[0].refused(RetryReason::Overloaded), 500);
    let parked = take(&admission, now, 20);

    let mut other = TestClient::of(2);
    other.ask(&admission, now, 100);
    assert_eq!(other.refused(RetryReason::Overloaded), 0);

    parked.into_iter().chain(take(&admission, now, 1)).for_each(turn_away);
    admission.sweep(now + 2000 * MS);
    assert_eq!(admission.held(), 0);
    assert!(admission.state.lock().clients.is_empty());
}

#[test]
fn each_cause_of_refusal_is_counted_apart() {
    let (admission, now) = with_room_for(10_000);
    let (flood, idle) = (TestClient::of(1), TestClient::of(2));
    idle.ask(&admission, now, 7);
    flood.ask(&admission, now, 3000);
    flood.ask(&admission, now + 210 * MS, 10);
    admission.sweep(now + 270 * MS);
    admission.sweep(now + 1010 * MS);
    idle.ask(&admission, now + 1010 * MS, 5005);

    let refusals = *admission.meters.refusals.lock();
    assert_eq!([Cause::Flood, Cause::Expired, Cause::Memory].map(|it| refusals.of(it)), [10, 3007, 5]);
}

#[test]
fn small_batches_keep_their_gap_however_many_threads_take_them_and_none_is_left_waiting() {
    const PAYMENTS: usize = 200;
    let (admission, began) = with_room_for(100_000);
    let (admission, (taken, batches)) = (Arc::new(admission), std::sync::mpsc::channel());
    for _ in 0..4 {
        let (admission, taken) = (admission.clone(), taken.clone());
        let take = move || admission.next_batch().iter().map(|part| part.requests.len()).sum::<usize>();
        std::thread::spawn(move || while taken.send(take()).is_ok() {});
    }

    // They arrive in the future, so that none is shed however long the machine stalls.
    let (client, arrival) = (TestClient::of(1), began + Duration::from_secs(3600));
    for _ in 0..PAYMENTS {
        client.ask(&admission, arrival, 1);
        std::thread::sleep(BATCH_GAP / 10);
    }
    let (mut payments, mut small_batches) = (0, 0);
    while payments < PAYMENTS {
        let size = batches.recv_timeout(Duration::from_secs(60)).expect("a thread takes what is queued");
        payments += size;
        small_batches += u32::from(size as u64 * PAYMENT_COST < WORTHWHILE_COST);
    }
    assert!(BATCH_GAP * small_batches <= began.elapsed() + BATCH_GAP, "{small_batches} small batches");
}

/// The two threads share a core, so the one that an offer wakes has seldom run by the time of the next offer. If it held the
/// lock meanwhile, the public port would lose its turn on the processor after each offer.
#[cfg(target_os = "linux")]
#[test]
fn an_offer_does_not_leave_the_lock_with_a_thread_that_has_yet_to_run() {
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    const OFFERS: usize = 40;
    let (admission, began) = with_room_for(100_000);
    let (client, arrival) = (TestClient::of(1), began + Duration::from_secs(3600));
    let (mut core, (taken, batches)) = (CpuSet::new(), std::sync::mpsc::channel());
    core.set(sched_getcpu());
    let signatures = || {
        sched_setaffinity(None, &core).unwrap();
        tollgate_process::yield_to_other_threads();
        (0..OFFERS).for_each(|_| taken.send(admission.next_batch().len()).unwrap());
    };
    let admission = &admission;
    let port = move || {
        sched_setaffinity(None, &core).unwrap();
        let finds_it_locked = |_: &usize| {
            std::thread::sleep(4 * BATCH_GAP);
            client.ask(admission, arrival, 1);
            let is_locked = admission.state.is_locked();
            batches.recv().unwrap();
            is_locked
        };
        (0..OFFERS).filter(finds_it_locked).count()
    };
    let locked = std::thread::scope(|scope| {
        scope.spawn(signatures);
        scope.spawn(port).join().unwrap()
    });
    println!("the lock was held after {locked} of {OFFERS} offers");
    // The kernel may now and then interrupt the signature thread in the microseconds for which it needs the lock.
    assert!(locked < OFFERS / 5);
}

fn sweeper(client: u32, inputs: u16) -> TestClient {
    let (owner, amount) = (PublicKey([1; 32]), |it| Amount::new(it).unwrap());
    let input = |index| Input::new(PaymentId([0; 32]).coin(index), owner, amount(1));
    let output = Output::new(owner, amount(inputs.into()));
    let sweep = Draft::repeatable_transfer((0..inputs).map(input).collect(), vec![output]);
    let sweep = sweep.seal().unwrap().with_signatures(&[[0; 64]]).unwrap();
    TestClient { bytes: sweep.bytes().clone(), ..TestClient::of(client) }
}

#[test]
fn wide_sweeps_are_admitted_by_their_claims_and_leave_room_for_others() {
    // This is the room of a node that may use 512 MiB.
    let (admission, now) = (Admission::new(64 << 20, Arc::default()), Instant::now());
    let (mut shop, mut admitted) = (TestClient::of(1), 0);
    for mut till in (2..32).map(|client| sweeper(client, 2048)) {
        till.ask(&admission, now, 1000);
        admitted += 1000 - till.refused(RetryReason::Overloaded);
    }
    assert!((3..=16).contains(&admitted), "{admitted} sweeps");
    shop.ask(&admission, now, 1000);
    assert_eq!(shop.refused(RetryReason::Overloaded), 0);
}

#[test]
fn wide_payments_that_stay_parked_leave_room_for_another_clients_wider_one() {
    let (admission, now) = (Admission::new(32 << 20, Arc::default()), Instant::now());
    for inputs in [1024, 400] {
        (1..4).for_each(|client| sweeper(client, inputs).ask(&admission, now, 100));
    }
    let mut newcomer = sweeper(4, 2048);
    newcomer.ask(&admission, now, 1);
    assert_eq!(newcomer.refused(RetryReason::Overloaded), 0);
}

/// Offers a payment of 2,048 inputs, and returns whether it was admitted.
fn admits_widest(admission: &Admission, now: Instant, client: u32) -> bool {
    let mut client = sweeper(client, 2048);
    client.ask(admission, now, 1);
    client.refused(RetryReason::Overloaded) == 0
}

#[test]
fn parked_payments_of_many_clients_do_not_keep_out_the_widest() {
    let (admission, now) = (Admission::new(32 << 20, Arc::default()), Instant::now());
    let mut parked = Vec::new();
    for client in 1..10 {
        let client = sweeper(client, 1);
        for _ in 0..40 {
            client.ask(&admission, now, 1000);
            parked.extend(take(&admission, now, 20));
        }
    }
    assert!(admits_widest(&admission, now, 10));
    assert!(!admits_widest(&admission, now, 12), "two payments overdrew the room");
    assert!(admission.held() < 37 << 20);
    let mut shop = TestClient::of(11);
    shop.ask(&admission, now, 10);
    assert_eq!(shop.refused(RetryReason::Overloaded), 0);
}

#[test]
fn clients_whose_wide_payments_do_not_fit_take_turns() {
    let (admission, now) = (Admission::new(1 << 20, Arc::default()), Instant::now());
    for turn in [1, 2, 3, 1] {
        let admitted = Vec::from_iter((1..4).filter(|&client| admits_widest(&admission, now, client)));
        assert_eq!(admitted, [turn]);
        for StreamBatch { stream, requests, .. } in take(&admission, now, 1) {
            let cost = cost(&requests[0].1);
            stream.answer(defer(requests, OVERLOADED_HERE), cost);
        }
    }
}
