//! Status queries that wait for the decision.

use tollgate_proto::v1::{self, tollgate_client::TollgateClient};

use super::*;

const NOT_FOUND: ClientResponse = ClientResponse::Status(PaymentStatus::NotFound);

fn wait_for(api: &TestServer, wait_ms: &str) -> JoinHandle<RawResponse> {
    let (address, line) = (api.address, format!("GET /v1/payments/{ID}?wait_ms={wait_ms}"));
    tokio::spawn(async move { call(address, Some("client"), &line, "").await })
}

#[tokio::test]
async fn over_http_it_ends_with_the_first_final_status_or_a_refusal() {
    let mut api = TestServer::open().await;
    let stopping = PaymentStatus::Unavailable(Retry::new(RetryReason::ShuttingDown, 50));
    for (status, field, value) in [
        (PaymentStatus::Accepted, "status", "accepted"),
        (PaymentStatus::Expired, "status", "expired"),
        (stopping, "code", "shutting_down"),
    ] {
        let response = wait_for(&api, "2147483647");
        for answer in [NOT_FOUND, NOT_FOUND, ClientResponse::Status(status)] {
            api.answer(&[answer]).await;
        }
        assert_eq!(response.await.unwrap().json[field], value);
    }
    let refusal = wait_for(&api, "soon").await.unwrap();
    assert_eq!((refusal.status, &refusal.json["field"]), (400, &"wait_ms".into()));
}

#[tokio::test]
async fn over_grpc_it_says_not_found_when_its_time_is_up_and_has_asked_only_a_few_times() {
    let mut api = TestServer::open().await;
    let mut client = TollgateClient::connect(api.endpoint().url().to_owned()).await.unwrap();
    let mut request =
        tonic::Request::new(v1::StatusRequest { payment_id: ID.0.to_vec().into(), wait_ms: 1000 });
    request.metadata_mut().insert("authorization", "Bearer client".parse().unwrap());
    let (began, mut asked) = (std::time::Instant::now(), 0);
    let answer = async {
        loop {
            api.answer(&[NOT_FOUND]).await;
            asked += 1;
        }
    };
    let status = tokio::select! { status = client.get_status(request) => status, never = answer => never };
    assert_eq!(status.unwrap().into_inner(), PaymentStatus::NotFound.into());
    assert!(began.elapsed() >= Duration::from_secs(1) && asked <= 12, "{asked}");
}

#[tokio::test]
async fn it_ends_when_its_token_is_revoked() {
    let mut api = TestServer::open().await;
    let response = wait_for(&api, "15000");
    let (requests, replier) = api.next_asked().await;
    api.node.revoked.store(true, SeqCst);
    replier.send(vec![(requests[0].0, NOT_FOUND)]);
    assert_eq!(response.await.unwrap().status, 401);
}
