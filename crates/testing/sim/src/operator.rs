//! The simulated operator, who adds and drains machines. Unlike a real one, it also gives random
//! orders to groups, to cause splits and moves that the planner would never choose.

use std::time::Duration;

use tollgate_directory::{CommandOutcome, CommandReply, DirectoryCommand, NodeProfile, NodeRole};
use tollgate_probe::reached;
use tollgate_topology::{ChangeKind, GroupChange, GroupId, NodeId};

use crate::server::{Server, SimInput};
use crate::witnesses::WitnessChange;
use crate::world::World;

/// This long after the storm, the operator ends all drains, and removes the dead nodes if there are several. The
/// directory needs that help by design: it treats several dead nodes as an outage and does not repair them, and it
/// places nothing on a draining node even if a group is short of members.
const INTERVENE_AFTER: Duration = Duration::from_secs(30);
/// The tag of a command whose outcome is ignored. A join command is tagged with its token instead.
pub const IGNORED_TAG: u64 = 0;

#[derive(Debug, Clone, Copy)]
pub enum OperatorAction {
    Move,
    Split,
    Lead,
    /// Orders a replica dropped as dead, although it may be alive.
    Drop,
    Grow,
    Drain,
    Undrain,
    Witnesses(WitnessChange),
}

impl OperatorAction {
    pub const ALL: &[Self] =
        &[Self::Move, Self::Split, Self::Lead, Self::Drop, Self::Grow, Self::Drain, Self::Undrain];
}

pub fn profile(number: usize, zone: String) -> NodeProfile {
    let name = format!("server-{number}");
    NodeProfile {
        peer_address: format!("{name}:1"),
        api_address: format!("{name}:2"),
        name,
        zone,
        role: NodeRole::Both,
    }
}

impl World {
    pub fn change(&mut self, change: OperatorAction) -> Option<()> {
        let (node, id) = (self.rng.try_pick(&self.nodes())?, self.any_group()?);
        let group = &self.raft_checker.groups[&id];
        let member = self.rng.pick(&group.membership.members).id.node;
        tracing::info!(?change, %node, group = %id, %member, "changing");
        match change {
            OperatorAction::Move => self.order_move(id, member)?,
            OperatorAction::Split => _ = self.order_split(id)?,
            OperatorAction::Lead => self.order(id, ChangeKind::Lead(member)),
            OperatorAction::Drop if group.membership.voters().count() >= self.mix.replication.into() => {
                self.order_drop(id, member);
            }
            OperatorAction::Grow if self.servers.len() < self.mix.max_servers => {
                let zone = self.rng.number(0..=self.mix.zones - 1);
                self.add_server(zone.to_string());
            }
            OperatorAction::Drain => self.command(IGNORED_TAG, DirectoryCommand::Drain(node)),
            OperatorAction::Undrain => self.command(IGNORED_TAG, DirectoryCommand::Undrain(node)),
            OperatorAction::Witnesses(change) => self.change_witnesses(change, id)?,
            OperatorAction::Drop | OperatorAction::Grow => {}
        }
        Some(())
    }

    pub fn order_move(&mut self, group: GroupId, from: NodeId) -> Option<()> {
        let mut outsiders = self.nodes();
        outsiders.retain(|&node| self.raft_checker.groups[&group].membership.on(node).is_none());
        let to = self.rng.try_pick(&outsiders)?;
        self.order(group, ChangeKind::Move { from: Some(from), to });
        Some(())
    }

    /// Orders a split at a random point, and returns the ID that the new shard would have.
    pub fn order_split(&mut self, group: GroupId) -> Option<GroupId> {
        if group == GroupId::DIRECTORY || self.raft_checker.groups.len() >= self.mix.max_groups {
            return None;
        }
        let range = self.raft_checker.groups[&group].range;
        let anywhere = self.rng.number(range.first as usize..=range.last as usize) as u32;
        let at = self.rng.pick(&[anywhere, anywhere & 0xffff_0000]);
        self.order(group, ChangeKind::Split(at));
        Some(group.new_shard_at(at))
    }

    pub fn add_server(&mut self, zone: String) {
        self.servers.push(Server::new(profile(self.servers.len(), zone), None, self.genesis.view()));
    }

    /// Does the operator's periodic work, both during the storm and after it.
    pub fn do_maintenance(&mut self) {
        let intervenes = self.event_queue.now() > self.mix.storm + INTERVENE_AFTER;
        let deaths = self.servers.iter().filter(|server| server.destroyed.is_some()).count();
        for server in 0..self.servers.len() {
            match &self.servers[server] {
                &Server { destroyed: Some(node), .. } if intervenes && deaths > 1 => {
                    self.command(IGNORED_TAG, DirectoryCommand::Remove(vec![node]))
                }
                &Server { node: Some(node), .. } if intervenes && self.rng.chance(0.1) => {
                    self.command(IGNORED_TAG, DirectoryCommand::Undrain(node))
                }
                Server { destroyed: Some(_), .. } => {}
                Server { node: None, .. } => self.join(server),
                _ => {}
            }
        }
        self.maintain_witnesses();
        if let Some(server) = self.any_running().filter(|_| self.is_in_storm) {
            self.back_up(server);
        }
        if let Some(change) = self.missing_change().filter(|_| self.rng.chance(0.5)) {
            self.change(change);
        }
    }

    /// Every run must include a split and a move. Returns an action that leads to one that is still missing.
    pub fn missing_change(&self) -> Option<OperatorAction> {
        let lacks_room = self.servers.iter().filter(|it| it.destroyed.is_none()).count()
            == usize::from(self.mix.replication);
        let wanted = [
            (OperatorAction::Split, "split: applied"),
            (if lacks_room { OperatorAction::Grow } else { OperatorAction::Move }, "move: a learner added"),
        ];
        wanted.into_iter().find(|(_, mark)| !self.steps_taken.contains_key(mark)).map(|(change, _)| change)
    }

    /// Asks the directory to admit a server, which starts once it is admitted.
    pub fn join(&mut self, server: usize) {
        let token = *self.joining.entry(server).or_insert_with(|| self.rng.bits());
        self.command(
            token,
            DirectoryCommand::Join { profile: self.servers[server].profile.clone(), token, discards: None },
        );
    }

    pub fn commanded(&mut self, tag: u64, outcome: CommandOutcome) {
        self.confirmed_commands.extend(outcome.is_ok().then_some(tag));
        let Ok(CommandReply::Joined(join_info)) = outcome else { return };
        let Some((server, _)) = self.joining.extract_if(.., |_, token| *token == tag).next() else { return };
        reached("operator: a node joined");
        assert!(self.server_of(join_info.node).is_none(), "{} was given out twice", join_info.node);
        (self.servers[server].node, self.servers[server].view) = (Some(join_info.node), join_info.view);
        self.back_up(server);
        self.start(server);
    }

    pub fn order(&mut self, group: GroupId, step: ChangeKind) {
        let known = &self.raft_checker.groups[&group];
        let order = GroupChange { group, range: known.range, version: known.membership.version, step };
        (0..self.servers.len())
            .for_each(|server| self.feed(server, group.lane_key(), SimInput::Order(order)));
    }

    pub fn command(&mut self, tag: u64, command: DirectoryCommand) {
        if let Some(server) = self.any_running() {
            self.feed(server, 0, SimInput::Command(tag, command));
        }
    }
}
