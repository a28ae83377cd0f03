//! Attacks on Offers, by which a home commits a payment without waiting for its validator.

use std::time::Duration;

use tollgate_lane::{LaneMessage, LedgerTuning, Phase};
use tollgate_ledger::{OfferStats, Op, Write};
use tollgate_payment::{ClientRequest, Draft, Placement};
use tollgate_topology::timeouts::RESOLVE_AFTER;
use tollgate_topology::{ChangeKind, GroupId, NodeId};

use super::resolver::{INPUTS, merge, mint, output, unseen_beside};
use super::script::{AttackScript, MOMENT, SHARD};
use crate::network::{Cut, NetworkConditions, Tap};

/// The resolver overtakes validators, and a leader soon forgets who spent a coin.
pub fn forgetful() -> LedgerTuning {
    LedgerTuning { resolve_after: 2 * MOMENT, remembered_spenders: 1, ..LedgerTuning::default() }
}

/// On a sound network every Offer is committed by its grants, and the loss of either costs no timeout.
pub fn lost_offers(script: &mut AttackScript) {
    script.world.clients.paused = true;
    script.world.mix.conditions = NetworkConditions::steady();
    let (near, far) = (mint(script, true), mint(script, false));
    let mut payments = (0..INPUTS).map(|index| merge(vec![near.spend(index), far.spend(index)]));
    let ([home, validator, _], (_, input)) = (script.members(), other_shard(script));
    let mut pay = |script: &mut AttackScript, lost: Option<(NodeId, NodeId, Duration)>| {
        let (payment, before) = (payments.next().expect("there are enough coins"), offer_stats(script));
        script.ask(validator, ClientRequest::Submit(payment));
        if let Some((from, to, time)) = lost {
            script.cut_one_way(from, to);
            script.wait(time);
            script.world.cuts.clear();
        }
        script.expect_within(MOMENT, "the answer", |script| script.world.clients.calls.is_empty());
        script.wait(MOMENT);
        let after = offer_stats(script);
        [
            after.granted - before.granted,
            after.by_validator - before.by_validator,
            after.missing - before.missing,
        ]
    };

    let granted: u64 = (0..10).map(|_| pay(script, None)[0]).sum();
    assert_eq!(granted, 10, "Offers that were committed by their grants");
    assert_eq!(
        pay(script, Some((input, home, MOMENT))),
        [0, 1, 0],
        "the validator must stand in for a lost grant"
    );
    let first_poll = script.world.mix.poll_lag;
    assert_eq!(
        pay(script, Some((validator, home, first_poll))),
        [0, 0, 1],
        "a lost Offer must be sent again"
    );
}

/// On a sound network a validator hears only from the home, and sends it nothing but the Offer.
pub fn quiet_offers(script: &mut AttackScript) {
    script.world.clients.paused = true;
    script.world.mix.conditions = NetworkConditions::steady();
    let (near, far) = (mint(script, true), mint(script, false));
    let ([home, validator, _], (_, input)) = (script.members(), other_shard(script));
    script.wait(MOMENT);
    let way = Cut { from: vec![validator, input], to: vec![validator, home, input], only: None };
    script.world.tap = Some(Tap { way, copies: Vec::new() });
    for payment in (0..INPUTS).map(|index| merge(vec![near.spend(index), far.spend(index)])) {
        script.ask(validator, ClientRequest::Submit(payment.clone()));
        script.expect_within(MOMENT, "the answer", |script| script.world.clients.calls.is_empty());
        assert!(script.is_accepted(payment.id()));
    }
    script.wait(10 * MOMENT);
    assert_eq!(script.world.no_claims(), Ok(()));
    let mut ops = Vec::new();
    for packet in script.untap() {
        match packet.message {
            LaneMessage::Requests { requests, .. } => ops.extend(requests.iter().map(|it| it.op)),
            LaneMessage::Replies { replies, .. } => panic!("an input's shard said {replies:?}"),
            _ => {}
        }
    }
    let is_needed = |op: &Op| matches!(op, Op::Offer(_) | Op::Grant(_) | Op::Write(Write::Settle { .. }));
    assert_eq!(ops.iter().find(|op| !is_needed(op)), None);
    assert_eq!(ops.len(), 4 * usize::from(INPUTS), "an Offer, a Claim, a grant and a Settle for each");
}

/// A leader proposes an offered Claim, and is lost before any follower has the entry.
pub fn lost_claim(script: &mut AttackScript) {
    let payment = merge(vec![mint(script, true).spend(0), mint(script, false).spend(0)]);
    let ([_, validator, _], (group, leader)) = (script.members(), other_shard(script));
    script.world.cuts.push(Cut { from: vec![leader], to: script.world.nodes(), only: Some(group) });
    script.ask(validator, ClientRequest::Submit(payment.clone()));
    script.wait(MOMENT);
    assert!(!script.is_accepted(payment.id()), "a payment was accepted before its input was claimed");
    script.world.crash(script.server(leader));
}

