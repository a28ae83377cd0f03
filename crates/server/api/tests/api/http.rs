use serde_json::json;

use super::*;

fn mint(nonce: u64) -> (PaymentId, Value) {
    let output = Output::new(LEDGER.issuer, Amount::new(5).unwrap());
    let signed = Draft::mint(nonce, vec![output]).seal().unwrap().with_signatures(&[[0; 64]]).unwrap();
    (signed.id(), json!({ "encoded": hex::encode(signed.bytes()) }))
}

fn retry(reason: RetryReason) -> Retry {
    Retry::new(reason, 1200)
}

async fn answered(api: &mut TestServer, line: &str, body: &Value, answers: &[ClientResponse]) -> RawResponse {
    let body = if body.is_null() { String::new() } else { body.to_string() };
    tokio::join!(call(api.address, Some("client"), line, &body), api.answer(answers)).0
}

#[tokio::test]
async fn each_verdict_has_its_status_and_says_whether_to_retry() {
    let mut api = TestServer::open().await;
    let (id, body) = mint(1);
    let mut submit = async |verdict| {
        answered(&mut api, "POST /v1/payments", &body, &[ClientResponse::Submit(verdict)]).await
    };

    let accepted = submit(Verdict::Accepted).await;
    assert_eq!((accepted.status, accepted.json), (200, json!({ "id": id, "status": "accepted" })));

    let rejected =
        submit(Verdict::Rejected(Rejection { reason: RejectReason::SpentOrMissing, input: Some(2) })).await;
    assert_eq!(rejected.error(), (422, "spent_or_missing"));
    assert_eq!((&rejected.json["input"], &rejected.json["retry"]), (&json!(2), &json!(false)));

    for (reason, status) in [(RetryReason::RateLimited, 429), (RetryReason::Overloaded, 503)] {
        let deferred = submit(Verdict::Retry(retry(reason))).await;
        assert_eq!(deferred.error(), (status, reason.code()));
        assert_eq!((&deferred.json["retry"], &deferred.json["retry_after_ms"]), (&json!(true), &json!(1200)));
        assert!(deferred.head.contains("retry-after: 2"), "{}", deferred.head);
    }
}

#[tokio::test]
async fn a_batch_has_an_outcome_for_each_payment_in_order() {
    let mut api = TestServer::open().await;
    let [(first, good), (last, held)] = [mint(1), mint(2)];
    let body = json!({ "payments": [good, { "encoded": "00" }, held] });
    let answers = [ACCEPTED, ClientResponse::Submit(Verdict::Retry(retry(RetryReason::InputHeld)))];
    let outcomes = &answered(&mut api, "POST /v1/batches", &body, &answers).await.json["outcomes"];
    assert_eq!(outcomes[0], json!({ "id": first, "status": "accepted" }));
    assert_eq!(
        (&outcomes[1]["status"], &outcomes[1]["error"]["code"]),
        (&json!("rejected"), &json!("malformed"))
    );
    assert_eq!((&outcomes[2]["status"], &outcomes[2]["id"]), (&json!("retry"), &json!(last)));
}

#[tokio::test]
async fn unavailable_is_never_mistaken_for_not_found() {
    let mut api = TestServer::open().await;
    let line = format!("GET /v1/payments/{ID}");
    let absent =
        answered(&mut api, &line, &Value::Null, &[ClientResponse::Status(PaymentStatus::NotFound)]).await;
    assert_eq!((absent.status, absent.json), (200, json!({ "id": ID, "status": "not_found" })));

    let unavailable = ClientResponse::Status(PaymentStatus::Unavailable(retry(RetryReason::NoMajority)));
    assert_eq!(answered(&mut api, &line, &Value::Null, &[unavailable]).await.error(), (503, "no_majority"));

    let dropped =
        tokio::join!(call(api.address, Some("client"), &line, ""), async { drop(api.next_asked().await) });
    assert_eq!(dropped.0.error(), (503, "shutting_down"));
}

#[tokio::test]
async fn every_look_up_passes_on_maybe_lost() {
    let mut api = TestServer::open().await;
    for for_good in [false, true] {
        let answer = ClientResponse::Status(PaymentStatus::MaybeLost { for_good });
        for path in [format!("payments/{ID}"), format!("payments/{ID}/record"), format!("coins/{ID}:0")] {
            let reply = answered(&mut api, &format!("GET /v1/{path}"), &Value::Null, &[answer]).await.json;
            assert_eq!(
                (&reply["status"], &reply["for_good"]),
                (&json!("maybe_lost"), &json!(for_good)),
                "{path}"
            );
        }
    }
}

