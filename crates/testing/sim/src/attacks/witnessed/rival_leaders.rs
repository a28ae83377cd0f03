//! Attacks in which a forgetful voter lets two leaders write one stretch of a log.

use std::time::Duration;

use tollgate_payment::ClientRequest;
use tollgate_topology::NodeId;

use crate::attacks::script::{AttackScript, MOMENT, SHARD};

/// The candidate, whose log must be the longer, wins a new term while no witness can be reached. Then all clocks nearly stand still.
fn elect(script: &mut AttackScript, candidate: NodeId, voter: NodeId) {
    script.witness_only(&[], &[]);
    script.link_only(&[]);
    [candidate, voter].into_iter().for_each(|node| script.restart(node));
    script.wait(Duration::from_secs(2));
    script.slow_down(voter);
    script.wait(MOMENT);
    script.link_only(&[(candidate, voter)]);
    script.wait_for("the election", |script| script.has_won(candidate));
    script.link_only(&[]);
    script.slow_down(candidate);
    script.wait(MOMENT);
}

fn resume_clock(script: &mut AttackScript, node: NodeId) {
    script.restore_pace(node);
    script.world.resume(script.server(node));
}

fn count_at(script: &AttackScript, witness: usize) -> u64 {
    script.world.witnesses[witness].mark(SHARD).expect("the shard has a mark").count
}

pub fn unmarked_fork(script: &mut AttackScript) {
    let ([leader, holder, laggard], rivals) = (script.members(), script.rivals());
    script.silence_directory();
    script.stop_archive();
    script.link_only(&[(leader, holder)]);
    script.witness_only(&[], &[]);
    let backup = script.back_up(leader);
    script.ask(leader, ClientRequest::Submit(rivals.second.clone()));
    script.wait(MOMENT);

    script.crash(holder);
    script.roll_back(leader, backup);
    script.heal();
    script.get_ack(laggard, &rivals.first);
    script.restart(holder);
    script.crash(leader);
    script.expect_service(holder);
}

/// The first process is kept as a snapshot while its clone runs.
pub fn forked_directory(script: &mut AttackScript) {
    let [cloned, second, third] = script.members();
    script.world.cuts.push(script.world.silence(SHARD));
    script.link_only(&[(cloned, second)]);
    let hung = script.snapshot(cloned);
    script.restart(cloned);
    script.wait(Duration::from_secs(3));
    assert!(script.issue(cloned, "kept"), "the clone and its partner must be a majority");

    script.link_only(&[(cloned, third)]);
    script.revert(cloned, hung);
    assert!(!script.issue(cloned, "forked"), "both sides of a fork have confirmed a command");
    script.heal();
    script.wait_for_credential("kept");
    script.wait(Duration::from_secs(3));
    assert!(script.issue(third, "later"), "the directory has not gone on");
}

/// The loser's log has the second payment, and then its first entry of the term.
pub fn twice_elected(script: &mut AttackScript) {
    let [loser, voter, winner] = script.members();
    let (backup, rivals) = (script.back_up(voter), script.rivals());
    script.silence_directory();
    script.link_only(&[]);
    script.ask(loser, ClientRequest::Submit(rivals.second.clone()));
    script.wait(MOMENT);
    elect(script, loser, voter);
    script.crash(loser);
    let index = script.world.servers[script.server(loser)].drive.borrow().durable_index(SHARD);
    script.roll_back(voter, backup);
    elect(script, winner, voter);

    script.world.witness_cuts.clear();
    script.link_only(&[(winner, voter)]);
    [winner, voter].into_iter().for_each(|node| resume_clock(script, node));
    let submit = |script: &mut AttackScript| script.ask(winner, ClientRequest::Submit(rivals.first.clone()));
    script.repeat("a commit at that position", submit, |script| script.applied(SHARD) >= index);
    script.link_only(&[]);
    script.restart(loser);
    script.wait(Duration::from_secs(2));
    script.slow_down(winner);
    script.link_only(&[(loser, winner)]);
    script.wait(Duration::from_secs(2));
    resume_clock(script, winner);
    script.link_only(&[(winner, voter)]);
    script.get_ack(winner, &rivals.first);
    script.heal();
    script.tempt(&[loser], &rivals);
}

/// Without ranks, either of the two marks might have been chosen, and only an operator could decide.
pub fn tied_seal(script: &mut AttackScript) {
    let [later, voter, earlier] = script.members();
    let (backup, rivals) = (script.back_up(voter), script.rivals());
    script.silence_directory();
    let first = count_at(script, 0);
    script.link_only(&[(later, voter)]);
    script.witness_only(&[later], &[0]);
    script.ask(later, ClientRequest::Submit(rivals.second.clone()));
    script.wait_for("a mark on one witness", |script| count_at(script, 0) > first);
    script.link_only(&[]);
    let unsent = script.new_mint();
    script.ask(later, ClientRequest::Submit(unsent));
    script.wait(MOMENT);
    elect(script, later, voter);
    elect(script, later, voter);
    script.roll_back(voter, backup);
    elect(script, earlier, voter);

    let term = script.term_on(earlier);
    let is_sealed_at = |script: &AttackScript, it: usize| {
        script.world.witnesses[it].mark(SHARD).is_some_and(|it| it.rank == term)
    };
    resume_clock(script, earlier);
    script.witness_only(&[earlier], &[1, 2]);
    script.wait_for("both seals", |script| is_sealed_at(script, 1) && is_sealed_at(script, 2));
    script.slow_down(earlier);
    let sealed = count_at(script, 1);

    resume_clock(script, later);
    script.witness_only(&[later], &[0]);
    script.wait(MOMENT);
    script.witness_only(&[later], &[0, 1]);
    script.wait_for("the seal's number", |script| count_at(script, 0) >= sealed);
    script.witness_only(&[later], &[0]);
    script.wait_for("one side of the tie", |script| count_at(script, 0) > sealed);

    [earlier, voter].into_iter().for_each(|node| resume_clock(script, node));
    script.link_only(&[(earlier, voter)]);
    script.witness_only(&[earlier], &[1]);
    script.wait_for("the other side", |script| count_at(script, 1) > sealed);
    script.world.crash_witness_for(2, Duration::ZERO);
    script.heal();
    script.pay(earlier);
}
