//! A TCP proxy that can fall silent, as a network does when it is cut or a machine loses power.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::watch,
};

pub struct Proxy {
    pub address: String,
    cut_off: watch::Sender<BTreeSet<IpAddr>>,
    connections: Arc<Mutex<BTreeMap<IpAddr, usize>>>,
}

impl Proxy {
    pub async fn start(target: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Self {
            address: format!("localhost:{}", listener.local_addr().unwrap().port()),
            cut_off: watch::Sender::default(),
            connections: Arc::default(),
        };
        let (cut_off, connections) = (proxy.cut_off.clone(), proxy.connections.clone());
        tokio::spawn(async move {
            while let Ok((mut near, source)) = listener.accept().await {
                *connections.lock().entry(source.ip()).or_default() += 1;
                let mut cut_off = cut_off.subscribe();
                tokio::spawn(async move {
                    let Ok(mut far) = TcpStream::connect(target).await else { return };
                    tokio::select! {
                        biased;
                        _ = cut_off.wait_for(|sources| sources.contains(&source.ip())) => {}
                        _ = copy_bidirectional(&mut near, &mut far) => return,
                    }
                    pending().await
                });
            }
        });
        proxy
    }

    /// Silences, for good, every connection that `source` makes before [`Proxy::heal`].
    pub fn cut(&self, source: IpAddr) {
        self.cut_off.send_modify(|sources| _ = sources.insert(source));
    }

    pub fn heal(&self) {
        self.cut_off.send_modify(BTreeSet::clear);
    }

    pub fn connections_from(&self, source: IpAddr) -> usize {
        self.connections.lock().get(&source).copied().unwrap_or(0)
    }
}