#[tokio::test]
async fn amounts_are_strings() {
    let mut api = TestServer::open().await;
    let coin = CoinStatus::Unspent(Output::new(LEDGER.issuer, Amount::new(u64::MAX).unwrap()));
    let response = answered(
        &mut api,
        &format!("GET /v1/coins/{ID}:3?owner={}&amount={}", LEDGER.issuer, u64::MAX),
        &Value::Null,
        &[ClientResponse::Coin(coin)],
    )
    .await;
    let expected = json!({ "id": ID.coin(3), "status": "unspent", "owner": LEDGER.issuer, "amount": "18446744073709551615" });
    assert_eq!(response.json, expected);
}

#[tokio::test]
async fn mistakes_get_a_specific_error_and_reach_nobody() {
    let mut api = TestServer::open().await;
    for (line, body, expected) in [
        ("GET /v1/payments/xyz", "", (400, "bad_request")),
        ("GET /v1/coins/%ff", "", (400, "bad_request")),
        (&format!("GET /v1/coins/{ID}:3?amount=five"), "", (400, "bad_request")),
        ("POST /v1/payments", r#"{"encoded": "00"} and more"#, (400, "bad_request")),
        ("POST /v1/payments", &r#"{"fields":"#.repeat(10_000), (400, "bad_request")),
        ("POST /v1/payments", r#"{"encoded": "00"}"#, (422, "malformed")),
        ("POST /v1/batches", "[[]]", (400, "bad_request")),
        ("DELETE /v1/ledger", "", (405, "wrong_method")),
        ("GET /v2/ledger", "", (404, "no_such_route")),
    ] {
        assert_eq!(call(api.address, Some("client"), line, body).await.error(), expected, "{line}");
    }
    let empty = call(api.address, Some("client"), "POST /v1/payments", "{}").await;
    assert!(empty.json["message"].as_str().unwrap().contains("`encoded` or `fields`"));
    assert!(api.hears_nothing().await);
}

#[tokio::test]
async fn every_route_refuses_a_bad_credential() {
    let api = TestServer::open().await;
    let description = call(api.address, None, "GET /v1/openapi.json", "").await.json;
    let paths = description["paths"].as_object().unwrap();
    let line = |(path, item): (&String, &Value)| {
        format!("{} {path}", if item["get"].is_null() { "POST" } else { "GET" })
    };
    let lines: Vec<_> =
        paths.iter().map(line).map(|line| line.replace("{id}", "1")).chain(["GET /admin".into()]).collect();
    assert_eq!(lines.len(), 7);

    for (token, revoked, code) in [
        (None, false, "credential_missing"),
        (Some("guess"), false, "credential_unknown"),
        (Some("old"), false, "credential_expired"),
        (Some("admin"), true, "credential_revoked"),
    ] {
        api.node.revoked.store(revoked, SeqCst);
        for line in &lines {
            assert_eq!(call(api.address, token, line, "").await.error(), (401, code), "{line}");
        }
    }
    api.node.revoked.store(false, SeqCst);
    for line in &lines {
        assert_eq!(
            call(api.address, Some("monitor"), line, "").await.error(),
            (403, "scope_missing"),
            "{line}"
        );
    }
}

#[tokio::test]
async fn a_client_cannot_make_admin_calls() {
    let api = TestServer::open().await;
    assert_eq!(call(api.address, Some("client"), "GET /admin", "").await.error(), (403, "scope_missing"));
    assert_eq!(call(api.address, Some("admin"), "GET /admin", "").await.status, 200);
}

#[tokio::test]
async fn fields_are_checked_in_the_order_of_the_rules() {
    let api = TestServer::open().await;
    for (amount, ninth) in [("0", "zero_amount"), ("18446744073709551616", "overflow")] {
        let input = json!({ "coin": format!("{ID}:0"), "owner": ID, "amount": amount });
        for (inputs, reference_bytes, code) in
            [(1, 65, "reference_too_long"), (0, 0, "no_inputs"), (2, 0, "repeated_input"), (1, 0, ninth)]
        {
            let body = json!({ "fields": {
                "kind": "transfer", "placement": "scatter", "expiry": 1, "reference": "00".repeat(reference_bytes),
                "inputs": vec![&input; inputs], "outputs": [{ "owner": ID, "amount": amount }], "signatures": [],
            }});
            let answer = call(api.address, Some("client"), "POST /v1/payments", &body.to_string()).await;
            assert_eq!(answer.error(), (422, code));
        }
    }
}
