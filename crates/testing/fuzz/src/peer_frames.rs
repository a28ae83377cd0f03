//! Bytes from a link are split into frames, and each payload is decoded as a lane decodes it.
//!
//! Decoding must not panic, and what decodes must survive being sent on. The messages are not acted on: a peer
//! with a valid certificate is trusted to follow the protocol.

use std::hint::black_box;

use tollgate_lane::LaneMessage;
use tollgate_ledger::{Op, Requester, ShardRequest, Ticket, Waiting, Write};
use tollgate_mesh::frame::{self, FrameHeader, FrameKind};
use tollgate_topology::{ClientId, GroupId, NodeId};

pub fn seeds() -> Vec<Vec<u8>> {
    let commit = |signed: tollgate_payment::SignedPayment| {
        let write = Write::Commit {
            payment: signed.into_payment(),
            ticket: Ticket::default(),
            claimed: vec![0],
            after: Default::default(),
        };
        ShardRequest { call: 1, client: ClientId(1), waiting: Waiting::default(), op: Op::Write(write) }
    };
    let (group, from) =
        (GroupId::shard(0, 0), Requester { node: NodeId(1), lane: 0, validator: 1, via: None });
    let requests: tollgate_ledger::Requests = crate::payment::examples().into_iter().map(commit).collect();
    let seed = |message: LaneMessage| {
        let (mut frame, payload) = (Vec::new(), borsh::to_vec(&message).unwrap());
        FrameHeader::signal(FrameKind::Urgent, NodeId(1), NodeId(2))
            .append(&mut frame, |bytes| bytes.extend(&payload));
        [frame, payload]
    };
    let bundle = LaneMessage::Bundle { from, parts: vec![(group, requests.clone()); 2] };
    [LaneMessage::Requests { group, from, requests }, bundle, LaneMessage::Full(group)]
        .into_iter()
        .flat_map(seed)
        .collect()
}

pub fn check(data: &[u8]) {
    // Most mutations spoil a frame's length, so the bytes are also tried as a bare payload.
    check_payload(data);

    let (mut frames, mut rewritten) = (Vec::new(), Vec::new());
    let Ok(end) = frame::parse(data, &mut frames) else { return };
    for frame in frames {
        let payload = &data[frame.payload];
        assert!(frame.header.append(&mut rewritten, |bytes| bytes.extend(payload)));
        check_payload(payload);
    }
    assert_eq!(rewritten, data[..end]);
}

fn check_payload(payload: &[u8]) {
    assert_eq!(LaneMessage::decode(&payload.to_vec().into()).ok(), borsh::from_slice(payload).ok());
    let Ok(message) = <LaneMessage as borsh::BorshDeserialize>::deserialize(&mut &*payload) else { return };
    black_box((message.lane_key(), message.is_urgent(), message.may_relay()));
    if let LaneMessage::Requests { requests, .. } = &message {
        black_box(Vec::from_iter(requests.iter().map(|it| (it.op.prefix(), it.op.size_bytes()))));
    }
    let again: LaneMessage = borsh::from_slice(&borsh::to_vec(&message).unwrap()).unwrap();
    assert_eq!(again, message);
}
