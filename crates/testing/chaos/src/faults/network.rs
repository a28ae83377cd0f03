//! Partitions that need no privileges: a TCP proxy in front of the peer port of every node and witness.
//!
//! Each node dials from a loopback address of its own, which tells the proxy who is calling. A cut stalls
//! the bytes of one direction, as lost packets would, and closes nothing. What was sent meanwhile arrives
//! late when the cut heals.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Node(IpAddr),
    /// It dials nobody, and may share a node's address.
    Witness(usize),
}

impl From<IpAddr> for Party {
    fn from(host: IpAddr) -> Self {
        Self::Node(host)
    }
}

/// One direction of traffic: the sender and the receiver.
type Direction = (Party, Party);
type Cuts = watch::Receiver<BTreeSet<Direction>>;

/// Dropping it closes every proxy.
#[derive(Default)]
pub struct Network {
    cuts: watch::Sender<BTreeSet<Direction>>,
    proxies: JoinSet<()>,
}

impl Network {
    /// Passes what reaches `front` on to `node`, whose IP address names it in cuts.
    pub async fn proxy(&mut self, front: SocketAddr, node: SocketAddr) -> std::io::Result<()> {
        self.proxy_for(node.ip().into(), front, node).await
    }

    /// Passes what reaches `front` on to `party`, which listens at `back`.
    pub async fn proxy_for(
        &mut self,
        party: Party,
        front: SocketAddr,
        back: SocketAddr,
    ) -> std::io::Result<()> {
        let listener = TcpListener::bind(front).await?;
        let cuts = self.cuts.subscribe();
        self.proxies.spawn(async move {
            let mut links = JoinSet::new();
            while let Ok((caller, from)) = listener.accept().await {
                links.spawn(link(caller, back, (Party::Node(from.ip()), party), cuts.clone()));
                while links.try_join_next().is_some() {}
            }
        });
        Ok(())
    }

    pub fn cut(&self, from: impl Into<Party>, to: impl Into<Party>) {
        self.cuts.send_modify(|cuts| _ = cuts.insert((from.into(), to.into())));
    }

    /// Ends the cuts that have both ends among `hosts`.
    pub fn heal(&self, hosts: &[IpAddr]) {
        let hosts = Vec::from_iter(hosts.iter().copied().map(Party::Node));
        self.cuts.send_modify(|cuts| cuts.retain(|(from, to)| !(hosts.contains(from) && hosts.contains(to))));
    }

    /// Returns whether there was any cut.
    pub fn heal_all(&self) -> bool {
        !self.cuts.send_replace(BTreeSet::new()).is_empty()
    }
}

async fn link(caller: TcpStream, back: SocketAddr, (from, to): Direction, cuts: Cuts) -> std::io::Result<()> {
    let callee = TcpStream::connect(back).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((caller_says, to_caller), (callee_says, to_callee)) = (caller.into_split(), callee.into_split());
    tokio::join!(
        pump(caller_says, to_callee, (from, to), cuts.clone()),
        pump(callee_says, to_caller, (to, from), cuts),
    );
    Ok(())
}

/// Copies bytes in one direction. While that direction is cut, nothing passes, not even the end of the stream.
async fn pump(mut source: OwnedReadHalf, mut sink: OwnedWriteHalf, direction: Direction, mut cuts: Cuts) {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = source.read(&mut buffer).await.unwrap_or(0);
        let open = cuts.wait_for(|cuts| !cuts.contains(&direction)).await.is_ok();
        if !open || length == 0 || sink.write_all(&buffer[..length]).await.is_err() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::{net::TcpSocket, time::timeout};

    use super::*;

    #[tokio::test]
    async fn a_one_way_cut_delays_one_direction_until_it_heals() {
        let (a, b) = (IpAddr::from([127, 0, 0, 2]), IpAddr::from([127, 0, 0, 3]));
        let node = TcpListener::bind((b, 0)).await.unwrap();
        let front = TcpListener::bind((b, 0)).await.unwrap().local_addr().unwrap();
        let mut network = Network::default();
        network.proxy(front, node.local_addr().unwrap()).await.unwrap();

        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((a, 0).into()).unwrap();
        let mut caller = socket.connect(front).await.unwrap();
        let (mut callee, _) = node.accept().await.unwrap();

        network.cut(a, b);
        caller.write_u8(1).await.unwrap();
        callee.write_u8(2).await.unwrap();
        assert_eq!(caller.read_u8().await.unwrap(), 2);
        assert!(timeout(Duration::from_millis(100), callee.read_u8()).await.is_err());
        network.heal(&[a, b]);
        assert_eq!(callee.read_u8().await.unwrap(), 1);
    }
}
