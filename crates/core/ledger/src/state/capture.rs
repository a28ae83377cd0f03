//! Writing a shard's state as the pieces of a checkpoint, and loading it again.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_coins::{CoinChunk, CoinTag, STORED_COIN_BYTES};
use tollgate_multiraft::disk::History;
use tollgate_payment::{Amount, Asset, CoinId, Issued, PaymentId, Supply};
use tollgate_probe::{Bug, planted};
use tollgate_topology::ClientId;

use super::freezes::FreezesPiece;
use super::reservations::Reservation;
use super::{ShardState, Totals};
use crate::{Tenure, Ticket, spool::SpoolPiece, step::ClaimStep};

/// Claims, abort records, revoked clients, reservations or makers in one piece.
const ROWS_PER_PIECE: usize = 4096;

#[derive(BorshSerialize, BorshDeserialize)]
enum StateChunk {
    /// With the founding asset's supply.
    Totals(Totals, Issued),
    Claims(Vec<(CoinId, CoinTag, Amount, PaymentId, Ticket)>),
    Aborts(Vec<(PaymentId, Ticket)>),
    Coins(CoinChunk),
    Spool(SpoolPiece),
    Revoked(Vec<ClientId>),
    Reserved(Vec<Reservation>),
    Charges(Vec<(ClientId, u64)>),
    /// Since format 26.
    Makers(Vec<(CoinTag, ClientId)>),
    /// Since format 27. The tenures and the supply of the registered assets.
    Assets(Vec<Tenure>, Supply),
    /// Since format 27.
    Freezes(FreezesPiece),
}

impl StateChunk {
    fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("writing to memory cannot fail")
    }
}

impl<H: History> ShardState<H> {
    /// Everything but the coins and the frozen owners is small, and is copied at once.
    pub fn begin_capture(&mut self) {
        let tickets = |(tag, claim): (CoinTag, &super::Claim)| {
            Vec::from_iter(
                claim.tickets.iter().map(|ticket| (claim.coin, tag, claim.amount, claim.holder, *ticket)),
            )
        };
        let mut claims: Vec<_> = self.claims.iter().flat_map(tickets).collect();
        claims.sort_unstable();
        let aborts: Vec<_> = self.aborts.iter().map(|&(ticket, payment)| (payment, ticket)).collect();
        let claims = claims.chunks(ROWS_PER_PIECE).map(|rows| StateChunk::Claims(rows.to_vec()));
        let aborts = aborts.chunks(ROWS_PER_PIECE).map(|rows| StateChunk::Aborts(rows.to_vec()));
        let revoked = Vec::from_iter(self.revoked.iter().copied());
        let revoked = revoked.chunks(ROWS_PER_PIECE).map(|rows| StateChunk::Revoked(rows.to_vec()));
        let reserved = self.reservations.capture();
        let reserved = reserved.chunks(ROWS_PER_PIECE).map(|rows| StateChunk::Reserved(rows.to_vec()));
        let charges = Vec::from_iter(self.makers.charges.clone());
        let charges = charges.chunks(ROWS_PER_PIECE).map(|rows| StateChunk::Charges(rows.to_vec()));
        let makers = self.makers.capture();
        let makers = makers.chunks(ROWS_PER_PIECE).map(|rows| StateChunk::Makers(rows.to_vec()));
        let rows = claims.chain(aborts).chain(revoked).chain(reserved).chain(charges).chain(makers);
        let (tenures, supply) = (Vec::from_iter(self.tenures.values().copied()), self.supply.of_registered());
        let assets =
            (!tenures.is_empty() || !supply.is_empty()).then_some(StateChunk::Assets(tenures, supply));
        let totals = StateChunk::Totals(self.totals, self.supply.get(Asset::FOUNDING));
        let freezes =
            self.freezes.iter_mut().flat_map(|it| it.begin_capture().rev()).map(StateChunk::Freezes);
        self.captured = rows.chain(freezes).chain(assets).chain([totals]).map(|it| it.encode()).collect();
        self.captured.extend(self.spool.capture().into_iter().rev().map(|it| StateChunk::Spool(it).encode()));
        self.coins.begin_capture();
    }

    pub fn capture_piece(&mut self, max_bytes: usize) -> Option<Vec<u8>> {
        self.captured.pop().or_else(|| {
            let frozen = self.freezes.as_mut().and_then(|it| it.capture_piece()).map(StateChunk::Freezes);
            frozen.or_else(|| self.coins.capture(max_bytes).map(StateChunk::Coins)).map(|it| it.encode())
        })
    }

    pub fn abandon_capture(&mut self) {
        self.captured.clear();
        self.freezes.iter_mut().for_each(|it| it.abandon_capture());
        self.coins.abandon_capture();
        self.spool.abandon_capture();
    }

    pub fn restore_piece(&mut self, piece: &[u8]) {
        match borsh::from_slice(piece).expect("a piece that passed its checksum is whole") {
            StateChunk::Totals(totals, issued) => {
                self.totals = totals;
                self.supply.add(Asset::FOUNDING, issued);
            }
            StateChunk::Assets(tenures, supply) => {
                self.tenures.extend(tenures.into_iter().map(|it| (it.asset, it)));
                self.supply += supply;
            }
            StateChunk::Freezes(_) if planted(Bug::CheckpointForgetsFreezes) => {}
            StateChunk::Freezes(piece) => self.freezes.get_or_insert_default().restore(piece),
            StateChunk::Claims(rows) => rows.into_iter().for_each(|(coin, tag, amount, payment, ticket)| {
                self.claims.add(&ClaimStep { payment, ticket, coin, tag, amount });
            }),
            StateChunk::Spool(piece) => self.spool.restore(piece),
            StateChunk::Aborts(rows) => {
                self.aborts.extend(rows.into_iter().map(|(payment, ticket)| (ticket, payment)))
            }
            StateChunk::Charges(rows) => self.makers.charges.extend(rows),
            StateChunk::Makers(rows) => {
                rows.into_iter().for_each(|(tag, client)| self.makers.note_made(tag, client))
            }
            StateChunk::Revoked(rows) => self.revoked.extend(rows),
            StateChunk::Reserved(rows) => self.reservations.restore(rows),
            StateChunk::Coins(coins) => self.coins.restore(&coins),
        }
    }

    pub fn size_bytes(&self) -> u64 {
        self.coin_count() * STORED_COIN_BYTES as u64 + self.freezes.as_ref().map_or(0, |it| it.stored_bytes())
    }
}
