//! Where a webhook may go. Any merchant can name a URL, so it must not reach the operator's own network.
//!
//! A name is judged by the very addresses that are then connected to. No proxy is used, and no redirect is followed.

use std::collections::{HashMap, hash_map::Entry};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{FutureExt, channel::oneshot, future::Shared};
use ipnet::IpNet;
use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Client, Url, redirect::Policy};

const MAX_URL_BYTES: usize = 2048;
/// It is divided among a name's addresses, so one that is silent leaves time for the others.
const CONNECT_WITHIN: Duration = Duration::from_secs(10);
const PRIVATE: &str = "the address is not public";

/// What IANA's registries of special addresses do not call globally reachable, with multicast, and the IPv6 ranges that
/// tunnel to IPv4. 168.63.129.16 is public in form, but is the host's own service in Azure.
static SPECIAL: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    let networks = "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 168.63.129.16/32 169.254.0.0/16 172.16.0.0/12
        192.0.0.0/24 192.0.2.0/24 192.88.99.0/24 192.168.0.0/16 198.18.0.0/15 198.51.100.0/24 203.0.113.0/24 224.0.0.0/3
        ::/3 2001::/23 2001:db8::/32 2002::/16 3fff::/20 4000::/2 8000::/1";
    networks.split_whitespace().map(|it| it.parse().expect("it is a network")).collect()
});

type Lookup = Shared<oneshot::Receiver<Result<Vec<SocketAddr>, String>>>;

#[derive(Clone)]
pub(crate) struct Guard {
    allowed: Arc<[IpNet]>,
    lookups: Arc<Mutex<HashMap<String, Lookup>>>,
}

impl Guard {
    pub fn new(allowed: Vec<IpNet>) -> Self {
        Self { allowed: allowed.into(), lookups: Arc::default() }
    }

    /// Its requests must go only to URLs that have passed [`Self::check`].
    pub fn client(&self) -> Result<Client> {
        let builder = Client::builder().no_proxy().redirect(Policy::none()).dns_resolver(self.clone());
        Ok(builder.connect_timeout(CONNECT_WITHIN).user_agent("Tollgate-Webhooks").build()?)
    }

    /// Judges all but the addresses of a name.
    pub fn check(&self, url: &str) -> Result<Url> {
        ensure!(url.len() <= MAX_URL_BYTES, "a URL has at most {MAX_URL_BYTES} bytes");
        let url = Url::parse(url)?;
        ensure!(matches!(url.scheme(), "http" | "https"), "a webhook's URL begins with https:// or http://");
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        ensure!(host.parse().ok().is_none_or(|address| self.permits(address)), PRIVATE);
        Ok(url)
    }

    /// Whether the URL's name is known to have no address that is permitted. It may have others by the time it is used.
    pub async fn refuses_name_in(&self, url: &Url) -> bool {
        let Some(name) = url.domain() else { return false };
        self.look_up(name).await.is_ok_and(|it| it.is_empty())
    }

    /// Each name that is being resolved has one thread of its own. In Tokio's pool, a few names whose servers are silent
    /// would take every thread.
    async fn look_up(&self, name: &str) -> Result<Vec<SocketAddr>> {
        let answer = match self.lookups.lock().entry(name.into()) {
            Entry::Occupied(lookup) => lookup.get().clone(),
            Entry::Vacant(place) => {
                let (lookups, name, (sender, answer)) =
                    (self.lookups.clone(), name.to_owned(), oneshot::channel());
                std::thread::Builder::new().spawn(move || {
                    let found =
                        (name.as_str(), 0).to_socket_addrs().map(Vec::from_iter).map_err(|it| it.to_string());
                    lookups.lock().remove(&name);
                    _ = sender.send(found);
                })?;
                place.insert(answer.shared()).clone()
            }
        };
        Ok(answer
            .await?
            .map_err(anyhow::Error::msg)?
            .into_iter()
            .filter(|it| self.permits(it.ip()))
            .collect())
    }

