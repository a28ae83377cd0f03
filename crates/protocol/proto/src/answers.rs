//! The wire form of responses. A batch lists each distinct response once, with the tags of the requests that
//! get it.

use tollgate_payment::{
    Amount, ClientResponse, CoinStatus, Output, PaymentLookup, PaymentRecord, PaymentStatus, RejectReason,
    Rejection, Retry, RetryReason, Verdict,
};

use crate::v1::{self, Empty, answer_group, coin_status, payment_lookup, payment_status, verdict};
use crate::{BadMessage, Tag, public_key};

/// How many of the latest groups a response may join. Searching all of them would take quadratic time for a
/// varied batch.
const OPEN_GROUPS: usize = 16;

const UNKNOWN: BadMessage = BadMessage("an answer is of a kind that this client does not know");

impl v1::Answers {
    pub fn pack(answers: impl IntoIterator<Item = (Tag, ClientResponse)>) -> Self {
        let mut groups: Vec<(ClientResponse, Vec<Tag>)> = Vec::new();
        let answers = answers.into_iter();
        // Most batches have one group.
        let mut room = answers.size_hint().0;
        for (tag, answer) in answers {
            match groups.iter_mut().rev().take(OPEN_GROUPS).find(|(shared, _)| *shared == answer) {
                Some((_, tags)) => tags.push(tag),
                None => {
                    let mut tags = Vec::with_capacity(std::mem::take(&mut room));
                    tags.push(tag);
                    groups.push((answer, tags));
                }
            }
        }
        let group =
            |(answer, tags): (ClientResponse, _)| v1::AnswerGroup { tags, answer: Some(answer.into()) };
        Self { groups: groups.into_iter().map(group).collect(), ..Self::default() }
    }

    pub fn unpack(self) -> Result<Vec<(Tag, ClientResponse)>, BadMessage> {
        let mut answers = Vec::with_capacity(self.groups.iter().map(|group| group.tags.len()).sum());
        for group in self.groups {
            let answer = match group.answer.ok_or(UNKNOWN)? {
                answer_group::Answer::Verdict(verdict) => ClientResponse::Submit(verdict.try_into()?),
                answer_group::Answer::Status(status) => ClientResponse::Status(status.try_into()?),
                answer_group::Answer::Coin(coin) => ClientResponse::Coin(coin.try_into()?),
            };
            answers.extend(group.tags.into_iter().map(|tag| (tag, answer)));
        }
        Ok(answers)
    }
}

impl From<ClientResponse> for answer_group::Answer {
    fn from(answer: ClientResponse) -> Self {
        match answer {
            ClientResponse::Submit(verdict) => Self::Verdict(verdict.into()),
            ClientResponse::Status(status) => Self::Status(status.into()),
            ClientResponse::Coin(coin) => Self::Coin(coin.into()),
        }
    }
}

impl From<Verdict> for v1::Verdict {
    fn from(verdict: Verdict) -> Self {
        let is = match verdict {
            Verdict::Accepted => verdict::Is::Accepted(Empty {}),
            Verdict::Rejected(Rejection { reason, input }) => verdict::Is::Rejected(v1::Rejection {
                code: reason.code().into(),
                input: input.map(u32::from),
            }),
            Verdict::Retry(retry) => verdict::Is::Retry(retry.into()),
        };
        Self { is: Some(is) }
    }
}

impl TryFrom<v1::Verdict> for Verdict {
    type Error = BadMessage;

    fn try_from(verdict: v1::Verdict) -> Result<Self, BadMessage> {
        Ok(match verdict.is.ok_or(UNKNOWN)? {
            verdict::Is::Accepted(_) => Self::Accepted,
            verdict::Is::Rejected(v1::Rejection { code, input }) => Self::Rejected(Rejection {
                reason: *RejectReason::ALL.iter().find(|reason| reason.code() == code).ok_or(UNKNOWN)?,
                input: input.map(u16::try_from).transpose().map_err(|_| UNKNOWN)?,
            }),
            verdict::Is::Retry(retry) => Self::Retry(retry.try_into()?),
        })
    }
}

impl From<PaymentStatus> for v1::PaymentStatus {
    fn from(status: PaymentStatus) -> Self {
        let is = match status {
            PaymentStatus::Accepted => payment_status::Is::Accepted(Empty {}),
            PaymentStatus::NotFound => payment_status::Is::NotFound(Empty {}),
            PaymentStatus::Expired => payment_status::Is::Expired(Empty {}),
            PaymentStatus::MaybeLost { for_good } => {
                payment_status::Is::MaybeLost(v1::MaybeLost { for_good })
            }
            PaymentStatus::Unavailable(retry) => payment_status::Is::Unavailable(retry.into()),
        };
        Self { is: Some(is) }
    }
}

