//! Who made the shard's coins, judged from a sample of them.
//!
//! A client's ID in every coin would cost four bytes each. So only one coin in [`COINS_PER_SAMPLE`] has its maker noted, until it
//! is spent. Keyed bits of its tag choose it, so no client can tell which coins count.

use std::collections::BTreeMap;

use tollgate_coins::CoinTag;
use tollgate_topology::{ClientId, IdRange};

const COINS_PER_SAMPLE: u64 = 256;

#[derive(Clone, Default)]
pub(crate) struct Makers {
    of_sample: BTreeMap<CoinTag, ClientId>,
    /// How many of those each client has. None is zero.
    samples: BTreeMap<ClientId, u64>,
    /// What format 25 counted. It decides nothing, but replicas must agree on all of their state.
    pub charges: BTreeMap<ClientId, u64>,
}

impl Makers {
    /// The table of coins uses other bits of the tag.
    #[inline]
    pub fn is_sampled(tag: CoinTag) -> bool {
        tag.mac()[8] == 0
    }

    pub fn note_made(&mut self, tag: CoinTag, client: ClientId) {
        self.forget(tag);
        self.of_sample.insert(tag, client);
        *self.samples.entry(client).or_default() += 1;
    }

    #[inline]
    pub fn note_spent(&mut self, tag: CoinTag) {
        if Self::is_sampled(tag) {
            self.forget(tag);
        }
    }

    pub fn knows(&self, tag: CoinTag) -> bool {
        self.of_sample.contains_key(&tag)
    }

    fn forget(&mut self, tag: CoinTag) {
        let Some(client) = self.of_sample.remove(&tag) else { return };
        let left = self.samples.remove(&client).expect("each sample is counted") - 1;
        self.samples.extend((left > 0).then_some((client, left)));
    }

    /// About how many of the unspent coins this client's payments have made.
    pub fn coins_of(&self, client: ClientId) -> u64 {
        self.samples.get(&client).map_or(0, |samples| samples * COINS_PER_SAMPLE)
    }

    pub fn clients(&self) -> impl Iterator<Item = ClientId> {
        self.samples.keys().copied()
    }

    pub fn capture(&self) -> Vec<(CoinTag, ClientId)> {
        self.of_sample.iter().map(|(&tag, &client)| (tag, client)).collect()
    }

    pub fn split_off(&mut self, upper: IdRange) -> Self {
        self.charges.values_mut().for_each(|coins| *coins /= 2);
        let mut theirs = Self { charges: self.charges.clone(), ..Self::default() };
        for (tag, client) in self.capture().into_iter().filter(|(tag, _)| upper.contains_prefix(tag.prefix()))
        {
            self.forget(tag);
            theirs.note_made(tag, client);
        }
        theirs
    }
}
