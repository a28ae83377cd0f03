//! Parquet files that can also be read one checked row group at a time.
//!
//! Parquet's own checksums leave out the footer and the page headers, on which a ranged read relies. So each file
//! starts with an index of ours, in a gap that Parquet readers never visit. The index says what the file is, and gives
//! each row group's place, first key and checksum. In a segment, a [`Reach`] may follow it, which 1.0.0 neither wrote nor reads.

use std::{io::Write, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parquet::{
    basic::{Compression, Encoding, ZstdLevel},
    column::{
        page::{CompressedPage, Page, PageWriter},
        reader::ColumnReaderImpl,
        writer::ColumnCloseResult,
    },
    data_type::DataType,
    errors::{ParquetError, Result as ParquetResult},
    file::{
        metadata::{ColumnChunkMetaData, RowGroupMetaData},
        properties::{EnabledStatistics, WriterProperties},
        serialized_reader::SerializedPageReader,
        writer::{SerializedFileWriter, SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite},
    },
    schema::types::SchemaDescriptor,
};
use tollgate_durable::AlignedBytes;
use tollgate_payment::LedgerId;

use crate::{Error, Result, buffers::FileBuffer, frame, reach::Reach};

/// The index follows Parquet's magic number.
const INDEX_OFFSET: usize = 4;
/// More than a row group adds in page headers, the index and the footer.
const GROUP_OVERHEAD_BYTES: usize = 1 << 10;
/// Payments repeat owners, and their numbers have leading zeros. Other columns' keys are random.
const COMPRESSED_COLUMN: &str = "signed";
/// It only looks for repeats. Higher levels take twice as long and gain nothing (journal/decisions/new-blocks.md).
const ZSTD_LEVEL: i32 = -1;

/// A kind of row, and so a kind of file.
pub(crate) trait Row: Sized {
    /// The metadata that identifies a file of this kind.
    type Header: BorshSerialize + BorshDeserialize + Copy;
    const VERSION: u32 = frame::FORMAT_VERSION;
    /// Enough for the index of a usual file, so that one read usually fetches it.
    const FIRST_READ_BYTES: u64 = 16 << 10;

    fn schema() -> &'static SchemaDescriptor;
    /// The only name under which a file with this header may be found.
    fn name(header: &Self::Header) -> String;
    /// Rows are sorted by this, and found by it.
    fn key(&self) -> Key;
    /// How many of these rows go into the next row group. At least one.
    fn group_length(rows: &[Self]) -> usize;
    /// What the row takes in a file.
    fn bytes(&self) -> usize;
    fn write(rows: &[Self], group: &mut GroupWriter) -> ParquetResult<()>;
    fn read(group: &mut GroupReader) -> ParquetResult<Vec<Self>>;

    fn reach(_rows: &[Self]) -> Option<Reach> {
        None
    }

    fn find(group: &mut GroupReader, key: &Key) -> ParquetResult<Option<Self>> {
        Ok(Self::read(group)?.into_iter().find(|row| row.key() == *key))
    }
}

pub(crate) type Key = [u8; 32];

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Index<H> {
    pub header: H,
    pub groups: Vec<Group>,
    /// Parquet's footer, which only other readers use, runs from here to the end.
    footer_offset: u64,
    footer_checksum: u32,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Group {
    first_key: Key,
    rows: u32,
    offset: u64,
    column_bytes: Vec<u32>,
    checksum: u32,
    /// The file's version says this.
    #[borsh(skip)]
    is_compressed: bool,
}

impl<H> Index<H> {
    /// Where the first row group begins, if there is one.
    pub fn rows_offset(&self) -> Option<u64> {
        self.groups.first().map(|group| group.offset)
    }

    /// Decodes what lies between this index and the rows, given the file at least that far.
    pub fn reach(&self, name: &str, ledger: LedgerId, head: &[u8]) -> Result<Option<Reach>> {
        let end = index_end(head);
        let has_one = self.rows_offset() > Some(end as u64);
        has_one.then(|| frame::decode(name, ledger, head.get(end..).unwrap_or_default())).transpose()
    }

    /// The only row group that can have `key`.
    pub fn group_for(&self, key: &Key) -> Option<&Group> {
        self.groups[..self.groups.partition_point(|group| group.first_key <= *key)].last()
    }

    /// The first keys of [that group](Self::group_for) and of the next.
    pub fn first_keys_around(&self, key: &Key) -> (Option<Key>, Option<Key>) {
        let (until, after) =
            self.groups.split_at(self.groups.partition_point(|group| group.first_key <= *key));
        (until.last().map(|group| group.first_key), after.first().map(|group| group.first_key))
    }

    /// The numbers of the groups that can have keys from `first` to `last`, even if keys repeat.
    pub fn groups_between(&self, first: &Key, last: &Key) -> Range<usize> {
        let start = self.groups.partition_point(|group| group.first_key < *first).saturating_sub(1);
        start..self.groups.partition_point(|group| group.first_key <= *last)
    }

    /// Where some groups lie in the file. There must be at least one.
    pub fn bytes_of(&self, groups: &Range<usize>) -> Range<u64> {
        self.groups[groups.start].range().start..self.groups[groups.end - 1].range().end
    }

    /// Decodes what was read from [`Self::bytes_of`] these groups.
    pub fn decode<R: Row>(&self, name: &str, groups: Range<usize>, mut bytes: Bytes) -> Result<Vec<R>> {
        let groups = &self.groups[groups];
        let mut rows = Vec::with_capacity(groups.iter().map(|group| group.rows as usize).sum());
        for group in groups {
            let length = (group.range().end - group.range().start) as usize;
            rows.append(&mut group.decode(name, bytes.split_to(length.min(bytes.len())))?);
        }
        Ok(rows)
    }

    /// The numbers of the group for `key` and of those that follow it, up to `count` in all.
    pub fn groups_from(&self, key: &Key, count: usize) -> Range<usize> {
        let first = self.groups.partition_point(|group| group.first_key <= *key).saturating_sub(1);
        first..self.groups.len().min(first + count)
    }
}

impl Group {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.column_bytes.iter().copied().map(u64::from).sum::<u64>()
    }

    fn slice(&self, file: &Bytes) -> Option<Bytes> {
        let Range { start, end } = self.range();
        (end <= file.len() as u64).then(|| file.slice(start as usize..end as usize))
    }

    pub fn decode<R: Row>(&self, name: &str, bytes: Bytes) -> Result<Vec<R>> {
        R::read(&mut self.checked::<R>(name, bytes)?).map_err(|error| Error::damaged(name, error))
    }

    pub fn find<R: Row>(&self, name: &str, bytes: Bytes, key: &Key) -> Result<Option<R>> {
        R::find(&mut self.checked::<R>(name, bytes)?, key).map_err(|error| Error::damaged(name, error))
    }

    fn checked<R: Row>(&self, name: &str, bytes: Bytes) -> Result<GroupReader<'_>> {
        if self.offset + bytes.len() as u64 != self.range().end || crc32fast::hash(&bytes) != self.checksum {
            return Err(Error::damaged(
                name,
                format!("the rows at byte {} fail their checksum", self.offset),
            ));
        }
        Ok(GroupReader { schema: R::schema(), group: self, rest: bytes, column: 0 })
    }
}

