//! The framing of messages on a link.
//!
//! | bytes | field |
//! | --- | --- |
//! | 3 | the payload's length, little-endian like the rest |
//! | 1 | how many more relays it may pass after the node that reads it; 0 before format 27 |
//! | 1 | [`FrameKind`] |
//! | 1 | lane key |
//! | 4 | the node that wrote it |
//! | 4 | the node that it is for; any other is being asked to relay it |

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::NodeId;

/// A longer message is dropped.
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;
const HEAD_BYTES: usize = 14;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FrameKind {
    Urgent,
    Lazy,
    /// Asks for an echo with the same lane key. Any payload is a complaint that the sender has too few good links. Since format 27,
    /// one that is relayed gets no echo: it only gives a relay something to refuse.
    Probe,
    Echo,
    /// Ends every packet, and holds its trailer. Alone it is a keepalive, which tells a peer that its writes arrive.
    Heard,
    /// An urgent message that is never relayed. The receiver should not leave it for its next round.
    Replication,
    /// Since format 27. A relay has no way to the node that the payload names.
    NoWay,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FrameHeader {
    pub kind: FrameKind,
    pub lane_key: u8,
    pub from: NodeId,
    pub to: NodeId,
    #[borsh(skip)]
    pub relays_left: u8,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Frame {
    pub header: FrameHeader,
    /// Its place among the bytes that were parsed.
    pub payload: Range<usize>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("a frame of {0} bytes is too long")]
    TooLong(usize),
    #[error("a frame is of an unknown kind")]
    UnknownKind,
}

impl FrameKind {
    pub fn is_message(self) -> bool {
        matches!(self, Self::Urgent | Self::Lazy | Self::Replication)
    }
}

impl FrameHeader {
    /// For a frame of the mesh's own, which has no lane.
    pub fn signal(kind: FrameKind, from: NodeId, to: NodeId) -> Self {
        Self { kind, lane_key: 0, from, to, relays_left: 0 }
    }

    /// Appends a frame with the payload that `write` appends. Returns false, instead, if that is too long.
    pub fn append(self, bytes: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) -> bool {
        let start = bytes.len();
        (0u32, self).serialize(bytes).expect("a Vec takes any write");
        write(bytes);
        let length = bytes.len() - start - HEAD_BYTES;
        if length > MAX_MESSAGE_BYTES {
            bytes.truncate(start);
            return false;
        }
        bytes[start..start + 4].copy_from_slice(&(length as u32).to_le_bytes());
        bytes[start + 3] = self.relays_left;
        true
    }
}

/// Adds to `frames` the whole frames at the start of `bytes`, and returns where the last one ends.
pub fn parse(bytes: &[u8], frames: &mut Vec<Frame>) -> Result<usize, BadFrame> {
    let mut end = 0;
    while let Some(head) = bytes.get(end..end + HEAD_BYTES) {
        let ([low, middle, high, relays_left], header) =
            <([u8; 4], FrameHeader)>::try_from_slice(head).map_err(|_| BadFrame::UnknownKind)?;
        let header = FrameHeader { relays_left, ..header };
        let length = u32::from_le_bytes([low, middle, high, 0]) as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(BadFrame::TooLong(length));
        }
        let payload = end + HEAD_BYTES..end + HEAD_BYTES + length;
        if payload.end > bytes.len() {
            break;
        }
        end = payload.end;
        frames.push(Frame { header, payload });
    }
    Ok(end)
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;

    fn frames() -> impl Strategy<Value = Vec<(FrameHeader, Vec<u8>)>> {
        let kind = prop::sample::select(vec![
            FrameKind::Urgent,
            FrameKind::Lazy,
            FrameKind::Probe,
            FrameKind::Echo,
            FrameKind::Heard,
            FrameKind::Replication,
            FrameKind::NoWay,
        ]);
        let header =
            (kind, any::<(u8, u32, u32, u8)>()).prop_map(|(kind, (lane_key, from, to, relays_left))| {
                FrameHeader { kind, lane_key, from: NodeId(from), to: NodeId(to), relays_left }
            });
        vec((header, vec(any::<u8>(), 0..40)), 1..12)
    }

    fn encode(frames: &[(FrameHeader, Vec<u8>)]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (header, payload) in frames {
            assert!(header.append(&mut bytes, |bytes| bytes.extend(payload)));
        }
        bytes
    }

    /// Takes the whole frames off the front.
    fn decode(bytes: &mut Vec<u8>) -> Result<Vec<(FrameHeader, Vec<u8>)>, BadFrame> {
        let mut frames = Vec::new();
        let end = parse(bytes, &mut frames)?;
        let whole: Vec<u8> = bytes.drain(..end).collect();
        Ok(frames.into_iter().map(|frame| (frame.header, whole[frame.payload].to_vec())).collect())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2_000))]

        #[test]
        fn frames_survive_being_cut_anywhere(sent in frames(), read_bytes in 1..100usize) {
            let (mut pending, mut received) = (Vec::new(), Vec::new());
            for read in encode(&sent).chunks(read_bytes) {
                pending.extend(read);
                received.extend(decode(&mut pending).unwrap());
            }
            prop_assert_eq!((received, pending), (sent, Vec::new()));
        }

        #[test]
        fn damaged_bytes_are_refused_or_read_exactly(sent in frames(), damage in vec(any::<(Index, u8)>(), 1..8)) {
            let mut bytes = encode(&sent);
            for (place, byte) in damage {
                *place.get_mut(&mut bytes) = byte;
            }
            let mut rest = bytes.clone();
            if let Ok(received) = decode(&mut rest) {
                prop_assert_eq!([encode(&received), rest].concat(), bytes);
            }
        }
    }

    #[test]
    fn an_oversized_frame_is_neither_written_nor_waited_for() {
        let header = FrameHeader::signal(FrameKind::Urgent, NodeId(1), NodeId(2));
        let mut bytes = Vec::new();
        assert!(!header.append(&mut bytes, |bytes| bytes.extend(vec![0; MAX_MESSAGE_BYTES + 1])));
        assert!(bytes.is_empty());

        let mut head = borsh::to_vec(&(MAX_MESSAGE_BYTES as u32 + 1, header)).unwrap();
        assert_eq!(decode(&mut head), Err(BadFrame::TooLong(MAX_MESSAGE_BYTES + 1)));
    }
}
