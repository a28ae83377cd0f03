//! Resolving an object store's host name on a bounded number of threads.
//!
//! The system's resolver blocks, and keeps its thread for up to 30 s while no name server answers, even if the request has been
//! given up. [Second requests](crate::Store::with_second_request) are given up five times a second. Without a bound they would
//! take all threads of the runtime, and with them a directory that works and the decoding of spools.

use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use object_store::ClientOptions;
use object_store::client::{DnsFuture, DnsResolver, HttpClient, HttpConnector, ReqwestConnector};
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;

const RESOLUTIONS_AT_ONCE: usize = 48;

pub(crate) type Resolve = fn(&str) -> io::Result<Vec<IpAddr>>;

/// The addresses are shuffled, to spread connections over the store's servers.
pub(crate) fn ask_the_system(host: &str) -> io::Result<Vec<IpAddr>> {
    let mut addresses = Vec::from_iter((host, 0).to_socket_addrs()?.map(|address| address.ip()));
    addresses.shuffle(&mut rand::rng());
    Ok(addresses)
}

/// As a connector, it gives itself to each of one store's HTTP clients, and changes none of their other options.
#[derive(Debug)]
pub(crate) struct BoundedResolver {
    threads: AssertUnwindSafe<Arc<Semaphore>>,
    resolve: Resolve,
}

impl BoundedResolver {
    pub fn new(resolve: Resolve) -> Self {
        Self { threads: AssertUnwindSafe(Arc::new(Semaphore::new(RESOLUTIONS_AT_ONCE))), resolve }
    }
}

impl DnsResolver for BoundedResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let (threads, resolve, host) = (self.threads.clone(), self.resolve, host.to_owned());
        Box::pin(async move {
            let thread = threads.acquire_owned().await?;
            Ok(tokio::task::spawn_blocking(move || (resolve(&host), thread).0).await??)
        })
    }
}

impl HttpConnector for BoundedResolver {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let resolver = Self { threads: AssertUnwindSafe(self.threads.clone()), resolve: self.resolve };
        ReqwestConnector::default().connect(&options.clone().with_dns_resolver(Arc::new(resolver)))
    }
}
