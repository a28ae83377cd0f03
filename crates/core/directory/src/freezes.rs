//! The orders that freeze and thaw owners, which the directory puts in one sequence. Nodes carry out each in these steps, and any
//! may be repeated:
//!
//! 1. Every shard begins it, and so refuses what it forbids, and gives its watermark.
//! 2. The directory logs the lowest and the highest as the order's span. The first that it is told stands.
//! 3. Every store of the archive gets the order, so that no restore keeps what it allows without it.
//! 4. Every shard finishes it, and so takes what it allows. The directory then logs that, and forgets the order's owners.
//!
//! Step 1 waits for no earlier order's other steps. So a silent store or shard keeps no owner from being stopped on the other shards.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thiserror::Error;
use tollgate_payment::{
    Asset, FreezeAction, FreezeOrder, MAX_FROZEN, MAX_ORDER_OWNERS, MAX_ORDERS, OrderRecord, OrderSpan,
    OrderTally, PublicKey, SignedOrder,
};

use crate::Rotations;

/// The unfinished orders travel to every lane in one message, and shards search each for every input.
const MAX_UNFINISHED: usize = 64;
/// Two of the largest orders leave room for the urgent ones.
const MAX_UNFINISHED_OWNERS: usize = 5 * MAX_ORDER_OWNERS / 2;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Freezes {
    pub finished: OrderTally,
    /// Those that follow. The ones that have their spans come first.
    pub unfinished: Vec<OrderRecord>,
}

/// `Date` and `Finish` are for all orders up to the one with this number.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OrderStep {
    /// Whoever asks for this has checked who has signed it.
    Begin {
        signed: SignedOrder,
        signer: PublicKey,
    },
    Date {
        number: u32,
        span: OrderSpan,
    },
    Finish {
        number: u32,
        frozen: u32,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Error, BorshSerialize, BorshDeserialize)]
pub enum OrderError {
    #[error("that asset is not registered, or has no freeze authority and so can never be frozen")]
    NoAuthority,
    #[error("it is not signed by the asset's present freeze authority")]
    NotAuthority,
    #[error("another order has taken its serial, or must come first: the asset's next serial is {0}")]
    OutOfTurn(u32),
    #[error(
        "the asset's last rotation, or too many orders, have yet to finish; they need every shard, and every store of the archive"
    )]
    Busy,
    #[error(
        "a ledger has at most {MAX_FROZEN} frozen owners, and this one has room for an order that names {0}"
    )]
    TooManyFrozen(u32),
    #[error("a ledger has at most {MAX_ORDERS} orders")]
    TooManyOrders,
}

impl Freezes {
    pub fn is_empty(&self) -> bool {
        self.finished.is_empty() && self.unfinished.is_empty()
    }

    /// The unfinished orders that every shard has begun, and then the others.
    pub fn dated_and_undated(&self) -> (&[OrderRecord], &[OrderRecord]) {
        self.unfinished.split_at(self.unfinished.partition_point(|it| it.span.is_some()))
    }

    pub fn next_serial(&self, asset: Asset) -> u32 {
        let unfinished = self.unfinished.iter().filter(|it| it.order().asset == asset).count();
        self.last_finished_serial(asset) + unfinished as u32 + 1
    }

    pub fn last_finished_serial(&self, asset: Asset) -> u32 {
        self.finished.last.get(&asset).map_or(0, |it| it.serial)
    }

    /// `None` if the step changes nothing.
    pub(crate) fn after(&self, step: &OrderStep, rotations: &Rotations) -> Result<Option<Self>, OrderError> {
        let mut next = self.clone();
        match *step {
            OrderStep::Begin { ref signed, .. } if self.has_taken(&signed.order) => {}
            OrderStep::Begin { ref signed, signer } => {
                next.unfinished.push(self.admit(signed, signer, rotations)?)
            }
            OrderStep::Date { number, span } => next
                .unfinished
                .iter_mut()
                .filter(|it| it.number <= number)
                .for_each(|it| _ = it.span.get_or_insert(span)),
            OrderStep::Finish { number, frozen } => {
                if let Some(last) = self.dated_and_undated().0.iter().position(|it| it.number == number) {
                    next.unfinished.drain(..=last).for_each(|it| next.finished.note(&it));
                    next.finished.frozen = frozen;
                }
            }
        }
        Ok(Some(next).filter(|it| it != self))
    }

