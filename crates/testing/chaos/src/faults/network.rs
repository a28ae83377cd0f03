//! Partitions that need no privileges: a TCP proxy in front of the peer port of every node and witness.
//!
//! Each node dials from a loopback address of its own, which tells the proxy who is calling. A cut stalls
//! the bytes of one direction, as lost packets would, and closes nothing. What was sent meanwhile arrives
//! late when the cut heals. The proxies can also delay what passes between zones.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// How many reads one direction of a link may have on their way.
const MOST_DELAYED: usize = 256;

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
type Delays = watch::Receiver<BTreeMap<Direction, Duration>>;

/// Dropping it closes every proxy.
#[derive(Default)]
pub struct Network {
    cuts: watch::Sender<BTreeSet<Direction>>,
    delays: watch::Sender<BTreeMap<Direction, Duration>>,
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
        let (cuts, delays) = (self.cuts.subscribe(), self.delays.subscribe());
        self.proxies.spawn(async move {
            let mut links = JoinSet::new();
            while let Ok((caller, from)) = listener.accept().await {
                links.spawn(link(
                    caller,
                    back,
                    (Party::Node(from.ip()), party),
                    cuts.clone(),
                    delays.clone(),
                ));
                while links.try_join_next().is_some() {}
            }
        });
        Ok(())
    }

    pub fn cut(&self, from: impl Into<Party>, to: impl Into<Party>) {
        self.cuts.send_modify(|cuts| _ = cuts.insert((from.into(), to.into())));
    }

    /// Delays each direction between parties of different zones by so much.
    pub fn separate(&self, zones: Vec<(Party, String)>, delay: Duration) {
        let pairs = zones.iter().flat_map(|from| zones.iter().map(move |to| (from, to)));
        let apart = pairs.filter(|(from, to)| from.1 != to.1);
        self.delays.send_replace(apart.map(|(from, to)| ((from.0, to.0), delay)).collect());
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

async fn link(
    caller: TcpStream,
    back: SocketAddr,
    (from, to): Direction,
    cuts: Cuts,
    delays: Delays,
) -> std::io::Result<()> {
    let callee = TcpStream::connect(back).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((caller_says, to_caller), (callee_says, to_callee)) = (caller.into_split(), callee.into_split());
    tokio::join!(
        pump(caller_says, to_callee, (from, to), cuts.clone(), delays.clone()),
        pump(callee_says, to_caller, (to, from), cuts, delays),
    );
    Ok(())
}

/// Copies bytes in one direction. While that direction is cut, nothing passes, not even the end of the stream.
async fn pump(
    mut source: OwnedReadHalf,
    mut sink: OwnedWriteHalf,
    direction: Direction,
    mut cuts: Cuts,
    delays: Delays,
) {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = source.read(&mut buffer).await.unwrap_or(0);
        let delay = delays.borrow().get(&direction).copied();
        if let Some(delay) = delay {
            buffer.truncate(length);
            return pump_late(buffer, (source, sink), direction, cuts, delay).await;
        }
        let open = cuts.wait_for(|cuts| !cuts.contains(&direction)).await.is_ok();
        if !open || length == 0 || sink.write_all(&buffer[..length]).await.is_err() {
            return;
        }
    }
}

/// Like [`pump`], but it reads on while earlier bytes are on their way. The `first` have just been read.
async fn pump_late(
    first: Vec<u8>,
    (mut source, mut sink): (OwnedReadHalf, OwnedWriteHalf),
    direction: Direction,
    mut cuts: Cuts,
    delay: Duration,
) {
    let (sent, mut on_the_way) = mpsc::channel(MOST_DELAYED);
    let read = async {
        let (mut bytes, mut buffer) = (first, vec![0; 64 << 10]);
        while sent.send((Instant::now() + delay, bytes)).await.is_ok() {
            let length = source.read(&mut buffer).await.unwrap_or(0);
            bytes = buffer[..length].to_vec();
        }
    };
    let write = async {
        while let Some((due, bytes)) = on_the_way.recv().await {
            sleep_until(due).await;
            let open = cuts.wait_for(|cuts| !cuts.contains(&direction)).await.is_ok();
            if !open || bytes.is_empty() || sink.write_all(&bytes).await.is_err() {
                return;
            }
        }
    };
    tokio::select! {
        () = read => {}
        () = write => {}
    }
}

#[cfg(test)]
mod tests {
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
