//! Translation to and from the messages of `feed.proto`. Whatever arrives is checked here.

use prost::Message;
use tollgate_archive_rules::Accepted;
use tollgate_payment::{LedgerId, PaymentId, PublicKey};
use tollgate_proto::v1;
use tollgate_topology::IdRange;
use tonic::{Code, Status};

use crate::{FeedBatch, FeedCursor, FeedError, FeedPlace, FeedRequest, MAX_OWNERS, OwnerFilter};

/// No stream reaches this many records, and arithmetic on smaller counts cannot overflow.
const MAX_COUNT: u64 = 1 << 62;

type Result<T> = std::result::Result<T, FeedError>;

fn require(holds: bool, otherwise: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(FeedError::Invalid(otherwise.into())) }
}

fn array<const N: usize>(bytes: &[u8], what: &str) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| FeedError::Invalid(format!("{what} is {N} bytes")))
}

fn read_range(range: Option<v1::PrefixRange>) -> Result<IdRange> {
    let Some(v1::PrefixRange { first, last }) = range else { return Ok(IdRange::ALL) };
    require(first <= last, "a range must not be empty").map(|()| IdRange { first, last })
}

fn write_range(IdRange { first, last }: IdRange) -> Option<v1::PrefixRange> {
    Some(v1::PrefixRange { first, last })
}

fn read_place(place: v1::FeedPlace) -> Result<FeedPlace> {
    let v1::FeedPlace { epoch, range, position, serial, watermark, is_ended } = place;
    require(position.max(serial) < MAX_COUNT, "a place lies beyond any stream")?;
    Ok(FeedPlace { epoch, range: read_range(range)?, position, serial, watermark, is_ended })
}

fn write_place(
    &FeedPlace { epoch, range, position, serial, watermark, is_ended }: &FeedPlace,
) -> v1::FeedPlace {
    v1::FeedPlace { epoch, range: write_range(range), position, serial, watermark, is_ended }
}

impl FeedCursor {
    /// The form in which to store it: the message `FeedCursor`, of about 40 bytes for each shard.
    pub fn to_bytes(&self) -> Vec<u8> {
        v1::FeedCursor::from(self).encode_to_vec()
    }

    /// Refuses a cursor that has lost its end. That can be a valid message, whose reader would leave out shards.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let message =
            v1::FeedCursor::decode(bytes).map_err(|_| FeedError::Invalid("this is not a cursor".into()))?;
        let cursor = Self::try_from(message)?;
        require(!bytes.is_empty() && cursor.is_whole(), "the cursor has been cut short").map(|()| cursor)
    }
}

impl From<&FeedCursor> for v1::FeedCursor {
    fn from(cursor: &FeedCursor) -> Self {
        Self {
            ledger: cursor.ledger.map(|ledger| ledger.0.to_vec().into()).unwrap_or_default(),
            range: write_range(cursor.range),
            since: cursor.since,
            began: cursor.began,
            issued_in: cursor.issued_in,
            places: cursor.places().map(write_place).collect(),
        }
    }
}

impl TryFrom<v1::FeedCursor> for FeedCursor {
    type Error = FeedError;

    fn try_from(message: v1::FeedCursor) -> Result<Self> {
        let mut cursor = Self {
            began: message.began,
            issued_in: message.issued_in,
            ..Self::new(read_range(message.range)?, message.since)
        };
        if !message.places.is_empty() || !message.ledger.is_empty() {
            cursor.ledger = Some(LedgerId(array(&message.ledger, "a cursor's ledger ID")?));
        }
        let mut places = message.places.into_iter().map(read_place).collect::<Result<Vec<_>>>()?;
        places.sort_by_key(FeedPlace::shard);
        let are_apart = places.is_sorted_by(|a, b| a.range.last < b.range.first && a.epoch == b.epoch);
        require(are_apart, "a cursor's places must be of one epoch, and must not overlap")?;
        let are_wanted = places.iter().all(|place| place.range.overlaps(&cursor.range));
        require(are_wanted, "a cursor's places must overlap its range")?;
        Ok(cursor.part(places))
    }
}

impl From<&FeedRequest> for v1::FeedRequest {
    fn from(FeedRequest { cursor, owners, may_skip_archived }: &FeedRequest) -> Self {
        Self {
            cursor: Some(cursor.into()),
            owners: owners.keys.iter().map(|key| key.0.to_vec().into()).collect(),
            owner_range: write_range(owners.range),
            token_owners: false,
            may_skip_archived: *may_skip_archived,
            max_version: tollgate_payment::MAX_VERSION.into(),
        }
    }
}

impl TryFrom<v1::FeedRequest> for FeedRequest {
    type Error = FeedError;

    fn try_from(message: v1::FeedRequest) -> Result<Self> {
        require(
            message.owners.len() <= MAX_OWNERS,
            &format!("a request may list at most {MAX_OWNERS} owners"),
        )?;
        let keys = message.owners.iter().map(|key| array(key, "an owner's key").map(PublicKey));
        let owners =
            OwnerFilter { keys: keys.collect::<Result<_>>()?, range: read_range(message.owner_range)? };
        Ok(Self {
            cursor: message.cursor.unwrap_or_default().try_into()?,
            owners,
            may_skip_archived: message.may_skip_archived,
        })
    }
}

impl From<FeedBatch> for v1::FeedBatch {
    fn from(batch: FeedBatch) -> Self {
        let after = batch.places().iter().map(write_place).collect();
        match batch {
            FeedBatch::Epoch { ledger, issued_in, .. } => {
                Self { after, ledger: ledger.0.to_vec().into(), issued_in, ..Self::default() }
            }
            FeedBatch::Stream { before, payments, .. } => {
                let write = |Accepted { id, serial, timestamp, signed }| v1::FeedPayment {
                    id: id.0.to_vec().into(),
                    serial,
                    timestamp,
                    signed,
                };
                let payments = payments.into_iter().map(write).collect();
                Self { before: Some(write_place(&before)), payments, after, ..Self::default() }
            }
        }
    }
}

impl FeedBatch {
    /// `None` if the message is only a keepalive.
    pub fn from_message(message: v1::FeedBatch) -> Result<Option<Self>> {
        let after = message.after.into_iter().map(read_place).collect::<Result<Vec<_>>>()?;
        let read = |v1::FeedPayment { id, serial, timestamp, signed }| {
            Ok(Accepted { id: PaymentId(array(&id, "a payment's ID")?), serial, timestamp, signed })
        };
        let payments = message.payments.into_iter().map(read).collect::<Result<_>>()?;
        Ok(match message.before {
            Some(before) => Some(Self::Stream { before: read_place(before)?, payments, after }),
            None if after.is_empty() => None,
            None => Some(Self::Epoch {
                ledger: LedgerId(array(&message.ledger, "a ledger ID")?),
                places: after,
                issued_in: message.issued_in,
            }),
        })
    }
}

impl From<FeedError> for Status {
    fn from(error: FeedError) -> Self {
        match error {
            FeedError::Unavailable(why) => Self::unavailable(why),
            FeedError::Denied(why) => Self::permission_denied(why),
            FeedError::Invalid(why) => Self::invalid_argument(why),
            FeedError::RolledBack(why) => Self::failed_precondition(why),
        }
    }
}

impl From<Status> for FeedError {
    fn from(status: Status) -> Self {
        let why = status.message().to_owned();
        match status.code() {
            Code::Unauthenticated | Code::PermissionDenied => Self::Denied(why),
            Code::InvalidArgument => Self::Invalid(why),
            Code::FailedPrecondition => Self::RolledBack(why),
            _ => Self::Unavailable(why),
        }
    }
}
