//! What kind of payments a load is made of. `workloads/retail.toml` explains each key.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use tollgate_payment::{MAX_INPUTS, MAX_OUTPUTS, Placement};

use crate::LoadPart;

const RETAIL: &str = include_str!("../../../../workloads/retail.toml");
const GATEWAYS: &str = include_str!("../../../../workloads/gateways.toml");
const PAIRS: &str = include_str!("../../../../workloads/pairs.toml");

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub inputs: Counts,
    pub outputs: Counts,
    pub placement: Option<Placement>,
    #[serde(default)]
    pub two_owners: f64,
    #[serde(default)]
    pub merchant_zipf: f64,
    #[serde(default)]
    pub fresh_spends: f64,
    #[serde(default = "a_million")]
    pub owners: u32,
    #[serde(default)]
    pub extra: Extra,
    /// Without it, payments are due at even intervals.
    pub arrivals: Option<Arrivals>,
    /// Without it, the load comes from one client for each endpoint, and all send equally much.
    pub gateways: Option<Gateways>,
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
    pub resubmissions: f64,
    pub rivals: f64,
    pub forgeries: f64,
}

/// How likely each number of inputs, or of outputs, is.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Counts(Vec<Band>);

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Band {
    count: Count,
    share: f64,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a count is a number, or a range such as [3, 5]")]
enum Count {
    Exactly(u32),
    Between(u32, u32),
}

fn a_million() -> u32 {
    1_000_000
}

impl Workload {
    pub fn retail() -> Self {
        Self::parse(RETAIL).expect("the built-in workloads are valid")
    }

    pub fn pairs() -> Self {
        Self::parse(PAIRS).expect("the built-in workloads are valid")
    }

    /// A built-in workload, the file at this path, or the file of this name in `workloads/`.
    pub fn find(name: &str) -> Result<Self> {
        match name {
            "retail" => Ok(Self::retail()),
            "gateways" => Self::parse(GATEWAYS),
            "pairs" => Ok(Self::pairs()),
            _ => {
                let in_folder = Path::new("workloads").join(format!("{name}.toml"));
                let text = fs::read_to_string(name)
                    .or_else(|error| fs::read_to_string(in_folder).map_err(|_| error))
                    .with_context(|| {
                        format!("workload {name} is not `retail`, `gateways`, `pairs` or a readable file")
                    })?;
                Self::parse(&text).with_context(|| format!("workload {name} is not valid"))
            }
        }
    }

    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.check()?;
        Ok(workload)
    }

    /// About how much memory a payment takes while it waits to be sent.
    pub fn bytes_signed_ahead(&self) -> f64 {
        let (bookkeeping, header, input, output, signature) = (88.0, 20.0, 74.0, 40.0, 64.0);
        let records = input * self.inputs.mean() + output * self.outputs.mean();
        bookkeeping + header + records + signature * (1.0 + self.two_owners)
    }

    fn check(&self) -> Result<()> {
        self.inputs.check("inputs", MAX_INPUTS)?;
        self.outputs.check("outputs", MAX_OUTPUTS)?;
        ensure!(self.owners >= 2, "`owners` is at least 2");
        if let Some(Arrivals { period_ms, burst_ms, factor }) = self.arrivals {
            ensure!(burst_ms < period_ms, "`burst_ms` is less than `period_ms`");
            ensure!((1.0..=1000.0).contains(&factor), "`factor` is from 1 to 1000, not {factor}");
        }
        if let Some(Gateways { count, spread }) = self.gateways {
            ensure!(
                (1..=100_000).contains(&count),
                "the `count` of gateways is from 1 to 100000, not {count}"
            );
            ensure!((1.0..=1e9).contains(&spread), "`spread` is from 1 to 1e9, not {spread}");
        }
        let extra = &self.extra;
        for (key, value, most) in [
            ("two_owners", self.two_owners, 1.0),
            ("merchant_zipf", self.merchant_zipf, 10.0),
            ("fresh_spends", self.fresh_spends, 1.0),
            ("status_queries", extra.status_queries, 1000.0),
            ("status_of_old", extra.status_of_old, 1.0),
            ("status_of_unknown", extra.status_of_unknown, 1.0 - extra.status_of_old),
            ("resubmissions", extra.resubmissions, 1000.0),
            ("rivals", extra.rivals, 1.0),
            ("forgeries", extra.forgeries, 1.0),
        ] {
            ensure!((0.0..=most).contains(&value), "`{key}` is from 0 to {most}, not {value}");
        }
        Ok(())
    }
}

impl Counts {
    pub(crate) fn most(&self) -> u32 {
        self.0.iter().map(|band| band.count.bounds().1).max().unwrap_or(0)
    }

    fn mean(&self) -> f64 {
        let middle = |(least, most)| f64::from(least + most) / 2.0;
        self.0.iter().map(|band| band.share * middle(band.count.bounds())).sum()
    }

    pub(crate) fn draw(&self, random: &mut impl Rng) -> u32 {
        let mut left: f64 = random.random();
        let drawn = self.0.iter().find(|band| {
            left -= band.share;
            left < 0.0
        });
        let (least, most) = drawn.unwrap_or(&self.0[0]).count.bounds();
        random.random_range(least..=most)
    }

    fn check(&self, key: &str, limit: usize) -> Result<()> {
        for band in &self.0 {
            let (least, most) = band.count.bounds();
            ensure!(least <= most, "a range in `{key}` runs backwards, from {least} to {most}");
            ensure!(least >= 1 && most as usize <= limit, "a count in `{key}` is from 1 to {limit}");
            ensure!(band.share >= 0.0, "a share in `{key}` is negative");
        }
        let sum: f64 = self.0.iter().map(|band| band.share).sum();
        ensure!((sum - 1.0).abs() < 1e-6, "the shares in `{key}` add up to {sum}, not to 1");
        Ok(())
    }
}

impl Count {
    fn bounds(self) -> (u32, u32) {
        match self {
            Self::Exactly(count) => (count, count),
            Self::Between(least, most) => (least, most),
        }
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

    #[test]
    fn a_mistake_in_a_workload_is_named() {
        for (old, new, complaint) in [
            ("share = 0.50", "share = 0.75", "the shares in `inputs` add up to 1.25"),
            ("[3, 30]", "[30, 3]", "a range in `outputs` runs backwards"),
            ("[6, 20]", "[6, 5000]", "a count in `inputs` is from 1 to 2048"),
            ("rivals = 0.001", "rivals = 2.0", "`rivals` is from 0 to 1, not 2"),
            ("two_owners", "too_owners", "unknown field `too_owners`"),
        ] {
            let error = Workload::parse(&RETAIL.replace(old, new)).unwrap_err().to_string();
            assert!(error.contains(complaint), "{error}");
        }
    }
}
