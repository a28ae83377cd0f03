//! The columns of the three kinds of Parquet file: stream segments, sealed IDs and coins.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parquet::{
    data_type::{BoolType, ByteArrayType, Int32Type, Int64Type},
    errors::{ParquetError, Result},
    schema::{parser::parse_message_type, types::SchemaDescriptor},
};
use tollgate_archive_rules::{Accepted, AcceptedId, Coverage, SegmentHeader, names};
use tollgate_payment::{Amount, Asset, PaymentId, PublicKey};

use crate::exports::{CoinFileName, CoinRow};
use crate::frame;
use crate::reach::Reach;
use crate::table::{GroupReader, GroupWriter, Key, Row};

/// A row group is what one look-up reads. Smaller ones would enlarge the index and slow a scan.
pub(crate) const PAYMENT_GROUP_BYTES: usize = 64 << 10;
const ID_GROUP_ROWS: usize = 2048;
/// A merge holds two groups of each run.
const COIN_GROUP_ROWS: usize = 2048;

static PAYMENTS: LazyLock<SchemaDescriptor> = LazyLock::new(|| {
    schema(
        "message payments {
            required fixed_len_byte_array(32) id;
            required int64 serial (INTEGER(64, false));
            required int64 timestamp (TIMESTAMP(MICROS, true));
            required binary signed;
        }",
    )
});

static IDS: LazyLock<SchemaDescriptor> = LazyLock::new(|| {
    schema(
        "message ids {
            required fixed_len_byte_array(32) id;
            required int64 serial (INTEGER(64, false));
            required int32 outputs (INTEGER(16, false));
        }",
    )
});

static COINS: LazyLock<SchemaDescriptor> = LazyLock::new(|| {
    schema(
        "message coins {
            required fixed_len_byte_array(32) payment;
            required int32 output (INTEGER(16, false));
            required fixed_len_byte_array(32) owner;
            required int64 amount (INTEGER(64, false));
            required boolean spent;
            required binary asset (STRING);
        }",
    )
});

fn schema(text: &str) -> SchemaDescriptor {
    SchemaDescriptor::new(Arc::new(parse_message_type(text).expect("the schema is a constant")))
}

pub(crate) fn serial_key(serial: u64) -> Key {
    let mut key = Key::default();
    key[..8].copy_from_slice(&serial.to_be_bytes());
    key
}

impl Row for Accepted {
    type Header = SegmentHeader;
    const VERSION: u32 = frame::COMPRESSED_VERSION;

    fn schema() -> &'static SchemaDescriptor {
        &PAYMENTS
    }

    fn name(header: &SegmentHeader) -> String {
        names::segment(&header.start)
    }

    fn key(&self) -> Key {
        serial_key(self.serial)
    }

    fn group_length(rows: &[Self]) -> usize {
        let mut bytes = 0;
        let fills = |row: &Self| {
            bytes += row.signed.len();
            bytes >= PAYMENT_GROUP_BYTES
        };
        rows.iter().position(fills).map_or(rows.len(), |last| last + 1)
    }

    fn bytes(&self) -> usize {
        32 + 8 + 8 + 4 + self.signed.len()
    }

    fn write(rows: &[Self], group: &mut GroupWriter) -> Result<()> {
        group.keys(rows.iter().map(|row| row.id.0))?;
        group.column::<Int64Type>(rows.iter().map(|row| row.serial as i64))?;
        group.column::<Int64Type>(rows.iter().map(|row| row.timestamp as i64))?;
        group.column::<ByteArrayType>(rows.iter().map(|row| row.signed.clone().into()))
    }

    fn read(group: &mut GroupReader) -> Result<Vec<Self>> {
        let (ids, serials) = (group.keys()?, group.column::<Int64Type>()?);
        let (timestamps, signed) = (group.column::<Int64Type>()?, group.column::<ByteArrayType>()?);
        let row = |n: usize| Self {
            id: PaymentId(ids[n]),
            serial: serials[n] as u64,
            timestamp: timestamps[n] as u64,
            signed: Bytes::copy_from_slice(signed[n].data()),
        };
        Ok((0..ids.len()).map(row).collect())
    }

    fn reach(rows: &[Self]) -> Option<Reach> {
        Reach::of(rows)
    }

    fn find(group: &mut GroupReader, key: &Key) -> Result<Option<Self>> {
        let (ids, serials) = (group.keys()?, group.column::<Int64Type>()?);
        let Some(n) = serials.iter().position(|&serial| serial_key(serial as u64) == *key) else {
            return Ok(None);
        };
        let (timestamp, signed) = (group.column::<Int64Type>()?[n] as u64, group.bytes_at(n)?);
        Ok(Some(Self { id: PaymentId(ids[n]), serial: serials[n] as u64, timestamp, signed }))
    }
}

