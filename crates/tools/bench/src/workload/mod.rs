//! What kind of payments a load is made of, and who sends them. `workloads/retail.toml` explains the usual keys, and
//! workloads/README.md the others.

mod check;
mod shapes;

use std::collections::BTreeMap;
use std::{fs, path::Path};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tollgate_payment::Placement;

pub use self::shapes::{Counts, Shapes};
use crate::LoadPart;

const BUILT_IN: [(&str, &str); 6] = [
    ("retail", include_str!("../../../../../workloads/retail.toml")),
    ("gateways", include_str!("../../../../../workloads/gateways.toml")),
    ("pairs", include_str!("../../../../../workloads/pairs.toml")),
    ("payday", include_str!("../../../../../workloads/payday.toml")),
    ("ticket-sale", include_str!("../../../../../workloads/ticket-sale.toml")),
    ("after-outage", include_str!("../../../../../workloads/after-outage.toml")),
];

/// The name of the group that a file's top-level keys describe.
const MAIN_GROUP: &str = "main";
/// A node allows one token 256 streams.
const LINKS_PER_TOKEN: u64 = 200;
/// It takes 1,023 connections from one address, and 3,583 in all. But a client opens a second link beside a slow one.
const LINKS_PER_MACHINE: u64 = 400;
const LINKS_PER_NODE: u64 = 1400;

/// One group of clients and what it sends. The main group also lists the others.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default)]
    pub inputs: Counts,
    #[serde(default)]
    pub outputs: Counts,
    /// In place of `inputs` and `outputs`.
    #[serde(default)]
    pub shapes: Shapes,
    pub placement: Option<Placement>,
    #[serde(default)]
    pub two_owners: f64,
    #[serde(default)]
    pub merchant_zipf: f64,
    #[serde(default)]
    pub payer_zipf: f64,
    #[serde(default)]
    pub fresh_spends: f64,
    /// The share of payments that one shard decides.
    #[serde(default)]
    pub hot_shard: f64,
    pub chains: Option<Chains>,
    #[serde(default = "a_million")]
    pub owners: u32,
    #[serde(default)]
    pub extra: Extra,
    /// Without it, payments are due at even intervals.
    pub arrivals: Option<Arrivals>,
    /// Without it, the load comes from one client for each endpoint, and all send equally much.
    pub gateways: Option<Gateways>,
    pub impatience: Option<Impatience>,
    #[serde(default)]
    pub ramp: Vec<RampPoint>,
    /// How many tokens the group's clients share, on all load machines together.
    pub tokens: Option<u32>,
    /// A group other than the main one sends this many times the run's rate...
    pub share: Option<f64>,
    /// ...or this many payments a second, from all load machines together.
    pub per_s: Option<f64>,
    /// And it has this many threads on each machine, if not as many as its share needs.
    pub threads: Option<u16>,
    #[serde(default)]
    pub groups: BTreeMap<String, Workload>,
}

/// Payments that spend the last output of the one before them, and do not wait for its ack.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Chains {
    pub share: f64,
    /// The share of those whose parent is sent `late_ms` after its planned time.
    #[serde(default)]
    pub children_first: f64,
    #[serde(default)]
    pub late_ms: u32,
}

/// What a client sends while a payment has no answer: a status query, and the same bytes, each at its own interval.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Impatience {
    pub poll_ms: Option<u32>,
    pub resend_ms: Option<u32>,
    /// How long after the payment's planned time it stops.
    pub for_ms: u32,
}

/// The rate is `level` times the group's own, `at_s` seconds into the window.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RampPoint {
    pub at_s: u32,
    pub level: f64,
}

/// Poisson arrivals with bursts. `workloads/gateways.toml` explains the keys.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Arrivals {
    pub period_ms: u32,
    pub burst_ms: u32,
    pub factor: f64,
}

/// Many clients of unequal weight. `workloads/gateways.toml` explains the keys.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Gateways {
    pub count: u32,
    pub spread: f64,
}

impl Gateways {
    /// The weights of the gateways that belong to `part`. It has at least one.
    pub(crate) fn weights(self, part: LoadPart) -> Vec<f64> {
        let weight =
            |n| self.spread.powf(part.nth(n) as f64 / f64::from(self.count.max(2) - 1)).min(self.spread);
        (0..part.among(self.count.into()).max(1)).map(weight).collect()
    }
}

