//! Streams that are read only when the node says.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tollgate_api::StreamReader;

use super::*;

async fn paced_server() -> (TestServer, StreamReader) {
    let mut reader = StreamReader::new().unwrap();
    reader.read_once().await;
    (TestServer::with(|server| server.streams_read_by(&reader)).await, reader)
}

/// Lets the streams be read until the work is done.
async fn reading<T>(reader: &mut StreamReader, work: impl Future<Output = T>) -> T {
    tokio::select! { done = work => done, error = reader.read_promptly() => panic!("{error:?}") }
}

#[tokio::test]
async fn only_the_reading_of_streams_waits() {
    let (mut server, mut reader) = paced_server().await;
    let (requests, mut answers) = reading(&mut reader, server.stream()).await;
    // The connection moves at a poll that finds the streams paced, and reads once then.
    reader.read_once().await;
    requests.send([submission(3, 300)]).await.unwrap();
    loop {
        reader.read_once().await;
        if let Ok((_, replier)) = server.asked.try_recv() {
            break replier.send(vec![(3, ACCEPTED)]);
        }
        tokio::task::yield_now().await;
    }
    assert_eq!(answers.next().await.unwrap(), [(3, ACCEPTED)]);
    requests.send([submission(4, 300)]).await.unwrap();
    assert!(server.hears_nothing().await);
    server.connect("client").await.ledger().await.unwrap();

    reading(&mut reader, server.answer(&[ACCEPTED])).await;
    assert_eq!(answers.next().await.unwrap(), [(4, ACCEPTED)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_request_arrives_in_order_however_the_reading_changes_and_a_close_is_noticed() {
    let (mut server, mut reader) = paced_server().await;
    tokio::spawn(async move {
        let mut random = StdRng::seed_from_u64(1);
        loop {
            let pause = tokio::time::sleep(Duration::from_millis(random.random_range(0..3)));
            if random.random_ratio(1, 5) {
                reading(&mut reader, pause).await
            } else {
                pause.await
            }
            reader.read_once().await;
        }
    });
    for seed in 0..8 {
        let (mut random, (requests, mut answers)) = (StdRng::seed_from_u64(seed), server.stream().await);
        for _ in 0..20 {
            let size = |tag| submission(tag, 1 << random.random_range(0..17));
            let sent = Vec::from_iter((0..40).map(size));
            requests.send(sent.clone()).await.unwrap();
            let (mut received, mut answered) = (Vec::new(), 0);
            while received.len() < sent.len() {
                let (batch, replier) = server.next_asked().await;
                replier.send(batch.iter().map(|(tag, _)| (*tag, ACCEPTED)).collect());
                received.extend(batch);
            }
            assert_eq!(received, sent);
            while answered < sent.len() {
                answered += answers.next().await.unwrap().len();
            }
        }
        drop(requests);
        assert!(answers.next().await.is_err());
    }
    server.stop.cancel();
    server.serving.await.unwrap();
}