impl Row for AcceptedId {
    type Header = Coverage;

    fn schema() -> &'static SchemaDescriptor {
        &IDS
    }

    fn name(coverage: &Coverage) -> String {
        names::sealed(coverage)
    }

    fn key(&self) -> Key {
        self.id.0
    }

    fn group_length(rows: &[Self]) -> usize {
        rows.len().min(ID_GROUP_ROWS)
    }

    fn bytes(&self) -> usize {
        32 + 8 + 4
    }

    fn write(rows: &[Self], group: &mut GroupWriter) -> Result<()> {
        group.keys(rows.iter().map(|row| row.id.0))?;
        group.column::<Int64Type>(rows.iter().map(|row| row.serial as i64))?;
        group.column::<Int32Type>(rows.iter().map(|row| row.outputs.into()))
    }

    fn read(group: &mut GroupReader) -> Result<Vec<Self>> {
        let (ids, serials, outputs) =
            (group.keys()?, group.column::<Int64Type>()?, group.column::<Int32Type>()?);
        let row =
            |n: usize| Self { id: PaymentId(ids[n]), serial: serials[n] as u64, outputs: outputs[n] as u16 };
        Ok((0..ids.len()).map(row).collect())
    }
}

impl Row for CoinRow {
    type Header = CoinFileName;
    const FIRST_READ_BYTES: u64 = 24 << 10;

    fn schema() -> &'static SchemaDescriptor {
        &COINS
    }

    fn name(name: &CoinFileName) -> String {
        name.to_string()
    }

    fn key(&self) -> Key {
        self.payment.0
    }

    fn group_length(rows: &[Self]) -> usize {
        rows.len().min(COIN_GROUP_ROWS)
    }

    fn bytes(&self) -> usize {
        32 + 4 + 32 + 8 + 1 + 4 + self.asset.code().len()
    }

    fn write(rows: &[Self], group: &mut GroupWriter) -> Result<()> {
        group.keys(rows.iter().map(|row| row.payment.0))?;
        group.column::<Int32Type>(rows.iter().map(|row| row.output.into()))?;
        group.keys(rows.iter().map(|row| row.owner.0))?;
        group.column::<Int64Type>(rows.iter().map(|row| row.amount.get() as i64))?;
        group.column::<BoolType>(rows.iter().map(|row| row.spent))?;
        group.strings(rows.iter().map(|row| row.asset.code()))
    }

    fn read(group: &mut GroupReader) -> Result<Vec<Self>> {
        let (payments, outputs, owners) = (group.keys()?, group.column::<Int32Type>()?, group.keys()?);
        let (amounts, spent) = (group.column::<Int64Type>()?, group.column::<BoolType>()?);
        // Files of deabbc1e and before lack this column.
        let asset = |code: &[u8]| str::from_utf8(code).ok()?.parse().ok();
        let assets =
            if group.has_more() { group.strings(asset)? } else { vec![Asset::FOUNDING; payments.len()] };
        if amounts.contains(&0) {
            return Err(ParquetError::General("an amount is zero".into()));
        }
        let row = |n: usize| Self {
            payment: PaymentId(payments[n]),
            output: outputs[n] as u16,
            spent: spent[n],
            owner: PublicKey(owners[n]),
            amount: Amount::new(amounts[n] as u64).expect("none is zero"),
            asset: assets[n],
        };
        Ok((0..payments.len()).map(row).collect())
    }
}
