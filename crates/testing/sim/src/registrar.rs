//! Registers assets during the storm, by telling every shard of each as a node does. The workload mints an asset only once all
//! have answered, so every such mint must be decided in the end.

use std::time::Duration;

use tollgate_lane::{Op, ShardReply, Tenure, Write};
use tollgate_payment::Asset;

use crate::server::SimInput;
use crate::world::World;

const REPEAT_AFTER: Duration = Duration::from_millis(300);
/// In the order in which they are registered.
const CODES: [&str; 3] = ["EUR", "EURO", "POINTS24"];

#[derive(Default)]
pub struct Registrar {
    /// How many assets every shard knows of.
    finished: usize,
    /// The shards below this prefix know of the next too.
    at: u32,
}

impl Registrar {
    /// Any shard may know of these.
    pub fn has_begun(&self, asset: Asset) -> bool {
        asset.is_founding() || CODES.iter().take(self.finished + 1).any(|it| it.as_bytes() == asset.code())
    }

    fn next(&self) -> Option<Asset> {
        CODES.get(self.finished).map(|code| code.parse().expect("it is a code"))
    }

    /// It tells a late answer from one to the present step.
    fn tag(&self) -> u64 {
        (self.finished as u64) << 32 | u64::from(self.at)
    }
}

impl World {
    pub fn register_assets(&mut self) {
        if self.is_in_storm && self.registrar.next().is_some() {
            self.tell_next_shard();
            self.event_queue.plan(REPEAT_AFTER, crate::world::Event::Register);
        }
    }

    fn tell_next_shard(&mut self) {
        let Some((asset, server)) = self.registrar.next().zip(self.any_running()) else { return };
        let seizer = (asset.code() == crate::freezer::SEIZABLE.as_bytes()).then_some(None);
        let tenure =
            Tenure { number: self.registrar.finished as u32 + 1, asset, seizer, ..Tenure::default() };
        let write = Write::SetTenure { at: self.registrar.at, tenure: Box::new(tenure) };
        self.feed(server, 0, SimInput::AskShard(self.registrar.tag(), Box::new(Op::Write(write))));
    }

    pub fn shard_has_answered(&mut self, tag: u64, reply: Option<ShardReply>) {
        let (Some(ShardReply::Watermark { up_to, .. }), Some(asset)) = (reply, self.registrar.next()) else {
            return;
        };
        if tag != self.registrar.tag() {
            return;
        }
        self.registrar.at = up_to.wrapping_add(1);
        if self.registrar.at == 0 {
            self.note("assets: one was registered");
            self.registrar.finished += 1;
            self.workload.add_asset(asset);
        }
    }
}
