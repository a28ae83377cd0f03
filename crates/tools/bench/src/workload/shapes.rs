//! How many inputs and outputs payments have: drawn apart, as [`Counts`], or together, as [`Shapes`].

use anyhow::{Result, ensure};
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use tollgate_payment::{MAX_INPUTS, MAX_OUTPUTS};

/// How likely each number of inputs, or of outputs, is.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts(Vec<Band>);

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Band {
    count: Count,
    share: f64,
}

/// How likely each pair of numbers of inputs and outputs is.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Shapes(Vec<Shape>);

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Shape {
    inputs: Count,
    outputs: Count,
    share: f64,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a count is a number, or a range such as [3, 5]")]
enum Count {
    Exactly(u32),
    Between(u32, u32),
}

impl Counts {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn most(&self) -> u32 {
        self.0.iter().map(|band| band.count.bounds().1).max().unwrap_or(0)
    }

    pub(super) fn mean(&self) -> f64 {
        let middle = |(least, most)| f64::from(least + most) / 2.0;
        self.0.iter().map(|band| band.share * middle(band.count.bounds())).sum()
    }

    pub(crate) fn draw(&self, random: &mut impl Rng) -> u32 {
        choose(&self.0, |band| band.share, random).count.draw(random)
    }

    pub(super) fn check(&self, key: &str, limit: usize) -> Result<()> {
        for band in &self.0 {
            let (least, most) = band.count.bounds();
            ensure!(least <= most, "a range in `{key}` runs backwards, from {least} to {most}");
            ensure!(least >= 1 && most as usize <= limit, "a count in `{key}` is from 1 to {limit}");
            ensure!(band.share >= 0.0, "a share in `{key}` is from 0 to 1, not {}", band.share);
        }
        let sum: f64 = self.0.iter().map(|band| band.share).sum();
        ensure!((sum - 1.0).abs() < 1e-6, "the shares in `{key}` add up to {sum}, not to 1");
        Ok(())
    }
}

impl Shapes {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The inputs and the outputs, each without regard to the other.
    pub(super) fn sides(&self) -> [Counts; 2] {
        let side = |count: fn(&Shape) -> Count| {
            Counts(self.0.iter().map(|shape| Band { count: count(shape), share: shape.share }).collect())
        };
        [side(|shape| shape.inputs), side(|shape| shape.outputs)]
    }

    /// The numbers of inputs and outputs, or `None` if there are no shapes.
    pub(crate) fn draw(&self, random: &mut impl Rng) -> Option<(u32, u32)> {
        let shape = (!self.is_empty()).then(|| choose(&self.0, |shape| shape.share, random))?;
        Some((shape.inputs.draw(random), shape.outputs.draw(random)))
    }

    pub(super) fn check(&self) -> Result<()> {
        let [inputs, outputs] = self.sides();
        inputs.check("shapes", MAX_INPUTS)?;
        outputs.check("shapes", MAX_OUTPUTS)
    }
}

fn choose<'a, T>(choices: &'a [T], share: impl Fn(&T) -> f64, random: &mut impl Rng) -> &'a T {
    let mut left: f64 = random.random();
    let chosen = choices.iter().find(|choice| {
        left -= share(choice);
        left < 0.0
    });
    chosen.unwrap_or(&choices[0])
}

impl Count {
    fn bounds(self) -> (u32, u32) {
        match self {
            Self::Exactly(count) => (count, count),
            Self::Between(least, most) => (least, most),
        }
    }

    fn draw(self, random: &mut impl Rng) -> u32 {
        let (least, most) = self.bounds();
        random.random_range(least..=most)
    }
}
