//! What salvage stores for the [election](tollgate_multiraft::Election) that a plan holds when the witnesses are lost.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive::{Error, LogEnd, Tail, Tails};
use tollgate_multiraft::{Candidate, Election, Vote};
use tollgate_topology::{IdRange, Position, ReplicaId};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Ballot {
    /// A candidate whose replica votes by its end. Only earlier releases wrote this.
    Both(LogEnd),
    Candidate(LogEnd),
    /// As for [`Vote::of_replica`]. Only earlier releases wrote this.
    OfReplica(ReplicaId, IdRange, BTreeMap<u32, Position>),
    OfDisk(Vote),
}

impl Ballot {
    pub fn end(&self) -> Option<&LogEnd> {
        match self {
            Self::Both(end) | Self::Candidate(end) => Some(end),
            Self::OfReplica(..) | Self::OfDisk(_) => None,
        }
    }

    pub async fn write(&self, tails: &Tails) -> Result<(), Error> {
        match self {
            // A loan may be long, so each tail stands as a candidate of its own, and they win together.
            Self::Candidate(end) if end.tails.len() > 1 => {
                let LogEnd { replica, range, last, hash, .. } = *end;
                for tail in &end.tails {
                    let (memberships, part) = (end.memberships.clone(), vec![tail.clone()]);
                    let part = LogEnd { replica, range, last, hash, memberships, tails: part };
                    tails.write_ballot(&Self::Candidate(part)).await?;
                }
                Ok(())
            }
            _ => tails.write_ballot(self).await,
        }
    }

    pub fn count(ballots: Vec<Self>) -> Election<Vec<Tail>> {
        let (mut ends, mut votes) = (Vec::new(), Vec::new());
        for ballot in ballots {
            match ballot {
                Self::Both(end) => {
                    votes.push(Vote::of_replica(
                        end.replica,
                        end.range,
                        [(end.range.first, end.last)].into(),
                    ));
                    ends.push(end);
                }
                Self::Candidate(end) => ends.push(end),
                Self::OfReplica(replica, range, ends) => votes.push(Vote::of_replica(replica, range, ends)),
                Self::OfDisk(vote) => votes.push(vote),
            }
        }
        let candidate = |LogEnd { range, last, hash, memberships, tails, .. }| Candidate {
            range,
            last,
            hash,
            memberships,
            content: tails,
        };
        Election::among(ends.into_iter().map(candidate).collect(), &votes)
    }
}
