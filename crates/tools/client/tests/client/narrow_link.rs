//! A client whose uplink is slow.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until};

use super::*;

/// That is 400 kbit/s.
const TIME_PER_BYTE: Duration = Duration::from_micros(20);

/// All that is sent through it waits for the one link, which is `busy_until` some time.
async fn behind(busy_until: Arc<Mutex<Instant>>, node: Endpoint) -> Endpoint {
    let (endpoint, listener) = listen().await;
    tokio::spawn(async move {
        loop {
            let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
            let socket = TcpStream::connect(&node.to_string()["http://".len()..]).await.unwrap();
            let ((mut from_node, mut to_node), busy_until) = (socket.into_split(), busy_until.clone());
            tokio::spawn(async move { tokio::io::copy(&mut from_node, &mut to_client).await });
            // What a closed connection has yet to send is dropped.
            let (queue, mut queued) = tokio::sync::mpsc::unbounded_channel::<Vec<u8>>();
            let link = tokio::spawn(async move {
                while let Some(packet) = queued.recv().await {
                    let arrival = {
                        let mut until = busy_until.lock();
                        *until = until.max(Instant::now()) + TIME_PER_BYTE * packet.len() as u32;
                        *until
                    };
                    sleep_until(arrival).await;
                    _ = to_node.write_all(&packet).await;
                }
            });
            tokio::spawn(async move {
                let mut packet = [0; 4096];
                while let Ok(length @ 1..) = from_client.read(&mut packet).await {
                    _ = queue.send(packet[..length].into());
                }
                link.abort();
            });
        }
    });
    endpoint
}

/// The link carries them in 11 s.
#[tokio::test(flavor = "multi_thread")]
async fn many_large_payments_pass_a_narrow_link() {
    let pass = async |nodes: usize| {
        let (cluster, link, mut endpoints) =
            (StubCluster::default(), Arc::new(Mutex::new(Instant::now())), Vec::new());
        for _ in 0..nodes {
            endpoints.push(behind(link.clone(), cluster.healthy().await).await);
        }
        let outputs = vec![output(key(1).public(), 1); 24];
        let payouts = Vec::from_iter((0..512).map(|nonce| mint(nonce, outputs.clone())));
        let (client, began) =
            (Client::new(endpoints).unwrap().with_deadline(Duration::from_secs(120)), Instant::now());
        let outcomes = futures::future::join_all(payouts.iter().map(|it| client.submit(it))).await;
        println!("{nodes} nodes took {:?}", began.elapsed());
        outcomes.iter().filter(|it| it.is_ok()).count()
    };
    assert_eq!(tokio::join!(pass(1), pass(3), pass(9)), (512, 512, 512));
}
