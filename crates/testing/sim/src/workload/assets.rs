//! Further episodes, for a ledger with several assets. Only `tollgate-sim --assets` and `--freezes` draw them.
//!
//! The ordinary episodes take coins at random, so most of their payments are then exchanges.

use tollgate_payment::{Asset, ClientRequest, Draft, Input, PaymentKind, Placement, TransferKey};

use super::{Episode, Planned, SimWorkload, now, submit};
use crate::freezer::SEIZABLE;

const EPISODES: &[Episode] =
    &[SimWorkload::mint, SimWorkload::pay_with_a_key, SimWorkload::pass_off, SimWorkload::mint_unregistered];

impl SimWorkload {
    pub fn turn_to_assets(&mut self) {
        self.menu.extend(EPISODES);
    }

    pub fn turn_to_freezes(&mut self) {
        self.turn_to_assets();
        self.menu.extend([Self::seize as Episode; 3]);
    }

    /// Every shard knows of it.
    pub fn add_asset(&mut self, asset: Asset) {
        self.assets.push(asset);
    }

    pub(super) fn any_asset(&mut self) -> Asset {
        if self.assets.len() == 1 { self.assets[0] } else { self.rng.pick(&self.assets) }
    }

    fn pay_with_a_key(&mut self) -> Option<Vec<Planned>> {
        let inputs = self.take(2)?;
        let (outputs, key) = (self.outputs_for(&inputs, 2), u128::from(self.rng.bits()).to_le_bytes());
        Some(vec![submit(
            self.seal(Draft { key: TransferKey::new(key), ..Draft::repeatable_transfer(inputs, outputs) }),
        )])
    }

    /// Spends a coin as one of another asset, at home or by a claim, and perhaps before its parent is accepted.
    fn pass_off(&mut self) -> Option<Vec<Planned>> {
        let (mut inputs, mut plan) = (self.take(2)?, Vec::new());
        if self.rng.chance(0.5) {
            let parent = self.transfer(vec![inputs[0]]);
            inputs[0] = parent.spend(0);
            plan.push(submit(parent));
        } else {
            self.wallet.push(inputs[0]);
        }
        self.wallet.push(inputs[1]);
        let others = Vec::from_iter(self.assets.iter().copied().filter(|it| *it != inputs[0].asset));
        inputs[0] = Input { asset: self.rng.try_pick(&others).unwrap_or(unregistered()), ..inputs[0] };
        plan.push(now(ClientRequest::Coin(inputs[0])));
        self.rng.shuffle(&mut inputs);
        plan.push(submit(self.transfer(inputs)));
        Some(plan)
    }

    /// Whether or not the owners are frozen, and the asset allows it. They may be spending the same coins.
    fn seize(&mut self) -> Option<Vec<Planned>> {
        let mut inputs = self.take(3)?;
        self.wallet.extend(&inputs);
        let asset = inputs
            .iter()
            .map(|it| it.asset)
            .find(|it| it.code() == SEIZABLE.as_bytes())
            .unwrap_or(inputs[0].asset);
        inputs.retain(|it| it.asset == asset);
        inputs.dedup();
        inputs.truncate(self.rng.number(1..=2));
        let (outputs, placement) =
            (self.outputs_for(&inputs, 2), self.rng.pick(&[Placement::Follow, Placement::Scatter]));
        let transfer = Draft::repeatable_transfer(inputs, outputs);
        Some(vec![submit(self.seal(Draft { kind: PaymentKind::Seize, placement, ..transfer }))])
    }

    fn mint_unregistered(&mut self) -> Option<Vec<Planned>> {
        let outputs = self.share_out(100, 1).into_iter().map(|it| it.of(unregistered())).collect();
        Some(vec![submit(self.seal(Draft::mint(0, outputs)))])
    }
}

fn unregistered() -> Asset {
    "FAKE".parse().expect("it is a code")
}