    fn permits(&self, address: IpAddr) -> bool {
        let is_in = |networks: &[IpNet]| networks.iter().any(|it| it.contains(&address.to_canonical()));
        is_in(&self.allowed) || !is_in(&SPECIAL)
    }
}

impl Resolve for Guard {
    fn resolve(&self, name: Name) -> Resolving {
        let guard = self.clone();
        Box::pin(async move {
            let addresses = guard.look_up(name.as_str()).await?;
            if addresses.is_empty() {
                Err(PRIVATE.into())
            } else {
                Ok(Box::new(addresses.into_iter()) as Addrs)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `check` opens no socket and asks no name server.
    #[test]
    fn only_public_addresses_pass_however_they_are_spelt() {
        let (strict, lenient) = (Guard::new(Vec::new()), Guard::new(vec!["10.1.0.0/16".parse().unwrap()]));
        let private = "127.0.0.1 127.1 2130706433 0x7f000001 0177.0.0.1 0.0.0.0 10.1.2.3 172.31.0.1 192.168.1.1 169.254.0.1
            100.64.0.1 224.0.0.1 255.255.255.255 [::1] [::] [::ffff:10.0.0.1] [::10.0.0.1] [64:ff9b::a00:1] [2002:a00:1::]
            [fd00::1] [fe80::1] [ff02::1] shop.example@127.0.0.1 127.0.0.1.";
        for host in private.split_whitespace() {
            assert_eq!(strict.check(&format!("http://{host}/")).unwrap_err().to_string(), PRIVATE, "{host}");
        }
        for host in ["172.32.0.1", "100.128.0.1", "[2a00::1]", "[::ffff:172.32.0.1]", "shop.example"] {
            assert!(strict.check(&format!("https://{host}/")).is_ok(), "{host}");
        }
        assert!(lenient.check("http://10.1.2.3/").is_ok() && lenient.check("http://10.2.0.1/").is_err());
        assert!(strict.check("file:///etc/hosts").is_err() && strict.check("shop.example").is_err());
    }

    #[tokio::test]
    async fn a_silent_address_leaves_time_for_the_next() {
        let _already_installed = Arc::unwrap_or_clone(tollgate_pki::provider()).install_default();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        // A listener whose queue is full ignores further connections.
        let silent = tokio::net::TcpSocket::new_v4().unwrap();
        silent.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let silent = silent.listen(0).unwrap();
        let addresses = vec![silent.local_addr().unwrap(), listener.local_addr().unwrap()];
        let _queued = tokio::net::TcpStream::connect(addresses[0]).await.unwrap();
        tokio::spawn(async { axum::serve(listener, axum::Router::new()).await });
        let (guard, (sender, lookup)) =
            (Guard::new(vec!["127.0.0.0/8".parse().unwrap()]), oneshot::channel());
        sender.send(Ok(addresses)).unwrap();
        guard.lookups.lock().insert("localhost".into(), lookup.shared());
        let request = guard.client().unwrap().post("http://localhost/").timeout(super::super::ANSWER_WITHIN);
        assert_eq!(request.send().await.unwrap().status(), 404);
    }

    #[tokio::test]
    async fn a_name_is_judged_when_it_is_connected_to() {
        let _already_installed = Arc::unwrap_or_clone(tollgate_pki::provider()).install_default();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://localhost:{}/", listener.local_addr().unwrap().port());
        tokio::spawn(async { axum::serve(listener, axum::Router::new()).await });
        let error = Guard::new(Vec::new()).client().unwrap().post(&url).send().await.unwrap_err();
        assert!(format!("{:#}", anyhow::Error::from(error)).ends_with(PRIVATE));
        let allowed = Guard::new(vec!["127.0.0.0/8".parse().unwrap()]).client().unwrap();
        assert_eq!(allowed.post(&url).send().await.unwrap().status(), 404);
    }
}
