//! The operator, who adds and drains machines, and vouches for disks. Unlike a real one, this one also gives
//! random orders to groups, to cause the splits and moves that no planner would choose.

use std::time::Duration;

use tollgate_directory::{Command, Outcome, Profile, Reply, Role};
use tollgate_lane::Phase;
use tollgate_probe::reached;
use tollgate_topology::{GroupId, NodeId, Order, Step};

use crate::server::{Input, Server};
use crate::world::World;

const MOST_SERVERS: usize = 9;
const MOST_GROUPS: usize = 10;
/// This long after the storm, the operator ends all drains, and removes the dead if there are several. By design,
/// the directory takes those for an outage, and puts nothing on a draining node even if a group is short of members.
const INTERVENE_AFTER: Duration = Duration::from_secs(30);
/// The tag of a command whose outcome does not matter. That of a join is its token.
const UNHEEDED: u64 = 0;

#[derive(Debug, Clone, Copy)]
pub enum Change {
    Move,
    Split,
    Lead,
    /// Gives a replica up for dead, though it may not be.
    Drop,
    Grow,
    Drain,
    Undrain,
    /// For any disk that is current, whether or not that is needed.
    Vouch,
}

impl Change {
    pub const ALL: &[Self] = &[
        Self::Move,
        Self::Split,
        Self::Lead,
        Self::Drop,
        Self::Grow,
        Self::Drain,
        Self::Undrain,
        Self::Vouch,
    ];
}

pub fn profile(number: usize, zone: String) -> Profile {
    let name = format!("server-{number}");
    Profile {
        peer_address: format!("{name}:1"),
        api_address: format!("{name}:2"),
        name,
        zone,
        role: Role::Both,
    }
}

impl World {
    pub fn change(&mut self, change: Change) -> Option<()> {
        let (node, id) = (self.dice.pick(&self.nodes()), self.any_group()?);
        let group = &self.chronicle.groups[&id];
        let member = self.dice.pick(&group.membership.members).id.node;
        tracing::info!(?change, %node, group = %id, %member, "changing");
        match change {
            Change::Move => self.order_move(id, member)?,
            Change::Split => _ = self.order_split(id)?,
            Change::Lead => self.order(id, Step::Lead(member)),
            Change::Drop if group.membership.voters().count() >= self.mix.replication.into() => {
                self.order(id, Step::Drop(member));
            }
            Change::Grow if self.servers.len() < MOST_SERVERS => {
                let zone = self.dice.number(0..=self.mix.zones - 1);
                self.buy_server(zone.to_string());
            }
            Change::Drain => self.command(UNHEEDED, Command::Drain(node)),
            Change::Undrain => self.command(UNHEEDED, Command::Undrain(node)),
            Change::Vouch => self.vouch_if_current(node),
            Change::Drop | Change::Grow => {}
        }
        Some(())
    }

    pub fn order_move(&mut self, group: GroupId, from: NodeId) -> Option<()> {
        let mut outsiders = self.nodes();
        outsiders.retain(|&node| self.chronicle.groups[&group].membership.on(node).is_none());
        let to = self.dice.try_pick(&outsiders)?;
        self.order(group, Step::Move { from: Some(from), to });
        Some(())
    }

    /// Returns the child that it would make.
    pub fn order_split(&mut self, group: GroupId) -> Option<GroupId> {
        if group == GroupId::DIRECTORY || self.chronicle.groups.len() >= MOST_GROUPS {
            return None;
        }
        let range = self.chronicle.groups[&group].range;
        let anywhere = self.dice.number(range.first as usize..=range.last as usize) as u32;
        let at = self.dice.pick(&[anywhere, anywhere & 0xffff_0000]);
        self.order(group, Step::Split(at));
        Some(group.child(at))
    }

    pub fn buy_server(&mut self, zone: String) {
        self.servers.push(Server::new(profile(self.servers.len(), zone), None, self.genesis.view()));
    }

