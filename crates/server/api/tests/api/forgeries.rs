//! Forged tokens on a connection that carries good ones too, as a proxy's does.

use super::*;

/// The statuses of requests with these tokens, one after the other on one connection.
async fn statuses(api: &TestServer, tokens: &[&str]) -> Vec<u16> {
    let request = |token| format!("GET /v1/ledger HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n");
    let last = "GET /none HTTP/1.1\r\nConnection: close\r\n\r\n";
    let requests = String::from_iter(tokens.iter().map(request)) + last;
    let (mut reader, mut writer) = TcpStream::connect(api.address).await.unwrap().into_split();
    let mut responses = String::new();
    tokio::try_join!(writer.write_all(requests.as_bytes()), reader.read_to_string(&mut responses)).unwrap();
    responses.split("HTTP/1.1 ").skip(1).take(tokens.len()).map(|it| it[..3].parse().unwrap()).collect()
}

#[tokio::test]
async fn a_few_forgeries_keep_nobody_out() {
    let tokens = ["signed.known", "signed.forged", "signed.new", "signed.forged", "signed.known"];
    assert_eq!(statuses(&TestServer::open().await, &tokens).await, [200, 401, 200, 401, 200]);
}

#[tokio::test]
async fn a_flood_of_forgeries_pauses_only_the_new_signed_tokens_of_its_connection() {
    let api = TestServer::open().await;
    let round = ["signed.known", "client", "signed.new"].into_iter().chain(["signed.forged"; 97]);
    let tokens = Vec::from_iter(round.cycle().take(20_000));
    let (began, answers) = (std::time::Instant::now(), statuses(&api, &tokens).await);
    let count = |token, status| tokens.iter().zip(&answers).filter(|it| it == &(&token, &status)).count();
    assert_eq!([count("signed.known", 200), count("client", 200)], [200; 2]);
    let checked = count("signed.forged", 401);
    assert_eq!(checked + count("signed.forged", 429), 19_400);
    assert!(checked as f64 <= 1001.0 * (1.0 + began.elapsed().as_secs_f64()), "{checked} were checked");
    assert_eq!(statuses(&api, &["signed.new"]).await, [200]);
}
