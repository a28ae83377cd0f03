//! Starting from what the disk holds.
//!
//! A replica's state comes from its checkpoint. One that has none yet is born again: a founding group
//! from nothing, a child by replay of its parent. Either way it then takes up its own log.

use std::collections::BTreeMap;

use rand::{SeedableRng, rngs::StdRng};
use tollgate_probe::reached;
use tollgate_topology::{GroupId, IdRange, Incarnation, NodeId, Now, Route};

use super::Host;
use crate::disk::{Corrupt, Disk, Header, Job, LogWrite, Position};
use crate::io::Io;
use crate::log::Log;
use crate::replica::{Birth, Replica, Saved, State, Vitals};
use crate::{Machine, Tuning};

/// Logs start after this position, so that a blank replica, at zero, is always sent a snapshot.
const FOUNDED_AT: Position = Position { term: 1, index: 1 };
const REPLAY_BYTES: usize = 4 << 20;

/// A group of which this lane has been a member since the cluster was formed, with its first state.
pub struct Founding<M> {
    pub route: Route,
    pub machine: M,
}

/// A replica's log as the disk holds it.
struct StoredLog {
    vitals: Vitals,
    last_index: Option<u64>,
}

impl<M: Machine, D: Disk> Host<M, D> {
    /// `founding` is the same at every start. `seed` is new at every start, and for every lane.
    pub fn start(
        now: Now,
        (node, incarnation): (NodeId, Incarnation),
        tuning: Tuning,
        seed: u64,
        disk: D,
        founding: Vec<Founding<M>>,
        blank: impl Fn(GroupId, IdRange) -> M + 'static,
    ) -> Result<Self, Corrupt> {
        let io = Io {
            node,
            incarnation,
            generation: 1,
            superseded: None,
            tuning,
            now,
            random: StdRng::seed_from_u64(seed),
            disk,
            greetings: Default::default(),
            bystanders: Vec::new(),
            unreachable: Default::default(),
            unsplit: BTreeMap::new(),
            outbox: Vec::new(),
            writes: Vec::new(),
            sequence: 1,
            logged: 0,
            last_token: 0,
            recent_log_bytes: 0.0,
            checkpoint_awaited: false,
            vouches: Default::default(),
            stopping: false,
        };
        let mut host = Self {
            io,
            blank: Box::new(blank),
            replicas: BTreeMap::new(),
            tombstones: BTreeMap::new(),
            hearsay: BTreeMap::new(),
            next_tick: now,
            lending: BTreeMap::new(),
            burials: Default::default(),
            founding_ranges: Vec::new(),
            unneeded: Vec::new(),
        };
        host.recover(founding)?;
        Ok(host)
    }

    fn recover(&mut self, founding: Vec<Founding<M>>) -> Result<(), Corrupt> {
        let mut births: Vec<Birth<M>> = founding.into_iter().map(|it| it.into_birth(self.io.node)).collect();
        let mut stateless = BTreeMap::new();
        let mut groups = Vec::new();
        for stored in self.io.disk.stored()? {
            let saved = borsh::from_slice(&stored.state)
                .map_err(|_| Corrupt(format!("the state of {}", stored.group)))?;
            // Above the claims of all groups, since a child on another node may have taken over its parent's.
            if let Saved::Alive(Vitals { id, starts, .. }) = &saved {
                self.io.generation = self.io.generation.max(starts.of(*id).map_or(0, |it| it.generation + 1));
            }
            groups.push((stored, saved));
        }
        for (stored, saved) in groups {
            let group = stored.group;
            let leftover = stored.checkpoint.is_some();
            match saved {
                Saved::Removed(tombstone) => drop(self.tombstones.insert(group, tombstone)),
                Saved::Alive(vitals) => {
                    let own = stored.checkpoint.filter(|header| header.membership.includes(vitals.id));
                    let log = StoredLog { vitals, last_index: stored.last_index };
                    if let Some(header) = own {
                        let state = self.load(group, &header)?;
                        births.append(&mut self.revive(group, log, state, Some(header))?.births);
                        continue;
                    }
                    stateless.insert(group, log);
                }
            }
            if leftover {
                self.io.disk.submit(Job::DeleteCheckpoint(group));
            }
        }

        let mut for_blanks = Vec::new();
        while let Some(birth) = births.pop() {
            let born_before =
                stateless.get(&birth.group).is_some_and(|it| it.vitals.base == birth.state.applied);
            if born_before {
                reached("restart: a group born again");
                let log = stateless.remove(&birth.group).expect("it was just found");
                let replica = self.revive(birth.group, log, birth.state, None)?;
                replica.parent = birth.parent;
                births.append(&mut replica.births);
            } else if stateless.contains_key(&birth.group) {
                for_blanks.push(birth);
            } else {
                self.give_birth(birth);
            }
        }

        for (group, StoredLog { vitals, .. }) in stateless {
            // Only a replica that was being deleted can lose its parent. Any other must have been blank.
            let vitals = Vitals { base: Position::default(), commit: 0, ..vitals };
            let log = Log::new(group, self.io.disk.clone(), vitals.base);
            let replica = Replica::new(&mut self.io, group, &vitals, log, None);
            self.io.writes.push(LogWrite::Clear(group));
            replica.save(&mut self.io);
            self.replicas.insert(group, replica);
        }
        for_blanks.into_iter().for_each(|birth| self.give_birth(birth));
        Ok(())
    }

    fn load(&self, group: GroupId, header: &Header) -> Result<State<M>, Corrupt> {
        let mut machine = (self.blank)(group, header.range);
        self.io.disk.load_checkpoint(group, &mut |piece| machine.restore_piece(piece))?;
        Ok(State::restored(machine, header))
    }

    /// Joins a state to its log, and applies what the log holds beyond it.
    fn revive(
        &mut self,
        group: GroupId,
        StoredLog { mut vitals, last_index }: StoredLog,
        state: State<M>,
        checkpoint: Option<Header>,
    ) -> Result<&mut Replica<M, D>, Corrupt> {
        let end = last_index.unwrap_or(0).max(vitals.base.index) + 1;
        if state.applied.index < vitals.base.index || vitals.commit >= end {
            return Err(Corrupt(format!("the log and the checkpoint of {group} do not meet")));
        }
        let mut log = Log::new(group, self.io.disk.clone(), vitals.base);
        let mut next = vitals.base.index + 1;
        while next < end {
            let entries = self.io.disk.entries(group, next, end, REPLAY_BYTES);
            next += entries.len() as u64;
            log.append(&entries);
            log.evict(state.applied.index, u64::MAX, 0);
        }
        if log.position(state.applied.index) != Some(state.applied) {
            reached("restart: a snapshot was in place, and the old log not yet cleared");
            log = Log::new(group, self.io.disk.clone(), state.applied);
            vitals.commit = state.applied.index;
            self.io.writes.push(LogWrite::Clear(group));
        }
        log.checkpoint = checkpoint;
        let mut replica = Replica::new(&mut self.io, group, &vitals, log, Some(state));
        replica.replay(&mut self.io);
        replica.save(&mut self.io);
        Ok(self.replicas.entry(group).or_insert(replica))
    }
}

impl<M> Founding<M> {
    fn into_birth(self, node: NodeId) -> Birth<M> {
        let Route { group, range, membership, leader, .. } = self.route;
        let state = State::new(self.machine, range, membership, FOUNDED_AT);
        Birth { group, parent: None, state, starts: Default::default(), should_lead: leader == Some(node) }
    }
}
