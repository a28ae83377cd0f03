//! Which endpoint a request goes to. The SDK's [`Client`](crate::Client) and the load generator both decide here, so a
//! benchmark routes no more cleverly than an application does.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::seq::SliceRandom;
use tollgate_payment::{ClientRequest, PaymentId};

use crate::leaders::Leaders;

/// An endpoint that has failed gets no requests for its shards for this long. By then those shards have other leaders.
const AVOID_FOR: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Routing {
    /// Keep to one endpoint until it fails
    #[default]
    Sticky,
    /// Send each request to the endpoint that leads its home, where that is known
    Home,
}

/// One client's choice among endpoints, which it names by their positions in its list.
#[derive(Debug)]
pub struct Router {
    /// The endpoints in the order of preference.
    order: Vec<usize>,
    /// The place in `order` of the endpoint in use.
    place: usize,
    avoided_until: Vec<Option<Instant>>,
    leaders: Option<Arc<Leaders>>,
}

impl Router {
    /// `order` lists every position once. With `leaders`, it routes to homes.
    pub fn new(order: Vec<usize>, leaders: Option<Arc<Leaders>>) -> Self {
        assert!(!order.is_empty(), "a client has an endpoint");
        Self { avoided_until: vec![None; order.len()], order, place: 0, leaders }
    }

    /// An order drawn at random, so that many clients with one list spread over all its nodes.
    pub fn random_order(endpoints: usize) -> Vec<usize> {
        let mut order = Vec::from_iter(0..endpoints);
        order.shuffle(&mut rand::rng());
        order
    }

    /// The endpoint for requests that have no better one, such as their home's leader.
    pub fn in_use(&self) -> usize {
        self.order[self.place]
    }

    pub fn route(&self, now: Instant, request: &ClientRequest<Bytes>) -> usize {
        let leader = self.leaders.as_ref().and_then(|leaders| leaders.of(home(request)?));
        let is_usable = |&leader: &usize| self.avoided_until[leader].is_none_or(|until| until <= now);
        leader.filter(is_usable).unwrap_or(self.in_use())
    }

    /// Notes that the endpoint broke, fell silent, or said that another may do better. Of all the requests that
    /// fail there together, only the first makes the client move on.
    pub fn blame(&mut self, now: Instant, endpoint: usize) {
        self.avoided_until[endpoint] = Some(now + AVOID_FOR);
        if endpoint == self.in_use() {
            self.place = (self.place + 1) % self.order.len();
        }
    }
}

fn home(request: &ClientRequest<Bytes>) -> Option<PaymentId> {
    match request {
        ClientRequest::Submit(bytes) => PaymentId::of_submission(bytes),
        ClientRequest::Status(payment) => Some(*payment),
        ClientRequest::Coin(input) => Some(input.coin.payment),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_keeps_to_its_endpoint_until_that_fails_and_then_moves_on_once() {
        let (mut router, now) = (Router::new(vec![2, 0, 1], None), Instant::now());
        router.blame(now, 1);
        assert_eq!(router.in_use(), 2);
        (0..3).for_each(|_| router.blame(now, 2));
        assert_eq!(router.in_use(), 0);
    }
}
