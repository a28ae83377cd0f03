//! Where the next page begins.
//!
//! A cursor ends in a checksum over itself and its question, so one that is cut short or used for another question is
//! refused, and never gives a wrong page. It is no secret and grants nothing.

use axum::http::StatusCode;
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};
use tollgate_api::ApiError;
use tollgate_payment::PublicKey;

const CHECK_BYTES: usize = 6;

/// The cursors of one question.
pub(super) struct Cursors(Sha256);

impl Cursors {
    pub fn of(owner: PublicKey, question: impl BorshSerialize) -> Self {
        Self(Sha256::new_with_prefix(borsh::to_vec(&(owner, question)).expect("a vector takes any write")))
    }

    pub fn write(&self, epoch: u32, place: impl BorshSerialize) -> String {
        let mut bytes = borsh::to_vec(&(epoch, place)).expect("a vector takes any write");
        bytes.extend(self.check(&bytes));
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn read<T: BorshDeserialize>(&self, text: Option<&str>, epoch: u32) -> Result<Option<T>, ApiError> {
        let Some(text) = text else { return Ok(None) };
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        let sound = bytes.split_last_chunk().filter(|(body, check)| self.check(body) == **check);
        match sound.and_then(|(body, _)| borsh::from_slice::<(u32, T)>(body).ok()) {
            Some((made_in, place)) if made_in == epoch => Ok(Some(place)),
            Some(_) => Err(restored()),
            None => {
                let why =
                    "this is not a cursor of this request; send `next_cursor` with the same other parameters";
                Err(ApiError::bad_request(why).at_field("cursor"))
            }
        }
    }

    fn check(&self, body: &[u8]) -> [u8; CHECK_BYTES] {
        *self.0.clone().chain_update(body).finalize().first_chunk().expect("a hash is longer")
    }
}

pub(super) fn restored() -> ApiError {
    let why =
        "the index has gone back since the first page, as after a restore; start again without a cursor";
    ApiError::new(StatusCode::CONFLICT, "restored", why).at_field("cursor")
}
