//! Payments expire within seconds, so the horizon passes them many times over while nodes die and come back. Then old
//! payments are sent again, queried, read back and spent from: first without the archive, and then with it.

use anyhow::{Result, bail, ensure};
use tollgate_client::{Client, FoundPayment};
use tollgate_payment::{ClientRequest, Expiry, PaymentId, RejectReason, SignedPayment};

use super::{Scenario, archive_outage::exchange};
use crate::harness::Harness;
use crate::record::RecordedReply;
use crate::recording_client::{RecordingClient, at_once, submit};

pub const SCENARIO: Scenario = Scenario {
    expire_after: Some(6),
    ..Scenario::new("old-ledger", "Let IDs pass the horizon, then replay, query and spend them", |harness| {
        Box::pin(play(harness))
    })
};

const KEPT_PAYMENTS: usize = 60;
/// The horizon goes at least this far beyond the kept payments, which is five of its steps.
const AGE_S: u32 = 20;
const DOWN_S: f64 = 3.0;
const INVENTED_IDS: usize = 20_000;

/// A payment that was accepted, and a rival for its inputs that was never sent.
struct AcceptedWithRival {
    payment: SignedPayment,
    rival: SignedPayment,
    /// The payment as it was read back just after its ack.
    found: FoundPayment,
}

async fn play(harness: &mut Harness) -> Result<()> {
    harness.operator.configure(|settings| settings.horizon_grace_s = 0).await?;
    let client = harness.recording_client.clone();
    let reader = Client::new(harness.traffic.endpoints.clone())?;
    let kept = at_once(0..KEPT_PAYMENTS, |_| keep(&client, &reader))
        .await
        .into_iter()
        .collect::<Result<Vec<_>>>()?;
    let expiry = Expiry::after(client.lifetime);

    while harness.goes_on() || lowest_horizon(harness).await? < expiry.0 + AGE_S {
        let (victim, before) = (harness.any_node(), lowest_horizon(harness).await?);
        harness.kill(&[victim]);
        harness.wait(DOWN_S).await;
        harness.recover().await?;
        let is_still = async |harness: &Harness| {
            let horizon = lowest_horizon(harness).await.unwrap_or(0);
            (horizon <= before).then(|| format!("the horizon is still at {horizon}"))
        };
        harness.wait_until(is_still).await?;
    }
    let passed_by_s = lowest_horizon(harness).await?.saturating_sub(expiry.0);
    harness.report.figure("passed_by_s", passed_by_s.into());

    let stores = harness.cluster.archive_dirs().map(|store| (store.with_extension("elsewhere"), store));
    let exchange_all = || stores.iter().try_for_each(|(elsewhere, store)| exchange(store, elsewhere));
    stores.iter().try_for_each(|(elsewhere, _)| std::fs::create_dir(elsewhere))?;
    harness.fault("put an empty directory in the place of each of the archive's stores");
    exchange_all()?;
    let outage = at_once(&kept, |kept| without_archive(&client, kept)).await;
    harness.note("restore the archive");
    exchange_all()?;
    outage.into_iter().collect::<Result<()>>()?;

    for endpoint in harness.traffic.endpoints.clone() {
        let reader = Client::new([endpoint])?;
        at_once(&kept, |kept| with_archive(&client, &reader, kept))
            .await
            .into_iter()
            .collect::<Result<()>>()?;
    }

    harness.note("a flood of queries for invented old IDs");
    let began = harness.now();
    let invented = |_| {
        ClientRequest::Status(PaymentId(rand::random()).with_expiry(Expiry(rand::random_range(0..expiry.0))))
    };
    let replies = at_once((0..INVENTED_IDS).map(invented), |request| client.ask_until_final(request)).await;
    ensure!(
        replies.iter().all(|reply| *reply == RecordedReply::Expired),
        "an invented old ID had not expired"
    );
    harness.report.figure("old_queries_per_s", INVENTED_IDS as f64 / harness.seconds_since(began));
    let tally = harness.stop_load().await?;
    harness.demand_no_failed_payments(&tally);
    Ok(())
}

async fn lowest_horizon(harness: &Harness) -> Result<u32> {
    Ok(harness.operator.status().await?.shards.iter().map(|shard| shard.horizon).min().unwrap_or(0))
}

async fn keep(client: &RecordingClient, reader: &Client) -> Result<AcceptedWithRival> {
    let inputs = client.mint(2, 10).await?;
    let (payment, reply) = client.submit_signing_again(|| client.take(inputs.clone())).await;
    ensure!(reply == RecordedReply::Accepted, "a new payment was answered {reply:?}");
    let found = reader.payment(payment.id()).await?;
    ensure!(
        matches!(&found, FoundPayment::Accepted { signed, .. } if **signed == payment),
        "it read back as {found:?}"
    );
    Ok(AcceptedWithRival { payment, rival: client.take(inputs), found })
}

/// Without the archive, an old payment's status is unavailable, but its coins must still be right.
async fn without_archive(
    client: &RecordingClient,
    AcceptedWithRival { payment, rival, .. }: &AcceptedWithRival,
) -> Result<()> {
    for (what, id) in [("an accepted payment", payment.id()), ("an unsent rival", rival.id())] {
        let reply = client.ask(client.next_endpoint(), ClientRequest::Status(id)).await;
        ensure!(reply.is_open(), "without the archive, the status of {what}, {id}, was {reply:?}");
    }
    // A leader that still remembers who spent an input can give the true answer without the archive.
    let reply = client.ask(client.next_endpoint(), submit(payment)).await;
    ensure!(
        reply.is_open() || reply == RecordedReply::Accepted,
        "without the archive, an old payment that was sent again was answered {reply:?}"
    );
    let (_, reply) = client.submit_signing_again(|| client.take([payment.payment().spend(0)])).await;
    ensure!(reply == RecordedReply::Accepted, "spending an old output was answered {reply:?}");
    match client.submit_signing_again(|| client.take([payment.payment().input(0)])).await.1 {
        RecordedReply::Rejected(rejection) if rejection.reason == RejectReason::SpentOrMissing => Ok(()),
        reply => bail!("spending an old coin again was answered {reply:?}"),
    }
}

async fn with_archive(client: &RecordingClient, reader: &Client, kept: &AcceptedWithRival) -> Result<()> {
    let AcceptedWithRival { payment, rival, found } = kept;
    for (request, expected) in [
        (submit(payment), RecordedReply::Accepted),
        (ClientRequest::Status(payment.id()), RecordedReply::Accepted),
        (ClientRequest::Status(rival.id()), RecordedReply::Expired),
        (ClientRequest::Coin(payment.payment().spend(0)), RecordedReply::Spent),
    ] {
        let reply = client.ask_until_final(request.clone()).await;
        ensure!(reply == expected, "{request:?} was answered {reply:?}");
    }
    let reply = client.ask_until_final(submit(rival)).await;
    ensure!(
        matches!(reply, RecordedReply::Expired | RecordedReply::Rejected(_)),
        "an old rival was answered {reply:?}"
    );

    ensure!(reader.payment(payment.id()).await? == *found, "{} no longer reads back as it did", payment.id());
    let parent = reader.payment(payment.payment().input(0).coin.payment).await?;
    let timestamp = |found: &FoundPayment| match found {
        FoundPayment::Accepted { timestamp_us, .. } => Some(*timestamp_us),
        FoundPayment::NotFound | FoundPayment::Expired | FoundPayment::MaybeLost { .. } => None,
    };
    ensure!(
        timestamp(&parent).is_some() && timestamp(&parent) < timestamp(found),
        "a parent reads back as {parent:?}"
    );
    Ok(())
}
