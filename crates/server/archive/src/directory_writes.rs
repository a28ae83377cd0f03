//! Writing a file in a store that is a directory.
//!
//! `object_store` would make any folder that is absent, the store's own included, and would leave it to the caller's user and
//! umask. Here a write never makes the store anew, and what it makes belongs to whoever has the store. So a command that runs as
//! root leaves nothing that the nodes cannot use.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use tollgate_archive_rules::names;
use tollgate_durable::{sync_name, write_uncached};

const LARGE_BYTES: usize = 1 << 20;
/// The group's permissions that a folder and a file take over from the root.
const FOLDER_BITS: u32 = 0o070;
const FILE_BITS: u32 = 0o060;

pub(crate) struct Target {
    pub root: PathBuf,
    /// If so, a root without a manifest is a mount point that has lost its mount.
    pub holds_archive: bool,
}

impl Target {
    /// Returns false if the name is taken. A link fails then on every file system, NFS included.
    pub fn create(&self, name: &str, bytes: &[u8]) -> io::Result<bool> {
        let link =
            |draft: &Path, path: &Path| fs::hard_link(draft, path).inspect(|()| _ = fs::remove_file(draft));
        match self.write(name, bytes, link) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            created => created.map(|()| true),
        }
    }

    pub fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.write(name, bytes, |draft, path| fs::rename(draft, path))
    }

    /// Writes and syncs a draft, has `publish` give it the name, and syncs that.
    fn write(&self, name: &str, bytes: &[u8], publish: fn(&Path, &Path) -> io::Result<()>) -> io::Result<()> {
        // Listings leave out names that end like this.
        let (path, draft) =
            (self.root.join(name), self.root.join(format!("{name}#{}", rand::random::<u64>())));
        let write = || {
            let root = self.root.metadata()?;
            let mut file = File::create_new(&draft).or_else(|error| match error.kind() {
                ErrorKind::NotFound => {
                    self.make_folders(&path, &root).and_then(|()| File::create_new(&draft))
                }
                _ => Err(error),
            })?;
            hand_over(&file, &root, FILE_BITS);
            if bytes.len() > LARGE_BYTES { write_uncached(&file, 0, bytes) } else { file.write_all(bytes) }?;
            file.sync_all()?;
            drop(file);
            publish(&draft, &path)?;
            sync_name(&path)
        };
        write().map_err(|error| {
            _ = fs::remove_file(&draft);
            io::Error::new(error.kind(), format!("{}: {error}", path.display()))
        })
    }

    /// Makes them one by one, so that none is made once the one above it has gone.
    fn make_folders(&self, file: &Path, root: &Metadata) -> io::Result<()> {
        let absent =
            Vec::from_iter(file.ancestors().skip(1).take_while(|it| *it != self.root && !it.is_dir()));
        for folder in absent.into_iter().rev() {
            if self.holds_archive && !self.root.join(names::MANIFEST).try_exists()? {
                let why = format!("{} has no {}", self.root.display(), names::MANIFEST);
                return Err(io::Error::new(ErrorKind::NotFound, why));
            }
            match fs::create_dir(folder) {
                Ok(()) => {
                    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
                    hand_over(&rustix::fs::open(folder, flags, Mode::empty())?.into(), root, FOLDER_BITS);
                }
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                Err(error) => return Err(error),
            }
            sync_name(folder)?;
        }
        Ok(())
    }
}

/// Gives what was just made the root's owner and group, and lets that group do what it may in the root. It goes only as far as
/// the caller may, and the file system can.
fn hand_over(made: &File, root: &Metadata, bits: u32) {
    let Ok(own) = made.metadata() else { return };
    let owner = Some(root.uid()).filter(|&it| own.uid() == 0 && it != 0);
    let has_group = match owner.is_some() || own.gid() != root.gid() {
        true => fchown(made, owner, Some(root.gid())).is_ok(),
        false => true,
    };
    let mode = own.mode() | root.mode() & bits;
    if has_group && mode != own.mode() {
        _ = made.set_permissions(Permissions::from_mode(mode));
    }
}
