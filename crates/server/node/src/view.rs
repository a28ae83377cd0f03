//! The node's view of the cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use tokio::sync::watch;
use tollgate_directory::View;

/// Clones share the view. A part that only reads it takes a [receiver](Self::subscribe).
#[derive(Clone)]
pub struct SharedView(watch::Sender<Arc<View>>);

impl SharedView {
    pub fn new(view: View) -> Self {
        Self(watch::Sender::new(Arc::new(view)))
    }

    pub fn current(&self) -> Arc<View> {
        self.0.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<View>> {
        self.0.subscribe()
    }

    /// Wakes the tasks that follow the view, although it has not changed.
    pub fn touch(&self) {
        self.0.send_modify(|_| {});
    }

    /// Each lane has a view of its own, and so do other nodes. This node's is the newest that it has seen, unless former
    /// members of the directory made that.
    pub fn publish(&self, view: &View) {
        self.0.send_if_modified(|known| {
            if view.version <= known.version || !view.provenance.may_replace(&known.provenance) {
                return add_revocations(known, &view.revoked);
            }
            let older = std::mem::replace(known, Arc::new(view.clone()));
            add_revocations(known, &older.revoked);
            true
        });
    }

    /// Takes the revocations of a view that is not taken itself.
    pub fn publish_revocations(&self, hashes: &BTreeSet<[u8; 32]>) {
        self.0.send_if_modified(|known| add_revocations(known, hashes));
    }
}

/// Returns whether any was new.
fn add_revocations(view: &mut Arc<View>, hashes: &BTreeSet<[u8; 32]>) -> bool {
    let has_news = !hashes.is_subset(&view.revoked);
    if has_news {
        Arc::make_mut(view).revoked.extend(hashes);
    }
    has_news
}
