//! The *outline* of the log: every group's state, and which entries it has.
//!
//! Each write begins with the whole outline as of that write, so the latest is all that a start needs. A copy of it goes to one of
//! two files in turn, so that no vote is in one file alone. A copy is synced only where the [writer](super::writer) says so. Other
//! copies outlast a crash of the process, but perhaps not a power cut.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use zstd::bulk::Compressor;

use super::{index::Groups, record::ALIGNMENT, sectors::Stamp};
use crate::{
    failure::{At, Result},
    layout::OUTLINES,
};

/// The length of the body, and its CRC.
const FRAME_BYTES: usize = 8;
/// Groups have small numbers and the same partners, so even this quick level leaves a quarter of their bytes.
const ZSTD_LEVEL: i32 = -1;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct OutlineHead {
    /// Random, and the same in all writes of one log.
    pub log: u64,
    /// Where the write lies.
    pub file: u32,
    pub stamp: Stamp,
}

pub struct Outline {
    pub head: OutlineHead,
    pub groups: Groups,
}

impl Outline {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut rest = bytes;
        let (length, crc) = <(u32, u32)>::deserialize(&mut rest).ok()?;
        let mut body = rest.get(..length as usize).filter(|body| crc32fast::hash(body) == crc)?;
        let head = OutlineHead::deserialize(&mut body).ok()?;
        Some(Self { head, groups: borsh::from_slice(&zstd::decode_all(body).ok()?).ok()? })
    }
}

/// An outline that is being encoded. Its size is known before its head, which depends on that.
pub struct OutlineBuffer {
    bytes: Vec<u8>,
    body_end: usize,
    groups: Vec<u8>,
    compressor: Compressor<'static>,
}

impl Default for OutlineBuffer {
    fn default() -> Self {
        let compressor = Compressor::new(ZSTD_LEVEL).expect("zstd has this level");
        Self { bytes: Vec::new(), body_end: 0, groups: Vec::new(), compressor }
    }
}

impl OutlineBuffer {
    /// Returns the size of the outline.
    pub fn begin(&mut self, groups: &Groups) -> usize {
        self.bytes.clear();
        self.groups.clear();
        let compressed = borsh::to_writer(&mut self.bytes, &([0u8; FRAME_BYTES], OutlineHead::default()))
            .and_then(|()| borsh::to_writer(&mut self.groups, groups))
            .and_then(|()| self.compressor.compress(&self.groups));
        self.bytes.extend(compressed.expect("encoding into memory cannot fail"));
        self.body_end = self.bytes.len();
        self.bytes.resize(self.body_end.next_multiple_of(ALIGNMENT), 0);
        self.bytes.len()
    }

    pub fn finish(&mut self, head: OutlineHead) -> &[u8] {
        let (frame, body) = self.bytes[..self.body_end].split_at_mut(FRAME_BYTES);
        borsh::to_writer(&mut *body, &head).expect("there is room for the head");
        borsh::to_writer(frame, &(body.len() as u32, crc32fast::hash(body))).expect("and for the frame");
        &self.bytes
    }
}

/// The two files for copies of the outline.
pub struct OutlineCopies {
    files: Vec<(File, PathBuf)>,
    last_turn: usize,
}

impl OutlineCopies {
    /// Makes any file that is missing. Also returns the copies that are sound.
    pub fn open(data_dir: &Path) -> Result<(Self, Vec<Outline>)> {
        let (mut files, mut found) = (Vec::new(), Vec::new());
        for path in OUTLINES.map(|name| data_dir.join(name)) {
            let file = File::options().write(true).create(true).truncate(false).open(&path).at(&path)?;
            file.sync_all().at(&path)?;
            found.push(Outline::decode(&fs::read(&path).at(&path)?));
            files.push((file, path));
        }
        let write_in = |turn: usize| found[turn].as_ref().map(|it| it.head.stamp.write);
        let last_turn = usize::from(write_in(1) > write_in(0));
        Ok((Self { files, last_turn }, found.into_iter().flatten().collect()))
    }

    /// Replaces the older copy.
    pub fn write(&mut self, outline: &[u8]) -> Result<()> {
        self.last_turn ^= 1;
        let (file, path) = &self.files[self.last_turn];
        file.write_all_at(outline, 0).at(path)
    }

    pub fn sync(&self) -> Result<()> {
        let (file, path) = &self.files[self.last_turn];
        file.sync_data().at(path)
    }
}
