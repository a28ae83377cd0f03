//! A client's quota counts the unspent coins that it has made, wherever their inputs were and whoever led.

use std::{ops::RangeInclusive, sync::Arc};

use tollgate_ledger::{CoinQuota, Op, ShardReply, Write};
use tollgate_multiraft::StateMachine;
use tollgate_topology::ClientId;

use crate::full::{ACCEPTED, END, FULL, FullShard};
use crate::support::{TestLeader, claim, is_claimed, pay};

const ISSUER: u32 = 0;
const HOARDER: u32 = 1;
const SHOP: u32 = 2;
const ROOM_COINS: u64 = 100_000;

struct Site {
    shard: FullShard,
    limited: RangeInclusive<u32>,
    room: u64,
}

impl Site {
    fn new(limited: RangeInclusive<u32>) -> Self {
        let mut shard = FullShard::with_coins(0);
        shard.leader.is_full = false;
        Self { shard, limited, room: ROOM_COINS }
    }

    fn coins(&self) -> u64 {
        self.shard.leader.shard.state().coin_count()
    }

    /// Spends the oldest coins of this shard, and some of another.
    fn pay(&mut self, client: u32, here: usize, elsewhere: u16, made: usize) -> Option<ShardReply> {
        let room_percent = 100 * self.room.saturating_sub(self.coins()) / self.coins().max(1);
        let clients = Arc::new(self.limited.clone().map(ClientId).collect());
        let commit = self.shard.commit(here, elsewhere, made);
        let leader = &mut self.shard.leader;
        leader.wait(50);
        leader.shard.set_quota(&CoinQuota { clients, room_percent });
        leader.client = ClientId(client);
        let reply = leader.call(commit.clone());
        leader.round();
        if let (ACCEPTED, Op::Write(Write::Commit { payment, .. })) = (reply, commit) {
            self.shard.coins.extend((0..made as u16).map(|index| payment.spend(index)));
        }
        reply
    }

    fn spend_elsewhere(&mut self, client: u32, count: usize) {
        let FullShard { leader, coins, .. } = &mut self.shard;
        leader.client = ClientId(client);
        for coin in coins.drain(..count) {
            assert!(is_claimed(leader.call(claim(&pay(coin, 0), 1))));
            leader.call(Op::Write(Write::Settle { coin: coin.coin }));
        }
    }

    fn hoard(&mut self, client: u32) {
        while self.pay(client, 0, 50, 500) == ACCEPTED {
            assert!(self.coins() < self.room, "client {client} has filled the shard");
        }
    }

    fn fill_to(&mut self, coins: u64) {
        while self.coins() < coins {
            assert_eq!(self.pay(ISSUER, 0, 100, 1000), ACCEPTED);
        }
    }

    fn buy(&mut self, client: u32) -> Option<ShardReply> {
        self.pay(client, 0, 1, 2)
    }
}

#[test]
fn a_quota_stops_only_the_hoarder_and_outlasts_its_leader() {
    let mut site = Site::new(HOARDER..=SHOP);
    site.hoard(HOARDER);
    assert!((75_000..85_000).contains(&site.coins()), "{}", site.coins());
    assert_eq!([HOARDER, SHOP].map(|client| site.buy(client)), [FULL, ACCEPTED]);

    let mut former = std::mem::replace(&mut site.shard.leader, TestLeader::new());
    let next = &mut site.shard.leader.shard;
    next.split(END);
    former.shard.begin_capture();
    std::iter::from_fn(|| former.shard.capture_piece(1 << 20)).for_each(|it| next.restore_piece(&it));
    assert_eq!([HOARDER, SHOP].map(|client| site.buy(client)), [FULL, ACCEPTED]);
}

#[test]
fn coins_that_are_moved_here_count_but_a_sweep_may_land() {
    let mut site = Site::new(HOARDER..=SHOP);
    while site.pay(HOARDER, 0, 2000, 2000) == ACCEPTED {
        assert!(site.coins() <= ROOM_COINS, "moves have filled the shard");
    }
    assert_eq!(site.pay(HOARDER, 2000, 0, 1), ACCEPTED);
    assert_eq!(site.pay(HOARDER, 0, 2000, 1), ACCEPTED);
}

#[test]
fn many_hoarders_leave_room_for_a_shop() {
    // The smallest reserves must be a small part of the room.
    let mut site = Site { room: 10 * ROOM_COINS, ..Site::new(1..=7) };
    (1..=6).for_each(|client| site.hoard(client));
    for _ in 0..4 {
        assert_eq!(site.pay(7, 0, 50, 500), ACCEPTED);
    }
    assert!(site.coins() < site.room, "{}", site.coins());
}

#[test]
fn coins_stop_counting_whoever_spends_them_and_wherever() {
    let mut site = Site::new(HOARDER..=SHOP);
    for round in 0..30 {
        site.shard.elect_again();
        assert_eq!(site.pay(SHOP, 0, 200, 2000), ACCEPTED);
        if round % 3 < 2 {
            assert_eq!(site.pay([SHOP, ISSUER][round % 3], 2000, 0, 1), ACCEPTED);
            continue;
        }
        site.spend_elsewhere(ISSUER, 2000);
    }
    site.fill_to(ROOM_COINS);
    assert_eq!(site.buy(SHOP), ACCEPTED);
}

#[test]
fn a_split_leaves_each_count_with_its_coins() {
    let mut site = Site::new(HOARDER..=SHOP);
    site.hoard(HOARDER);
    site.shard.leader.shard = site.shard.leader.shard.split(1);
    site.shard.elect_again();
    assert_eq!([HOARDER, SHOP].map(|client| site.buy(client)), [FULL, ACCEPTED]);
}

#[test]
fn idle_tokens_do_not_let_one_hoarder_stop_a_shop() {
    let mut site = Site::new(1..=1000);
    site.hoard(HOARDER);
    for _ in 0..20 {
        assert_eq!(site.pay(SHOP, 0, 50, 500), ACCEPTED);
    }
}

#[test]
fn passing_the_issuers_coins_on_costs_nothing() {
    for is_scattered in [false, true] {
        let mut site = Site::new(HOARDER..=SHOP);
        site.fill_to(ROOM_COINS * 95 / 100);
        for _ in 0..30 {
            if is_scattered {
                site.spend_elsewhere(SHOP, 1000);
            }
            let (here, elsewhere) = if is_scattered { (0, 1000) } else { (1000, 0) };
            assert_eq!(site.pay(SHOP, here, elsewhere, 1000), ACCEPTED);
        }
        assert_eq!(site.buy(SHOP), ACCEPTED);
    }
}

#[test]
fn coins_that_are_passed_on_before_their_maker_is_logged_still_count() {
    let mut site = Site::new(HOARDER..=SHOP);
    while site.buy(HOARDER) == ACCEPTED {
        assert!(site.coins() < ROOM_COINS, "the hoarder has filled the shard");
        let split = site.shard.commit(0, 100, 1000);
        let Op::Write(Write::Commit { payment, .. }) = &split else { unreachable!() };
        site.shard.coins = (0..1000).map(|index| payment.spend(index)).collect();
        let passing = site.shard.commit(1000, 0, 1000);
        site.shard.leader.send(split, true);
        site.shard.leader.shard.begin_turn();
        site.shard.leader.send(passing, true);
        (0..4).for_each(|_| site.shard.leader.round());
    }
}
