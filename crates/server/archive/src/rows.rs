//! The columns of the two kinds of Parquet file: stream segments and sealed IDs.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parquet::{
    data_type::{ByteArrayType, Int32Type, Int64Type},
    errors::Result,
    schema::{parser::parse_message_type, types::SchemaDescriptor},
};
use tollgate_archive_rules::{Accepted, AcceptedId, Coverage, SegmentHeader, names};

use crate::table::{GroupReader, GroupWriter, Key, Row};

/// A row group is what one look-up reads. Smaller ones would enlarge the index and slow a scan.
const PAYMENT_GROUP_BYTES: usize = 256 << 10;
const ID_GROUP_ROWS: usize = 2048;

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
        group.ids(rows.iter().map(|row| row.id))?;
        group.column::<Int64Type>(rows.iter().map(|row| row.serial as i64))?;
        group.column::<Int64Type>(rows.iter().map(|row| row.timestamp as i64))?;
        group.column::<ByteArrayType>(rows.iter().map(|row| row.signed.clone().into()))
    }

    fn read(group: &mut GroupReader) -> Result<Vec<Self>> {
        let (ids, serials) = (group.ids()?, group.column::<Int64Type>()?);
        let (timestamps, signed) = (group.column::<Int64Type>()?, group.column::<ByteArrayType>()?);
        let row = |n: usize| Self {
            id: ids[n],
            serial: serials[n] as u64,
            timestamp: timestamps[n] as u64,
            signed: Bytes::copy_from_slice(signed[n].data()),
        };
        Ok((0..ids.len()).map(row).collect())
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
        group.ids(rows.iter().map(|row| row.id))?;
        group.column::<Int64Type>(rows.iter().map(|row| row.serial as i64))?;
        group.column::<Int32Type>(rows.iter().map(|row| row.outputs.into()))
    }

    fn read(group: &mut GroupReader) -> Result<Vec<Self>> {
        let (ids, serials, outputs) =
            (group.ids()?, group.column::<Int64Type>()?, group.column::<Int32Type>()?);
        let row = |n: usize| Self { id: ids[n], serial: serials[n] as u64, outputs: outputs[n] as u16 };
        Ok((0..ids.len()).map(row).collect())
    }
}
