//! Where the next page begins, and about which moment it is.
//!
//! A cursor carries the first page's moment, with the owner's totals at it. So any process and any database gives the same
//! pages, or none: one that is behind waits, and one whose past has changed refuses.
//!
//! A cursor ends in a checksum over itself and its question, so one that is cut short or used for another question is
//! refused, and never gives a wrong page. It is no secret and grants nothing.

use axum::http::StatusCode;
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};
use tollgate_api::ApiError;
use tollgate_index_store::{Account, Snapshot, Totals};

use super::database_failed;
use super::waiting::WaitFor;
use crate::present::Moment;

const CHECK_BYTES: usize = 6;

/// The pages of one question, each of which begins at a place `T`.
pub(super) struct Pages<T> {
    question: Sha256,
    /// The request's own.
    cursor: Option<Cursor<T>>,
}

#[derive(Clone, Copy)]
struct Cursor<T> {
    epoch: u32,
    place: T,
    /// The answer's time, and the owner's totals then. A cursor of version 1.0.0 ends before it.
    basis: Option<(u64, Totals)>,
}

impl<T: BorshSerialize + BorshDeserialize + Copy> Pages<T> {
    pub fn of(
        Account { owner, asset }: Account,
        question: impl BorshSerialize,
        cursor: Option<&str>,
    ) -> Result<Self, ApiError> {
        let question =
            Sha256::new_with_prefix(borsh::to_vec(&(owner, question)).expect("a vector takes any write"));
        let first = Self { question: question.chain_update(asset.to_string()), cursor: None };
        let why = "this is not a cursor of this request; send `next_cursor` with the same other parameters";
        let read = |text| first.read(text).ok_or_else(|| ApiError::bad_request(why).at_field("cursor"));
        Ok(Self { cursor: cursor.map(read).transpose()?, ..first })
    }

    /// `None` on the first page.
    pub fn place(&self) -> Option<T> {
        self.cursor.map(|it| it.place)
    }

    /// What the index must have reached.
    pub fn needed(&self) -> Moment {
        self.cursor.map_or((0, 0), |it| (it.epoch, it.basis.map_or(0, |(time_us, _)| time_us)))
    }

    /// What the request waits for. If the first page's time is unknown, only the present is sure to cover it.
    pub fn wait_for(&self, asked: Option<WaitFor>) -> Option<WaitFor> {
        if self.cursor.is_some_and(|it| it.basis.is_none()) { Some(WaitFor::Now) } else { asked }
    }

    /// The time of the first page. The snapshot must have reached [it](Self::needed).
    pub async fn time_in(&self, snapshot: &mut Snapshot<'_>) -> Result<u64, ApiError> {
        if self.cursor.is_some_and(|it| it.epoch != snapshot.state.epoch) {
            return Err(restored());
        }
        let Some((time_us, totals)) = self.cursor.and_then(|it| it.basis) else {
            return Ok(snapshot.complete_until_us);
        };
        (snapshot.totals(time_us).await.map_err(database_failed)? == totals)
            .then_some(time_us)
            .ok_or_else(restored)
    }

    /// The cursor of the next page, if there is one, of an answer about this time.
    pub async fn next(
        &self,
        snapshot: &mut Snapshot<'_>,
        time_us: u64,
        place: Option<T>,
    ) -> Result<Option<String>, ApiError> {
        let Some(place) = place else { return Ok(None) };
        let totals = snapshot.totals(time_us).await.map_err(database_failed)?;
        let mut bytes =
            borsh::to_vec(&(snapshot.state.epoch, place, time_us, totals)).expect("a vector takes any write");
        bytes.extend(self.check(&bytes));
        Ok(Some(BASE64_URL_SAFE_NO_PAD.encode(bytes)))
    }

    fn read(&self, text: &str) -> Option<Cursor<T>> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (mut body, _) = bytes.split_last_chunk().filter(|(body, check)| self.check(body) == **check)?;
        let (epoch, place) = BorshDeserialize::deserialize(&mut body).ok()?;
        let basis = if body.is_empty() { None } else { Some(borsh::from_slice(body).ok()?) };
        Some(Cursor { epoch, place, basis })
    }

    fn check(&self, body: &[u8]) -> [u8; CHECK_BYTES] {
        *self.question.clone().chain_update(body).finalize().first_chunk().expect("a hash is longer")
    }
}

pub(super) fn restored() -> ApiError {
    let why =
        "the index has gone back since the first page, as after a restore; start again without a cursor";
    ApiError::new(StatusCode::CONFLICT, "restored", why).at_field("cursor")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_of_the_release_keeps_its_place_and_waits_for_the_present() {
        let owner: tollgate_payment::PublicKey =
            "ea4a6c63e29c520abef5507b132ec5f9954776aebebe7b92421eea691446d22c".parse().unwrap();
        let question = ("payments", None::<Vec<u8>>, None::<u64>, u64::MAX, true);
        let pages =
            Pages::<(u64, u32)>::of(owner.into(), question, Some("AAAAALP0wAyfZAYAJJPzCPQh3tviLA")).unwrap();
        assert_eq!(pages.place(), Some((0x6_649f_0cc0_f4b3, 0x08f3_9324)));
        assert!(matches!(pages.wait_for(None), Some(WaitFor::Now)));
    }
}
