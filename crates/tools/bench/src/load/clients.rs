//! The applications that one thread of a load stands in for. Each is a [`Dispatcher`] of the SDK, so a benchmark
//! balances and retries no more cleverly than an application does.

use std::sync::Arc;
use std::time::Instant;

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
use crate::{LoadPart, Workload};

/// A node answers each link in packets of its own, so it should have few. With fewer than this, the threads could not
/// move load away from a slow node.
const LINKS_PER_NODE: usize = 3;
/// All gateways share a token, and a node allows one token 256 streams. So on a small cluster each has fewer links.
const MOST_GATEWAY_LINKS_PER_NODE: usize = 200;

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

pub(super) struct Clients {
    dispatchers: Vec<Dispatcher<RequestRole>>,
    weights: WeightedIndex<f64>,
    random: Xoshiro256PlusPlus,
    /// `None` if the links run on the process's runtime.
    network: Option<OwnNetwork>,
}

impl Clients {
    /// The clients of the thread that sends `part` of the load. Every thread of every machine has the same `seed`.
    /// Call it on that thread, which must be one of a runtime's blocking threads.
    pub fn connect(
        endpoints: &[Endpoint],
        workload: &Workload,
        share: (LoadPart, u64),
        conduct: Conduct,
        observer: Option<Observer>,
    ) -> std::io::Result<Self> {
        let connecting = Self::open_links(endpoints, workload, share, conduct, observer);
        // The packets of gateways, and of clients that never gather, are too much work for one thread.
        if workload.gateways.is_some()
            || matches!(conduct, Conduct::InTurn)
            || tollgate_client::dispatch::knob("OWN", 1.0) == 0.0
        {
            return Ok(tokio::runtime::Handle::current().block_on(connecting));
        }
        let network = OwnNetwork::new()?;
        let clients = network.block_on(connecting);
        Ok(Self { network: Some(network), ..clients })
    }

    async fn open_links(
        endpoints: &[Endpoint],
        workload: &Workload,
        (part, seed): (LoadPart, u64),
        conduct: Conduct,
        observer: Option<Observer>,
    ) -> Self {
        let clients = match (conduct, workload.gateways) {
            (Conduct::InTurn, _) => vec![(1.0, Policy::InTurn)],
            (Conduct::Sdk { nodes, links }, Some(gateways)) => {
                let usual =
                    (MOST_GATEWAY_LINKS_PER_NODE * nodes / gateways.count as usize).clamp(1, USUAL_LINKS);
                let gateway = |weight| (weight, Policy::balanced(endpoints, links.unwrap_or(usual)));
                gateways.weights(part).into_iter().map(gateway).collect()
            }
            (Conduct::Sdk { nodes, links }, None) => {
                vec![(1.0, even_share(endpoints, part, seed, nodes, links))]
            }
        };
        let weights = WeightedIndex::new(clients.iter().map(|it| it.0)).expect("the weights are positive");
        let connect = async |(_, policy)| {
            let mut dispatcher = Dispatcher::new(endpoints.to_vec(), policy, Timeouts::default().patience);
            if let Some(observer) = observer.clone() {
                dispatcher.observe(move |tries| observer(&Vec::from_iter(tries.iter().map(exchange))));
            }
            dispatcher.connect().await;
            dispatcher
        };
        Self {
            dispatchers: join_all(clients.into_iter().map(connect)).await,
            weights,
            random: rand::make_rng(),
            network: None,
        }
    }

    #[cfg(test)]
    pub fn unconnected() -> Self {
        let nowhere = vec![Endpoint::new("http://127.0.0.1:1").unwrap()];
        let dispatchers = vec![Dispatcher::new(nowhere, Policy::InTurn, Timeouts::default().patience)];
        Self {
            dispatchers,
            weights: WeightedIndex::new([1.0]).unwrap(),
            random: rand::make_rng(),
            network: None,
        }
    }

    /// The client that makes the next request.
    pub fn any(&mut self) -> &mut Dispatcher<RequestRole> {
        let index = if self.dispatchers.len() == 1 { 0 } else { self.random.sample(&self.weights) };
        &mut self.dispatchers[index]
    }

    pub fn open(&self) -> usize {
        self.dispatchers.iter().map(Dispatcher::open).sum()
    }

    pub fn collect(&mut self) -> Vec<Vec<Reply<RequestRole>>> {
        self.dispatchers.iter_mut().map(Dispatcher::collect).collect()
    }

    pub fn dispatch(&mut self) {
        self.dispatchers.iter_mut().for_each(Dispatcher::dispatch);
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
