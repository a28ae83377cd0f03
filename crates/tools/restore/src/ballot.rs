//! What salvage stores for the [election](tollgate_multiraft::Election) that a plan holds when the witnesses are lost.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive::{Error, LogEnd, Tail, Tails};
use tollgate_multiraft::{Candidate, Election, Vote};

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Ballot {
    /// A disk that has nothing beyond its log votes by that log's end. Earlier releases know only this kind.
    Both(LogEnd),
    Candidate(LogEnd),
    Vote(Vote),
}

impl Ballot {
    pub fn of(end: LogEnd, vote: Vote) -> Vec<Self> {
        match vote == vote_of(&end) {
            true => vec![Self::Both(end)],
            false => vec![Self::Candidate(end), Self::Vote(vote)],
        }
    }

    pub fn end(&self) -> Option<&LogEnd> {
        match self {
            Self::Both(end) | Self::Candidate(end) => Some(end),
            Self::Vote(_) => None,
        }
    }

    pub async fn write(&self, tails: &Tails) -> Result<(), Error> {
        match self {
            Self::Both(end) => tails.write_log_end(end).await,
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
                    votes.push(vote_of(&end));
                    ends.push(end);
                }
                Self::Candidate(end) => ends.push(end),
                Self::Vote(vote) => votes.push(vote),
            }
        }
        let candidate = |LogEnd { range, last, hash, memberships, tails, .. }| Candidate {
            first: range.first,
            last,
            hash,
            memberships,
            content: tails,
        };
        Election::among(ends.into_iter().map(candidate).collect(), &votes)
    }
}

fn vote_of(end: &LogEnd) -> Vote {
    Vote::of_log(end.replica, end.range, end.last)
}
