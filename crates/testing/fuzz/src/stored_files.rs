//! The input is a list of edits to a real data directory. Whatever they are, storage must give back exactly what
//! was written, or report damage and remember it.

use std::{
    collections::BTreeSet,
    fs, panic,
    path::{Path, PathBuf},
    sync::LazyLock,
};

use harness::sample::SampleData;
use tempfile::tempdir;

#[path = "../../../server/storage/tests/harness/mod.rs"]
mod harness;

/// A file, an action, an offset of two bytes, and an operand.
const EDIT_BYTES: usize = 5;
const ACTIONS: u8 = 6;
const MAX_EDITS: usize = 8;

struct Original {
    sample: SampleData,
    /// A missing folder is damage too, even if it was empty.
    folders: Vec<PathBuf>,
    /// Each file's name and contents.
    files: Vec<(PathBuf, Vec<u8>)>,
}

static ORIGINAL: LazyLock<Original> = LazyLock::new(|| {
    // libFuzzer's hook aborts at any panic, but a read that meets damage unwinds, once it has reported that.
    // A panic that escapes `check` still counts.
    drop(panic::take_hook());
    let dir = tempdir().unwrap();
    let sample = SampleData::write(dir.path());
    let read = |path: PathBuf| (path.strip_prefix(&dir).unwrap().to_owned(), fs::read(&path).unwrap());
    let entries = fs::read_dir(&dir).unwrap().map(Result::unwrap);
    let folders = entries.filter(|it| it.path().is_dir()).map(|it| it.file_name().into()).collect();
    Original { sample, folders, files: harness::files(dir.path()).into_iter().map(read).collect() }
});

pub fn seeds() -> Vec<Vec<u8>> {
    let one_edit = (0..ORIGINAL.files.len() as u8).map(|file| vec![file, file % ACTIONS, 0, 20, 1]);
    one_edit.chain([Vec::new()]).collect()
}

pub fn check(data: &[u8]) {
    let Original { sample, folders, files } = &*ORIGINAL;
    let copy = tempdir().unwrap();
    folders.iter().for_each(|name| fs::create_dir(copy.path().join(name)).unwrap());
    for (name, bytes) in files {
        let path = copy.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    let mut edited = BTreeSet::new();
    for &[file, action, high, low, operand] in data.as_chunks::<EDIT_BYTES>().0.iter().take(MAX_EDITS) {
        let name = &files[usize::from(file) % files.len()].0;
        edit(&copy.path().join(name), action % ACTIONS, u16::from_be_bytes([high, low]).into(), operand);
        edited.insert(name);
    }
    let is_damaged = sample.check(copy.path());
    if let [name] = Vec::from_iter(edited)[..] {
        sample.check_others_are_spared(copy.path(), name);
    }
    assert!(
        !is_damaged || data.len() >= EDIT_BYTES,
        "a copy with no edit counts as damaged, so edits show nothing"
    );
}

fn edit(path: &Path, action: u8, offset: usize, operand: u8) {
    let Some(mut bytes) = fs::read(path).ok().filter(|bytes| !bytes.is_empty()) else { return };
    let (at, length) = (offset % bytes.len(), bytes.len());
    match action {
        0 => bytes[at] ^= operand,
        1 => bytes[length - 1 - at] ^= operand,
        2 => bytes[at..length.min(at + 4 * usize::from(operand))].fill(0),
        3 => bytes.truncate(at),
        4 => bytes.resize(length + at, operand),
        _ => return fs::remove_file(path).unwrap(),
    }
    fs::write(path, bytes).unwrap();
}
