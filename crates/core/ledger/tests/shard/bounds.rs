//! The bounds that a shard gives for a mark, before the marked entries are applied.

use std::time::Duration;

use bytes::Bytes;
use proptest::{collection::vec, prelude::*};
use tollgate_ledger::{LedgerTuning, Op, Shard, Write};
use tollgate_multiraft::StateMachine;
use tollgate_payment::{Draft, Expiry};
use tollgate_topology::{IdRange, Timestamp};

use crate::support::{MemoryHistory, TAG_KEY, TestLeader, mint, ticket};

proptest! {
    /// Each Commit has an expiry, and the second of its latest claim. Some are refused only when they are applied.
    #[test]
    fn bounds_hold_once_the_entries_are_applied_whoever_made_them(
        entries in vec(vec((1000..1020u32, 990..1010u64), 1..6), 1..6),
    ) {
        let (mut leader, mut log, mut nonces) = (TestLeader::new(), Vec::new(), 0..);
        let mut ids = Vec::new();
        for (second, commits) in (1000..).zip(entries) {
            leader.wait(1000);
            leader.read_clocks(second);
            for ((expiry, after), nonce) in commits.into_iter().zip(&mut nonces) {
                let payment = Draft::mint(nonce, vec![mint(0).output(0)]).expiring(Expiry(expiry)).seal().unwrap();
                ids.push(payment.id());
                let (after, claimed) = (Timestamp(after * 1_000_000), Vec::new());
                leader.send(Op::Write(Write::Commit { payment, ticket: ticket(1), claimed, after }), true);
            }
            log.push(Bytes::from(leader.shard.take_proposal().data));
        }
        let mut successor = Shard::new(IdRange::ALL, TAG_KEY, MemoryHistory::default(), LedgerTuning::default());
        let promised = Vec::from_iter((1..=log.len()).map(|count| leader.shard.bounds(&log[..count])));
        prop_assert_eq!(Some(&successor.bounds(&log)), promised.last());
        for (entry, bounds) in log.iter().zip(promised) {
            successor.apply(Duration::ZERO, entry, false);
            let state = successor.state();
            prop_assert!(state.spool().end().serial <= bounds.serial && state.watermark() <= bounds.time);
            prop_assert!(ids.iter().all(|id| state.serial_of(id).is_none() || id.expiry() <= bounds.expiry));
        }
        prop_assert_eq!(successor.bounds(&[]).serial, successor.state().spool().end().serial);
    }
}
