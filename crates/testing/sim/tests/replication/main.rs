//! Narrated scripts that show how Raft groups commit, restart, move and split. Read the files in `scripts/` as examples.
//!
//! Each script is a series of commands, with their expected output below a line of `---`. The commands drive the
//! real `MultiRaft` over the simulator's disk. There are no payments: a shard holds a set of words, and its range
//! is a range of initial letters.
//!
//! The output should change only when replication behaves differently. So it holds no times, terms or log indexes,
//! and does not say who won an election. After an intended change, regenerate it and read the difference:
//!
//! ```sh
//! UPDATE_GOLDENFILES=1 cargo test --release -p tollgate-sim --test replication
//! ```

#[allow(dead_code)]
#[path = "../witnessed/cluster.rs"]
mod cluster;
mod narrator;
#[allow(dead_code)]
#[path = "../witnessed/process.rs"]
mod process;
#[allow(dead_code)]
#[path = "../witnessed/tape.rs"]
mod tape;

use std::error::Error;

use tollgate_topology::ChangeKind;

use crate::cluster::{Name, node};
use crate::narrator::{Narrator, prefix};

/// The commands of a script. Only `write` and `run` let time pass.
#[derive(goldenscript::Command)]
pub enum ScriptCommand {
    /// Starts this many nodes. The first three hold the only shard, whose witnesses are `w1` to `w3`.
    Cluster(u32),
    /// Proposes a word to its shard, and waits until it is committed or the time is up.
    Write(String),
    /// Lets the cluster settle, or stops at the first event that contains `until`. Prints the events and the state.
    Run {
        #[arg(key)]
        until: Option<String>,
    },
    /// Cuts the power of a node or a witness.
    Stop(NodeName),
    Start(NodeName),
    /// Copies a node's disk.
    Backup(NodeName),
    /// Gives a node that is not running a disk with the contents of its backup.
    Restore(NodeName),
    /// Sets a node's process aside with its disk, so that another can start as the same node.
    Hang(NodeName),
    /// Resumes the hung process. If its replacement is running, that hangs instead.
    Wake(NodeName),
    /// Drops all messages to and from a node.
    Isolate(NodeName),
    Reconnect(NodeName),
    /// Orders the first shard to move a replica, as the directory would.
    Move {
        #[arg(key)]
        from: NodeName,
        #[arg(key)]
        to: NodeName,
    },
    /// Orders the first shard to hand the words from this letter on to a new shard.
    Split {
        #[arg(key)]
        at: char,
    },
}

/// Such as `n1` for a node, or `w1` for a witness.
pub struct NodeName(Name);

impl std::str::FromStr for NodeName {
    type Err = std::num::ParseIntError;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let first = if name.starts_with('w') { b'1' } else { b'a' };
        Ok(Self((first + name[1..].parse::<u8>()? - 1).into()))
    }
}

impl goldenscript::Runner for Narrator {
    type Command = ScriptCommand;

    fn run(&mut self, command: &ScriptCommand, _: &goldenscript::Context) -> Result<String, Box<dyn Error>> {
        match *command {
            ScriptCommand::Write(ref word) => return Ok(self.write(word)),
            ScriptCommand::Run { ref until } => return Ok(self.settle(until.as_deref())),
            ScriptCommand::Cluster(nodes) => self.form(nodes),
            ScriptCommand::Stop(NodeName(name)) => self.stop(name),
            ScriptCommand::Start(NodeName(name)) => self.start(name),
            ScriptCommand::Backup(NodeName(name)) => self.back_up(name),
            ScriptCommand::Restore(NodeName(name)) => self.restore(name),
            ScriptCommand::Hang(NodeName(name)) | ScriptCommand::Wake(NodeName(name)) => {
                self.swap_with_hung(name)
            }
            ScriptCommand::Isolate(NodeName(name)) => self.set_isolated(name, true),
            ScriptCommand::Reconnect(NodeName(name)) => self.set_isolated(name, false),
            ScriptCommand::Move { from: NodeName(from), to: NodeName(to) } => {
                self.order(ChangeKind::Move { from: Some(node(from)), to: node(to) })
            }
            ScriptCommand::Split { at } => self.order(ChangeKind::Split(prefix(at))),
        }
        Ok(String::new())
    }
}

/// Each script runs with several seeds and tick lengths, which shows that its output depends on neither.
fn check(script: &str) {
    let path = format!("{}/tests/replication/scripts/{script}", env!("CARGO_MANIFEST_DIR"));
    goldenscript::run(&mut Narrator::new(0, 50), &path).unwrap();
    let expected = std::fs::read_to_string(&path).unwrap();
    for (seed, tick_ms) in (1..=12).zip([20, 50, 80].into_iter().cycle()) {
        let output = goldenscript::generate(&mut Narrator::new(seed, tick_ms), &expected).unwrap();
        assert!(
            output == expected,
            "with seed {seed} and ticks of {tick_ms} ms, {script} becomes:\n{output}"
        );
    }
}

macro_rules! scripts {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            check(stringify!($name));
        }
    )*};
}

scripts!(
    restart,
    rolled_back_disk,
    lost_witnesses,
    twin,
    move_replica,
    undone_move,
    repair,
    split,
    missed_split
);