pub(crate) fn encode<R: Row>(ledger: LedgerId, header: R::Header, rows: &[R]) -> Bytes {
    try_encode(ledger, header, rows).expect("rows that fit their schema are being written to memory")
}

fn try_encode<R: Row>(ledger: LedgerId, header: R::Header, mut rows: &[R]) -> ParquetResult<Bytes> {
    let mut index = Index { header, groups: Vec::new(), footer_offset: 0, footer_checksum: 0 };
    let reach = R::reach(rows).map(|it| frame::encode(ledger, &it)).unwrap_or_default();
    let mut parts = Vec::new();
    while let Some(first) = rows.first() {
        let part = rows.split_off(..R::group_length(rows)).expect("a group is no longer than the rows");
        let (first_key, column_bytes) = (first.key(), vec![0; R::schema().num_columns()]);
        index.groups.push(Group { first_key, rows: part.len() as u32, column_bytes, ..Group::default() });
        parts.push(part);
    }

    // A buffer that grew as it filled would be copied, and touch three times as much fresh memory.
    let row_bytes: usize = parts.iter().copied().flatten().map(R::bytes).sum();
    let mut buffer =
        FileBuffer::with_capacity(reach.len() + row_bytes + (parts.len() + 1) * GROUP_OVERHEAD_BYTES);
    let file = &mut buffer.0;
    let mut writer = SerializedFileWriter::new(&mut *file, R::schema().root_schema_ptr(), properties())?;
    // The index has its final length already, and is filled in below.
    writer.write_all(&frame::encode_as(R::VERSION, ledger, &index))?;
    writer.write_all(&reach)?;
    for (part, group) in parts.into_iter().zip(&mut index.groups) {
        group.offset = writer.bytes_written() as u64;
        let mut columns = GroupWriter { schema: R::schema(), writer: writer.next_row_group()?, column: 0 };
        R::write(part, &mut columns)?;
        group.column_bytes = columns.close()?.columns().iter().map(|c| c.compressed_size() as u32).collect();
        assert_eq!(group.range().end, writer.bytes_written() as u64, "a group's columns are adjacent");
    }
    index.footer_offset = writer.bytes_written() as u64;
    writer.close()?;

    for group in &mut index.groups {
        group.checksum = crc32fast::hash(&file[group.offset as usize..group.range().end as usize]);
    }
    index.footer_checksum = crc32fast::hash(&file[index.footer_offset as usize..]);
    (&mut file[INDEX_OFFSET..]).write_all(&frame::encode_as(R::VERSION, ledger, &index))?;
    Ok(buffer.into_bytes())
}