impl TryFrom<v1::PaymentStatus> for PaymentStatus {
    type Error = BadMessage;

    fn try_from(status: v1::PaymentStatus) -> Result<Self, BadMessage> {
        Ok(match status.is.ok_or(UNKNOWN)? {
            payment_status::Is::Accepted(_) => Self::Accepted,
            payment_status::Is::NotFound(_) => Self::NotFound,
            payment_status::Is::Expired(_) => Self::Expired,
            payment_status::Is::MaybeLost(v1::MaybeLost { for_good }) => Self::MaybeLost { for_good },
            payment_status::Is::Unavailable(retry) => Self::Unavailable(retry.try_into()?),
        })
    }
}

impl From<PaymentLookup> for v1::PaymentLookup {
    fn from(lookup: PaymentLookup) -> Self {
        let is = match lookup {
            PaymentLookup::Accepted(PaymentRecord { signed, timestamp_us }) => {
                payment_lookup::Is::Accepted(v1::PaymentRecord { payment: signed, timestamp_us })
            }
            PaymentLookup::NotFound => payment_lookup::Is::NotFound(Empty {}),
            PaymentLookup::Expired => payment_lookup::Is::Expired(Empty {}),
            PaymentLookup::MaybeLost { for_good } => {
                payment_lookup::Is::MaybeLost(v1::MaybeLost { for_good })
            }
            PaymentLookup::Unavailable(retry) => payment_lookup::Is::Unavailable(retry.into()),
        };
        Self { is: Some(is) }
    }
}

impl TryFrom<v1::PaymentLookup> for PaymentLookup {
    type Error = BadMessage;

    fn try_from(lookup: v1::PaymentLookup) -> Result<Self, BadMessage> {
        Ok(match lookup.is.ok_or(UNKNOWN)? {
            payment_lookup::Is::Accepted(v1::PaymentRecord { payment, timestamp_us }) => {
                Self::Accepted(PaymentRecord { signed: payment, timestamp_us })
            }
            payment_lookup::Is::NotFound(_) => Self::NotFound,
            payment_lookup::Is::Expired(_) => Self::Expired,
            payment_lookup::Is::MaybeLost(v1::MaybeLost { for_good }) => Self::MaybeLost { for_good },
            payment_lookup::Is::Unavailable(retry) => Self::Unavailable(retry.try_into()?),
        })
    }
}

impl From<CoinStatus> for v1::CoinStatus {
    fn from(coin: CoinStatus) -> Self {
        let is = match coin {
            CoinStatus::Unspent(Output { owner, amount, asset }) => coin_status::Is::Unspent(v1::Output {
                owner: owner.0.to_vec().into(),
                amount: amount.get(),
                asset: asset.to_string(),
            }),
            CoinStatus::SpentOrMissing => coin_status::Is::SpentOrMissing(Empty {}),
            CoinStatus::NotFound => coin_status::Is::NotFound(Empty {}),
            CoinStatus::MaybeLost { for_good } => coin_status::Is::MaybeLost(v1::MaybeLost { for_good }),
            CoinStatus::Unavailable(retry) => coin_status::Is::Unavailable(retry.into()),
        };
        Self { is: Some(is) }
    }
}

impl TryFrom<v1::CoinStatus> for CoinStatus {
    type Error = BadMessage;

    fn try_from(coin: v1::CoinStatus) -> Result<Self, BadMessage> {
        Ok(match coin.is.ok_or(UNKNOWN)? {
            coin_status::Is::Unspent(output) => Self::Unspent(Output {
                owner: public_key(&output.owner)?,
                amount: Amount::new(output.amount).ok_or(BadMessage("an amount is never zero"))?,
                asset: crate::asset(&output.asset)?,
            }),
            coin_status::Is::SpentOrMissing(_) => Self::SpentOrMissing,
            coin_status::Is::NotFound(_) => Self::NotFound,
            coin_status::Is::MaybeLost(v1::MaybeLost { for_good }) => Self::MaybeLost { for_good },
            coin_status::Is::Unavailable(retry) => Self::Unavailable(retry.try_into()?),
        })
    }
}

impl From<Retry> for v1::Retry {
    fn from(Retry { reason, after_ms, elsewhere }: Retry) -> Self {
        Self { code: reason.code().into(), after_ms, elsewhere }
    }
}

impl TryFrom<v1::Retry> for Retry {
    type Error = BadMessage;

    fn try_from(v1::Retry { code, after_ms, elsewhere }: v1::Retry) -> Result<Self, BadMessage> {
        let reason = *RetryReason::ALL.iter().find(|reason| reason.code() == code).ok_or(UNKNOWN)?;
        Ok(Self { reason, after_ms, elsewhere })
    }
}
