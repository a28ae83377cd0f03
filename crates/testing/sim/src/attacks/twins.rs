//! Attacks with two starts of one node, on different disks.

use std::{cell::RefCell, rc::Rc, time::Duration};

use tollgate_directory::Command;
use tollgate_payment::PaymentId;
use tollgate_topology::{GroupId, NodeId, Step};

use super::stage::{MOMENT, SHARD, Stage};
use crate::clock::Clock;
use crate::disk::Drive;
use crate::server::Process;

/// A process that hangs, with its disk.
struct Sleeper {
    server: usize,
    process: Process,
    drive: Rc<RefCell<Drive>>,
}

impl Sleeper {
    /// Hangs the node, and lets a stand-in rejoin from a backup.
    fn replace(stage: &mut Stage, hung: NodeId) -> Self {
        let (server, backup) = (stage.world.server_of(hung).unwrap(), stage.back_up(hung));
        stage.world.servers[server].process.as_mut().unwrap().backlog = Some(Vec::new());
        stage.wait(Duration::from_secs(2));
        let machine = &mut stage.world.servers[server];
        let (mut process, drive) = (machine.process.take().unwrap(), std::mem::take(&mut machine.drive));
        process.backlog = Some(Vec::new());
        stage.world.cuts.clear();
        stage.roll_back(hung, backup);
        stage.wait(Duration::from_secs(3));
        Self { server, process, drive }
    }

    /// The stand-in dies first.
    fn wake(self, stage: &mut Stage) {
        stage.world.crash(self.server);
        let machine = &mut stage.world.servers[self.server];
        (machine.process, machine.drive) = (Some(self.process), self.drive);
        stage.world.resume(self.server);
    }
}

fn pester_and_expect_an_exit(stage: &mut Stage, nodes: &[NodeId], payment: PaymentId) {
    stage.pester(nodes, payment);
    assert!(stage.has_reached("twin: a lone start superseded"), "the earlier start has not ended itself");
}

fn restart(stage: &mut Stage, node: NodeId) {
    let server = stage.world.server_of(node).unwrap();
    stage.world.crash(server);
    stage.world.start(server);
}

/// Nobody vouches, and the two never run at the same moment.
pub fn twin(stage: &mut Stage) {
    let [leader, hung, laggard] = stage.members();
    let sleeper = Sleeper::replace(stage, hung);
    stage.link_only(&[(leader, hung)]);
    let payment = stage.pay(leader);

    stage.link_only(&[(hung, laggard)]);
    sleeper.wake(stage);
    pester_and_expect_an_exit(stage, &[hung, laggard], payment);
}

/// Only the partners' disks remember the stand-in. The laggard's is current, so the operator may vouch for it.
pub fn after_blackout(stage: &mut Stage) {
    let [leader, hung, laggard] = stage.members();
    let sleeper = Sleeper::replace(stage, hung);
    stage.link_only(&[(leader, hung)]);
    let payment = stage.pay(leader);

    stage.link_only(&[(hung, laggard)]);
    restart(stage, leader);
    stage.restart_vouched_for(laggard);
    sleeper.wake(stage);
    pester_and_expect_an_exit(stage, &[hung, laggard], payment);
}

/// The payment is on the stand-in and on the leader, which forgets both. The laggard knows only of the stand-in.
pub fn after_rollback(stage: &mut Stage) {
    let [leader, hung, laggard] = stage.members();
    let backup = stage.back_up(leader);
    let sleeper = Sleeper::replace(stage, hung);
    stage.link_only(&[(leader, hung)]);
    let payment = stage.pay(leader);

    let (server, stand_ins_drive) = (sleeper.server, stage.world.servers[sleeper.server].drive.clone());
    stage.roll_back(leader, backup);
    sleeper.wake(stage);
    stage.wait(Duration::from_secs(1));
    // The laggard's answer would complete the inquiry, if the sleeper's still counted.
    stage.link_only(&[(leader, laggard)]);
    stage.pester(&[leader, laggard], payment);
    assert!(!stage.has_joined(leader), "it rejoined on the word of a superseded start");

    // The only disk that holds the payment comes back.
    stage.world.crash(server);
    stage.world.servers[server].drive = stand_ins_drive;
}

pub fn among_strangers(stage: &mut Stage) {
    let ([first, hung, second], [leader, laggard, _]) = (stage.members(), stage.outsiders());
    let sleeper = Sleeper::replace(stage, hung);
    // A planner whose goals are a moment old may move a replica back.
    let hand_on = |stage: &mut Stage| {
        stage.hand_on(first, leader);
        stage.hand_on(second, laggard);
        stage.wait(Duration::from_secs(2));
    };
    let have_gone =
        |stage: &Stage| [first, second].iter().all(|&node| stage.membership(SHARD).on(node).is_none());
    stage.repeat("the partners to go", hand_on, have_gone);
    // Nothing that they have only heard in a hello survives this.
    restart(stage, laggard);
    stage.wait(Duration::from_secs(3));
    stage.link_only(&[(leader, hung)]);
    let payment = stage.pay(leader);

    stage.link_only(&[(hung, laggard)]);
    sleeper.wake(stage);
    pester_and_expect_an_exit(stage, &[hung, laggard], payment);
}

/// The vouch is right when it is given.
pub fn vouched(stage: &mut Stage) {
    let [leader, hung, laggard] = stage.members();
    stage.link_only(&[(leader, laggard)]);
    stage.restart_vouched_for(hung);
    stage.wait(MOMENT);
    stage.slow_down(hung);
    let sleeper = Sleeper::replace(stage, hung);
    stage.link_only(&[(leader, hung)]);
    let payment = stage.pay(leader);

    stage.link_only(&[(hung, laggard)]);
    sleeper.wake(stage);
    let (server, now) = (stage.world.server_of(hung).unwrap(), stage.world.agenda.now());
    stage.world.servers[server].process.as_mut().unwrap().clock.set_pace(now, Clock::TRUE_PACE);
    stage.pester(&[hung, laggard], payment);
}

/// The disk is current when the operator vouches for it, with the command's default of five minutes.
pub fn lingering_vouch(stage: &mut Stage) {
    let [leader, vouched, laggard] = stage.members();
    for (from, to) in [leader, vouched, laggard].into_iter().zip(stage.outsiders::<3>()) {
        stage.order(GroupId::DIRECTORY, Step::Move { from: Some(from), to }, |it| it.on(from).is_none());
    }
    stage.wait(Duration::from_secs(5));
    for _ in 0..3 {
        stage.world.command(0, Command::Vouch { node: Some(vouched), seconds: 300 });
        stage.wait(Duration::from_secs(1));
    }
    let backup = stage.back_up(vouched);
    stage.world.cuts.extend(stage.world.around(vec![laggard], None));
    let payment = stage.pay(leader);

    stage.world.cuts.clear();
    stage.world.cuts.extend(stage.world.around(vec![leader], None));
    stage.roll_back(vouched, backup);
    stage.pester(&[vouched, laggard], payment);
}
