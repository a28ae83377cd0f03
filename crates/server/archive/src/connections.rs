//! The connections to an object store, and how they are replaced when they have broken silently.
//!
//! An HTTP client keeps idle connections in a pool, and a revert of its machine breaks them all at once. So a
//! [late request](crate::Store::with_second_request) is also made through a client that keeps none. If that is answered before
//! the requests on pooled connections, the pool is dropped. A store that is merely slow answers those first, and keeps its pool.

use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{ClientConfigKey, ObjectStore, prefix::PrefixStore};
use parking_lot::Mutex;

type Client = Arc<dyn ObjectStore>;

tokio::task_local! {
    static WANTS_NEW_CONNECTIONS: ();
}

/// Each request that `requests` makes to an object store opens a connection of its own.
pub(crate) fn on_new_connections<F: Future>(requests: F) -> impl Future<Output = F::Output> {
    WANTS_NEW_CONNECTIONS.scope((), requests)
}

pub(crate) struct Connections {
    /// This is `unpooled` while a new client is being built.
    pooled: Mutex<Client>,
    unpooled: Client,
    build: Box<dyn Fn() -> object_store::Result<Client> + Send + Sync>,
}

impl Connections {
    /// All clients share one provider of credentials, and the builder's resolver.
    pub fn new(builder: AmazonS3Builder, prefix: &str) -> object_store::Result<Self> {
        let no_pool = AmazonS3ConfigKey::Client(ClientConfigKey::PoolMaxIdlePerHost);
        let unpooled = builder.clone().with_config(no_pool, "0").build()?;
        let builder = builder.with_credentials(unpooled.credentials().clone());
        let (unpooled, prefix) = (Arc::new(PrefixStore::new(unpooled, prefix)), prefix.to_owned());
        let build = move || Ok(Arc::new(PrefixStore::new(builder.clone().build()?, &*prefix)) as Client);
        Ok(Self { pooled: Mutex::new(build()?), unpooled, build: Box::new(build) })
    }

    /// The client for the next request.
    pub fn client(&self) -> Client {
        WANTS_NEW_CONNECTIONS
            .try_with(|()| self.unpooled.clone())
            .unwrap_or_else(|_| self.pooled.lock().clone())
    }

    /// Replaces a client, unless that has been done. Requests that are under way on it go on.
    pub fn replace(self: &Arc<Self>, broken: Client) {
        let mut pooled = self.pooled.lock();
        if !Arc::ptr_eq(&pooled, &broken) || Arc::ptr_eq(&broken, &self.unpooled) {
            return;
        }
        *pooled = self.unpooled.clone();
        drop(pooled);
        // Building a client reads the root certificates. If that fails, the next late request tries again.
        let this = self.clone();
        tokio::task::spawn_blocking(move || {
            let client = (this.build)().unwrap_or(broken);
            *this.pooled.lock() = client;
        });
    }
}

impl std::fmt::Debug for Connections {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Debug::fmt(&self.unpooled, formatter)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    use futures::future::join_all;
    use object_store::memory::InMemory;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::Instant;

    use super::*;
    use crate::{Store, store::SECOND_REQUEST_AFTER};

    const CONNECTIONS: usize = 8;
    const NOT_FOUND: &[u8] = b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n";
    /// Real time, which only a test that fails uses up.
    const PATIENCE: Duration = Duration::from_secs(30);

    /// An object store with no objects.
    #[derive(Default)]
    struct Server {
        /// So many of the old connections have broken, and the client takes those first.
        broken: usize,
        has_endless_handshakes: bool,
        requests_on_old_connections: AtomicUsize,
        reuses_of_new_connections: AtomicUsize,
    }

    async fn has_request(connection: &mut BufReader<TcpStream>) -> bool {
        let mut lines = connection.lines();
        while let Ok(Some(line)) = lines.next_line().await {
            assert!(!line.starts_with("GET") || line.contains(" /bucket/ledger/file "), "{line}");
            if line.is_empty() {
                return true;
            }
        }
        false
    }

    impl Server {
        async fn run(self: Arc<Self>, listener: TcpListener) {
            // It answers none of the first requests until each has a connection of its own.
            let mut old = Vec::new();
            while old.len() < CONNECTIONS {
                let mut connection = BufReader::new(listener.accept().await.unwrap().0);
                assert!(has_request(&mut connection).await);
                old.push(connection);
            }
            for connection in old {
                tokio::spawn(self.clone().serve_old(connection));
            }
            if self.has_endless_handshakes {
                return std::future::pending().await;
            }
            loop {
                tokio::spawn(self.clone().serve_new(BufReader::new(listener.accept().await.unwrap().0)));
            }
        }