/// What is sent besides the payments, for each payment.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Extra {
    pub status_queries: f64,
    pub status_of_old: f64,
    pub status_of_unknown: f64,
    /// Queries that are sent the moment a payment is acked, however long that took.
    pub status_at_ack: f64,
    pub resubmissions: f64,
    pub rivals: f64,
    /// How many rivals such a payment has, if not one.
    pub rivals_each: Option<u32>,
    pub forgeries: f64,
}

fn a_million() -> u32 {
    1_000_000
}

impl Workload {
    pub fn retail() -> Self {
        Self::find("retail").expect("the built-in workloads are valid")
    }

    pub fn pairs() -> Self {
        Self::find("pairs").expect("the built-in workloads are valid")
    }

    /// A built-in workload, the file at this path, or the file of this name in `workloads/`.
    pub fn find(name: &str) -> Result<Self> {
        if let Some((_, text)) = BUILT_IN.iter().find(|(built_in, _)| *built_in == name) {
            return Self::parse(text);
        }
        let in_folder = Path::new("workloads").join(format!("{name}.toml"));
        let text = fs::read_to_string(name)
            .or_else(|error| fs::read_to_string(in_folder).map_err(|_| error))
            .with_context(|| {
                let built_in = BUILT_IN.map(|(name, _)| name).join(", ");
                format!("workload {name} is neither built in ({built_in}) nor a readable file")
            })?;
        Self::parse(&text).with_context(|| format!("workload {name} is not valid"))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        check::whole(&workload)?;
        Ok(workload)
    }

    /// The main group, and then the others, with their names.
    pub fn all_groups(&self) -> impl Iterator<Item = (&str, &Self)> {
        let others = self.groups.iter().map(|(name, group)| (name.as_str(), group));
        [(MAIN_GROUP, self)].into_iter().chain(others)
    }

    /// Whether the clients need tokens of their own, and so a cluster that asks for tokens.
    pub fn has_own_tokens(&self) -> bool {
        self.tokens.is_some() || !self.groups.is_empty()
    }

    /// About how much memory the payments of one second take while they wait to be sent, at the top of every ramp.
    pub fn bytes_signed_ahead(&self, rate: u64) -> f64 {
        let of_group = |group: &Self| {
            let (bookkeeping, header, input, output, signature) = (88.0, 20.0, 74.0, 40.0, 64.0);
            let [inputs, outputs] = group.sides();
            let records = input * inputs.mean() + output * outputs.mean();
            let bytes = bookkeeping + header + records + signature * (1.0 + group.two_owners);
            let Extra { rivals, rivals_each, forgeries, .. } = group.extra;
            let per_s = group.per_s.unwrap_or(rate as f64 * group.share.unwrap_or(1.0)) * group.top_level();
            per_s * bytes * (1.0 + rivals * f64::from(rivals_each.unwrap_or(1)) + forgeries)
        };
        self.all_groups().map(|(_, group)| of_group(group)).sum()
    }

    /// The highest level of this group's ramp.
    pub(crate) fn top_level(&self) -> f64 {
        self.ramp.iter().map(|point| point.level).reduce(f64::max).unwrap_or(1.0)
    }

    /// The most inputs that a payment of any group has.
    pub(crate) fn most_inputs(&self) -> u32 {
        self.all_groups().map(|(_, group)| group.sides()[0].most()).max().unwrap_or(0)
    }

    /// How many links each of the gateways of `group` can have, within the nodes' limits.
    pub(crate) fn room_for_links(&self, group: &Self, nodes: usize, machines: u64) -> f64 {
        let count = |group: &Self| group.gateways.map_or(0.0, |gateways| f64::from(gateways.count));
        let by_tokens = (LINKS_PER_TOKEN * u64::from(group.tokens.unwrap_or(1))) as f64 / count(group);
        let of_all_groups: f64 = self.all_groups().map(|(_, group)| count(group)).sum();
        nodes as f64 * by_tokens.min(LINKS_PER_NODE.min(LINKS_PER_MACHINE * machines) as f64 / of_all_groups)
    }

    fn sides(&self) -> [Counts; 2] {
        if self.shapes.is_empty() { [self.inputs.clone(), self.outputs.clone()] } else { self.shapes.sides() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateways_sends_the_payments_of_retail() {
        let gateways = Workload::find("gateways").unwrap();
        let weights = gateways.gateways.unwrap().weights(LoadPart::WHOLE);
        assert_eq!((weights.len(), weights[0], weights[499]), (500, 1.0, 100.0));
        assert_eq!(Workload { arrivals: None, gateways: None, ..gateways }, Workload::retail());
    }
}