/// An offered ticket is granted one input and refused the other. Long afterwards, when nobody else wants that coin,
/// the refused Claim arrives again, and so do the Offer and the first grant.
pub fn late_offer(script: &mut AttackScript) {
    script.world.clients.paused = true;
    let (near, far) = (mint(script, true), mint(script, false));
    let ([home, validator, other], (_, input)) = (script.members(), other_shard(script));
    let (granted, refused) = (far.spend(0), far.spend(1));
    script.ask(other, ClientRequest::Submit(merge(vec![unseen_beside(near.spend(0)), refused])));
    script.wait(MOMENT);

    let way = Cut { from: vec![validator, input], to: vec![home, input], only: None };
    script.world.tap = Some(Tap { way, copies: Vec::new() });
    script.cut_one_way(validator, home);
    script.ask(validator, ClientRequest::Submit(merge(vec![near.spend(1), granted, refused])));
    script.wait(3 * MOMENT);
    let mut packets = script.untap();
    script.world.crash(script.server(validator));
    script.wait(Duration::from_secs(21));

    packets.retain_mut(|packet| {
        let LaneMessage::Requests { requests, .. } = &mut packet.message else { return false };
        *requests = requests
            .iter()
            .filter(|it| !matches!(it.op, Op::Offer(Write::Claim { input, .. }) if input == granted))
            .collect();
        true
    });
    script.deliver(packets);
    script.wait(MOMENT);
}

/// Payments in rings, each of which wants a coin that the next wants too. Wait-die and the validators must end every
/// claim, and leave none to the resolver. In half of the runs a leader hands over, which may lose a Settle or a Release.
/// Even then nobody may have to wait until such a claim is 3 s old.
pub fn rings(script: &mut AttackScript) {
    script.world.clients.paused = true;
    script.split();
    let mints: Vec<_> = (0..16).map(|number| mint(script, number % 2 == 0)).collect();
    let mut coins: Vec<_> =
        mints.iter().flat_map(|mint| (0..INPUTS).map(|index| mint.spend(index))).collect();
    script.world.rng.shuffle(&mut coins);
    script.wait(Duration::from_secs(1));
    let nodes = script.world.nodes();
    while coins.len() >= 8 {
        let ring = coins.split_off(coins.len() - script.world.rng.number(2..=8));
        for (&one, &other) in ring.iter().zip(ring.iter().cycle().skip(1)) {
            let placement = script.world.rng.pick(&[Placement::Follow, Placement::Scatter]);
            let draft = Draft { placement, ..Draft::repeatable_transfer(vec![one, other], vec![output(2)]) };
            let node = script.world.rng.pick(&nodes);
            script.ask(node, ClientRequest::Submit(draft.seal().expect("the sums agree")));
        }
        script.wait(MOMENT / 30);
    }
    if script.world.rng.chance(0.5) {
        script
            .expect_within(RESOLVE_AFTER / 2, "the answers", |script| script.world.clients.calls.is_empty());
        script.expect_within(MOMENT, "the end of the claims", |script| script.world.no_claims().is_ok());
        return;
    }
    let (delay, heir) = (script.world.rng.up_to(2 * MOMENT), script.members::<3>()[1]);
    script.wait(delay);
    script.world.order(SHARD, ChangeKind::Lead(heir));
    script
        .expect_within(RESOLVE_AFTER * 2 / 3, "the answers", |script| script.world.clients.calls.is_empty());
}

/// Small groups of rivals, whose every request and reply is lost, copied or delayed by itself. Nothing else fails.
pub fn scrambled(script: &mut AttackScript) {
    let mints: Vec<_> =
        (0..8).map(|_| [true, true, false, false].map(|is_near| mint(script, is_near))).collect();
    let nodes = script.world.nodes();
    script.world.is_scrambling = true;
    for (mints, index) in mints.iter().flat_map(|mints| (0..INPUTS).map(move |index| (mints, index))) {
        let [near, other, a, b] = mints.each_ref().map(|mint| mint.spend(index));
        let own = merge(vec![near, a, b]);
        let others =
            [own.clone(), merge(vec![unseen_beside(other), b]), merge(vec![other, b]), merge(vec![b, near])];
        let others = others.into_iter().filter(|_| script.world.rng.chance(0.3)).collect();
        for payment in [others, vec![own]].concat() {
            let node = script.world.rng.pick(&nodes);
            script.ask(node, ClientRequest::Submit(payment));
        }
        script.wait(MOMENT / 3);
    }
    script.wait(Duration::from_secs(3));
    script.world.is_scrambling = false;
    script.wait(Duration::from_secs(2));
}

/// The shard that is not [`SHARD`], and its leader.
fn other_shard(script: &AttackScript) -> (GroupId, NodeId) {
    let leaders = script.world.replicas().filter(|(_, it)| it.status.phase == Phase::Leading);
    let mut leaders = leaders.map(|(node, it)| (it.status.group, node));
    leaders.find(|(group, _)| ![SHARD, GroupId::DIRECTORY].contains(group)).expect("it has a leader")
}

fn offer_stats(script: &AttackScript) -> OfferStats {
    let mut sum = OfferStats::default();
    script.world.replicas().for_each(|(_, replica)| sum += replica.shard.offers);
    sum
}
