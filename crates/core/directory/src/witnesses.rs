//! The cluster's witnesses, and the trios that they form.
//!
//! This is only where groups *should* keep their marks. Each group's own log says where they are, so nothing here can
//! make an answer wrong.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thiserror::Error;
use tollgate_topology::{GroupId, IdRange, Route, WitnessId, WitnessSet};
use tollgate_witness_rules::{Roster, StandIns};

use self::WitnessLifecycle::{Active, Leaving, Removed, Spare};
use crate::{NodeLifecycle, NodeProfile, NodeRecord, monitor::width};

/// What an operator says about a witness.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct WitnessProfile {
    /// The name in its certificate.
    pub name: String,
    pub zone: String,
    /// `host:port`, as nodes reach it.
    pub peer_address: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct WitnessRecord {
    pub id: WitnessId,
    pub profile: WitnessProfile,
    pub lifecycle: WitnessLifecycle,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum WitnessLifecycle {
    /// A member of a set that serves groups together. With five replicas, a "trio" has five members.
    Active { trio: u32 },
    /// The spares are too few, or in too few zones, to form another trio.
    Spare,
    /// An operator has removed it, and some group may still need it.
    Leaving,
    /// Its certificate is revoked.
    Removed,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Witnesses {
    /// Every witness there has ever been, in ID order. No two share a name.
    pub all: Vec<WitnessRecord>,
}

#[derive(Debug, Clone, PartialEq, Eq, Error, BorshSerialize, BorshDeserialize)]
pub enum WitnessError {
    #[error("the cluster needs {0} witnesses")]
    TooFew(u8),
    #[error(
        "the cluster needs {size} witnesses with at most {per_zone} in each zone, so that a zone may fail"
    )]
    TooFewZones { size: u8, per_zone: u8 },
    #[error(
        "{0} and {1} are on one machine. A witness needs a machine of its own, however small, or that machine's going \
         back in time could let a coin be spent twice"
    )]
    SharedMachine(String, String),
    #[error("the name or address {0} is taken")]
    Taken(String),
    #[error("there is no witness {0}")]
    Unknown(String),
    #[error("the cluster needs {0} witnesses, and has no spare; use `tollgate witness replace`")]
    Needed(u8),
    #[error("this cluster was formed without witnesses, and cannot gain any while it runs")]
    Unwitnessed,
}

impl Witnesses {
    pub(crate) fn found(
        profiles: impl Iterator<Item = WitnessProfile>,
        nodes: &[NodeRecord],
        replication: u8,
    ) -> Result<Self, WitnessError> {
        let (mut witnesses, size) = (Self::default(), Roster::size_for(replication));
        profiles.for_each(|profile| witnesses.push(profile, Spare));
        if witnesses.all.len() < size {
            return Err(WitnessError::TooFew(size as u8));
        }
        for position in 0..witnesses.all.len() {
            let mut others = witnesses.clone();
            let witness = others.all.remove(position);
            others.check_newcomer(&witness.profile, nodes)?;
        }
        witnesses.form_trios(size, nodes);
        match witnesses.trios().is_empty() {
            true => Err(too_few_zones(size, nodes)),
            false => Ok(witnesses),
        }
    }

    pub fn get(&self, id: WitnessId) -> Option<&WitnessRecord> {
        self.all.get((id.0 as usize).checked_sub(1)?)
    }

    /// Its name, or its ID if it is newer than this list.
    pub fn name(&self, id: WitnessId) -> String {
        self.get(id).map_or_else(|| id.to_string(), |it| it.profile.name.clone())
    }

    /// Those that should be running.
    pub fn present(&self) -> impl Iterator<Item = &WitnessRecord> {
        self.all.iter().filter(|it| it.lifecycle != Removed)
    }

    /// The members of each trio, by its number.
    pub fn trios(&self) -> BTreeMap<u32, Vec<&WitnessRecord>> {
        let mut trios: BTreeMap<u32, Vec<_>> = BTreeMap::new();
        for witness in &self.all {
            if let Active { trio } = witness.lifecycle {
                trios.entry(trio).or_default().push(witness);
            }
        }
        trios
    }

    /// For each witness, those that a leader may take while it is silent. Its own zone comes first, and then spares before the
    /// members of trios.
    pub fn stand_ins(&self) -> StandIns {
        let spares_for = |silent: &WitnessRecord| {
            let active = self.all.iter().filter(|it| matches!(it.lifecycle, Active { .. }));
            let others = self
                .all
                .iter()
                .filter(|it| it.lifecycle == Spare)
                .chain(active.filter(|it| it.lifecycle != silent.lifecycle));
            let mut spares = Vec::from_iter(others);
            spares.sort_by_key(|it| it.profile.zone != silent.profile.zone);
            (silent.id, spares.iter().map(|it| it.id).collect())
        };
        let zones = self.all.iter().map(|it| (it.id, it.profile.zone.clone())).collect();
        StandIns { of: self.present().map(spares_for).collect(), zones }
    }

