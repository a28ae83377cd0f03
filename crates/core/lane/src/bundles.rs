//! Gives each node one message of requests a turn for all its shards, and one of replies, in a cluster whose teams have one leader each.
//!
//! Such a leader passes on every message of its followers, and a message costs it more than a request does. Settles alone do not make a
//! message. They wait briefly for the next requests that are urgent.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_ledger::{Requester, Requests, ShardReply};
use tollgate_topology::{GroupId, NodeId, Now};

use crate::LaneMessage;

/// Longer than a short beat.
const LONGEST_WAIT: Duration = Duration::from_millis(10);
/// A bundle takes no part that would bring it over this size.
const FULL_BYTES: usize = 128 << 10;
const FULL_REPLIES: usize = 2048;

pub(crate) struct Bundles {
    me: Requester,
    pub is_used: bool,
    pub is_held: bool,
    open: BTreeMap<NodeId, OpenBundle>,
    replies: BTreeMap<NodeId, OpenReplies>,
    /// When they must all leave.
    due: Option<Now>,
}

#[derive(Default)]
struct OpenBundle {
    parts: Vec<(GroupId, Requests)>,
    size_bytes: usize,
}

struct OpenReplies {
    to: Requester,
    parts: Vec<(GroupId, Vec<(u64, ShardReply)>)>,
    count: usize,
    has_backpressure: bool,
}

impl Bundles {
    pub fn new(me: Requester, is_used: bool) -> Self {
        Self { me, is_used, is_held: false, open: BTreeMap::new(), replies: BTreeMap::new(), due: None }
    }

    /// Puts the message into a bundle, or else into `outbox`.
    #[inline]
    pub fn send(
        &mut self,
        now: Now,
        to: NodeId,
        message: LaneMessage,
        outbox: &mut Vec<(NodeId, LaneMessage)>,
    ) {
        match message {
            LaneMessage::Requests { group, from, requests }
                if self.is_used && from == self.me && to != from.node =>
            {
                if self.due.is_none_or(|due| due > now) {
                    let is_urgent = requests.views().any(|request| request.is_urgent());
                    self.due = if is_urgent { Some(now) } else { self.due.or(Some(now + LONGEST_WAIT)) };
                }
                let bundle = self.open.entry(to).or_default();
                if bundle.size_bytes + requests.size_bytes() > FULL_BYTES {
                    outbox.extend(bundle.close(from).map(|it| (to, it)));
                }
                bundle.size_bytes += requests.size_bytes();
                bundle.parts.push((group, requests));
            }
            LaneMessage::Replies { group, to: requester, replies, has_backpressure }
                if self.is_used && to == requester.node && to != self.me.node =>
            {
                let new = || OpenReplies { to: requester, parts: Vec::new(), count: 0, has_backpressure };
                let bundle = self.replies.entry(to).or_insert_with(new);
                if bundle.to != requester || bundle.count + replies.len() > FULL_REPLIES {
                    outbox.extend(std::mem::replace(bundle, new()).close().map(|it| (to, it)));
                }
                (bundle.count, bundle.has_backpressure) = (bundle.count + replies.len(), has_backpressure);
                bundle.parts.push((group, replies));
                self.due = Some(now);
            }
            // A redirect must follow the replies that it explains.
            LaneMessage::Route { .. } => {
                let replies = self.replies.remove(&to).and_then(|mut it| it.close());
                outbox.extend(replies.into_iter().chain([message]).map(|it| (to, it)));
            }
            _ => outbox.push((to, message)),
        }
    }

    /// Call it at the end of each turn.
    pub fn flush(&mut self, now: Now, outbox: &mut Vec<(NodeId, LaneMessage)>) {
        if !self.is_held && self.due.take_if(|due| *due <= now).is_some() {
            self.replies.retain(|&to, bundle| bundle.close().map(|it| outbox.push((to, it))).is_some());
            self.open.retain(|&to, bundle| bundle.close(self.me).map(|it| outbox.push((to, it))).is_some());
        }
    }

    pub fn deadline(&self) -> Option<Now> {
        self.due
    }
}

impl OpenBundle {
    fn close(&mut self, from: Requester) -> Option<LaneMessage> {
        self.size_bytes = 0;
        (!self.parts.is_empty()).then(|| LaneMessage::Bundle { from, parts: self.parts.drain(..).collect() })
    }
}

