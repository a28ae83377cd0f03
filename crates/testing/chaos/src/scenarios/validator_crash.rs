//! A validator dies with thousands of claims in flight, and none of its clients comes back.

use anyhow::{Result, ensure};
use tollgate_payment::SignedPayment;

use super::Scenario;
use crate::harness::Harness;
use crate::record::{RecordEntry, RecordedReply};
use crate::recording_client::{RecordingClient, at_once, submit};

pub const SCENARIO: Scenario = Scenario {
    adjust: |spec| spec.validators = 1,
    ..Scenario::new("validator-crash", "Kill a validator that has thousands of claims in flight", |harness| {
        Box::pin(play(harness))
    })
};

const VALIDATOR: usize = 6;
const PAYMENTS: usize = 2000;
const CLAIMS_END_WITHIN_S: f64 = 10.0;

async fn play(harness: &mut Harness) -> Result<()> {
    loop {
        crash(harness, CrashPoint::BeforeAnyCommit).await?;
        crash(harness, CrashPoint::AtTheFirstAck).await?;
        if !harness.goes_on() {
            return Ok(());
        }
    }
}

enum CrashPoint {
    /// The shards' answers are held back, so every claim is made and none is used.
    BeforeAnyCommit,
    /// The payments are at every stage of the claim protocol.
    AtTheFirstAck,
}

async fn crash(harness: &mut Harness, moment: CrashPoint) -> Result<()> {
    let recording_client = harness.recording_client.clone();
    let coins = recording_client.mint(PAYMENTS * RecordingClient::SCATTERED_INPUTS, 1).await?;
    let payments =
        coins.chunks(RecordingClient::SCATTERED_INPUTS).map(|inputs| recording_client.scatter(inputs));
    let payments: Vec<_> = payments.collect();
    if let CrashPoint::BeforeAnyCommit = moment {
        harness.cut_one_way(&harness.all_but(&[VALIDATOR]), &[VALIDATOR]);
    }

    let answered = tokio::sync::Notify::new();
    let send = async |payment: SignedPayment| {
        let reply = recording_client.ask(VALIDATOR, submit(&payment)).await;
        answered.notify_one();
        (reply != RecordedReply::Accepted).then_some(payment)
    };
    let kill = async {
        match moment {
            CrashPoint::BeforeAnyCommit => {
                harness.wait(0.5).await;
                let is_idle = async |harness: &Harness| {
                    (held_claims(harness).await == 0).then(|| "the validator has made no claims".into())
                };
                harness.wait_until(is_idle).await?;
            }
            CrashPoint::AtTheFirstAck => answered.notified().await,
        }
        harness.kill(&[VALIDATOR]);
        anyhow::Ok(harness.now())
    };
    let (left, killed) = tokio::join!(at_once(payments, send), kill);
    let (left, killed): (Vec<SignedPayment>, _) = (left.into_iter().flatten().collect(), killed?);
    let claims = held_claims(harness).await;
    harness.note(format_args!("{} payments are left in doubt, and {claims} claims are held", left.len()));
    if let CrashPoint::BeforeAnyCommit = moment {
        harness.report.figure("claims_in_flight", claims as f64);
        ensure!(claims > 0, "the validator left no claims, so nothing was tested");
    }

    // Half of the payments' coins are spent at once, which shows how soon they are free or spent. The others are left
    // alone until their 10 s are up, and the checker counts a refusal after that as a violation.
    let (wanted, ignored) = left.split_at(left.len() / 2);
    let take = async |payment: &SignedPayment| {
        recording_client.ask_until_final(submit(&recording_client.take(payment.payment().inputs()))).await;
    };
    at_once(wanted, take).await;
    recording_client.record.write(&RecordEntry::Claim { from: killed, until: harness.now(), needs: None });
    harness.report.worst("coins_free_after_s", harness.seconds_since(killed));
    harness.wait(CLAIMS_END_WITHIN_S + 0.1 - harness.seconds_since(killed)).await;
    at_once(ignored, take).await;
    harness.recover().await.map(drop)
}

async fn held_claims(harness: &Harness) -> u64 {
    let on_all_replicas: u64 = harness.operator.all_stats().await.iter().map(|node| node.claims).sum();
    on_all_replicas / harness.cluster.spec().replicas as u64
}
