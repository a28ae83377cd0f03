//! A real witness and a node's client, over sockets and on files.

mod copies;
mod hearing;
mod serving;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tollgate_archive::{Archive, ArchiveManifest, Store};
use tollgate_payment::LedgerId;
use tollgate_pki::{Authority, Identity};
use tollgate_topology::{GroupId, IdRange, Incarnation, NodeId};
use tollgate_witness::*;
use tollgate_witness_rules::*;

const CLUSTER: ClusterId = ClusterId { ledger: LedgerId([7; 16]), epoch: 0 };
const GROUP: GroupId = GroupId::DIRECTORY;
const ID: WitnessId = WitnessId(2);
const FIRST_DISK: DiskId = DiskId(11);
const LONG: Duration = Duration::from_secs(60);

/// The place of one witness, called `w`.
struct Site {
    folder: tempfile::TempDir,
    authority: Authority,
    address: SocketAddr,
    stores: Vec<PathBuf>,
    /// If this is set, each start is the first one again, as if it were resumed from a snapshot.
    incarnation: Option<Incarnation>,
    /// If this is set, it starts as if no store had answered in time.
    is_unaware: bool,
}

struct Node {
    client: WitnessClient,
    replies: mpsc::UnboundedReceiver<MarkReply>,
}

impl Site {
    async fn new(stores: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let stores = Vec::from_iter((0..stores).map(|it| folder.path().join(format!("store-{it}"))));
        for path in &stores {
            std::fs::create_dir(path).unwrap();
            let manifest = ArchiveManifest { ledger: CLUSTER.ledger, period_seconds: 1 };
            Archive::create(&Store::directory(path).unwrap(), manifest, &[IdRange::ALL]).await.unwrap();
        }
        // On a host of its own, nobody takes its port while it is down.
        let host = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let site = Self {
            folder,
            authority: Authority::generate().unwrap(),
            address: (host, 7290).into(),
            stores,
            incarnation: None,
            is_unaware: false,
        };
        create_disk(
            &site.folder.path().join("founding"),
            CLUSTER,
            "w",
            FIRST_DISK.0,
            tollgate_topology::FORMAT,
        )
        .unwrap();
        site
    }

    fn data_dir(&self) -> PathBuf {
        self.folder.path().join("data")
    }

    fn marks_file(&self) -> PathBuf {
        self.data_dir().join("marks")
    }

    async fn start(&self) -> WitnessServer {
        self.start_as("w", CLUSTER, self.address).await.unwrap()
    }

    async fn start_as(
        &self,
        name: &str,
        cluster: ClusterId,
        at: SocketAddr,
    ) -> anyhow::Result<WitnessServer> {
        let identity =
            Identity::new(&self.authority.issue_witness(name, &[], SystemTime::now() + 60 * LONG)?)?;
        let stores = self.stores.iter().cloned().map(|path| StoreOpener {
            location: path.display().to_string(),
            open: Arc::new(move || Store::directory(&path)),
        });
        let founding_data = self.folder.path().join("founding");
        let incarnation = self.incarnation.unwrap_or(Incarnation(rand::random()));
        let config = WitnessConfig {
            cluster,
            incarnation,
            data_dir: self.data_dir(),
            founding_data,
            stores: stores.collect(),
            revoked: (!self.is_unaware).then(Default::default),
        };
        // The port of a witness that has stopped is closed by another thread, or by a child that another test is starting.
        let mut listener = None;
        until(async || TcpListener::bind(at).await.map(|it| listener = Some(it)).is_ok()).await;
        WitnessServer::start(config, identity, listener.unwrap())
    }

    fn node_identity(&self) -> Identity {
        self.identity_of("n")
    }

    fn identity_of(&self, node: &str) -> Identity {
        Identity::new(&self.authority.issue(node, &[], SystemTime::now() + 60 * LONG).unwrap()).unwrap()
    }

    fn node(&self) -> Node {
        self.node_expecting("w", CLUSTER)
    }

    fn node_expecting(&self, name: &str, cluster: ClusterId) -> Node {
        self.node_as(self.node_identity(), name, cluster)
    }

    fn node_as(&self, identity: Identity, name: &str, cluster: ClusterId) -> Node {
        let (sender, replies) = mpsc::unbounded_channel();
        let client = WitnessClient::new(identity, Ipv4Addr::UNSPECIFIED.into(), cluster, move |it| {
            _ = sender.send(it)
        });
        client.set_addresses([WitnessAddress {
            id: ID,
            name: name.into(),
            address: self.address.to_string(),
        }]);
        Node { client, replies }
    }
}

impl Node {
    /// Repeats the request until it is answered, as a lane does.
    async fn ask(&mut self, mark: Option<Mark>) -> MarkReply {
        let token = rand::random();
        let asking = async {
            loop {
                self.client.send(ID, request(token, mark.clone()));
                while let Ok(Some(reply)) = timeout(Duration::from_millis(50), self.replies.recv()).await {
                    if reply.slots[0].token == token {
                        return reply;
                    }
                }
            }
        };
        timeout(LONG, asking).await.unwrap()
    }

    async fn read_until(&mut self, standing: Standing) -> MarkReply {
        until(async || self.ask(None).await.standing == standing).await;
        self.ask(None).await
    }
}

async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !condition().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(LONG, waiting).await.unwrap();
}

fn request(token: u64, mark: Option<Mark>) -> MarkRequest {
    let asker = Asker { node: NodeId(1), lane: 0, incarnation: Incarnation(1) };
    MarkRequest {
        asker,
        number: token,
        slots: vec![Slot { group: GROUP, token, mark, overlap: Default::default() }],
    }
}

fn mark(count: u64) -> Mark {
    Mark {
        roster: Roster::founding([(ID, FIRST_DISK)]),
        count,
        rank: 1,
        leader: Leader::default(),
        position: Default::default(),
        hash: Default::default(),
        successor: None,
        range: IdRange::ALL,
        bounds: Bounds::default(),
    }
}

fn count_in(reply: &MarkReply) -> Option<u64> {
    reply.slots[0].mark.as_ref().map(|mark| mark.count)
}