    /// Each trio of which one zone has a quorum, although the nodes' zones allow better, and its last member there.
    pub fn uneven_trios(&self, nodes: &[NodeRecord]) -> BTreeMap<u32, &WitnessRecord> {
        let most = most_per_zone(self.trio_size().unwrap_or_default(), nodes);
        let crowded = self.all.iter().filter(|it| self.in_zone_of(it, it.lifecycle) > most);
        crowded
            .filter_map(|it| if let Active { trio } = it.lifecycle { Some((trio, it)) } else { None })
            .collect()
    }

    /// Has spares of other zones relieve the members of [uneven trios](Self::uneven_trios).
    pub(crate) fn even_out(&mut self, nodes: &[NodeRecord]) {
        let most = most_per_zone(self.trio_size().unwrap_or_default(), nodes);
        for (trio, id) in Vec::from_iter(self.uneven_trios(nodes).into_iter().map(|(trio, it)| (trio, it.id)))
        {
            if self.fill_seat(trio, most) {
                self.all[id.0 as usize - 1].lifecycle = Spare;
            }
        }
    }

    pub(crate) fn trio_ids(&self) -> Vec<WitnessSet> {
        self.trios().into_values().map(|trio| trio.iter().map(|it| it.id).collect()).collect()
    }

    /// Gives each group a trio, so that the trios serve equal shares of the IDs. Groups on the same nodes go together,
    /// since a lane sends a batch to each trio that it uses. It is empty without witnesses.
    pub(crate) fn spread<'a>(
        &self,
        routes: impl Iterator<Item = &'a Route>,
    ) -> BTreeMap<GroupId, WitnessSet> {
        let trios = self.trio_ids();
        let mut routes = Vec::from_iter(routes.filter(|_| !trios.is_empty()));
        routes.sort_by_cached_key(|route| {
            let team = route.membership.new_voters().map(|voter| voter.node).min();
            (route.group != GroupId::DIRECTORY, team, route.range.first)
        });
        let mut before = 0;
        let place = |route: &Route| {
            let share = if route.group == GroupId::DIRECTORY { 0 } else { width(route.range) };
            let trio = (before + share / 2) * trios.len() as u64 / width(IdRange::ALL);
            before += share;
            (route.group, trios[trio as usize % trios.len()])
        };
        routes.into_iter().map(place).collect()
    }

    /// Adds a witness as a spare, or in the place of another. Adding the same one again changes nothing.
    pub(crate) fn add(
        &mut self,
        profile: &WitnessProfile,
        replaces: Option<&str>,
        nodes: &[NodeRecord],
    ) -> Result<(), WitnessError> {
        let size = self.trio_size()?;
        if self.present().any(|it| it.profile == *profile && it.lifecycle != Leaving)
            && replaces != Some(&profile.name)
        {
            return replaces.map_or(Ok(()), |old| self.remove(old, nodes));
        }
        self.check_newcomer(profile, nodes)?;
        let uneven = self.uneven_trios(nodes).len();
        let post = replaces.map(|old| self.dismiss(old)).transpose()?.flatten();
        self.push(profile.clone(), post.map_or(Spare, |trio| Active { trio }));
        if self.uneven_trios(nodes).len() > uneven {
            return Err(too_few_zones(size, nodes));
        }
        self.even_out(nodes);
        self.form_trios(size, nodes);
        Ok(())
    }

    /// Makes a witness leave. A spare that gives no zone a quorum takes its place, or else its trio is dissolved.
    pub(crate) fn remove(&mut self, name: &str, nodes: &[NodeRecord]) -> Result<(), WitnessError> {
        let size = self.trio_size()?;
        let Some(trio) = self.dismiss(name)? else { return Ok(()) };
        let has_spares = self.all.iter().any(|it| it.lifecycle == Spare);
        if !self.fill_seat(trio, most_per_zone(size, nodes)) {
            self.dissolve(trio);
        }
        match self.trios().is_empty() {
            true if has_spares => Err(too_few_zones(size, nodes)),
            true => Err(WitnessError::Needed(size as u8)),
            false => Ok(()),
        }
    }

    /// Refuses a node that has a witness's name, address or machine.
    pub(crate) fn admit_node(&self, node: &NodeProfile, nodes: &[NodeRecord]) -> Result<(), WitnessError> {
        self.check_apart((&node.name, &node.peer_address), self.places(), nodes)
    }

    fn check_newcomer(&self, witness: &WitnessProfile, nodes: &[NodeRecord]) -> Result<(), WitnessError> {
        if nodes.iter().any(|node| node.profile.name == witness.name) {
            return Err(WitnessError::Taken(witness.name.clone()));
        }
        self.check_apart((&witness.name, &witness.peer_address), places(nodes).chain(self.places()), nodes)
    }

    fn check_apart<'a>(
        &self,
        (name, address): Place,
        others: impl Iterator<Item = Place<'a>>,
        nodes: &[NodeRecord],
    ) -> Result<(), WitnessError> {
        if self.all.iter().any(|it| it.profile.name == name) {
            return Err(WitnessError::Taken(name.into()));
        }
        let own = machine_of(address);
        let is_all_on_it = places(nodes).chain(self.places()).all(|(_, other)| machine_of(other) == own);
        for (other_name, other_address) in others {
            if !is_all_on_it && machine_of(other_address) == own {
                return Err(WitnessError::SharedMachine(name.into(), other_name.into()));
            }
            if other_address == address {
                return Err(WitnessError::Taken(address.into()));
            }
        }
        Ok(())
    }

    fn places(&self) -> impl Iterator<Item = Place<'_>> {
        self.present().map(|it| (&*it.profile.name, &*it.profile.peer_address))
    }

    fn trio_size(&self) -> Result<usize, WitnessError> {
        self.trios().values().next().map(Vec::len).ok_or(WitnessError::Unwitnessed)
    }

    fn push(&mut self, profile: WitnessProfile, lifecycle: WitnessLifecycle) {
        self.all.push(WitnessRecord { id: WitnessId(self.all.len() as u32 + 1), profile, lifecycle });
    }

    /// Returns the trio in which that leaves an empty seat.
    fn dismiss(&mut self, name: &str) -> Result<Option<u32>, WitnessError> {
        let found = self.all.iter_mut().find(|it| it.profile.name == name);
        let lifecycle = &mut found.ok_or_else(|| WitnessError::Unknown(name.into()))?.lifecycle;
        let trio = match *lifecycle {
            Active { trio } => Some(trio),
            Spare | Leaving => None,
            Removed => return Ok(None),
        };
        *lifecycle = Leaving;
        Ok(trio)
    }

    fn form_trios(&mut self, size: usize, nodes: &[NodeRecord]) {
        for trio in self.trios().keys().last().map_or(1, |last| last + 1).. {
            if !(0..size).all(|_| self.fill_seat(trio, per_zone(size, nodes))) {
                return self.dissolve(trio);
            }
        }
    }

    /// Takes a spare from the zone that has the fewest of the trio, and then the most spares. It gives no zone over `most` seats.
    fn fill_seat(&mut self, trio: u32, most: usize) -> bool {
        let is_fit =
            |it: &WitnessRecord| it.lifecycle == Spare && self.in_zone_of(it, Active { trio }) < most;
        let spares = self.all.iter().enumerate().filter(|(_, it)| is_fit(it));
        let best = spares.min_by_key(|(_, it)| {
            (self.in_zone_of(it, Active { trio }), Reverse(self.in_zone_of(it, Spare)))
        });
        let Some((position, _)) = best else { return false };
        self.all[position].lifecycle = Active { trio };
        true
    }

    fn dissolve(&mut self, trio: u32) {
        self.all.iter_mut().filter(|it| it.lifecycle == Active { trio }).for_each(|it| it.lifecycle = Spare);
    }

    fn in_zone_of(&self, witness: &WitnessRecord, lifecycle: WitnessLifecycle) -> usize {
        self.all
            .iter()
            .filter(|it| it.lifecycle == lifecycle && it.profile.zone == witness.profile.zone)
            .count()
    }
}

