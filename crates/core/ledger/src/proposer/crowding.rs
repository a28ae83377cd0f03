//! Bounds the tickets on one claim.
//!
//! Each copy of a payment has a ticket of its own. Each ticket makes every later Claim and Release of the coin dearer on
//! all replicas, and may need an Abort. So a flood of copies would cost time in proportion to its square.
//!
//! A crowded claim still takes a ticket that is older than all of its own. Otherwise the shards of a payment's inputs could
//! each fill up with different tickets, and no ticket would get every input. A validator's tickets only increase, so this
//! adds about one for each validator.

use smallvec::SmallVec;
use tollgate_multiraft::disk::History;
use tollgate_payment::CoinId;

use crate::table::Table;
use crate::{ShardState, Ticket, Write};

/// A claim is crowded when it has this many tickets, counting those that are queued.
const CROWD: usize = 32;

/// The tickets of the Claims that are queued for each coin, in log order.
#[derive(Default)]
pub(super) struct QueuedClaims(Table<CoinId, SmallVec<[Ticket; 1]>>);

impl QueuedClaims {
    pub fn push(&mut self, coin: CoinId, ticket: Ticket) {
        self.0.get_or_insert_with(coin, SmallVec::new).push(ticket);
    }

    pub fn pop(&mut self, coin: &CoinId) {
        let tickets = self.0.get_mut(coin).expect("an applied Claim was queued");
        tickets.remove(0);
        if tickets.is_empty() {
            self.0.remove(coin);
        }
    }

    /// Whether the ticket is on the coin's claim, or on its way there.
    pub fn knows<H: History>(&self, state: &ShardState<H>, coin: &CoinId, ticket: Ticket) -> bool {
        state.has_ticket(coin, ticket) || self.of(coin).contains(&ticket)
    }

    pub fn crowds_out<H: History>(&self, state: &ShardState<H>, write: &Write) -> bool {
        let &Write::Claim { ticket, input, .. } = write else { return false };
        let (applied, queued) = (state.tickets(&input.coin), self.of(&input.coin));
        applied.len() + queued.len() >= CROWD
            && !self.knows(state, &input.coin, ticket)
            && applied.iter().chain(queued).any(|&other| other < ticket)
    }

    pub fn shrink(&mut self) {
        self.0.shrink();
    }

    fn of(&self, coin: &CoinId) -> &[Ticket] {
        self.0.get(coin).map_or(&[], |tickets| tickets)
    }
}
