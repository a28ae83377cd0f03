//! The demo's step in which a merchant is told of a payment.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::{Router, body::Bytes, http::HeaderMap};
use tokio::{net::TcpListener, sync::mpsc, task::JoinSet, time::timeout};
use tollgate_client::Client;
use tollgate_client::index::{Event, Index};
use tollgate_payment::{PaymentRequest, SignedPayment};

use crate::display::millis;

const TOLD_WITHIN: Duration = Duration::from_secs(30);

/// Sets the merchant's webhook, submits the payment of its request, and waits to be told.
pub async fn tell(
    index: &Index,
    client: &Client,
    request: &PaymentRequest,
    payment: &SignedPayment,
) -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let hook =
        index.set_webhook(request.address(), &format!("http://{}/paid", listener.local_addr()?)).await?;
    let (sender, mut deliveries) = mpsc::channel(1);
    let receive =
        move |headers: HeaderMap, body: Bytes| async move { _ = sender.send((headers, body)).await };
    let mut server = JoinSet::new();
    server.spawn(axum::serve(listener, Router::new().fallback(receive)).into_future());
    println!("   A shop sets a webhook, and hands Alice a request for {}.", request.reference());

    client.submit(payment).await?;
    let acked = Instant::now();
    let delivery = timeout(TOLD_WITHIN, deliveries.recv()).await.ok().flatten();
    let (headers, body) = delivery.context("the shop was not told")?;
    let event = Event::verify(&hook.secret, &headers, &body)?;
    let paid = event.settling(request).context("the payment does not settle the request")?.received;
    let took = millis(acked.elapsed().as_secs_f64() * 1e3);
    println!("   Alice pays {}. The shop is told {took} after the ack, and the signature is good.", paid.0);

    let balance = index.balance(request.address()).await?.balance;
    ensure!(balance == paid, "the shop's balance is {}", balance.0);
    println!("   The shop asks the index for its balance: {}.", balance.0);
    Ok(())
}
