//! Ways of writing a large file to a directory, chosen by STORE_MODE for a comparison.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

const STEP: usize = 512 << 10;
const BLOCK: usize = 4096;

pub fn mode(letter: char) -> bool {
    std::env::var("STORE_MODE").is_ok_and(|it| it.contains(letter))
}

pub(crate) fn create(path: &Path, bytes: &[u8], buffer: &mut Vec<u8>) -> io::Result<bool> {
    fs::create_dir_all(path.parent().unwrap())?;
    let draft = format!("{}#{}", path.display(), rand::random::<u32>());
    let flags = if mode('d') { rustix::fs::OFlags::DIRECT.bits() as i32 } else { 0 };
    let mut file = OpenOptions::new().write(true).create_new(true).custom_flags(flags).open(&draft)?;
    buffer.resize(STEP + BLOCK, 0);
    let skip = buffer.as_ptr().align_offset(BLOCK);
    for step in bytes.chunks(STEP) {
        if mode('d') {
            buffer[skip..][..step.len()].copy_from_slice(step);
            file.write_all(&buffer[skip..][..step.len().next_multiple_of(BLOCK)])?;
        } else {
            file.write_all(step)?;
            file.sync_data()?;
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
    }
    file.set_len(bytes.len() as u64)?;
    file.sync_all()?;
    let linked = fs::hard_link(&draft, path);
    fs::remove_file(draft)?;
    match linked {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(false),
        linked => linked.map(|()| true),
    }
}
