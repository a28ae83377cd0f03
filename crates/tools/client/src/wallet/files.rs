//! The wallet's files. Only their owner can read them, and they appear whole or not at all.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use serde::{Serialize, de::DeserializeOwned};
use tollgate_durable::{Draft, Readers};
use tollgate_payment::{Asset, LedgerId, Policy, SecretKey};

use super::WalletError;

/// Far above the largest proposal.
const MAX_TEXT_BYTES: u64 = 4 << 20;

/// Writes a new key, as 64 hexadecimal digits. It fails if the file exists.
pub fn create_key(path: &Path) -> Result<SecretKey, WalletError> {
    let seed: [u8; 32] = rand::random();
    let text = hex::encode(seed) + "\n";
    at(path, || Draft::new(path, Readers::Owner)?.with(text)?.create())?;
    Ok(SecretKey::from_seed(&seed))
}

pub fn read_key(path: &Path) -> Result<SecretKey, WalletError> {
    read_seed(path).map(|seed| SecretKey::from_seed(&seed))
}

/// The 32 secret bytes in a key's file.
pub fn read_seed(path: &Path) -> Result<[u8; 32], WalletError> {
    at(path, || {
        let mut seed = [0; 32];
        hex::decode_to_slice(fs::read_to_string(path)?.trim(), &mut seed)
            .map_err(|_| io::Error::other("a key file holds 64 hexadecimal digits"))?;
        Ok(seed)
    })
}

/// A small text that people pass around. Editors and shells on Windows save those with a byte order mark, or in UTF-16.
pub fn read_text(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    if File::open(path)?.take(MAX_TEXT_BYTES).read_to_end(&mut bytes)? as u64 == MAX_TEXT_BYTES {
        return Err(io::Error::other("it is 4 MiB or larger"));
    }
    let wide = |rest: &[u8], unit: fn([u8; 2]) -> u16| {
        String::from_utf16(&Vec::from_iter(rest.as_chunks().0.iter().copied().map(unit)))
            .map_err(io::Error::other)
    };
    match &bytes[..] {
        [0xff, 0xfe, rest @ ..] => wide(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => wide(rest, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => String::from_utf8(rest.into()).map_err(io::Error::other),
    }
}

/// An argument that is a policy, or the name of a file that holds one.
pub fn read_policy(argument: &str) -> Result<Policy, String> {
    argument.parse().or_else(|invalid| match read_text(argument.as_ref()) {
        Ok(text) => text.parse().map_err(|invalid| format!("in that file, {invalid}")),
        Err(_) if argument.contains('(') || argument.starts_with("toll1") => Err(format!("{invalid}")),
        Err(unreadable) => Err(format!("it is no policy, and cannot be read as a file: {unreadable}")),
    })
}

/// `None` if another program has the lock. It is released when the file is closed, or the program dies.
pub(super) fn lock(path: &Path) -> Result<Option<File>, WalletError> {
    at(path, || {
        let file = File::open(path)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    })
}

/// Where a wallet keeps its record of one asset.
pub(super) fn record(folder: &Path, ledger: LedgerId, asset: Asset) -> PathBuf {
    folder.join(if asset.is_founding() { format!("{ledger}.json") } else { format!("{ledger}.{asset}.json") })
}

pub(super) fn recorded_assets(folder: &Path, ledger: LedgerId) -> Result<Vec<Asset>, WalletError> {
    let asset_of = |name: &str| {
        name.strip_prefix(&ledger.to_string())?.strip_suffix(".json")?.trim_start_matches('.').parse().ok()
    };
    let files = at(folder, || fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>())?;
    Ok(files.iter().filter_map(|file| asset_of(file.file_name().to_str()?)).collect())
}

pub(super) fn load<T: Default + DeserializeOwned>(path: &Path) -> Result<T, WalletError> {
    at(path, || match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        json => Ok(serde_json::from_slice(&json?)?),
    })
}

pub(super) fn save(path: &Path, value: &impl Serialize) -> Result<(), WalletError> {
    at(path, || tollgate_durable::write(path, Readers::Owner, serde_json::to_vec_pretty(value)?))
}

fn at<T>(path: &Path, work: impl FnOnce() -> io::Result<T>) -> Result<T, WalletError> {
    work().map_err(|error| WalletError::File(path.into(), error))
}
