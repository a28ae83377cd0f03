//! What a node remembers of the stores that it has used, in a file in its data directory.
//!
//! The locations let it start during an outage of the archive. The identities show when a path has come to lead to a copy.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tollgate_durable::Readers;

use super::ArchiveLocation;

/// It has a line for each store: its location, a tab, and its identity. The last line is a checksum of those, unless the
/// release 9b92fcfe wrote the file.
const FILE: &str = "archive-checked";
const CHECKSUM: &str = "crc32=";

pub(super) struct KnownStores {
    path: PathBuf,
    /// As the file had them at the start.
    locations: Vec<String>,
    /// Why the file could not be read, although it was there.
    damage: Option<String>,
    state: Mutex<KnownState>,
}

#[derive(Default)]
struct KnownState {
    /// By the store's number, and empty if none is known.
    identities: Vec<String>,
    saved: String,
    /// The stores that have been replaced, and that the whole panel uses, until they have been compared with a known one.
    candidates: BTreeMap<usize, String>,
    /// The stores that another node has said to be new.
    reported_new: BTreeSet<usize>,
}

impl KnownStores {
    pub fn load(data_dir: &Path) -> Self {
        let path = data_dir.join(FILE);
        let (saved, damage) = match read(&path) {
            Ok(saved) => (saved, None),
            Err(error) if error.kind() == ErrorKind::NotFound => Default::default(),
            Err(error) => (String::new(), Some(format!("{}: {error}", path.display()))),
        };
        let fields = saved.lines().filter_map(|line| line.split_once('\t'));
        let (locations, identities) =
            fields.map(|(at, identity)| (at.to_owned(), identity.to_owned())).unzip();
        Self {
            path,
            locations,
            damage,
            state: Mutex::new(KnownState { identities, saved, ..Default::default() }),
        }
    }

    /// What is wrong with the file, until the store is known again. Meanwhile the node cannot tell it from a fork.
    pub fn why_forgotten(&self, store: usize) -> Option<String> {
        self.damage.clone().filter(|_| self.identity(store).is_none())
    }

    pub fn has_location(&self, location: &ArchiveLocation) -> bool {
        self.locations.contains(&location.stored_name())
    }

    pub fn identity(&self, store: usize) -> Option<String> {
        self.state.lock().identities.get(store).filter(|it| !it.is_empty()).cloned()
    }

    /// Whether this store has replaced a known one, or has been added to the known ones.
    pub fn is_new(&self, store: usize, identity: &str) -> bool {
        let was_added = !self.locations.is_empty() || self.state.lock().reported_new.contains(&store);
        self.identity(store).map_or(was_added, |known| known != identity)
    }

    /// A node that has used no store cannot tell that one has been replaced, so it takes another's word for that.
    pub fn note_reported_new(&self, store: usize) {
        self.state.lock().reported_new.insert(store);
    }

    pub fn set_identity(&self, store: usize, identity: String) {
        let identities = &mut self.state.lock().identities;
        identities.resize(identities.len().max(store + 1), String::new());
        identities[store] = identity;
    }

    pub fn set_candidate(&self, store: usize, identity: Option<String>) {
        let candidates = &mut self.state.lock().candidates;
        candidates.remove(&store);
        candidates.extend(identity.map(|identity| (store, identity)));
    }

    pub fn candidates(&self) -> BTreeMap<usize, String> {
        self.state.lock().candidates.clone()
    }

    /// Call it when every store has been confirmed. It writes only what is new.
    pub fn save(&self, locations: &[ArchiveLocation]) {
        let KnownState { identities, saved, .. } = &mut *self.state.lock();
        let lines = locations
            .iter()
            .zip(&*identities)
            .map(|(at, identity)| format!("{}\t{identity}\n", at.stored_name()));
        let text = with_checksum(&String::from_iter(lines));
        if text != *saved {
            match tollgate_durable::write(&self.path, Readers::Anyone, &text) {
                Ok(()) => *saved = text,
                Err(error) => tracing::warn!(%error, "cannot write {}", self.path.display()),
            }
        }
    }
}

fn read(path: &Path) -> io::Result<String> {
    let text = std::fs::read_to_string(path)?;
    let stores = String::from_iter(text.split_inclusive('\n').filter(|line| line.matches('\t').count() == 1));
    let is_of_release = text == stores && text.ends_with('\n') && !text.contains(CHECKSUM);
    if is_of_release || text == with_checksum(&stores) {
        Ok(text)
    } else {
        Err(ErrorKind::InvalidData.into())
    }
}

fn with_checksum(stores: &str) -> String {
    format!("{stores}{CHECKSUM}{:08x}\n", crc32fast::hash(stores.as_bytes()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_is_noticed_and_a_file_without_a_checksum_opens() {
        let folder = tempfile::tempdir().unwrap();
        let (path, load) = (folder.path().join(FILE), || KnownStores::load(folder.path()));
        std::fs::write(&path, "Directory(\"a\")\t12-34\nDirectory(\"b\")\t56-78\n").unwrap();
        load().save(&["a", "b"].map(ArchiveLocation::directory));
        assert_eq!(load().identity(1).as_deref(), Some("56-78"));

        let sound = std::fs::read(&path).unwrap();
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, damaged).unwrap();
            assert!(load().why_forgotten(0).is_some(), "bit {bit}");
        }
    }
}
