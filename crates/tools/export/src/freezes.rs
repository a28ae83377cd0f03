//! Who was frozen when, by the archive.

use std::collections::{BTreeSet, HashMap};

use futures::{StreamExt, TryStreamExt, stream};
use tollgate_archive::{Epoch, Error as ArchiveError, names};
use tollgate_payment::{
    Asset, FreezeAction, Input, OrderRecord, OrderSpan, OrderTally, Payment, PaymentKind, PublicKey, Rotation,
};

use crate::{Result, Source, Violation};

const READS_AT_ONCE: usize = 16;

/// A ledger's orders up to some number.
#[derive(Default)]
pub struct Orders {
    pub records: Vec<OrderRecord>,
    /// The numbers of those that an earlier restore has done without.
    pub lost: BTreeSet<u32>,
    /// The files of the others that no store has, by their numbers.
    pub missing: Vec<(u32, String)>,
}

impl Source {
    /// The highest number of an order that any store has, or that the epoch has inherited.
    pub async fn last_order(&self) -> Result<u32> {
        let listed = self.stores.on_each(|archive| archive.last_order(self.epoch().number)).await?;
        Ok(listed.into_iter().fold(self.epoch().inherited_orders(), u32::max))
    }

    pub async fn orders(&self, last: u32) -> Result<Orders> {
        let lost = self.epoch().opening.as_ref().map(|it| it.orders.lost.clone()).unwrap_or_default();
        let read = |number: u32| async move {
            let epoch = Epoch::of_order(number, self.lineage.iter().map(|it| &it.0));
            let record = self.stores.find(|archive| archive.order(epoch, number)).await?;
            Ok::<_, crate::Error>(record.ok_or_else(|| (number, names::order(epoch, number))))
        };
        let numbers = Vec::from_iter((1..=last).filter(|it| !lost.contains(it)));
        let found: Vec<_> = stream::iter(numbers).map(read).buffered(READS_AT_ONCE).try_collect().await?;
        let mut orders = Orders { lost, ..Orders::default() };
        for it in found {
            it.map_or_else(|file| orders.missing.push(file), |record| orders.records.push(record));
        }
        Ok(orders)
    }

    /// Checks that each is in turn, and is signed by the authority that these checked `rotations` had appointed.
    pub fn check_orders(&self, orders: &Orders, rotations: &[Rotation]) -> Result<()> {
        let mut last = HashMap::new();
        for record @ OrderRecord { number, rotation, signed, span } in &orders.records {
            let order = record.order();
            let appointed = rotations.iter().map(|it| it.appointment).find(|it| it.number == *rotation);
            let authority =
                appointed.filter(|it| it.asset() == order.asset).and_then(|it| it.info().authority);
            // One that is as old as a drill's opening may have been made before the drill or in it.
            let is_signed =
                |time| authority.is_some() && signed.signer(&self.signing_ledger(time)).ok() == authority;
            let before = last.insert(order.asset, (order.serial, *rotation)).unwrap_or_default();
            let is_in_turn = order.serial > before.0 && *rotation >= before.1;
            if !is_in_turn
                || !span.is_some_and(|it| is_signed(it.until_us) || is_signed(it.until_us.saturating_add(1)))
            {
                return Err(Violation::ForgedOrder(*number).into());
            }
        }
        Ok(())
    }

    /// Every order so far, checked.
    pub(crate) async fn freeze_history(&self, rotations: &[Rotation]) -> Result<FreezeHistory> {
        let orders = self.orders(self.last_order().await?).await?;
        orders.check_whole()?;
        self.check_orders(&orders, rotations)?;
        let mut history = FreezeHistory { is_unknown: !orders.lost.is_empty(), ..FreezeHistory::default() };
        for record in &orders.records {
            let (order, span) = (record.order(), record.span.expect("that was checked"));
            for &owner in order.owners.iter() {
                history.accounts.entry((owner, order.asset)).or_default().push((order.action, span));
            }
        }
        Ok(history)
    }
}

impl Orders {
    pub fn check_whole(&self) -> Result<()> {
        self.missing
            .first()
            .map_or(Ok(()), |(_, name)| Err(ArchiveError::Missing { name: name.clone() }.into()))
    }

    pub fn frozen(&self) -> BTreeSet<(PublicKey, Asset)> {
        let mut frozen = BTreeSet::new();
        self.records.iter().for_each(|it| it.order().apply_to(&mut frozen));
        frozen
    }

    /// It gives up those that are missing.
    pub fn tally(&self) -> OrderTally {
        let lost = self.lost.iter().copied().chain(self.missing.iter().map(|it| it.0)).collect();
        let mut tally = OrderTally { frozen: self.frozen().len() as u32, lost, ..OrderTally::default() };
        self.records.iter().for_each(|it| tally.note(it));
        OrderTally { orders: tally.lost.iter().copied().fold(tally.orders, u32::max), ..tally }
    }
}

#[derive(Default)]
pub(crate) struct FreezeHistory {
    /// The orders that name each, in turn.
    accounts: HashMap<(PublicKey, Asset), Vec<(FreezeAction, OrderSpan)>>,
    /// A restore has done without an order, which may have allowed any payment.
    is_unknown: bool,
}

impl FreezeHistory {
    /// Checks what the payment's home had to, as far as its timestamp shows that.
    pub fn check(&self, payment: &Payment, timestamp: u64) -> Result<(), Violation> {
        let is_seizure = payment.kind() == PaymentKind::Seize;
        let allowing = if is_seizure { FreezeAction::Freeze } else { FreezeAction::Thaw };
        let may_spend = |Input { owner, asset, .. }| {
            let orders = self.accounts.get(&(owner, asset)).map_or(&[][..], Vec::as_slice);
            let counts = |(action, span): &&(_, OrderSpan)| {
                timestamp > if *action == allowing { span.from_us } else { span.until_us }
            };
            orders.iter().rfind(counts).map_or(!is_seizure, |(action, _)| *action == allowing)
        };
        match self.is_unknown || payment.inputs().all(may_spend) {
            true => Ok(()),
            false if is_seizure => Err(Violation::NotFrozen(payment.id())),
            false => Err(Violation::Frozen(payment.id())),
        }
    }
}