fn compression() -> Compression {
    Compression::ZSTD(ZstdLevel::try_new(ZSTD_LEVEL).expect("zstd has this level"))
}

fn properties() -> Arc<WriterProperties> {
    let builder = WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_column_compression(COMPRESSED_COLUMN.into(), compression())
        .set_column_encoding("serial".into(), Encoding::DELTA_BINARY_PACKED)
        .set_column_encoding("timestamp".into(), Encoding::DELTA_BINARY_PACKED)
        .set_offset_index_disabled(true)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_column_statistics_enabled("serial".into(), EnabledStatistics::Chunk)
        .set_column_statistics_enabled("timestamp".into(), EnabledStatistics::Chunk);
    Arc::new(builder.build())
}

/// Where the index ends, by the first bytes of a file, which are not yet checked.
pub(crate) fn index_end(head: &[u8]) -> usize {
    INDEX_OFFSET + head.get(INDEX_OFFSET..).and_then(frame::length).unwrap_or(0)
}

/// Reads the index from the first bytes of the file `name`.
pub(crate) fn decode_index<R: Row>(name: &str, ledger: LedgerId, head: &[u8]) -> Result<Index<R::Header>> {
    let framed = head.strip_prefix(b"PAR1").ok_or_else(|| Error::damaged(name, "it is not Parquet"))?;
    let (version, mut index) = frame::decode_with_version::<Index<R::Header>>(name, ledger, framed)?;
    index.groups.iter_mut().for_each(|group| group.is_compressed = version >= frame::COMPRESSED_VERSION);
    match R::name(&index.header) {
        own if own == name => Ok(index),
        own => Err(Error::damaged(name, format!("it has the contents of {own}"))),
    }
}

/// Reads a whole file, and checks every byte.
pub(crate) fn decode<R: Row>(name: &str, ledger: LedgerId, file: &Bytes) -> Result<(R::Header, Vec<R>)> {
    let index = decode_index::<R>(name, ledger, file)?;
    if file.get(index.footer_offset as usize..).map(crc32fast::hash) != Some(index.footer_checksum) {
        return Err(Error::damaged(name, "its footer fails its checksum"));
    }
    index.reach(name, ledger, file)?;
    let mut rows = Vec::new();
    for group in &index.groups {
        rows.append(&mut group.decode(name, group.slice(file).unwrap_or_default())?);
    }
    Ok((index.header, rows))
}

/// Takes a row group's columns in the schema's order.
pub(crate) struct GroupWriter<'a, 'b> {
    schema: &'static SchemaDescriptor,
    writer: SerializedRowGroupWriter<'a, &'b mut AlignedBytes>,
    column: usize,
}

impl GroupWriter<'_, '_> {
    pub fn column<T: DataType>(&mut self, values: impl Iterator<Item = T::T>) -> ParquetResult<()> {
        self.column += 1;
        let mut column = self.writer.next_column()?.expect("the schema has this column");
        column.typed::<T>().write_batch(&values.collect::<Vec<_>>(), None, None)?;
        column.close()
    }

    fn close(self) -> ParquetResult<Arc<RowGroupMetaData>> {
        self.writer.close()
    }

    /// A plain page of keys is just those keys. Parquet's own writer and reader would count a reference for each.
    pub fn keys(&mut self, keys: impl Iterator<Item = Key>) -> ParquetResult<()> {
        let keys = Vec::from_iter(keys);
        self.plain_page(keys.len(), keys.into_flattened().into())
    }

