//! Files that are saved and loaded whole, such as a node's identity: atomic, checksummed and versioned.
//!
//! They belong to no replica, so losing one would cost the node all its replicas. Each therefore holds its contents
//! twice, in different blocks of the disk, and either copy is enough. Against the loss of a whole file, it is one of a [`Pair`].
//!
//! A copy is a header and the contents, each followed by its CRC-32, and then zeros to the end of a block. The header
//! has been the same in every version, so that any build can tell that a file is another's.

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    dir,
    failure::{At, Failure, FailureKind, Result, unless_damaged},
    layout::FORMAT_VERSION,
    sealed::{MAGIC, encode},
};

const BLOCK_BYTES: usize = 4096;

/// A small file and its spare, which stands in for it if it is lost or damaged whole.
///
/// A crash between their two writes leaves the spare behind. It must never be believed once the newer contents have been acted
/// on, so a start [mends](Self::mend) the pair before it uses it.
pub struct Pair {
    pub main: PathBuf,
    pub spare: PathBuf,
}

impl Pair {
    /// The spare lies beside the file.
    pub fn at(main: PathBuf) -> Self {
        let mut spare = main.clone().into_os_string();
        spare.push("-spare");
        Self { main, spare: spare.into() }
    }

    pub fn save(&self, version: u32, bytes: &[u8]) -> Result<()> {
        [&self.main, &self.spare].into_iter().try_for_each(|path| save(path, version, bytes))
    }

    /// Changes nothing. `None` if there is neither file.
    pub fn load(&self, version: u32) -> Result<Option<Vec<u8>>> {
        match unless_damaged(load(&self.main, version))? {
            Ok(Some(bytes)) => Ok(Some(bytes)),
            lost => load(&self.spare, version)?.map_or(lost, |bytes| Ok(Some(bytes))),
        }
    }

    /// Makes both files hold what [`Self::load`] returns, and returns whether there is any. A killed process may have renamed one
    /// without syncing its folder, so the caller must sync that before it acts on the contents.
    pub fn mend(&self, version: u32) -> Result<bool> {
        let Some(bytes) = self.load(version)? else { return Ok(false) };
        for (path, other) in [(&self.main, &self.spare), (&self.spare, &self.main)] {
            if unless_damaged(load(path, version))?.ok().flatten().as_ref() != Some(&bytes) {
                if *path == self.main {
                    tracing::error!(file = %path.display(), "this file is damaged or missing. Using its spare");
                }
                // The contents may be secret.
                save_with_mode(path, version, &bytes, other.metadata().at(other)?.mode())?;
            }
        }
        Ok(true)
    }

    /// Saves one of this crate's own records.
    pub(crate) fn save_record(&self, record: &impl BorshSerialize) -> Result<()> {
        self.save(FORMAT_VERSION, &encode(record))
    }
}

/// Replaces the file, atomically and durably.
pub fn save(path: &Path, version: u32, bytes: &[u8]) -> Result<()> {
    save_with_mode(path, version, bytes, 0o666)
}

fn save_with_mode(path: &Path, version: u32, bytes: &[u8], mode: u32) -> Result<()> {
    let mut copy = [checked(&(MAGIC, version)), checked(&bytes)].concat();
    copy.resize(copy.len().next_multiple_of(BLOCK_BYTES), 0);
    let temporary = path.with_added_extension("new");
    let write = |mut file: File| file.write_all(&copy.repeat(2)).and_then(|()| file.sync_data());
    File::options()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(mode)
        .open(&temporary)
        .and_then(write)
        .at(&temporary)?;
    fs::rename(&temporary, path).at(path)?;
    dir::sync_parent(path)
}

/// `None` if there is no such file.
pub fn load(path: &Path, version: u32) -> Result<Option<Vec<u8>>> {
    let file = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file.at(path)?,
    };
    for mut copy in [&file[..], &file[file.len() / 2..]] {
        match take_checked::<([u8; 8], u32)>(&mut copy) {
            Some((MAGIC, found)) if found != version => {
                let message = format!("its version is {found}, and this build reads only {version}");
                return Err(Failure::new(FailureKind::Version, message)).at(path);
            }
            Some((MAGIC, _)) => {
                if let Some(bytes) = take_checked(&mut copy) {
                    return Ok(Some(bytes));
                }
            }
            _ => {}
        }
        tracing::warn!(file = %path.display(), "one of the two copies in this file is damaged");
    }
    Err(Failure::corrupt("both its copies fail their checksums")).at(path)
}

/// The version in the file's header. `None` if there is no such file, or both its headers are damaged.
pub fn version_of(path: &Path) -> Result<Option<u32>> {
    let file = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file.at(path)?,
    };
    let header = |mut copy: &[u8]| take_checked::<([u8; 8], u32)>(&mut copy).filter(|it| it.0 == MAGIC);
    Ok(header(&file).or_else(|| header(&file[file.len() / 2..])).map(|(_, version)| version))
}

/// Loads one of this crate's own records, which must exist. Its pair must have been mended.
pub(crate) fn load_record<T: BorshDeserialize>(path: &Path) -> Result<T> {
    let bytes =
        load(path, FORMAT_VERSION)?.ok_or_else(|| Failure::corrupt("this file is missing")).at(path)?;
    borsh::from_slice(&bytes).at(path)
}

fn checked(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(value);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

fn take_checked<T: BorshDeserialize>(bytes: &mut &[u8]) -> Option<T> {
    let start = *bytes;
    let value = T::deserialize(bytes).ok()?;
    let checksum = crc32fast::hash(&start[..start.len() - bytes.len()]);
    (u32::deserialize(bytes).ok()? == checksum).then_some(value)
}
