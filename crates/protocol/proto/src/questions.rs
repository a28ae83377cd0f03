//! Packs client requests into batches, and unpacks them again.

use std::iter;

use bytes::Bytes;
use tollgate_payment::{Amount, Asset, ClientRequest, CoinId, Input, PaymentId};

use crate::{BAD_ASSET, BadMessage, MAX_BATCH_REQUESTS, Tag, public_key, v1};

const PAYMENT_ID_BYTES: usize = size_of::<PaymentId>();
const COIN_BYTES: usize = 74;
const ASSET_BYTES: usize = size_of::<Asset>();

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
        let mut assets = Vec::new();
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
                    coins.extend(coin_bytes(&coin.of(Asset::FOUNDING)));
                    assets.extend(coin.asset.to_bytes());
                }
            }
            if payments.len() >= FULL_BATCH_BYTES {
                break;
            }
        }
        if assets.iter().any(|&byte| byte != 0) {
            batch.coin_assets = assets.into();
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
        let mut assets = self.coin_assets.chunks(ASSET_BYTES);
        for (tag, bytes) in self.coin_tags.into_iter().zip(self.coins.chunks(COIN_BYTES)) {
            questions
                .push((tag, ClientRequest::Coin(coin(bytes)?.of(asset(assets.next().unwrap_or_default())?))));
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
        } else if ![0, self.coin_tags.len() * ASSET_BYTES].contains(&self.coin_assets.len()) {
            "coin_assets must be empty, or hold 8 bytes for each of coin_tags"
        } else {
            return Ok(count);
        };
        Err(BadMessage(fault))
    }
}

pub fn payment_id(bytes: &[u8]) -> Result<PaymentId, BadMessage> {
    bytes.try_into().map(PaymentId).map_err(|_| BadMessage("a payment ID is 32 bytes"))
}

/// A coin with its owner and amount, laid out as an input of a payment. Its asset follows, unless that is the founding one.
pub fn coin_bytes(Input { coin, owner, amount, asset }: &Input) -> Vec<u8> {
    let asset = if asset.is_founding() { &[][..] } else { &asset.to_bytes() };
    [&coin.payment.0[..], &coin.index.to_be_bytes(), &owner.0, &amount.get().to_be_bytes(), asset].concat()
}

fn asset(bytes: &[u8]) -> Result<Asset, BadMessage> {
    let asset = if bytes.is_empty() {
        Some(Asset::FOUNDING)
    } else {
        bytes.try_into().ok().and_then(Asset::from_bytes)
    };
    asset.ok_or(BAD_ASSET)
}

/// `None` unless the bytes are an ID alone, with no owner or amount.
pub fn coin_id(bytes: &[u8]) -> Option<CoinId> {
    let (parent, index) = bytes.split_first_chunk()?;
    Some(PaymentId(*parent).coin(u16::from_be_bytes(index.try_into().ok()?)))
}

pub fn coin(bytes: &[u8]) -> Result<Input, BadMessage> {
    let (stated, code) = (bytes
        .split_at_checked(COIN_BYTES)
        .filter(|it| [0, ASSET_BYTES].contains(&it.1.len())))
    .ok_or(BadMessage("a coin is 74 bytes: its ID, its owner and its amount. Its asset's 8 may follow"))?;
    let (rest, amount) = stated.split_last_chunk().expect("it is longer");
    Ok(Input {
        coin: coin_id(&rest[..34]).expect("that is the size of an ID"),
        owner: public_key(&rest[34..])?,
        amount: Amount::new(u64::from_be_bytes(*amount)).ok_or(BadMessage("an amount is never zero"))?,
        asset: asset(code)?,
    })
}
