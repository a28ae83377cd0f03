//! A restore gives nobody a power back. It keeps what was revoked, and [doubts](Doubts) what it may have lost.

use std::collections::BTreeSet;

use tollgate_archive::{Doubts, Reminder};
use tollgate_export::Orders;
use tollgate_payment::{Appointment, Asset, FreezeAction};
use tollgate_topology::Timestamp;

use crate::{OldEpoch, Plan};

impl OldEpoch {
    pub(crate) fn revoked(&self) -> impl Iterator<Item = [u8; 32]> {
        self.reminders
            .iter()
            .filter_map(|it| if let Reminder::Revoked(hash) = it { Some(*hash) } else { None })
    }

    /// Those with which the epoch opened, and which no admin is known to have ended.
    fn open_doubts(&self) -> Doubts {
        let mut doubts = self.source.epoch().opening.as_ref().map(|it| it.doubts.clone()).unwrap_or_default();
        let is_confirmed =
            |&asset: &Asset| self.reminders.contains(&Reminder::Confirmed { epoch: self.number(), asset });
        doubts.assets().into_iter().filter(is_confirmed).for_each(|it| doubts.confirm(it));
        doubts
    }
}

impl Plan {
    /// The plan must have its holes. Nothing says which asset a lost order or rotation was for. `used` are the assets that have coins
    /// or orders, some of which may have lost their registration.
    pub(crate) fn find_doubts(
        &self,
        old: &OldEpoch,
        orders: &Orders,
        lacks_rotation: bool,
        used: impl Iterator<Item = Asset>,
    ) -> Doubts {
        let known = Vec::from_iter(
            Appointment::of_each_asset(&self.ledger, &self.rotations).iter().map(Appointment::info),
        );
        let info = |asset| known.iter().find(|it| it.asset == asset);
        let all = BTreeSet::from_iter(known.iter().map(|it| it.asset).chain(used));
        let mut doubts = old.open_doubts();
        if lacks_rotation {
            doubts.issuers.extend(known.iter().map(|it| it.asset));
        }
        if !orders.missing.is_empty() {
            doubts
                .freezes
                .extend(all.into_iter().filter(|&it| info(it).is_none_or(|it| it.authority.is_some())));
        }
        // Every thaw is kept. If a seizure before it is not, the owner has its coins again, and is free.
        if let Some(whole_until) = self.holes.iter().map(|it| u64::from(it.first_expiry.0)).min() {
            let of_epoch =
                orders.records.iter().filter(|it| it.number > old.source.epoch().inherited_orders());
            let later = of_epoch
                .filter(|it| it.span.is_none_or(|it| Timestamp(it.until_us).seconds() >= whole_until));
            let thawed =
                later.map(|it| it.order()).filter(|it| it.action == FreezeAction::Thaw).map(|it| it.asset);
            doubts.freezes.extend(thawed.filter(|&it| info(it).is_none_or(|it| it.may_seize)));
        }
        doubts
    }
}
