//! Times a mark's round trip to one witness, beside its floor: a bare TCP echo around one synced write.
//!
//! `cargo run --release -p tollgate-witness --example mark_cost -- FOLDER_ON_THE_DISK`

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use tollgate_pki::{Authority, Identity};
use tollgate_topology::{GroupId, IdRange, Incarnation, NodeId};
use tollgate_witness::{ClusterId, WitnessAddress, WitnessClient, WitnessConfig, WitnessServer};
use tollgate_witness_rules::{Asker, DiskId, Mark, MarkRequest, Roster, Slot, WitnessId};

const CLUSTER: ClusterId = ClusterId { ledger: tollgate_payment::LedgerId([1; 16]), epoch: 0 };
const ID: WitnessId = WitnessId(1);
const TRIPS: u64 = 2000;
const GROUPS_PER_NODE: u32 = 4;
/// A busy lane marks less often than this.
const GAP: Duration = Duration::from_millis(1);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let parent = std::env::args().nth(1).context("name a folder")?;
    for _ in 0..3 {
        print("floor", floor(tempfile::tempdir_in(&parent)?.path())?);
        for nodes in [1, 21] {
            witness(tempfile::tempdir_in(&parent)?.path(), nodes).await?;
        }
    }
    Ok(())
}

fn time_trips(mut trip: impl FnMut(u64) -> Result<()>) -> Result<Vec<Duration>> {
    let timed = |count| {
        std::thread::sleep(GAP);
        let began = Instant::now();
        trip(count).map(|()| began.elapsed())
    };
    (1..=TRIPS).map(timed).collect()
}

fn print(what: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100].as_micros());
    println!("p50 {p50:5} µs, p99 {p99:6} µs: {what}");
}

fn floor(folder: &Path) -> Result<Vec<Duration>> {
    let (listener, file) = (TcpListener::bind("127.0.0.1:0")?, std::fs::File::create(folder.join("page"))?);
    let mut near = TcpStream::connect(listener.local_addr()?)?;
    let (mut far, mut page) = (listener.accept()?.0, [1; 4096]);
    std::thread::spawn(move || -> std::io::Result<()> {
        loop {
            far.read_exact(&mut page[..800])?;
            file.write_all_at(&page, 0)?;
            file.sync_data()?;
            far.write_all(&page[..800])?;
        }
    });
    time_trips(|_| Ok(near.write_all(&page[..800]).and_then(|()| near.read_exact(&mut page[..800]))?))
}

async fn witness(folder: &Path, nodes: u32) -> Result<()> {
    let (authority, expires) = (Authority::generate()?, SystemTime::now() + Duration::from_secs(3600));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let address = WitnessAddress { id: ID, name: "w".into(), address: listener.local_addr()?.to_string() };
    let config = WitnessConfig {
        incarnation: Incarnation(rand::random()),
        cluster: CLUSTER,
        data_dir: folder.into(),
        founding_data: folder.into(),
        stores: Vec::new(),
        revoked: Some(Default::default()),
    };
    let _server =
        WitnessServer::start(config, Identity::new(&authority.issue_witness("w", &[], expires)?)?, listener)?;
    let mut lanes = Vec::new();
    for node in 0..nodes {
        let (identity, (sender, replies)) =
            (Identity::new(&authority.issue("n", &[], expires)?)?, std::sync::mpsc::channel());
        let client = WitnessClient::new(identity, Ipv4Addr::UNSPECIFIED.into(), CLUSTER, move |it| {
            _ = sender.send(it)
        });
        client.set_addresses([address.clone()]);
        client.status(ID).await?;
        lanes.push(tokio::task::spawn_blocking(move || {
            time_trips(|count| {
                client.send(ID, request(node, count));
                Ok(replies.recv_timeout(Duration::from_secs(10)).map(drop)?)
            })
        }));
    }
    let mut times = Vec::new();
    for lane in lanes {
        times.extend(lane.await??);
    }
    let syncs = tollgate_witness::read_marks(&authority, CLUSTER, &address.address).await?.0.syncs;
    print(&format!("{nodes} nodes, {:.1} requests a sync", times.len() as f64 / syncs as f64), times);
    Ok(())
}

fn request(node: u32, count: u64) -> MarkRequest {
    let (leader, position, hash, successor, bounds) = Default::default();
    let roster = Roster::founding((1..=3).map(|id| (WitnessId(id), DiskId(1))));
    let mark =
        Some(Mark { roster, count, rank: 1, leader, position, hash, successor, range: IdRange::ALL, bounds });
    let slot = |group| Slot {
        overlap: Default::default(),
        group: GroupId::shard(node * GROUPS_PER_NODE + group, 0),
        token: count,
        mark: mark.clone(),
    };
    let asker = Asker { node: NodeId(node), lane: 0, incarnation: Incarnation(1) };
    MarkRequest { asker, number: count, slots: (0..GROUPS_PER_NODE).map(slot).collect() }
}
