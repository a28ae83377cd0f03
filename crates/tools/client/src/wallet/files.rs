//! The wallet's files. Only their owner can read them, and they appear whole or not at all.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;

use serde::{Serialize, de::DeserializeOwned};
use tollgate_durable::{Draft, Readers};
use tollgate_payment::SecretKey;

use super::WalletError;

/// Writes a new key, as 64 hexadecimal digits. It fails if the file exists.
pub fn create_key(path: &Path) -> Result<SecretKey, WalletError> {
    let seed: [u8; 32] = rand::random();
    let text = hex::encode(seed) + "\n";
    at(path, || Draft::new(path, Readers::Owner)?.with(text)?.create())?;
    Ok(SecretKey::from_seed(&seed))
}

pub fn read_key(path: &Path) -> Result<SecretKey, WalletError> {
    at(path, || {
        let mut seed = [0; 32];
        hex::decode_to_slice(fs::read_to_string(path)?.trim(), &mut seed)
            .map_err(|_| io::Error::other("a key file holds 64 hexadecimal digits"))?;
        Ok(SecretKey::from_seed(&seed))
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