        /// The clock moves only once, when the first request hangs, and just far enough for that to be late.
        async fn serve_old(self: Arc<Self>, mut connection: BufReader<TcpStream>) {
            while connection.write_all(NOT_FOUND).await.is_ok() && has_request(&mut connection).await {
                let earlier = self.requests_on_old_connections.fetch_add(1, Relaxed);
                if earlier == 0 {
                    tokio::time::advance(SECOND_REQUEST_AFTER + Duration::from_millis(2)).await;
                }
                if earlier < self.broken {
                    return std::future::pending().await;
                }
            }
        }

        async fn serve_new(self: Arc<Self>, mut connection: BufReader<TcpStream>) {
            let mut answered = 0;
            while has_request(&mut connection).await && connection.write_all(NOT_FOUND).await.is_ok() {
                self.reuses_of_new_connections.fetch_add(answered.min(1), Relaxed);
                answered += 1;
            }
        }
    }

    /// Fills a client's pool, and then makes three requests in a row. The paused clock does not move by
    /// itself while a blocking task runs, and so not until the sender that is returned is dropped. Load thus cannot make a request late.
    async fn exchange_in_time(server: &Arc<Server>) -> (Store, std::sync::mpsc::Sender<()>) {
        let (holds_the_clock, released) = std::sync::mpsc::channel();
        tokio::task::spawn_blocking(move || released.recv_timeout(PATIENCE));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let options = [("endpoint", &*endpoint), ("allow_http", "true"), ("skip_signature", "true")];
        let store = Store::s3("s3://bucket/ledger", options).unwrap();
        tokio::spawn(server.clone().run(listener));
        for read in join_all((0..CONNECTIONS).map(|_| store.get("file"))).await {
            assert_eq!(read.unwrap(), None);
        }
        let began = Instant::now();
        for _ in 0..3 {
            let read =
                store.with_second_request(crate::store::SECOND_REQUEST_AFTER, || store.get("file")).await;
            let took = began.elapsed();
            assert!(took < Duration::from_millis(500), "the store would count as out after {took:?}");
            assert_eq!(read.unwrap(), None);
        }
        assert!(began.elapsed() >= SECOND_REQUEST_AFTER, "no request was late");
        (store, holds_the_clock)
    }

    /// A revert breaks the client's idle connections too.
    #[tokio::test(start_paused = true)]
    async fn a_working_store_answers_within_half_a_second_when_all_connections_have_broken() {
        let server = Arc::new(Server { broken: CONNECTIONS, ..Server::default() });
        let (store, _holds_the_clock) = exchange_in_time(&server).await;
        let began = std::time::Instant::now();
        while server.reuses_of_new_connections.load(Relaxed) == 0 {
            assert!(began.elapsed() < PATIENCE, "the client has no new pool");
            assert_eq!(store.get("file").await.unwrap(), None);
            std::thread::sleep(Duration::from_millis(10));
        }
        assert!(server.requests_on_old_connections.load(Relaxed) <= 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_with_slow_handshakes_keeps_its_connections_when_one_has_broken() {
        let server = Arc::new(Server { broken: 1, has_endless_handshakes: true, ..Server::default() });
        exchange_in_time(&server).await;
        assert_eq!(server.requests_on_old_connections.load(Relaxed), 4);
    }

    #[tokio::test]
    async fn requests_go_on_while_a_new_client_is_built_and_a_build_that_fails_is_tried_again() {
        let [old, unpooled, new] = [(); 3].map(|()| Arc::new(InMemory::new()) as Client);
        let (ends_a_build, outcomes) = std::sync::mpsc::channel();
        let outcomes = Mutex::new(outcomes);
        let build = Box::new(move || outcomes.lock().recv().unwrap());
        let connections =
            Arc::new(Connections { pooled: Mutex::new(old.clone()), unpooled: unpooled.clone(), build });
        let failure = object_store::Error::Generic { store: "S3", source: "no root certificates".into() };
        for (outcome, next) in [(Err(failure), &old), (Ok(new.clone()), &new)] {
            connections.replace(old.clone());
            assert!(Arc::ptr_eq(&connections.client(), &unpooled));
            ends_a_build.send(outcome).unwrap();
            let began = Instant::now();
            while !Arc::ptr_eq(&connections.client(), next) {
                assert!(began.elapsed() < PATIENCE, "the build has not ended");
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
        connections.replace(old);
        assert!(Arc::ptr_eq(&connections.client(), &new), "a request on the old pool dropped the new one");
    }
}
