//! A node can send only to nodes whose address it has. This stands in for the mesh's address book, and for the calls by
//! which `tollgate-node` searches for the directory.

use std::{collections::BTreeSet, time::Duration};

use tollgate_directory::{DirectoryMessage, View};
use tollgate_lane::LaneMessage;
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{NodeId, WitnessId};

use crate::event_queue::Time;
use crate::server::{Process, Server, SimInput};
use crate::world::World;

const SEARCH_EVERY: Duration = Duration::from_secs(1);

/// What a process knows beyond its lanes' views.
#[derive(Clone, Default)]
pub struct AddressBook {
    /// The nodes that have sent it a message, and so have told it their address.
    pub callers: BTreeSet<NodeId>,
    /// The newest view that a search has brought.
    found: Option<View>,
    searched_at: Option<Time>,
    searches: usize,
}

impl Process {
    fn newest_view(&self) -> &View {
        let views = self.threads.iter().map(|thread| thread.lane.view()).chain(&self.addresses.found);
        views.max_by_key(|view| view.version).expect("a process has a lane")
    }
}

impl World {
    pub fn has_address(&self, sender: NodeId, receiver: NodeId) -> bool {
        let process = self.server_of(sender).and_then(|server| self.servers[server].process.as_ref());
        process.is_none_or(|process| {
            sender == receiver
                || process.addresses.callers.contains(&receiver)
                || process.newest_view().node(receiver).is_some_and(|node| !node.lifecycle.is_retired())
        })
    }

    pub fn has_address_of_witness(&self, server: usize, id: WitnessId) -> bool {
        let process = self.servers[server].process.as_ref();
        process.is_some_and(|process| process.newest_view().witnesses.present().any(|it| it.id == id))
    }

    pub fn newest_view(&self) -> Option<&View> {
        self.servers.iter().flat_map(Server::lanes).map(|lane| lane.view()).max_by_key(|it| it.version)
    }

    /// Once a second, a process that does not hear from the directory asks a member, a seed and a newcomer for their views.
    pub fn search_for_directory(&mut self, server: usize) {
        let now = self.event_queue.now();
        let Some(process) = &mut self.servers[server].process else { return };
        if now < *process.addresses.searched_at.get_or_insert(now) + SEARCH_EVERY {
            return;
        }
        process.addresses.searched_at = Some(now);
        if !process.threads.iter().any(|thread| thread.lane.is_directory_silent()) {
            return;
        }
        process.addresses.searches += 1;
        let (turn, ours) = (process.addresses.searches, process.newest_view().clone());
        let mut newcomers = process.addresses.callers.clone();
        newcomers.retain(|&node| ours.node(node).is_none() && !planted(Bug::AskViewOnly));

        let others = || (0..self.servers.len()).filter(|&other| other != server);
        let is_member = |&other: &usize| {
            let address = &self.servers[other].profile.peer_address;
            ours.nodes.iter().any(|it| !it.lifecycle.is_retired() && it.profile.peer_address == *address)
        };
        let is_seed = |&other: &usize| self.has_live_seeds && self.servers[other].destroyed.is_none();
        let in_turn = |servers: Vec<usize>| Some(servers[turn.checked_rem(servers.len())?]);
        let asked = [
            in_turn(others().filter(is_member).collect()),
            in_turn(others().filter(is_seed).collect()),
            in_turn(newcomers.iter().filter_map(|&node| self.server_of(node)).collect()),
        ];
        let answers = asked.into_iter().flatten().filter_map(|other| self.view_by_call(server, other));
        let Some(newer) =
            answers.filter(|view| view.version > ours.version).max_by_key(|view| view.version).cloned()
        else {
            return;
        };

        reached("network: a newer view found by a call");
        let (node, route) = (self.servers[server].node.expect("it runs"), newer.directory.clone());
        self.servers[server].process.as_mut().expect("it runs").addresses.found = Some(newer);
        self.feed_all(server, || {
            let message = Box::new(DirectoryMessage::Redirect(route.clone()));
            SimInput::Message(node, LaneMessage::Directory { lane_key: 0, message })
        });
    }

    fn view_by_call(&self, caller: usize, callee: usize) -> Option<&View> {
        let (from, to) = (self.servers[caller].node?, self.servers[callee].node?);
        let is_cut = self.cuts.iter().any(|cut| cut.parts(from, to) || cut.parts(to, from));
        let process =
            self.servers[callee].process.as_ref().filter(|_| self.servers[callee].is_awake() && !is_cut);
        process.map(Process::newest_view)
    }
}
