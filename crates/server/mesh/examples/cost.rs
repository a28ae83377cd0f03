//! What a message costs among N nodes on loopback.
//!
//! Each node has a runtime thread, which echoes requests, and a thread that sends them to random others
//! every millisecond. CPU is the whole process's, so it includes the kernel's work and the senders'.
//!
//! `cargo run --release -p tollgate-mesh --example cost -- --nodes 16 --rate 20000 --routing grid`

use std::{
    error::Error,
    net::TcpListener,
    pin::Pin,
    sync::{Arc, LazyLock, OnceLock},
    thread,
    time::{Duration, Instant, SystemTime},
    vec,
};

use bytes::{Buf, Bytes};
use clap::Parser;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::{Deserialize, de::value::StrDeserializer};
use tollgate_mesh::{
    Handler, Mesh, MeshConfig, MeshMessage, MeshRouting, MeshStats, MeshTuning, SendOptions,
};
use tollgate_payment::LedgerId;
use tollgate_pki::{Authority, Identity};
use tollgate_topology::{NodeId, Teams};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
static START: LazyLock<Instant> = LazyLock::new(Instant::now);

const OPTIONS: SendOptions = SendOptions { urgent: true, may_relay: true };
const WARM_UP: Duration = Duration::from_secs(3);
/// Lane keys.
const REQUEST: u8 = 0;
const REPLY: u8 = 1;

#[derive(Parser, Clone, Copy)]
struct Args {
    #[arg(long, default_value_t = 6)]
    nodes: u32,
    /// Requests a second from each node.
    #[arg(long, default_value_t = 20_000)]
    rate: u64,
    /// The length of a request and of its reply.
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u32).range(8..))]
    bytes: u32,
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    /// direct, grid or auto.
    #[arg(long, default_value = "auto", value_parser = routing)]
    routing: MeshRouting,
    #[arg(long, default_value_t = MeshTuning::default().packets_per_s)]
    packets_per_s: u32,
}

fn routing(name: &str) -> Result<MeshRouting, serde::de::value::Error> {
    MeshRouting::deserialize(StrDeserializer::new(name))
}

struct EchoNode {
    mesh: OnceLock<Mesh>,
    round_trips_us: Mutex<Histogram<u64>>,
}

impl Handler for EchoNode {
    fn deliver(&self, messages: vec::Drain<'_, MeshMessage>) {
        let (mut batch, mut round_trips_us) = (self.mesh.wait().batch(), self.round_trips_us.lock());
        let now_us = START.elapsed().as_micros() as u64;
        for MeshMessage { from, lane_key, mut payload, .. } in messages {
            match lane_key {
                REQUEST => batch.send(from, REPLY, OPTIONS, |bytes| bytes.extend_from_slice(&payload)),
                _ => *round_trips_us += now_us - payload.get_u64(),
            }
        }
    }

    fn answer(&self, _: String, _: Bytes) -> Pin<Box<dyn Future<Output = Vec<u8>> + Send + '_>> {
        Box::pin(async { Vec::new() })
    }
}

impl EchoNode {
    fn start(
        config: MeshConfig,
        listener: TcpListener,
        identity: Identity,
    ) -> Result<Arc<Self>, Box<dyn Error>> {
        let node = Arc::new(Self { mesh: OnceLock::new(), round_trips_us: Mutex::new(Histogram::new(2)?) });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let context = runtime.enter();
        listener.set_nonblocking(true)?;
        _ = node.mesh.set(Mesh::start(config, listener.try_into()?, identity, node.clone())?);
        drop(context);
        thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
        Ok(node)
    }

    fn send_for_ever(&self, own: u32, args: Args) {
        let (start, mut sent) = (Instant::now(), 0);
        let mut request = vec![0; args.bytes as usize];
        loop {
            thread::sleep(Duration::from_millis(1));
            request[..8].copy_from_slice(&(START.elapsed().as_micros() as u64).to_be_bytes());
            let mut batch = self.mesh.wait().batch();
            let due = start.elapsed().as_micros() as u64 * args.rate / 1_000_000;
            for _ in sent..due {
                let to = NodeId((own + rand::random_range(1..args.nodes)) % args.nodes + 1);
                batch.send(to, REQUEST, OPTIONS, |bytes| bytes.extend_from_slice(&request));
            }
            sent = due;
        }
    }
}

fn cpu_us() -> Result<u64, Box<dyn Error>> {
    let mut total_ns = 0;
    for thread in procfs::process::Process::myself()?.tasks()? {
        total_ns += thread?.schedstat()?.sum_exec_runtime;
    }
    Ok(total_ns / 1_000)
}

fn main() -> Result<(), Box<dyn Error>> {
    let args = Args::parse();
    let tuning = MeshTuning { routing: args.routing, packets_per_s: args.packets_per_s };
    let credentials = Authority::generate()?.issue("cost", &[], SystemTime::now() + WARM_UP * 10_000)?;
    let (mut nodes, mut peer_table) = (Vec::new(), Vec::new());
    for node in (1..=args.nodes).map(NodeId) {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?.to_string();
        peer_table.push((node, address.clone()));
        let config = MeshConfig { ledger: LedgerId([0; 16]), node, address, tuning };
        nodes.push(EchoNode::start(config, listener, Identity::new(&credentials)?)?);
    }
    for (own, node) in (0..).zip(nodes.clone()) {
        node.mesh.wait().set_addresses(peer_table.clone());
        node.mesh.wait().set_teams(Teams::new(&[], (1..=args.nodes).map(NodeId)));
        thread::spawn(move || node.send_for_ever(own, args));
    }

    let stats = || nodes.iter().map(|node| node.mesh.wait().stats()).collect::<Vec<_>>();
    thread::sleep(WARM_UP);
    nodes.iter().for_each(|node| node.round_trips_us.lock().reset());
    let (before, cpu_before) = (stats(), cpu_us()?);
    thread::sleep(Duration::from_secs(args.seconds));
    let (after, cpu_after) = (stats(), cpu_us()?);

    let round_trips_us: Histogram<u64> = nodes.iter().map(|node| node.round_trips_us.lock().clone()).sum();
    let total = |stats: &[MeshStats], figure: fn(&MeshStats) -> u64| stats.iter().map(figure).sum::<u64>();
    let grown = |figure| total(&after, figure) - total(&before, figure);
    let nodes = u64::from(args.nodes);
    println!(
        "{:.2} µs of CPU a message; each node: {} packets/s, {} links; round trip p50 {:.1} ms, p99 {:.1} ms; \
         {} dropped; {} on the grid",
        (cpu_after - cpu_before) as f64 / grown(|stats| stats.messages_received) as f64,
        grown(|stats| stats.packets_sent) / nodes / args.seconds,
        total(&after, |stats| stats.links_up) / nodes,
        round_trips_us.value_at_quantile(0.5) as f64 / 1e3,
        round_trips_us.value_at_quantile(0.99) as f64 / 1e3,
        grown(|stats| stats.messages_dropped),
        total(&after, |stats| stats.using_grid.into()),
    );
    Ok(())
}
