//! A bound on the unanswered look-ups of all streams together.
//!
//! Statuses of old payments can wait long for the archive, and a lane refuses them if it has too many. So a stream's
//! look-ups wait here first, while the stream is not read. A client may have as many as are still free, which leaves
//! room for others.

use tollgate_topology::ClientId;

use crate::quota::{Quota, Share};

#[derive(Clone)]
pub(crate) struct LookUpRoom(Quota<ClientId>);

/// The look-ups that one stream has passed on.
pub(crate) struct OpenLookUps {
    room: LookUpRoom,
    client: ClientId,
    share: Share<ClientId>,
}

impl LookUpRoom {
    pub fn new(limit: usize) -> Self {
        Self(Quota::new(limit))
    }

    pub fn for_stream(&self, client: ClientId) -> OpenLookUps {
        OpenLookUps { room: self.clone(), client, share: self.0.nothing_for(client) }
    }
}

impl OpenLookUps {
    /// Returns whether so many more may be passed on, and if so counts them. A client that has none always may.
    pub fn add(&mut self, count: usize, is_forced: bool) -> bool {
        if count == 0 {
            return true;
        }
        let LookUpRoom(room) = &self.room;
        let fits = is_forced || room.held_by(self.client) == 0 || room.is_fair(self.client, count);
        if fits {
            self.share.overdraw(count);
        }
        fits
    }

    pub fn remove(&mut self, count: usize) {
        if count > 0 {
            self.share.split_off_all_but(self.share.amount() - count);
        }
    }
}