    /// A plain page of strings has each after its length.
    pub fn strings<'a>(&mut self, strings: impl ExactSizeIterator<Item = &'a [u8]>) -> ParquetResult<()> {
        let (rows, mut page) = (strings.len(), Vec::with_capacity(strings.len() * size_of::<u64>()));
        for string in strings {
            page.extend((string.len() as u32).to_le_bytes());
            page.extend_from_slice(string);
        }
        self.plain_page(rows, page.into())
    }

    fn plain_page(&mut self, rows: usize, buf: Bytes) -> ParquetResult<()> {
        let length = buf.len();
        let page = Page::DataPage {
            buf,
            num_values: rows as u32,
            encoding: Encoding::PLAIN,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let mut chunk = TrackedWrite::new(Vec::with_capacity(length + GROUP_OVERHEAD_BYTES));
        let bytes_written = SerializedPageWriter::new(&mut chunk)
            .write_page(CompressedPage::new(page, length))?
            .bytes_written;
        let metadata = ColumnChunkMetaData::builder(self.schema.column(self.column))
            .set_encodings(vec![Encoding::PLAIN, Encoding::RLE])
            .set_num_values(rows as i64)
            .set_total_compressed_size(bytes_written as i64)
            .set_total_uncompressed_size(bytes_written as i64)
            .build()?;
        let (bloom_filter, column_index, offset_index) = (None, None, None);
        let closed = ColumnCloseResult {
            bytes_written,
            rows_written: rows as u64,
            metadata,
            bloom_filter,
            column_index,
            offset_index,
        };
        self.column += 1;
        self.writer.append_column(&Bytes::from(chunk.into_inner()?), closed)
    }
}

/// Gives a row group's columns in the schema's order.
pub(crate) struct GroupReader<'a> {
    schema: &'static SchemaDescriptor,
    group: &'a Group,
    rest: Bytes,
    column: usize,
}

impl GroupReader<'_> {
    /// One value for each row.
    pub fn column<T: DataType>(&mut self) -> ParquetResult<Vec<T::T>> {
        let (descriptor, rows, mut values) =
            (self.schema.column(self.column), self.group.rows as usize, Vec::new());
        ColumnReaderImpl::<T>::new(descriptor, Box::new(self.pages()?)).read_records(
            rows,
            None,
            None,
            &mut values,
        )?;
        if values.len() == rows { Ok(values) } else { Err(short()) }
    }

    pub fn keys(&mut self) -> ParquetResult<Vec<Key>> {
        let mut keys = Vec::new();
        for page in self.pages()? {
            keys.extend_from_slice(page?.buffer().as_chunks().0);
        }
        if keys.len() == self.group.rows as usize { Ok(keys) } else { Err(short()) }
    }

    /// Whether the file has a further column.
    pub fn has_more(&self) -> bool {
        self.column < self.group.column_bytes.len()
    }

    /// One value for each row, from a column of strings that mostly repeat.
    pub fn strings<T: Copy>(&mut self, parse: impl Fn(&[u8]) -> Option<T>) -> ParquetResult<Vec<T>> {
        let mut values = Vec::with_capacity(self.group.rows as usize);
        for page in self.pages()? {
            let (page, mut last) = (page?, None);
            for string in strings_in(page.buffer()) {
                let value = match last {
                    Some((same, value)) if same == string => value,
                    _ => {
                        parse(string).ok_or_else(|| ParquetError::General("a string is malformed".into()))?
                    }
                };
                values.push(value);
                last = Some((string, value));
            }
        }
        if values.len() == self.group.rows as usize { Ok(values) } else { Err(short()) }
    }

    /// One row of a column of byte strings. The others need no decoding.
    pub fn bytes_at(&mut self, mut row: usize) -> ParquetResult<Bytes> {
        for page in self.pages()? {
            for value in strings_in(page?.buffer()) {
                if row == 0 {
                    return Ok(Bytes::copy_from_slice(value));
                }
                row -= 1;
            }
        }
        Err(short())
    }

    fn pages(&mut self) -> ParquetResult<SerializedPageReader<Bytes>> {
        let length = *self.group.column_bytes.get(self.column).ok_or_else(short)?;
        let column = self.schema.column(self.column);
        let is_compressed = self.group.is_compressed && column.name() == COMPRESSED_COLUMN;
        let chunk = ColumnChunkMetaData::builder(column)
            .set_compression(if is_compressed { compression() } else { Compression::UNCOMPRESSED })
            .set_data_page_offset(0)
            .set_total_compressed_size(length.into())
            .build()?;
        self.column += 1;
        SerializedPageReader::new(
            Arc::new(self.rest.split_to(length as usize)),
            &chunk,
            self.group.rows as usize,
            None,
        )
    }
}

/// A plain page has each string after its length.
fn strings_in(mut page: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = page.split_first_chunk()?;
        let string;
        (string, page) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some(string)
    })
}

fn short() -> ParquetError {
    ParquetError::General("a column is short of values".into())
}
