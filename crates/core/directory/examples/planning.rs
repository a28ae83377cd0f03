//! Prints how the planner does on a model cluster: how long it takes, how much it copies, how evenly it spreads the
//! work, and how many orders it gives in the next two minutes merely because the load is noisy.
//!
//! `cargo run --release -p tollgate-directory --example planning [NODES_BEFORE NODES_AFTER MILLION_COINS]`

#[allow(dead_code)]
#[path = "../tests/directory/model/mod.rs"]
mod model;

use model::{SimulatedCluster, WorkDone, genesis};
use tollgate_directory::DirectoryCommand;
use tollgate_topology::NodeId;

const CASES: [[usize; 3]; 9] = [
    [3, 4, 20],
    [3, 12, 20],
    [3, 13, 20],
    [6, 24, 20],
    [12, 6, 20],
    [12, 11, 20],
    [24, 64, 200],
    [64, 256, 200],
    [900, 1000, 4_000],
];

fn main() {
    let given: Vec<usize> = std::env::args().skip(1).map(|word| word.parse().expect("a number")).collect();
    println!("nodes        seconds shards copies handovers busiest lane partners after longest tick    CPU");
    match given[..] {
        [before, after, millions] => resize([before, after, millions]),
        _ => CASES.into_iter().for_each(resize),
    }
}

fn resize([before, after, millions]: [usize; 3]) {
    let mut model =
        SimulatedCluster::found(genesis(before, 3, 3).expect("enough nodes"), millions as u64 * 1_000_000);
    model.work = WorkDone::default();
    let began = model.now;
    model.grow_to(after, 3);
    for node in after + 1..=before {
        model.command(DirectoryCommand::Drain(NodeId(node as u32))).expect("the drain is safe");
    }
    model.settle();
    let (seconds, WorkDone { copies, handovers, .. }) = ((model.now - began).as_secs(), model.work);
    let (shards, (busiest, lane)) = (model.shards().count(), model.balance());
    let partners = model.status().nodes.iter().map(|node| node.partners).max().unwrap_or(0);
    let later = model.run(120);
    let later = later.copies + later.handovers + later.splits;
    let cpu = 100.0 * model.directory_time.as_secs_f64() / model.now.as_secs_f64();
    println!(
        "{before:>4} -> {after:<4} {seconds:>7} {shards:>6} {copies:>6} {handovers:>9} {busiest:>7.2} {lane:>4.2} \
         {partners:>8} {later:>5} {:>12.1?} {cpu:>5.2}%",
        model.longest_tick
    );
}