impl OpenReplies {
    fn close(&mut self) -> Option<LaneMessage> {
        let (to, has_backpressure, parts) = (self.to, self.has_backpressure, std::mem::take(&mut self.parts));
        self.count = 0;
        (!parts.is_empty()).then_some(LaneMessage::ReplyBundle { to, parts, has_backpressure })
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tollgate_ledger::{Op, Read, ShardRequest, Waiting, Write};
    use tollgate_payment::PaymentId;
    use tollgate_topology::{ClientId, IdRange, Route};

    use super::*;

    const ME: Requester = Requester { node: NodeId(1), lane: 0, validator: 7, via: None };
    const SETTLE: Op =
        Op::Write(Write::Settle { coin: tollgate_payment::CoinId { payment: PaymentId([1; 32]), index: 0 } });
    const STATUS: Op = Op::Read(Read::Status(PaymentId([2; 32])));

    fn part(shard: u32, op: Op, count: usize) -> (GroupId, Requests) {
        let request = ShardRequest { call: 1, client: ClientId(1), waiting: Waiting::default(), op };
        (GroupId::shard(shard << 16, 0), std::iter::repeat_n(request, count).collect())
    }

    fn turn(
        bundles: &mut Bundles,
        now: Now,
        parts: &[(u32, &(GroupId, Requests))],
    ) -> Vec<(NodeId, LaneMessage)> {
        let mut sent = Vec::new();
        for &(to, (group, requests)) in parts {
            let message = LaneMessage::Requests { group: *group, from: ME, requests: requests.clone() };
            bundles.send(now, NodeId(to), message, &mut sent);
        }
        bundles.flush(now, &mut sent);
        sent
    }

    fn bundle(to: u32, parts: &[&(GroupId, Requests)]) -> (NodeId, LaneMessage) {
        (NodeId(to), LaneMessage::Bundle { from: ME, parts: parts.iter().copied().cloned().collect() })
    }

    #[test]
    fn settles_leave_with_the_next_urgent_request_or_after_a_short_wait() {
        let (mut bundles, settle, status) = (Bundles::new(ME, true), part(1, SETTLE, 1), part(2, STATUS, 1));
        assert_eq!(turn(&mut bundles, Now::ZERO, &[(2, &settle), (3, &settle)]), []);
        let sent = turn(&mut bundles, LONGEST_WAIT / 2, &[(2, &status)]);
        assert_eq!(sent, [bundle(2, &[&settle, &status]), bundle(3, &[&settle])]);

        assert_eq!(turn(&mut bundles, LONGEST_WAIT, &[(2, &settle)]), []);
        assert_eq!(turn(&mut bundles, LONGEST_WAIT * 3 / 2, &[(2, &settle)]), []);
        assert_eq!(bundles.deadline(), Some(2 * LONGEST_WAIT));
        assert_eq!(turn(&mut bundles, 2 * LONGEST_WAIT, &[]), [bundle(2, &[&settle, &settle])]);
        assert_eq!(bundles.deadline(), None);
    }

    #[test]
    fn held_replies_share_a_message_unless_a_redirect_or_another_start_comes_between() {
        let (mut bundles, mut sent, node) = (Bundles::new(ME, true), Vec::new(), NodeId(2));
        let replies = |shard: u32, validator| LaneMessage::Replies {
            group: GroupId::shard(shard << 16, 0),
            to: Requester { node, validator, ..ME },
            replies: vec![(shard.into(), ShardReply::Elsewhere)],
            has_backpressure: true,
        };
        let (group, membership) = (GroupId::shard(0, 0), Default::default());
        let route = Route { group, range: IdRange::ALL, membership, term: 1, leader: None };
        let redirect = LaneMessage::Route { lane: 0, route, serving: false };
        let all = [replies(1, 8), replies(2, 8), redirect, replies(3, 8), replies(4, 9), replies(5, 9)];
        for (turn, message) in (1..).zip(&all) {
            bundles.is_held = turn < all.len();
            bundles.send(Now::ZERO, node, message.clone(), &mut sent);
            bundles.flush(Now::ZERO, &mut sent);
        }
        let parts = Vec::from_iter(sent.into_iter().map(|(_, it)| Vec::from_iter(it.unbundle())));
        assert_eq!(parts, [&all[..2], &all[2..3], &all[3..4], &all[4..]]);
    }

    #[test]
    fn a_full_bundle_leaves_before_the_next() {
        let (small, large) = (part(1, STATUS, 1), part(2, STATUS, FULL_BYTES / 32));
        let sent = turn(&mut Bundles::new(ME, true), Now::ZERO, &[(2, &small), (2, &large), (2, &small)]);
        assert_eq!(sent, [bundle(2, &[&small]), bundle(2, &[&large]), bundle(2, &[&small])]);
    }

    #[test]
    fn a_bundle_that_is_read_in_place_is_what_borsh_reads() {
        let (_, message) = bundle(2, &[&part(1, SETTLE, 2), &part(2, STATUS, 3)]);
        let bytes = Bytes::from([borsh::to_vec(&message).unwrap(), vec![0]].concat());
        for length in 0..=bytes.len() {
            let (cut, is_whole) = (bytes.slice(..length), length == bytes.len() - 1);
            assert_eq!(LaneMessage::decode(&cut).ok().as_ref(), is_whole.then_some(&message));
        }
        let whole = Bytes::from(borsh::to_vec(&message).unwrap());
        let _kept = LaneMessage::decode(&whole).unwrap();
        assert!(!whole.is_unique());
    }
}
