//! Attacks with two starts of one node, on different disks.

use std::{cell::RefCell, rc::Rc, time::Duration};

use tollgate_directory::DirectoryCommand;
use tollgate_payment::PaymentId;
use tollgate_topology::{ChangeKind, GroupId, NodeId};

use super::script::{AttackScript, MOMENT, SHARD};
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
    fn replace(script: &mut AttackScript, hung: NodeId) -> Self {
        let (server, backup) = (script.world.server_of(hung).unwrap(), script.back_up(hung));
        script.world.servers[server].process.as_mut().unwrap().backlog = Some(Vec::new());
        script.wait(Duration::from_secs(2));
        let machine = &mut script.world.servers[server];
        let (mut process, drive) = (machine.process.take().unwrap(), std::mem::take(&mut machine.drive));
        process.backlog = Some(Vec::new());
        script.world.cuts.clear();
        script.roll_back(hung, backup);
        script.wait(Duration::from_secs(3));
        Self { server, process, drive }
    }

    /// The stand-in dies first.
    fn wake(self, script: &mut AttackScript) {
        script.world.crash(self.server);
        let machine = &mut script.world.servers[self.server];
        (machine.process, machine.drive) = (Some(self.process), self.drive);
        script.world.resume(self.server);
    }
}

fn pester_and_expect_an_exit(script: &mut AttackScript, nodes: &[NodeId], payment: PaymentId) {
    script.pester(nodes, payment);
    assert!(script.has_reached("twin: a lone start superseded"), "the earlier start has not ended itself");
}

fn restart(script: &mut AttackScript, node: NodeId) {
    let server = script.world.server_of(node).unwrap();
    script.world.crash(server);
    script.world.start(server);
}

/// Nobody vouches, and the two never run at the same moment.
pub fn twin(script: &mut AttackScript) {
    let [leader, hung, laggard] = script.members();
    let sleeper = Sleeper::replace(script, hung);
    script.link_only(&[(leader, hung)]);
    let payment = script.pay(leader);

    script.link_only(&[(hung, laggard)]);
    sleeper.wake(script);
    pester_and_expect_an_exit(script, &[hung, laggard], payment);
}

/// Only the partners' disks remember the stand-in. The laggard's is current, so the operator may vouch for it.
pub fn after_blackout(script: &mut AttackScript) {
    let [leader, hung, laggard] = script.members();
    let sleeper = Sleeper::replace(script, hung);
    script.link_only(&[(leader, hung)]);
    let payment = script.pay(leader);

    script.link_only(&[(hung, laggard)]);
    restart(script, leader);
    script.restart_vouched_for(laggard);
    sleeper.wake(script);
    pester_and_expect_an_exit(script, &[hung, laggard], payment);
}

/// The payment is on the stand-in and on the leader, which forgets both. The laggard knows only of the stand-in.
pub fn after_rollback(script: &mut AttackScript) {
    let [leader, hung, laggard] = script.members();
    let backup = script.back_up(leader);
    let sleeper = Sleeper::replace(script, hung);
    script.link_only(&[(leader, hung)]);
    let payment = script.pay(leader);

    let (server, stand_ins_drive) = (sleeper.server, script.world.servers[sleeper.server].drive.clone());
    script.roll_back(leader, backup);
    sleeper.wake(script);
    script.wait(Duration::from_secs(1));
    // The laggard's answer would complete the inquiry, if the sleeper's still counted.
    script.link_only(&[(leader, laggard)]);
    script.pester(&[leader, laggard], payment);
    assert!(!script.has_joined(leader), "it rejoined on the word of a superseded start");

    // The only disk that holds the payment comes back.
    script.world.crash(server);
    script.world.servers[server].drive = stand_ins_drive;
}

pub fn among_strangers(script: &mut AttackScript) {
    let ([first, hung, second], [leader, laggard, _]) = (script.members(), script.outsiders());
    let sleeper = Sleeper::replace(script, hung);
    // A planner whose goals are a moment old may move a replica back.
    let hand_on = |script: &mut AttackScript| {
        script.hand_on(first, leader);
        script.hand_on(second, laggard);
        script.wait(Duration::from_secs(2));
    };
    let have_gone = |script: &AttackScript| {
        [first, second].iter().all(|&node| script.membership(SHARD).on(node).is_none())
    };
    script.repeat("the partners to go", hand_on, have_gone);
    // Nothing that they have only heard in a hello survives this.
    restart(script, laggard);
    script.wait(Duration::from_secs(3));
    script.link_only(&[(leader, hung)]);
    let payment = script.pay(leader);

    script.link_only(&[(hung, laggard)]);
    sleeper.wake(script);
    pester_and_expect_an_exit(script, &[hung, laggard], payment);
}

/// The vouch is right when it is given.
pub fn vouched(script: &mut AttackScript) {
    let [leader, hung, laggard] = script.members();
    script.link_only(&[(leader, laggard)]);
    script.restart_vouched_for(hung);
    script.wait(MOMENT);
    script.slow_down(hung);
    let sleeper = Sleeper::replace(script, hung);
    script.link_only(&[(leader, hung)]);
    let payment = script.pay(leader);

    script.link_only(&[(hung, laggard)]);
    sleeper.wake(script);
    let (server, now) = (script.world.server_of(hung).unwrap(), script.world.event_queue.now());
    script.world.servers[server].process.as_mut().unwrap().clock.set_pace(now, Clock::TRUE_PACE);
    script.pester(&[hung, laggard], payment);
}

/// The disk is current when the operator vouches for it, with the command's default of five minutes.
pub fn lingering_vouch(script: &mut AttackScript) {
    let [leader, vouched, laggard] = script.members();
    for (from, to) in [leader, vouched, laggard].into_iter().zip(script.outsiders::<3>()) {
        script
            .order(GroupId::DIRECTORY, ChangeKind::Move { from: Some(from), to }, |it| it.on(from).is_none());
    }
    script.wait(Duration::from_secs(5));
    for _ in 0..3 {
        script.world.command(0, DirectoryCommand::Vouch { node: Some(vouched), seconds: 300 });
        script.wait(Duration::from_secs(1));
    }
    let backup = script.back_up(vouched);
    script.world.cuts.extend(script.world.around(vec![laggard], None));
    let payment = script.pay(leader);

    script.world.cuts.clear();
    script.world.cuts.extend(script.world.around(vec![leader], None));
    script.roll_back(vouched, backup);
    script.pester(&[vouched, laggard], payment);
}