/// A name and a peer address.
type Place<'a> = (&'a str, &'a str);

fn places(nodes: &[NodeRecord]) -> impl Iterator<Item = Place<'_>> {
    let present = nodes.iter().filter(|node| node.lifecycle != NodeLifecycle::Removed);
    present.map(|node| (&*node.profile.name, &*node.profile.peer_address))
}

/// A trio must be spread over zones as well as the nodes allow a shard to be.
fn per_zone(size: usize, nodes: &[NodeRecord]) -> usize {
    let hosts = nodes.iter().filter(|it| it.profile.role.hosts_shards() && !it.lifecycle.is_retired());
    size.div_ceil(BTreeSet::from_iter(hosts.map(|it| &it.profile.zone)).len().max(1))
}

/// A trio that has been formed may be spread less well, so long as no zone gains a quorum.
fn most_per_zone(size: usize, nodes: &[NodeRecord]) -> usize {
    per_zone(size, nodes).max(size / 2)
}

fn too_few_zones(size: usize, nodes: &[NodeRecord]) -> WitnessError {
    WitnessError::TooFewZones { size: size as u8, per_zone: per_zone(size, nodes) as u8 }
}

/// The host of `host:port`, in one spelling. Every loopback address gives `localhost`. Two DNS names of one machine still
/// differ.
pub fn machine_of(address: &str) -> String {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']', '.']);
    match host.parse::<IpAddr>().map(|ip| ip.to_canonical()) {
        Ok(ip) if ip.is_loopback() => "localhost".into(),
        Ok(ip) => ip.to_string(),
        Err(_) => host.to_ascii_lowercase(),
    }
}
