//! A TCP proxy that can fall silent, as a network does when it is cut or a machine loses power.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt, copy},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::watch,
    time::sleep,
};

pub struct Proxy {
    pub address: String,
    cut_off: watch::Sender<BTreeSet<IpAddr>>,
    connections: Arc<Mutex<BTreeMap<IpAddr, usize>>>,
    is_narrow: Arc<AtomicBool>,
}

impl Proxy {
    pub async fn start(target: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Self {
            address: format!("localhost:{}", listener.local_addr().unwrap().port()),
            cut_off: watch::Sender::default(),
            connections: Arc::default(),
            is_narrow: Arc::default(),
        };
        let (cut_off, connections) = (proxy.cut_off.clone(), proxy.connections.clone());
        let is_narrow = proxy.is_narrow.clone();
        tokio::spawn(async move {
            while let Ok((near, source)) = listener.accept().await {
                *connections.lock().entry(source.ip()).or_default() += 1;
                let Ok(far) = TcpStream::connect(target).await else { continue };
                // A task for each direction: in one task, a busy direction starves the other.
                let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
                match is_narrow.load(Relaxed) {
                    true => drop(tokio::spawn(trickle(near_in, far_out))),
                    false => drop(tokio::spawn(forward(near_in, far_out, source.ip(), cut_off.subscribe()))),
                }
                tokio::spawn(forward(far_in, near_out, source.ip(), cut_off.subscribe()));
            }
        });
        proxy
    }

    /// Silences, for good, every connection that `source` makes before [`Proxy::heal`].
    pub fn cut(&self, source: IpAddr) {
        self.cut_off.send_modify(|sources| _ = sources.insert(source));
    }

    /// Connections that are made from now on pass only 4 KiB towards the target for each sleep of a millisecond.
    pub fn narrow(&self) {
        self.is_narrow.store(true, Relaxed);
    }

    pub fn heal(&self) {
        self.cut_off.send_modify(BTreeSet::clear);
    }

    pub fn connections_from(&self, source: IpAddr) -> usize {
        self.connections.lock().get(&source).copied().unwrap_or(0)
    }
}

async fn forward(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    source: IpAddr,
    mut cut_off: watch::Receiver<BTreeSet<IpAddr>>,
) {
    tokio::select! {
        biased;
        _ = cut_off.wait_for(|sources| sources.contains(&source)) => {}
        _ = copy(&mut from, &mut to) => return,
    }
    pending().await
}

async fn trickle(mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> io::Result<()> {
    let mut buffer = [0; 4 << 10];
    while let count @ 1.. = from.read(&mut buffer).await? {
        to.write_all(&buffer[..count]).await?;
        sleep(Duration::from_millis(1)).await;
    }
    Ok(())
}
