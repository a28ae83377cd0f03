//! A validator dies with thousands of claims in flight, and none of its clients comes back.

use anyhow::{Result, ensure};
use tollgate_payment::SignedPayment;

use super::Scenario;
use crate::record::{Entry, Reply};
use crate::stage::Stage;
use crate::witness::{Witness, at_once, submit};

pub const SCENARIO: Scenario = Scenario {
    adjust: |spec| spec.validators = 1,
    ..Scenario::new("validator-crash", "Kill a validator that has thousands of claims in flight", |stage| {
        Box::pin(play(stage))
    })
};

const VALIDATOR: usize = 6;
const PAYMENTS: usize = 2000;
const CLAIMS_END_WITHIN_S: f64 = 10.0;

async fn play(stage: &mut Stage) -> Result<()> {
    loop {
        crash(stage, Moment::BeforeAnyCommit).await?;
        crash(stage, Moment::AtTheFirstAck).await?;
        if !stage.goes_on() {
            return Ok(());
        }
    }
}

enum Moment {
    /// The shards' answers are held back, so every claim is made and none is used.
    BeforeAnyCommit,
    /// The payments are at every step of their way.
    AtTheFirstAck,
}

async fn crash(stage: &mut Stage, moment: Moment) -> Result<()> {
    let witness = stage.witness.clone();
    let coins = witness.mint(PAYMENTS * Witness::SCATTERED_INPUTS, 1).await?;
    let payments = coins.chunks(Witness::SCATTERED_INPUTS).map(|inputs| witness.scatter(inputs));
    let payments: Vec<_> = payments.collect();
    if let Moment::BeforeAnyCommit = moment {
        stage.cut_one_way(&stage.all_but(&[VALIDATOR]), &[VALIDATOR]);
    }

    let answered = tokio::sync::Notify::new();
    let send = async |payment: SignedPayment| {
        let reply = witness.ask(VALIDATOR, submit(&payment)).await;
        answered.notify_one();
        (reply != Reply::Accepted).then_some(payment)
    };
    let kill = async {
        match moment {
            Moment::BeforeAnyCommit => stage.wait(0.5).await,
            Moment::AtTheFirstAck => answered.notified().await,
        }
        stage.kill(&[VALIDATOR]);
        stage.now()
    };
    let (left, killed) = tokio::join!(at_once(payments, send), kill);
    let left: Vec<SignedPayment> = left.into_iter().flatten().collect();
    let claims: u64 = stage.operator.all_stats().await.iter().map(|node| node.claims).sum();
    let claims = claims / stage.cluster.spec().replicas as u64;
    stage.note(format_args!("{} payments are left in doubt, and {claims} claims are held", left.len()));
    if let Moment::BeforeAnyCommit = moment {
        stage.report.figure("claims_in_flight", claims as f64);
        ensure!(claims > 0, "the validator left no claims, so nothing was tested");
    }

    // Half of the payments' coins are wanted at once, which shows how soon they are free or spent. Nobody
    // touches the others until their time is up, and the checker takes a refusal then for a violation.
    let (wanted, ignored) = left.split_at(left.len() / 2);
    let take = async |payment: &SignedPayment| {
        witness.insist(submit(&witness.take(payment.payment().inputs()))).await;
    };
    at_once(wanted, take).await;
    witness.record.write(&Entry::Claim { from: killed, until: stage.now(), needs: None });
    stage.report.worst("coins_free_after_s", stage.seconds_since(killed));
    stage.wait(CLAIMS_END_WITHIN_S + 0.1 - stage.seconds_since(killed)).await;
    at_once(ignored, take).await;
    stage.recover().await.map(drop)
}
