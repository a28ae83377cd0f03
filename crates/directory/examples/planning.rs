//! Prints how the planner does on a model cluster: how long, how much copying, and how even the result.
//!
//! `cargo run --release -p tollgate-directory --example planning [FROM TO]...`

#[allow(dead_code)]
#[path = "../tests/directory/model/mod.rs"]
mod model;

use model::{Model, Work};
use tollgate_directory::Command;
use tollgate_topology::NodeId;

const SIZES: [usize; 22] = [3, 4, 3, 6, 3, 9, 3, 12, 3, 13, 6, 24, 12, 6, 12, 11, 24, 64, 64, 256, 900, 1000];

fn main() {
    let given: Vec<usize> =
        std::env::args().skip(1).map(|size| size.parse().expect("a number of nodes")).collect();
    println!(
        "nodes       seconds shards copies handovers busiest lane partners  longest tick  directory CPU"
    );
    for sizes in if given.is_empty() { &SIZES[..] } else { &given }.chunks_exact(2) {
        resize(sizes[0], sizes[1]);
    }
}

fn resize(from: usize, to: usize) {
    let mut model = Model::new(from);
    model.work = Work::default();
    let began = model.now;
    model.grow_to(to, 3);
    for node in to + 1..=from {
        model.command(Command::Drain(NodeId(node as u32))).expect("the drain is safe");
    }
    model.settle();
    let seconds = (model.now - began).as_secs();
    let Work { copies, handovers, .. } = model.work;
    let (shards, (busiest, lane)) = (model.shards().count(), model.balance());
    let partners = model.status().nodes.iter().map(|node| node.partners).max().unwrap_or(0);
    let cpu = 100.0 * model.directory_time.as_secs_f64() / model.now.as_secs_f64();
    println!(
        "{from:>4} -> {to:<4} {seconds:>6} {shards:>6} {copies:>6} {handovers:>9} {busiest:>7.2} {lane:>4.2} \
         {partners:>8} {:>13.1?} {cpu:>13.2}%",
        model.longest_tick
    );
}
