//! Finding the cursor at a position of a stream, for a lane that compares two replicas' payments.

use std::sync::Arc;

use tokio::task::spawn_blocking;
use tollgate_archive::StreamCursor;
use tollgate_lane::{CursorSearch, CursorSource};
use tollgate_topology::GroupId;

use crate::archiver::Archiver;
use crate::upload::load_pages;

/// Returns at once. The shard's lane is told the outcome, whatever it is.
pub fn start_cursor_search(archiver: &Arc<Archiver>, CursorSearch { purpose, source }: CursorSearch) {
    let (archive, archiver) = (&archiver.archive, archiver.clone());
    archive.spawn(async move {
        let found = find(&archiver, purpose.group(), source).await;
        archiver.lanes.finish_cursor_search(purpose, found);
    });
}

async fn find(archiver: &Archiver, group: GroupId, source: CursorSource) -> Option<StreamCursor> {
    match source {
        // In an outage a spool may be larger than the node's memory.
        CursorSource::Spool { front: mut cursor, slice, position } => {
            let _permit = archiver.spool_searches.acquire().await.ok()?;
            for page in slice.into_pages() {
                if cursor.position == position {
                    break;
                }
                let page = load_pages(archiver, group, page).await?;
                cursor =
                    spawn_blocking(move || cursor.follow(&page.records()?, position).ok()).await.ok()??;
            }
            (cursor.position == position).then_some(cursor)
        }
        // Such a cluster keeps no payment for long, so there is no last copy to save.
        CursorSource::Archive(theirs) if archiver.archive.discards() => Some(theirs),
        CursorSource::Archive(theirs) => {
            let _permit = archiver.archive_searches.acquire().await.ok()?;
            let found = archiver.archive.stores.cursor_like(&theirs).await;
            let why_not = match &found {
                Ok(cursor) => cursor.is_none().then(|| "no store has that segment".into()),
                Err(error) => Some(error.to_string()),
            };
            archiver.archive.health.note_comparison(group, why_not);
            found.ok()?
        }
    }
}
