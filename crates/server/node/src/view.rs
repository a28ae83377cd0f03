//! The node's view of the cluster.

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

    /// Each lane has a view of its own, and so do other nodes. This node's is the newest that it has seen.
    pub fn publish(&self, view: &View) {
        self.0.send_if_modified(|known| {
            let is_newer = view.version > known.version;
            if is_newer {
                *known = Arc::new(view.clone());
            }
            is_newer
        });
    }
}
