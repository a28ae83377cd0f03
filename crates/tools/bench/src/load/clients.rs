//! The applications that one thread of a load stands in for. Each is a [`Dispatcher`] of the SDK, so a benchmark
//! balances and retries no more cleverly than an application does.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use futures::future::join_all;
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tollgate_client::dispatch::{Dispatcher, Policy, Reply, Setbacks, Try, USUAL_LINKS, spread_order};
use tollgate_client::{Endpoint, Timeouts};
use tollgate_payment::{ClientRequest, ClientResponse};

use super::network::OwnNetwork;
use super::tracker::RequestRole;
use crate::LoadPart;
use crate::workload::Gateways;

/// A node answers each link in packets of its own, so it should have few. With fewer than this, the threads could not
/// move load away from a slow node.
const LINKS_PER_NODE: usize = 3;
/// More would make handshakes slow, and a client opens further links beside a slow one.
const CONNECTING_AT_ONCE: usize = 32;

/// Sees every [`Exchange`] as it ends, a batch at a time. It is called from several threads, and its time counts
/// as latency.
pub type Observer = Arc<dyn Fn(&[Exchange]) + Send + Sync>;

/// One request to one endpoint. A retry is an exchange of its own.
pub struct Exchange<'a> {
    /// The endpoint's position in the list.
    pub endpoint: usize,
    pub request: &'a ClientRequest<Bytes>,
    /// Whether this is a payment with a wrong signature.
    pub forged: bool,
    /// A time at or before the moment when the request was sent.
    pub asked: Instant,
    /// A time at or after the moment when the response arrived, or the client stopped waiting.
    pub ended: Instant,
    pub response: Option<ClientResponse>,
}

/// How a load's clients behave.
#[derive(Debug, Clone, Copy)]
pub enum Conduct {
    /// As the SDK does. Each thread is one client, unless the workload has gateways.
    Sdk {
        /// The size of the cluster, which may be more than the endpoints of this machine.
        nodes: usize,
        /// How many endpoints each client uses at once, if not the usual number.
        links: Option<usize>,
    },
    /// Each batch goes to the next endpoint that is up, and all that is refused is sent again at once after its delay.
    /// Fault tests want that: a node gets load as soon as it is back, and no client spares it.
    InTurn,
}

/// Who one thread's clients are.
pub(super) struct ClientSpec {
    pub gateways: Option<Gateways>,
    /// How many links a gateway can have for each node of the cluster.
    pub room_for_links: f64,
    /// The thread's place among those of its group, on all machines. They all have the same `seed`.
    pub seat: LoadPart,
    pub seed: u64,
    pub conduct: Conduct,
    pub observer: Option<Observer>,
}

pub(super) struct Clients {
    dispatchers: Vec<Dispatcher<RequestRole>>,
    /// Those that have requests open. Of thousands of small clients, most have none at any moment.
    busy: Vec<usize>,
    weights: WeightedIndex<f64>,
    random: Xoshiro256PlusPlus,
    requests_made: u64,
    requests_ended: u64,
    /// `None` if the links run on the process's runtime.
    network: Option<OwnNetwork>,
}

