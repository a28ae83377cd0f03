//! Writing files and folders so that they survive a power cut.
//!
//! That takes four steps, and leaving out any of them goes unnoticed until the power fails: write under another name,
//! sync the file, rename it, and sync its folder. A folder that was just created needs its own folder synced too.
//! Whatever the project must find again after a crash is written through this crate.

mod uncached;

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

pub use self::uncached::{AlignedBytes, BLOCK_BYTES, take_turns_beside, write_uncached};

/// Who may read a file, from the moment that it is created.
#[derive(Debug, Clone, Copy)]
pub enum Readers {
    Owner = 0o600,
    /// As far as the umask allows.
    Anyone = 0o666,
}

/// A file that is being written under a temporary name. Dropping it discards it.
pub struct Draft<'a> {
    file: NamedTempFile,
    path: &'a Path,
}

impl<'a> Draft<'a> {
    /// It creates the file's folder if need be.
    pub fn new(path: &'a Path, readers: Readers) -> io::Result<Self> {
        create_folder(folder_of(path))?;
        let file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(readers as u32))
            .tempfile_in(folder_of(path))?;
        Ok(Self { file, path })
    }

    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// Puts the file in place of any older one. A crash leaves one or the other.
    pub fn replace(self) -> io::Result<()> {
        self.file().sync_all()?;
        self.file.persist(self.path)?;
        sync_name(self.path)
    }

    /// Like [`Draft::replace`], but it fails if the file exists.
    pub fn create(self) -> io::Result<()> {
        self.file().sync_all()?;
        self.file.persist_noclobber(self.path)?;
        sync_name(self.path)
    }

    pub fn with(mut self, bytes: impl AsRef<[u8]>) -> io::Result<Self> {
        self.file.write_all(bytes.as_ref()).map(|()| self)
    }
}

/// Writes a whole file in place of any older one.
pub fn write(path: &Path, readers: Readers, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    Draft::new(path, readers)?.with(bytes)?.replace()
}

/// Removes a file, if it exists.
pub fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => sync_name(path),
    }
}

/// The first text of the file that writing to `path` would destroy, by which a command can tell whether that file is
/// its own. It is empty if there is no such file.
pub fn head(path: &Path) -> io::Result<String> {
    let mut head = Vec::new();
    if path.is_file() {
        File::open(path)?.take(1024).read_to_end(&mut head)?;
    }
    Ok(String::from_utf8_lossy(&head).into())
}

/// Creates a folder, and those above it, unless they exist.
pub fn create_folder(folder: &Path) -> io::Result<()> {
    let absent = Vec::from_iter(folder.ancestors().take_while(|up| *up != "" && !up.is_dir()));
    fs::create_dir_all(folder)?;
    absent.into_iter().try_for_each(sync_name)
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_appears_whole_or_not_at_all_and_leaves_no_draft() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("new/folders/file");
        write(&path, Readers::Anyone, "first").unwrap();
        write(&path, Readers::Owner, "second").unwrap();
        let draft = || Draft::new(&path, Readers::Owner).unwrap().with("third").unwrap();
        drop(draft());
        assert_eq!(draft().create().unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(fs::read_to_string(&path).unwrap(), "second");
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(folder_of(&path)).unwrap().count(), 1);
    }
}
