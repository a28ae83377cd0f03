//! A model of a raise of the format. An operator swaps the builds of three processes at any moment, and two commands race.

use stateright::{Checker, Model, Property};
use tollgate_topology::{ClusterFormat, Formats};

const OLD_BUILD: Formats = Formats { oldest: 1, newest: 1 };
const NEW_BUILD: Formats = Formats { oldest: 1, newest: 2 };
const PROCESSES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Process {
    /// `None` once it has stopped itself.
    build: Option<Formats>,
    on_disk: ClusterFormat,
    holds_new_data: bool,
}

/// A command that has read the format, and has found the first `asked` processes ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Command {
    read: ClusterFormat,
    asked: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Cluster {
    directory: ClusterFormat,
    processes: [Process; PROCESSES],
    commands: [Command; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Install(usize, Formats),
    HearDirectory(usize),
    Receive(usize),
    Begin(usize),
    GoOn(usize),
}

struct Raise {
    /// The wrong rule: use the format as soon as every process has said that it can.
    has_one_step: bool,
}

impl Model for Raise {
    type State = Cluster;
    type Action = Action;

    fn init_states(&self) -> Vec<Cluster> {
        let directory = ClusterFormat::at(1);
        let process = Process { build: Some(OLD_BUILD), on_disk: directory, holds_new_data: false };
        vec![Cluster {
            directory,
            processes: [process; _],
            commands: [Command { read: directory, asked: 0 }; _],
        }]
    }

    fn actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        for it in 0..PROCESSES {
            actions.extend([OLD_BUILD, NEW_BUILD].map(|build| Action::Install(it, build)));
            actions.extend([Action::HearDirectory(it), Action::Receive(it)]);
        }
        actions.extend((0..cluster.commands.len()).flat_map(|it| [Action::Begin(it), Action::GoOn(it)]));
    }

    fn next_state(&self, cluster: &Cluster, action: Action) -> Option<Cluster> {
        let mut next = cluster.clone();
        let Cluster { directory, processes, commands } = &mut next;
        match action {
            Action::Install(it, build) => {
                processes[it].build = processes[it].on_disk.check(build).is_ok().then_some(build);
            }
            Action::HearDirectory(it) => match directory.check(processes[it].build?) {
                Ok(()) => processes[it].on_disk = *directory,
                Err(_) => processes[it].build = None,
            },
            Action::Receive(it) => {
                processes[it].holds_new_data |= processes[it].build.is_some() && directory.in_use == 2;
            }
            Action::Begin(it) => commands[it] = Command { read: *directory, asked: 0 },
            Action::GoOn(it) => {
                let Command { read, asked } = &mut commands[it];
                if let Some(process) = processes.get(*asked) {
                    let offered = Formats { oldest: process.on_disk.required, ..process.build? };
                    *asked += usize::from(read.is_ready(offered));
                } else {
                    *directory =
                        directory.merge(if self.has_one_step { read.next().next() } else { read.next() });
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an old build meets no new data", |_, cluster: &Cluster| {
                !cluster.processes.iter().any(|it| it.holds_new_data && it.build == Some(OLD_BUILD))
            }),
            Property::sometimes("the raise ends", |_, cluster: &Cluster| {
                cluster.processes.iter().all(|it| it.holds_new_data)
            }),
        ]
    }
}

#[test]
fn no_old_build_meets_the_new_format() {
    let checker = Raise { has_one_step: false }.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn with_one_step_a_roll_back_can_meet_it() {
    Raise { has_one_step: true }
        .checker()
        .spawn_bfs()
        .join()
        .assert_any_discovery("an old build meets no new data");
}