impl Clients {
    /// Each client takes the next of the `tokens`, if there are any. Call it on the clients' thread, which must be one of
    /// a runtime's blocking threads.
    pub fn connect<'a>(
        endpoints: &[Endpoint],
        tokens: impl Iterator<Item = &'a String>,
        spec: ClientSpec,
    ) -> Result<Self> {
        let connecting = Self::open_links(endpoints, tokens, &spec);
        // The packets of gateways, and of clients that never gather, are too much work for one thread.
        if spec.gateways.is_some() || matches!(spec.conduct, Conduct::InTurn) {
            return tokio::runtime::Handle::current().block_on(connecting);
        }
        let network = OwnNetwork::new()?;
        let clients = network.block_on(connecting)?;
        Ok(Self { network: Some(network), ..clients })
    }

    async fn open_links<'a>(
        endpoints: &[Endpoint],
        mut tokens: impl Iterator<Item = &'a String>,
        spec: &ClientSpec,
    ) -> Result<Self> {
        let clients = match (spec.conduct, spec.gateways) {
            (Conduct::InTurn, _) => vec![(1.0, Policy::InTurn)],
            (Conduct::Sdk { nodes, links }, Some(gateways)) => {
                let usual = ((spec.room_for_links * nodes as f64) as usize).clamp(1, USUAL_LINKS);
                let gateway = |weight| (weight, Policy::balanced(endpoints, links.unwrap_or(usual)));
                gateways.weights(spec.seat).into_iter().map(gateway).collect()
            }
            (Conduct::Sdk { nodes, links }, None) => {
                vec![(1.0, even_share(endpoints, spec.seat, spec.seed, nodes, links))]
            }
        };
        let (weights, policies): (Vec<_>, Vec<_>) = clients.into_iter().unzip();
        let mut dispatchers = Vec::new();
        for policy in policies {
            let token = tokens.next();
            let with_token =
                |it: &Endpoint| token.map_or(Ok(it.clone()), |token| it.clone().with_token(token));
            let endpoints = endpoints.iter().map(with_token).collect::<Result<_, _>>()?;
            let mut dispatcher = Dispatcher::new(endpoints, policy, Timeouts::default().patience);
            if let Some(observer) = spec.observer.clone() {
                dispatcher.observe(move |tries| observer(&Vec::from_iter(tries.iter().map(exchange))));
            }
            dispatchers.push(dispatcher);
        }
        for some in dispatchers.chunks_mut(CONNECTING_AT_ONCE) {
            join_all(some.iter_mut().map(Dispatcher::connect)).await;
        }
        Ok(Self::of(dispatchers, weights))
    }

    fn of(dispatchers: Vec<Dispatcher<RequestRole>>, weights: Vec<f64>) -> Self {
        Self {
            dispatchers,
            busy: Vec::new(),
            weights: WeightedIndex::new(weights).expect("the weights are positive"),
            random: rand::make_rng(),
            requests_made: 0,
            requests_ended: 0,
            network: None,
        }
    }

    #[cfg(test)]
    pub fn unconnected() -> Self {
        let nowhere = vec![Endpoint::new("http://127.0.0.1:1").unwrap()];
        Self::of(vec![Dispatcher::new(nowhere, Policy::InTurn, Timeouts::default().patience)], vec![1.0])
    }

    /// The client that makes the next request. The caller must make exactly one.
    pub fn any(&mut self) -> &mut Dispatcher<RequestRole> {
        let index = if self.dispatchers.len() == 1 { 0 } else { self.random.sample(&self.weights) };
        let dispatcher = &mut self.dispatchers[index];
        if dispatcher.open() == 0 {
            // There are no answers, but it learns of links that have ended meanwhile.
            dispatcher.collect();
            self.busy.push(index);
        }
        self.requests_made += 1;
        dispatcher
    }

    pub fn requests_made(&self) -> u64 {
        self.requests_made
    }

    pub fn open(&self) -> usize {
        (self.requests_made - self.requests_ended) as usize
    }

    pub fn collect(&mut self) -> Vec<Vec<Reply<RequestRole>>> {
        let mut all = Vec::new();
        self.busy.retain(|&index| {
            let replies = self.dispatchers[index].collect();
            self.requests_ended += replies.len() as u64;
            all.extend((!replies.is_empty()).then_some(replies));
            self.dispatchers[index].open() > 0
        });
        all
    }

    pub fn dispatch(&mut self) {
        self.busy.iter().for_each(|&index| self.dispatchers[index].dispatch());
    }

    pub fn wait_until(&self, time: Instant) {
        match &self.network {
            Some(network) => network.run_until(time).expect("a timer that exists can be set"),
            None => std::thread::sleep(time - Instant::now()),
        }
    }

    /// How often a payment has been told to retry since the last call.
    pub fn take_retries(&mut self) -> u64 {
        self.dispatchers.iter_mut().map(|it| std::mem::take(&mut it.setbacks.payments_put_off)).sum()
    }

    pub fn give_up(self) -> impl Iterator<Item = Setbacks> {
        self.dispatchers.into_iter().map(Dispatcher::give_up)
    }
}

/// A few dozen clients that drew their endpoints at random would leave some nodes with none. So all threads put the
/// endpoints in the same order, and each prefers a stretch of it that overlaps its neighbours'.
fn even_share(
    endpoints: &[Endpoint],
    part: LoadPart,
    seed: u64,
    nodes: usize,
    links: Option<usize>,
) -> Policy {
    let (thread, threads) = (part.nth(0) as usize, part.count() as usize);
    // Rounding up would give a few nodes a third more to validate than the rest.
    let usual = (LINKS_PER_NODE * nodes / threads).max(USUAL_LINKS);
    let links = links.unwrap_or(usual).min(endpoints.len());
    let mut order = spread_order(endpoints, &mut Xoshiro256PlusPlus::seed_from_u64(seed));
    order.rotate_left(thread * endpoints.len() / threads);
    order[links..].shuffle(&mut rand::rng());
    Policy::Balanced { order, links, seat: Some(thread as f64 / threads as f64) }
}

fn exchange<'a>(
    &Try { endpoint, purpose, request, asked, ended, response }: &Try<'a, RequestRole>,
) -> Exchange<'a> {
    Exchange { endpoint, request, forged: matches!(purpose, RequestRole::Forgery), asked, ended, response }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_node_gets_more_than_three_links_or_fewer_than_two() {
        for (nodes, threads) in [(6, 5), (15, 8), (63, 16), (240, 32)] {
            let endpoints =
                Vec::from_iter((0..nodes).map(|n| Endpoint::new(&format!("http://n{n}")).unwrap()));
            let mut counts = vec![0; nodes];
            for part in LoadPart::WHOLE.divide(threads) {
                let Policy::Balanced { order, links, .. } = even_share(&endpoints, part, 7, nodes, None)
                else {
                    panic!()
                };
                order[..links].iter().for_each(|&node| counts[node] += 1);
            }
            assert!(counts.iter().all(|count| (2..=3).contains(count)), "{counts:?}");
        }
    }
}
