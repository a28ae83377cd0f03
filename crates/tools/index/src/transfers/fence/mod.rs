//! The rule by which a lane knows every live body, whatever has happened to its database.
//!
//! Bodies are logged in batches. Their expiries lie on a grid, and the batches of one expiry are numbered. **Nobody is given
//! a body until the ledger has [reserved](tollgate_client::Client::reserve) its batch's place for that batch,** and a place
//! is tried only once the one before it is confirmed. A log takes a batch only if it has the one before, so it has no gap.
//! Before a lane moves to a later expiry, it closes each earlier one that
//! is still live, with an empty batch in the next place.
//!
//! So a log that lacks a batch, because its database is new, has gone back or has a twin, finds a place taken. The lane then
//! waits until the feed has passed that expiry, and has thus shown what became of the bodies. No clock takes part.

#[cfg(test)]
mod model;

use sha2::{Digest, Sha256};
use tollgate_index_store::Place;
use tollgate_payment::{Expiry, PaymentId};

/// Expiries are multiples of this.
const GRID_S: u32 = 10;
/// A body expires at least this long after the time that the database has reached.
const LIFETIME_S: u32 = 20;
/// A place stays reserved for this long after its expiry, so that it can be confirmed while the feed is that far behind.
const SPARE_S: u32 = 10;
pub(super) const LONGEST_RESERVATION_S: u32 = LIFETIME_S + GRID_S + SPARE_S;

/// The last batch of a log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Last {
    pub place: Place,
    pub is_closing: bool,
    /// The time that its writer's database had reached. The log may lack batches that had expired by then.
    pub read_until_us: u64,
    pub hash: [u8; 32],
    /// Whether the ledger has given it its place, if that has been asked.
    pub is_confirmed: Option<bool>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    Wait(&'static str),
    /// Make the last batch's [claims].
    Confirm,
    Close(Place),
    Write(Place),
}

/// Which owners a lane has. Indexes that divide them otherwise must not both make bodies.
#[derive(Debug, Clone, Copy)]
pub(super) struct Share {
    pub databases: u32,
    pub database: u32,
    pub partitions: u32,
    pub partition: u32,
}

/// The first expiry whose bodies may yet be accepted after this time.
pub(super) fn first_live(time_us: u64) -> u32 {
    ((time_us / 1_000_000) as u32).next_multiple_of(GRID_S)
}

/// `settled_us` is the time that the database has reached in this epoch, which began at `opened_us`.
pub(super) fn next_step(last: Option<&Last>, epoch: u32, opened_us: u64, settled_us: u64) -> Step {
    let live = first_live(settled_us);
    // A restore forgets the reservations, and may have lost payments whose bodies can be sent again.
    if epoch > 0 && live <= first_live(opened_us) + LIFETIME_S + SPARE_S {
        return Step::Wait("the ledger has just been restored, and earlier transfers have yet to expire");
    }
    let next = match last {
        Some(last) if settled_us < last.read_until_us => {
            return Step::Wait("the index is reading the feed again");
        }
        Some(last) if last.place.expiry >= live => match (last.is_confirmed, last.is_closing) {
            (None, _) => return Step::Confirm,
            (Some(false), _) => {
                return Step::Wait("the index may lack recent transfers, which have yet to expire");
            }
            (Some(true), true) => Place { epoch, expiry: last.place.expiry + GRID_S, number: 0 },
            (Some(true), false) => Place { number: last.place.number + 1, ..last.place },
        },
        _ => Place { epoch, expiry: live, number: 0 },
    };
    if next.expiry < live + LIFETIME_S { Step::Close(next) } else { Step::Write(next) }
}

/// The keys that the ledger must have, each with its value, for a batch to be confirmed. They are no secret, so that every
/// index of a ledger takes the same ones.
pub(super) fn claims(share: Share, Last { place, hash, .. }: &Last) -> Vec<(PaymentId, [u8; 32])> {
    let digest = |numbers: &[u32]| {
        let begun = Sha256::new_with_prefix("tollgate/index/place/v1");
        <[u8; 32]>::from(
            numbers.iter().fold(begun, |hash, it| hash.chain_update(it.to_be_bytes())).finalize(),
        )
    };
    let key = |numbers: &[u32]| {
        PaymentId(digest(&[&[place.epoch, place.expiry], numbers].concat()))
            .with_expiry(Expiry(place.expiry + SPARE_S))
    };
    let Share { databases, database, partitions, partition } = share;
    let mut claims = vec![(key(&[databases, database, partitions, partition, place.number]), *hash)];
    if place.number == 0 {
        claims
            .extend([(key(&[]), digest(&[databases])), (key(&[databases, database]), digest(&[partitions]))]);
    }
    claims
}