    /// What needs doing every so often, in a storm or not.
    pub fn do_chores(&mut self) {
        let intervenes = self.agenda.now() > self.mix.storm + INTERVENE_AFTER;
        let deaths = self.servers.iter().filter(|server| server.destroyed.is_some()).count();
        for server in 0..self.servers.len() {
            match &self.servers[server] {
                &Server { destroyed: Some(node), .. } if intervenes && deaths > 1 => {
                    self.command(UNHEEDED, Command::Remove(node))
                }
                &Server { node: Some(node), .. } if intervenes && self.dice.chance(0.1) => {
                    self.command(UNHEEDED, Command::Undrain(node))
                }
                Server { destroyed: Some(_), .. } => {}
                Server { node: None, .. } => self.join(server),
                &Server { node: Some(node), .. } if self.waits_for_the_dead(server) => {
                    self.vouch_if_current(node)
                }
                _ => {}
            }
        }
        if let Some(server) = self.any_running().filter(|_| self.is_stormy) {
            self.back_up(server);
        }
        if let Some(change) = self.missing_change().filter(|_| self.dice.chance(0.5)) {
            self.change(change);
        }
    }

    /// Every run is to have a split and a move.
    pub fn missing_change(&self) -> Option<Change> {
        let is_cramped =
            self.servers.iter().filter(|it| it.destroyed.is_none()).count() == self.mix.replication.into();
        let wanted = [
            (Change::Split, "split: applied"),
            (if is_cramped { Change::Grow } else { Change::Move }, "move: a learner added"),
        ];
        wanted.into_iter().find(|(_, mark)| !self.steps_taken.contains_key(mark)).map(|(change, _)| change)
    }

    fn join(&mut self, server: usize) {
        let token = *self.joining.entry(server).or_insert_with(|| self.dice.bits());
        self.command(token, Command::Join { profile: self.servers[server].profile.clone(), token });
    }

    pub fn commanded(&mut self, tag: u64, outcome: Outcome) {
        let Ok(Reply::Joined(welcome)) = outcome else { return };
        let Some((server, _)) = self.joining.extract_if(.., |_, token| *token == tag).next() else { return };
        reached("operator: a node joined");
        assert!(self.server_of(welcome.node).is_none(), "{} was given out twice", welcome.node);
        (self.servers[server].node, self.servers[server].view) = (Some(welcome.node), welcome.view);
        self.back_up(server);
        self.start(server);
    }

    /// The one stall that is by design.
    fn waits_for_the_dead(&self, server: usize) -> bool {
        self.servers[server].lanes().flat_map(|lane| lane.statuses()).any(|status| {
            matches!(status.phase, Phase::Rejoining { waiting_for }
                if waiting_for.iter().any(|&node| self.server_of(node).is_none()))
        })
    }

    /// For the whole disk, or else for those of its groups that have caught up since it was rolled back.
    fn vouch_if_current(&mut self, node: NodeId) {
        const FOR: Duration = Duration::from_secs(3);
        let Some(server) = self.server_of(node) else { return };
        let (drive, is_current) = (self.servers[server].drive.clone(), self.chronicle.is_current(node));
        if is_current {
            // The runbook's last resort, taken only when it happens to be harmless.
            drive.borrow_mut().set_torn_write(false);
        }
        // Nobody restored a disk that only seems current, so the operator vouches for it in good faith.
        if is_current || drive.borrow().seems_current {
            tracing::info!(%node, "vouching");
            self.feed_all(server, || Input::Vouch(FOR));
        }
        if is_current {
            return;
        }
        // The same last resort, but the mark is put back, since other groups on the disk are still behind.
        let is_torn = drive.borrow().has_torn_write();
        drive.borrow_mut().set_torn_write(false);
        for group in self.chronicle.groups_remembered_by(node) {
            tracing::info!(%node, %group, "vouching");
            self.feed(server, group.lane_key(), Input::VouchForGroup(group, FOR));
        }
        if is_torn {
            drive.borrow_mut().set_torn_write(true);
        }
    }

    pub fn order(&mut self, group: GroupId, step: Step) {
        let known = &self.chronicle.groups[&group];
        let order = Order { group, range: known.range, version: known.membership.version, step };
        (0..self.servers.len()).for_each(|server| self.feed(server, group.lane_key(), Input::Order(order)));
    }

    pub fn command(&mut self, tag: u64, command: Command) {
        if let Some(server) = self.any_running() {
            self.feed(server, 0, Input::Command(tag, command));
        }
    }
}
