//! A node's work on the archive: uploading, reading, checking, and serving the [feed].
//!
//! Lanes only hand out work, which runs on a runtime of its own, so that neither a slow archive nor
//! the work of encoding delays a payment. A node starts and serves whether or not the archive answers.
//! It uses each store only while other nodes see the same one, and writes nothing
//! unless it can write to all.
//!
//! The archiver reaches the rest of its node through [`ArchivingLanes`], and other nodes through [`Peers`].

mod archiver;
mod clones;
mod cold_start;
mod compare;
mod cursors;
mod export_lag;
pub mod feed;
mod health;
mod known_stores;
mod lanes;
mod location;
mod lockers;
mod neighbours;
mod node_archive;
mod notes;
mod old_ids;
mod party_queues;
mod peers;
mod ration;
mod readers;
mod readings;
mod reads;
mod records;
mod reminders;
mod routine;
mod scrub;
mod seal;
mod settings;
mod shared_scan;
mod sharing;
mod upload;
mod verify;
mod write_lease;
mod zones;

use std::sync::Arc;

use tollgate_directory::Genesis;

pub use self::archiver::Archiver;
pub use self::cursors::start_cursor_search;
pub use self::health::ArchiveFigures;
pub use self::lanes::ArchivingLanes;
pub use self::location::ArchiveLocation;
pub use self::node_archive::{ARCHIVE_THREAD, NodeArchive};
pub use self::notes::Visit;
pub use self::peers::{ArchiveCall, Peers, SpoolQuery};
pub use self::readings::{RecentQuery, answer_recent};
pub use self::reads::start_query;
pub use self::records::{find_record, locate_here, read_record, start_spool_read};
pub use self::seal::start_seal;
pub use self::settings::ArchiverSettings;
pub use self::upload::{start_upload, start_witnessing};

/// Starts the tasks that connect to the archive and watch over it.
pub fn start(archiver: &Arc<Archiver>, genesis: Arc<Genesis>) {
    for number in 0..archiver.archive.stores.stores().len() {
        archiver.spawn(sharing::keep_confirming(archiver.clone(), number, genesis.clone()));
    }
    archiver.spawn(reads::answer_queries(archiver.clone()));
    if !archiver.archive.discards() {
        archiver.spawn(verify::run(archiver.clone()));
        archiver.spawn(notes::keep_enrolling(archiver.archive.clone()));
        archiver.spawn(reminders::run(archiver.clone(), genesis));
        archiver.spawn(scrub::run(archiver.clone()));
        archiver.spawn(export_lag::run(archiver.clone()));
        archiver.spawn(compare::run(archiver.clone()));
        archiver.spawn(compare::keep_side_files(archiver.clone()));
        archiver.spawn(compare::keep_vetting(archiver.clone()));
        archiver.spawn(reads::repeat_failed_read(archiver.clone()));
    }
}
