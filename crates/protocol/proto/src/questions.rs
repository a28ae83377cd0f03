//! Packs client requests into batches, and unpacks them again.

use std::iter;

use bytes::Bytes;
use tollgate_payment::{Amount, ClientRequest, CoinId, Input, PaymentId};

use crate::{BadMessage, MAX_BATCH_REQUESTS, Tag, public_key, v1};

const PAYMENT_ID_BYTES: usize = size_of::<PaymentId>();
const COIN_BYTES: usize = 74;

/// A batch is closed once its payments pass this size, which leaves room for the largest payment.
const FULL_BATCH_BYTES: usize = 1 << 20;

impl v1::Questions {
    /// As many batches as the limits call for.
    pub fn pack(
        questions: impl IntoIterator<Item = (Tag, ClientRequest<Bytes>)>,
    ) -> impl Iterator<Item = Self> {
        let mut questions = questions.into_iter().peekable();
        iter::from_fn(move || questions.peek().is_some().then(|| Self::pack_one(&mut questions)))
    }

    fn pack_one(questions: impl Iterator<Item = (Tag, ClientRequest<Bytes>)>) -> Self {
        let mut batch = Self::default();
        let (mut payments, mut payment_ids, mut coins) = (Vec::new(), Vec::new(), Vec::new());
        for (tag, question) in questions.take(MAX_BATCH_REQUESTS) {
            match question {
                ClientRequest::Submit(payment) => {
                    batch.submit_tags.push(tag);
                    batch.payment_lengths.push(payment.len() as u32);
                    payments.extend_from_slice(&payment);
                }
                ClientRequest::Status(id) => {
                    batch.status_tags.push(tag);
                    payment_ids.extend_from_slice(&id.0);
                }
                ClientRequest::Coin(coin) => {
                    batch.coin_tags.push(tag);
                    coins.extend(coin_bytes(&coin));
                }
            }
            if payments.len() >= FULL_BATCH_BYTES {
                break;
            }
        }
        Self { payments: payments.into(), payment_ids: payment_ids.into(), coins: coins.into(), ..batch }
    }

    /// The payments are slices of the batch, not copies.
    pub fn unpack(mut self) -> Result<Vec<(Tag, ClientRequest<Bytes>)>, BadMessage> {
        let mut questions = Vec::with_capacity(self.checked_count()?);
        for (tag, length) in self.submit_tags.into_iter().zip(self.payment_lengths) {
            questions.push((tag, ClientRequest::Submit(self.payments.split_to(length as usize))));
        }
        for (tag, id) in self.status_tags.into_iter().zip(self.payment_ids.chunks(PAYMENT_ID_BYTES)) {
            questions.push((tag, ClientRequest::Status(payment_id(id)?)));
        }
        for (tag, bytes) in self.coin_tags.into_iter().zip(self.coins.chunks(COIN_BYTES)) {
            questions.push((tag, ClientRequest::Coin(coin(bytes)?)));
        }
        Ok(questions)
    }

    fn checked_count(&self) -> Result<usize, BadMessage> {
        let count = self.submit_tags.len() + self.status_tags.len() + self.coin_tags.len();
        let payment_bytes: u64 = self.payment_lengths.iter().copied().map(u64::from).sum();
        let fault = if count > MAX_BATCH_REQUESTS {
            "the batch holds more than max_batch_questions"
        } else if self.payment_lengths.len() != self.submit_tags.len() {
            "payment_lengths must hold one length for each of submit_tags"
        } else if payment_bytes != self.payments.len() as u64 {
            "payment_lengths must add up to the length of payments"
        } else if self.payment_ids.len() != self.status_tags.len() * PAYMENT_ID_BYTES {
            "payment_ids must hold 32 bytes for each of status_tags"
        } else if self.coins.len() != self.coin_tags.len() * COIN_BYTES {
            "coins must hold 74 bytes for each of coin_tags"
        } else {
            return Ok(count);
        };
        Err(BadMessage(fault))
    }
}

pub fn payment_id(bytes: &[u8]) -> Result<PaymentId, BadMessage> {
    bytes.try_into().map(PaymentId).map_err(|_| BadMessage("a payment ID is 32 bytes"))
}

/// A coin with its owner and amount, laid out as an input of a payment.
pub fn coin_bytes(Input { coin, owner, amount }: &Input) -> Vec<u8> {
    [&coin.payment.0[..], &coin.index.to_be_bytes(), &owner.0, &amount.get().to_be_bytes()].concat()
}

/// `None` unless the bytes are an ID alone, with no owner or amount.
pub fn coin_id(bytes: &[u8]) -> Option<CoinId> {
    let (parent, index) = bytes.split_first_chunk()?;
    Some(PaymentId(*parent).coin(u16::from_be_bytes(index.try_into().ok()?)))
}

pub fn coin(bytes: &[u8]) -> Result<Input, BadMessage> {
    let (rest, amount) = (bytes.split_last_chunk().filter(|_| bytes.len() == COIN_BYTES))
        .ok_or(BadMessage("a coin is 74 bytes: its ID, its owner and its amount"))?;
    Ok(Input {
        coin: coin_id(&rest[..34]).expect("that is the size of an ID"),
        owner: public_key(&rest[34..])?,
        amount: Amount::new(u64::from_be_bytes(*amount)).ok_or(BadMessage("an amount is never zero"))?,
    })
}
