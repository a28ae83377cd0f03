//! Which link each request of a [`BulkClient`](crate::BulkClient) takes.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use tollgate_client::{Leaders, Router};
use tollgate_payment::ClientRequest;

/// Applications that a bulk client stands in for. Each has the SDK's [`Router`], and so routes as the SDK does.
///
/// Link number `n` leads to endpoint `n % endpoints`.
pub struct Senders {
    endpoints: usize,
    routers: Vec<Router>,
    /// With weights, each sender has links of its own. Without, they share one link to each endpoint.
    weights: Option<WeightedIndex<f64>>,
    last: usize,
}

impl Senders {
    /// One sender starts at each endpoint, and they take turns to send a whole batch.
    pub fn equal(endpoints: usize, leaders: Option<Arc<Leaders>>) -> Self {
        let router = |first| {
            let others = Router::random_order(endpoints).into_iter().filter(|&other| other != first);
            Router::new([first].into_iter().chain(others).collect(), leaders.clone())
        };
        let last = rand::random_range(0..endpoints);
        Self { endpoints, routers: (0..endpoints).map(router).collect(), weights: None, last }
    }

    /// Each sender starts at a random endpoint, and each request is given to a sender that is drawn by these weights.
    pub fn weighted(endpoints: usize, weights: &[f64], leaders: Option<Arc<Leaders>>) -> Self {
        let routers =
            weights.iter().map(|_| Router::new(Router::random_order(endpoints), leaders.clone())).collect();
        let weights = WeightedIndex::new(weights).expect("the weights are positive");
        Self { endpoints, routers, weights: Some(weights), last: 0 }
    }

    pub(crate) fn link_count(&self) -> usize {
        self.endpoints * if self.weights.is_some() { self.routers.len() } else { 1 }
    }

    /// The links that the senders start with.
    pub(crate) fn first_links(&self) -> impl Iterator<Item = usize> {
        self.routers.iter().enumerate().map(|(sender, router)| self.link(sender, router.in_use()))
    }

    pub(crate) fn begin_batch(&mut self) {
        self.last = (self.last + 1) % self.routers.len();
    }

    /// The sender of a new request.
    pub(crate) fn choose(&self) -> usize {
        self.weights.as_ref().map_or(self.last, |weights| rand::rng().sample(weights))
    }

    pub(crate) fn route(&self, now: Instant, sender: usize, request: &ClientRequest<Bytes>) -> usize {
        self.link(sender, self.routers[sender].route(now, request))
    }

    pub(crate) fn blame(&mut self, now: Instant, sender: usize, link: usize) {
        self.routers[sender].blame(now, link % self.endpoints);
    }

    fn link(&self, sender: usize, endpoint: usize) -> usize {
        endpoint + if self.weights.is_some() { sender * self.endpoints } else { 0 }
    }
}
