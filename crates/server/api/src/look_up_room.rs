//! A bound on the unanswered look-ups of all streams together.
//!
//! Statuses of old payments can wait long for the archive, and a lane refuses them if it has too many. So a stream's
//! look-ups wait here first, while the stream is not read. A client may have as many as are still free, which leaves
//! room for others.

use tollgate_topology::ClientId;

use crate::quota::{Quota, Share};

#[derive(Clone)]
pub(crate) struct LookUpRoom {
    limit: usize,
    by_client: Quota<ClientId>,
    all: Quota<()>,
}

/// The look-ups that one stream has passed on.
pub(crate) struct OpenLookUps {
    room: LookUpRoom,
    client: ClientId,
    shares: (Share<ClientId>, Share<()>),
}

impl LookUpRoom {
    pub fn new(limit: usize) -> Self {
        Self { limit, by_client: Quota::new(limit), all: Quota::new(limit) }
    }

    pub fn for_stream(&self, client: ClientId) -> OpenLookUps {
        let shares = (self.by_client.nothing_for(client), self.all.nothing_for(()));
        OpenLookUps { room: self.clone(), client, shares }
    }
}

impl OpenLookUps {
    /// Returns whether so many more may be passed on, and if so counts them. A client that has none always may.
    pub fn add(&mut self, count: usize, is_forced: bool) -> bool {
        if count == 0 {
            return true;
        }
        let own = self.room.by_client.held_by(self.client);
        let fits = is_forced || own == 0 || own + self.room.all.held_by(()) + 2 * count <= self.room.limit;
        if fits {
            self.shares.0.overdraw(count);
            self.shares.1.overdraw(count);
        }
        fits
    }

    pub fn remove(&mut self, count: usize) {
        if count > 0 {
            let left = self.shares.0.amount() - count;
            self.shares.0.split_off_all_but(left);
            self.shares.1.split_off_all_but(left);
        }
    }
}
