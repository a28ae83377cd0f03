//! What the last frame of every packet says of its sender.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::NodeId;

use crate::condition::Condition;

#[derive(Debug, Default)]
pub struct Trailer {
    pub condition: Condition,
    /// The sender's reading of the common clock.
    pub clock_us: u64,
    /// Since format 27. It takes no bytes when it is absent.
    pub team: Option<TeamWord>,
}

/// A member knows who leads its team a second or more before the directory's view shows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TeamWord {
    /// `None` unless most of the sender's replicas follow one leader.
    pub hub: Option<NodeId>,
    pub is_busy: bool,
}

impl Trailer {
    pub fn append(&self, bytes: &mut Vec<u8>) {
        let written = (self.condition, self.clock_us).serialize(bytes);
        written
            .and_then(|()| self.team.map_or(Ok(()), |it| it.serialize(bytes)))
            .expect("a vector takes any bytes");
    }

    pub fn parse(mut bytes: &[u8]) -> Option<Self> {
        let (condition, clock_us) = BorshDeserialize::deserialize(&mut bytes).ok()?;
        Some(Self { condition, clock_us, team: borsh::from_slice(bytes).ok() })
    }
}

#[test]
fn a_trailer_of_format_26_has_no_word_of_the_team() {
    let word = TeamWord { hub: Some(NodeId(7)), is_busy: true };
    for (team, length) in [(None, 21), (Some(word), 27)] {
        let mut bytes = Vec::new();
        Trailer { clock_us: 9, team, ..Trailer::default() }.append(&mut bytes);
        let read = Trailer::parse(&bytes).unwrap();
        assert_eq!((bytes.len(), read.clock_us, read.team), (length, 9, team));
    }
}
