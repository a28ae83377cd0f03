//! The witness asks through the HTTP API, while nodes are killed, paused and cut off. The load stays on gRPC,
//! so each door must also show what the other has acked.

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use tollgate_payment::{PaymentId, Question};
use tollgate_topology::IdRange;

use super::{Scenario, mixed::Fault};
use crate::record::Reply;
use crate::stage::Stage;
use crate::witness::{Http, Witness, submit};

pub const SCENARIO: Scenario =
    Scenario::new("http", "Use the HTTP API while nodes are killed, paused and cut off", |stage| {
        Box::pin(play(stage))
    });

const UNKNOWN: PaymentId = PaymentId([0x55; 32]);

async fn play(stage: &mut Stage) -> Result<()> {
    stage.witness.use_http(Some(Http::new(&stage.traffic.endpoints)?));
    loop {
        for fault in [Fault::Kill, Fault::Pause] {
            let node = stage.any_node();
            fault.strike(stage, node)?;
            stage.wait(3.0).await;
            stage.recover().await?;
        }
        cut_off_one(stage).await?;
        part_the_zones(stage).await?;
        if !stage.goes_on() {
            break;
        }
    }
    // The closing questions are too many to have a connection each.
    stage.witness.use_http(None);
    Ok(())
}

/// A payment is acked behind a node's back. It says that it cannot tell, and once it is back it tells all.
async fn cut_off_one(stage: &mut Stage) -> Result<()> {
    let (node, witness) = (stage.any_node(), stage.witness.clone());
    let coins = witness.mint(Witness::SCATTERED_INPUTS, 1).await?;
    let (payment, rival) = (witness.scatter(&coins), witness.take(coins.clone()));
    stage.isolate(&[node]);
    let reply = witness.insist(submit(&payment)).await;
    ensure!(reply == Reply::Accepted, "a payment was answered {reply:?}");

    let questions = [
        Question::Status(payment.id()),
        Question::Status(UNKNOWN),
        Question::Coin(coins[0].coin),
        Question::Coin(payment.id().coin(0)),
        Question::Coin(UNKNOWN.coin(0)),
        submit(&payment),
        submit(&rival),
    ];
    let replies = ask_all(&witness, node, &questions).await;
    let is_unavailable = |reply: &Reply| matches!(reply, Reply::NotNow(_));
    ensure!(replies.iter().all(is_unavailable), "a node that was cut off answered {replies:?}");

    stage.recover().await?;
    for node in stage.running() {
        let has_no_answer = async |_: &Stage| {
            let replies = ask_all(&witness, node, &questions).await;
            replies.iter().any(|reply| reply.is_open()).then(|| format!("a node answers {replies:?}"))
        };
        stage.wait_until(has_no_answer).await?;
    }
    Ok(())
}

async fn part_the_zones(stage: &mut Stage) -> Result<()> {
    [0, 1].into_iter().for_each(|node| stage.isolate(&stage.zone_of(node)));
    let cut = stage.now();
    stage.wait(3.0).await;
    stage.outage_since(cut, &[IdRange::ALL]);
    stage.recover().await.map(drop)
}

async fn ask_all(witness: &Witness, node: usize, questions: &[Question<Bytes>]) -> Vec<Reply> {
    join_all(questions.iter().map(|question| witness.ask(node, question.clone()))).await
}