    /// An order is out of turn once a later one may undo it: one that has begun and does so, or any of its asset that has finished,
    /// since that one's owners are forgotten.
    fn has_taken(&self, order: &FreezeOrder) -> bool {
        let unfinished = || self.unfinished.iter().map(OrderRecord::order);
        let undoes = |other: &FreezeOrder| {
            other.serial > order.serial
                && other.action != order.action
                && other.owners.iter().any(|owner| order.names(&(*owner, other.asset)))
        };
        let is_known = unfinished().any(|it| it == order)
            || self.finished.last.get(&order.asset).is_some_and(|it| it.digest == order.digest());
        is_known && !unfinished().any(undoes)
    }

    fn admit(
        &self,
        signed: &SignedOrder,
        signer: PublicKey,
        rotations: &Rotations,
    ) -> Result<OrderRecord, OrderError> {
        let order = &signed.order;
        let appointed = rotations.all.iter().map(|it| it.appointment).rfind(|it| it.asset() == order.asset);
        let (rotation, authority) = appointed
            .and_then(|it| Some((it.number, it.info().authority?)))
            .ok_or(OrderError::NoAuthority)?;
        let unfinished = || self.unfinished.iter().map(OrderRecord::order);
        let named = |it: &FreezeOrder| it.owners.len();
        // Only the shards know who is frozen already, so every owner that a freeze names counts until it has finished.
        let added = |it: &FreezeOrder| if it.action == FreezeAction::Freeze { named(it) as u32 } else { 0 };
        let room = MAX_FROZEN.saturating_sub(self.finished.frozen + unfinished().map(added).sum::<u32>());
        let is_crowded = self.unfinished.len() == MAX_UNFINISHED
            || unfinished().chain([order]).map(named).sum::<usize>() > MAX_UNFINISHED_OWNERS;
        let (number, serial) =
            (self.finished.orders + self.unfinished.len() as u32 + 1, self.next_serial(order.asset));
        match () {
            () if signer != authority => Err(OrderError::NotAuthority),
            () if order.serial != serial => Err(OrderError::OutOfTurn(serial)),
            () if number > MAX_ORDERS => Err(OrderError::TooManyOrders),
            () if added(order) > room && self.unfinished.is_empty() => Err(OrderError::TooManyFrozen(room)),
            // The archive must have the rotation before the order.
            () if added(order) > room || is_crowded || !rotations.has_finished(rotation) => {
                Err(OrderError::Busy)
            }
            () => Ok(OrderRecord { number, rotation, signed: signed.clone(), span: None }),
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Appointment, Charter, Rotation};

    use super::OrderStep::{Date, Finish};
    use super::*;

    const AUTHORITY: PublicKey = PublicKey([7; 32]);

    /// EUR and USD have an authority, and CHF has none.
    fn rotations() -> Rotations {
        let register = |(number, code): (u32, &str)| {
            let charter = Charter::new(code.parse().unwrap(), 2, AUTHORITY);
            let charter = Some(Charter { authority: (code != "CHF").then_some(AUTHORITY), ..charter });
            let appointment = Appointment { charter, ..Appointment::new(number, AUTHORITY, AUTHORITY) };
            Rotation { appointment, proof: Vec::new(), since_us: Some(1) }
        };
        Rotations { all: (1..).zip(["CHF", "EUR", "USD"]).map(register).collect(), is_unfinished: false }
    }

    fn order(action: FreezeAction, code: &str, serial: u32, owners: usize) -> SignedOrder {
        let owner = |n: usize| PublicKey(std::array::from_fn(|at| n.to_le_bytes()[at % 8]));
        let (asset, owners) =
            (code.parse().unwrap(), Vec::from_iter((0..owners).map(owner)).try_into().unwrap());
        SignedOrder {
            order: FreezeOrder { asset, serial, action, reference: String::new(), owners },
            proof: Vec::new(),
        }
    }

    fn freeze(code: &str, serial: u32, owners: usize) -> OrderStep {
        OrderStep::Begin { signed: order(FreezeAction::Freeze, code, serial, owners), signer: AUTHORITY }
    }

    fn end(number: u32, frozen: u32) -> [OrderStep; 2] {
        [Date { number, span: OrderSpan { from_us: 1, until_us: frozen.into() } }, Finish { number, frozen }]
    }

    fn after(steps: &[&[OrderStep]]) -> Result<Freezes, OrderError> {
        let take = |state: Freezes, step| Ok(state.after(step, &rotations())?.unwrap_or(state));
        steps.iter().copied().flatten().try_fold(Freezes::default(), take)
    }

    #[test]
    fn only_an_assets_present_authority_gives_orders() {
        for code in ["", "CHF", "GBP"] {
            assert_eq!(after(&[&[freeze(code, 1, 1)]]), Err(OrderError::NoAuthority));
        }
        let forged =
            OrderStep::Begin { signed: order(FreezeAction::Thaw, "EUR", 1, 1), signer: PublicKey([8; 32]) };
        assert_eq!(after(&[&[forged]]), Err(OrderError::NotAuthority));
        let rotating = Rotations { is_unfinished: true, ..rotations() };
        assert_eq!(Freezes::default().after(&freeze("USD", 1, 1), &rotating), Err(OrderError::Busy));
        assert!(Freezes::default().after(&freeze("EUR", 1, 1), &rotating).is_ok());
    }

    #[test]
    fn an_order_happens_once_and_each_asset_has_its_own_serials() {
        let first = [freeze("EUR", 1, 1), freeze("USD", 1, 1), freeze("EUR", 1, 1)];
        assert_eq!(after(&[&first]).unwrap().unfinished.len(), 2);
        assert_eq!(after(&[&first, &[Finish { number: 1, frozen: 1 }]]), after(&[&first]));
        assert_eq!(
            after(&[&first, &end(2, 2), &first, &end(1, 9), &end(2, 9)]),
            after(&[&first, &end(2, 2)])
        );
        for rival in [freeze("EUR", 1, 2), freeze("EUR", 3, 1)] {
            assert_eq!(after(&[&first, &[rival]]), Err(OrderError::OutOfTurn(2)));
        }
        assert_eq!(
            after(&[&first, &[freeze("EUR", 2, 1)], &end(3, 2), &first]),
            Err(OrderError::OutOfTurn(3))
        );
    }

    #[test]
    fn an_order_is_no_repeat_once_one_that_undoes_it_has_begun() {
        let first = [freeze("EUR", 1, 1)];
        let thaw = |code, serial| {
            [OrderStep::Begin { signed: order(FreezeAction::Thaw, code, serial, 2), signer: AUTHORITY }]
        };
        for ending in [&[][..], &end(1, 1)] {
            assert_eq!(after(&[&first, ending, &thaw("EUR", 2), &first]), Err(OrderError::OutOfTurn(3)));
            assert!(after(&[&first, ending, &thaw("USD", 1), &[freeze("EUR", 2, 2)], &first]).is_ok());
        }
        assert!(after(&[&first, &thaw("EUR", 2), &thaw("EUR", 2)]).is_ok());
    }

    #[test]
    fn the_limits_hold_and_a_full_ledger_can_still_thaw() {
        let wide = [1, 2, 3].map(|serial| freeze("EUR", serial, MAX_ORDER_OWNERS));
        assert_eq!(after(&[&wide]), Err(OrderError::Busy));
        assert!(after(&[&wide[..2], &[freeze("USD", 1, 1)]]).is_ok());
        assert_eq!(
            after(&[&Vec::from_iter((1..=65).map(|serial| freeze("EUR", serial, 1)))]),
            Err(OrderError::Busy)
        );

        let (first, nearly) = ([freeze("EUR", 1, 1)], end(1, MAX_FROZEN - 2));
        assert_eq!(after(&[&first, &nearly, &[freeze("EUR", 2, 3)]]), Err(OrderError::TooManyFrozen(2)));
        assert_eq!(
            after(&[&first, &nearly, &[freeze("EUR", 2, 2), freeze("USD", 1, 1)]]),
            Err(OrderError::Busy)
        );
        let thaw = OrderStep::Begin { signed: order(FreezeAction::Thaw, "EUR", 3, 9), signer: AUTHORITY };
        assert!(after(&[&first, &nearly, &[freeze("EUR", 2, 2), thaw]]).is_ok());
    }
}
