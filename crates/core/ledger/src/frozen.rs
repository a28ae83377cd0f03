//! The set of frozen owners, and how a node's shards share it.
//!
//! Every shard must know every frozen owner, and a node has many shards. So a set never changes, and is named by a digest of how
//! it came about. A shard that needs a set which the process already has takes that one. No shard can tell that it shares.
//!
//! Replicas are compared by that digest, which would not show a change in memory. So each bucket has a checksum, which is verified
//! whenever its accounts are copied: by an order, or into a checkpoint.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, Weak};

use sha2::{Digest, Sha256};
use tollgate_coins::Fetches;
use tollgate_payment::{Asset, FreezeAction, FreezeOrder, PublicKey};

/// An owner is frozen in one asset.
pub(crate) type Account = (PublicKey, Asset);

/// A filter has 16 bits for each account, and lets about one in 200 others pass.
const ACCOUNTS_PER_WORD: usize = 4;

static SETS: Pool<FrozenSet> = Pool::new();
static ORDERS: Pool<Named<FreezeOrder>> = Pool::new();

/// The values that some shard of this process still holds, by their digests.
struct Pool<T>(Mutex<Vec<([u8; 32], Weak<T>)>>);

impl<T> Pool<T> {
    const fn new() -> Self {
        Self(Mutex::new(Vec::new()))
    }

    fn find(&self, digest: &[u8; 32]) -> Option<Arc<T>> {
        let held = self.0.lock().expect("nothing panics while it is locked");
        held.iter().filter(|it| it.0 == *digest).find_map(|it| it.1.upgrade())
    }

    /// Lanes that race may each `make` the value, so that none waits for another. They all keep the first.
    fn share(&self, digest: [u8; 32], make: impl FnOnce() -> T) -> Arc<T> {
        self.find(&digest).unwrap_or_else(|| {
            let made = Arc::new(make());
            let mut held = self.0.lock().expect("nothing panics while it is locked");
            held.retain(|it| it.1.strong_count() > 0);
            let first = held.iter().filter(|it| it.0 == digest).find_map(|it| it.1.upgrade());
            first.unwrap_or_else(|| {
                held.push((digest, Arc::downgrade(&made)));
                made
            })
        })
    }
}

pub(crate) struct Named<T> {
    digest: [u8; 32],
    pub value: T,
}

pub(crate) type SharedOrder = Arc<Named<FreezeOrder>>;

pub(crate) fn share_order(order: &FreezeOrder) -> SharedOrder {
    let digest = order.digest();
    ORDERS.share(digest, || Named { digest, value: order.clone() })
}

/// It is divided by the owners' first byte, so that a small order copies little.
type FrozenSet = Named<[Bucket; 256]>;

#[derive(Clone)]
struct Bucket {
    /// In ascending order.
    accounts: Arc<[Account]>,
    /// A Bloom filter with all of an owner's bits in one word. It spares most payments a search of cold memory.
    filter: Arc<[u64]>,
    checksum: u64,
}

impl Bucket {
    fn new(accounts: Vec<Account>) -> Self {
        let mut filter = vec![0; accounts.len().div_ceil(ACCOUNTS_PER_WORD)];
        for (owner, _) in &accounts {
            let (word, bits) = place_in_filter(&owner.0, filter.len());
            filter[word] |= bits;
        }
        Self { checksum: checksum(&accounts, &filter), accounts: accounts.into(), filter: filter.into() }
    }

    fn verified(&self) -> &[Account] {
        assert!(
            checksum(&self.accounts, &self.filter) == self.checksum,
            "the frozen owners have changed in memory"
        );
        &self.accounts
    }

    /// The owners ascend.
    fn after(&self, owners: &[PublicKey], asset: Asset, action: FreezeAction) -> Self {
        let (mut accounts, mut rest) =
            (Vec::with_capacity(self.accounts.len() + owners.len()), self.verified());
        for account in owners.iter().map(|&owner| (owner, asset)) {
            let (before, later) = rest.split_at(rest.partition_point(|it| *it < account));
            accounts.extend_from_slice(before);
            accounts.extend((action == FreezeAction::Freeze).then_some(account));
            rest = later.strip_prefix(&[account]).unwrap_or(later);
        }
        accounts.extend_from_slice(rest);
        Self::new(accounts)
    }
}

/// Each step is one-to-one, so it keeps any change of one word.
fn checksum(accounts: &[Account], filter: &[u64]) -> u64 {
    let mix = |sum: u64, word: u64| (sum ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    let add = |sum, (owner, asset): &Account| {
        owner
            .0
            .as_chunks()
            .0
            .iter()
            .chain([&asset.to_bytes()])
            .map(|it| u64::from_le_bytes(*it))
            .fold(sum, mix)
    };
    filter.iter().copied().fold(accounts.iter().fold(0, add), mix)
}

/// An owner is a key or a hash, so its bytes need no hashing. One that is chosen to collide costs only a search.
#[inline]
fn place_in_filter(owner: &[u8; 32], words: usize) -> (usize, u64) {
    let word = (usize::from(u16::from_le_bytes([owner[1], owner[2]])) * words) >> u16::BITS;
    (word, owner[3..7].iter().fold(0, |bits, byte| bits | 1 << (byte % 64)))
}

/// Cloning is cheap.
#[derive(Clone)]
pub struct FrozenOwners(Arc<FrozenSet>);

impl Default for FrozenOwners {
    fn default() -> Self {
        Self::named([0; 32], &[])
    }
}

impl From<&BTreeSet<Account>> for FrozenOwners {
    fn from(accounts: &BTreeSet<Account>) -> Self {
        let add = |hash: Sha256, (owner, asset): &Account| {
            hash.chain_update(owner.0).chain_update(asset.to_bytes())
        };
        let digest = accounts.iter().fold(Sha256::new_with_prefix("opening"), add).finalize();
        Self::named(digest.into(), &Vec::from_iter(accounts.iter().copied()))
    }
}

impl FrozenOwners {
    /// The accounts ascend.
    pub(crate) fn named(digest: [u8; 32], accounts: &[Account]) -> Self {
        let bucket = |first| Bucket::new(beginning_with(first, accounts, |it| it.0).to_vec());
        Self(SETS.share(digest, || Named { digest, value: std::array::from_fn(bucket) }))
    }

    pub(crate) fn at_hand(digest: &[u8; 32]) -> Option<Self> {
        SETS.find(digest).map(Self)
    }

    pub(crate) fn after(&self, order: &SharedOrder) -> Self {
        let digest = Sha256::new_with_prefix(self.digest()).chain_update(order.digest).finalize().into();
        let FreezeOrder { asset, action, ref owners, .. } = order.value;
        let bucket = |first: usize| match beginning_with(first, owners, |it| *it) {
            [] => self.0.value[first].clone(),
            named => self.0.value[first].after(named, asset, action),
        };
        Self(SETS.share(digest, || Named { digest, value: std::array::from_fn(bucket) }))
    }

    pub(crate) fn digest(&self) -> [u8; 32] {
        self.0.digest
    }

    #[inline]
    pub(crate) fn contains(&self, owner: &[u8; 32], asset: Asset) -> bool {
        let Bucket { accounts, filter, .. } = &self.0.value[usize::from(owner[0])];
        let (word, bits) = place_in_filter(owner, filter.len());
        filter.get(word).is_some_and(|it| it & bits == bits)
            && accounts.binary_search(&(PublicKey(*owner), asset)).is_ok()
    }

    /// Gathers what [`Self::contains`] will nearly always decide by.
    #[inline]
    pub(crate) fn prefetch(&self, owner: &[u8; 32], fetches: &mut Fetches) {
        let filter = &self.0.value[usize::from(owner[0])].filter;
        filter.get(place_in_filter(owner, filter.len()).0).into_iter().for_each(|word| fetches.add(word));
    }

    pub(crate) fn count(&self) -> u32 {
        self.0.value.iter().map(|it| it.accounts.len() as u32).sum()
    }

    /// In ascending order, without the first so many.
    pub(crate) fn iter_from(&self, mut skipped: usize) -> impl Iterator<Item = &Account> {
        self.0.value.iter().flat_map(move |bucket| {
            let own = skipped.min(bucket.accounts.len());
            skipped -= own;
            if own == bucket.accounts.len() { &[] } else { &bucket.verified()[own..] }
        })
    }
}

fn beginning_with<T>(byte: usize, sorted: &[T], owner: impl Fn(&T) -> PublicKey) -> &[T] {
    let below = |byte| sorted.partition_point(|it| usize::from(owner(it).0[0]) < byte);
    &sorted[below(byte)..below(byte + 1)]
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn order(owners: &[[u8; 2]], is_euro: bool, is_thaw: bool) -> FreezeOrder {
        let owners = Vec::from_iter(owners.iter().map(|&it| owner(it))).try_into().unwrap();
        let action = if is_thaw { FreezeAction::Thaw } else { FreezeAction::Freeze };
        FreezeOrder { asset: asset(is_euro), serial: 1, action, reference: String::new(), owners }
    }

    fn owner([first, rest]: [u8; 2]) -> PublicKey {
        PublicKey(std::array::from_fn(|at| {
            if at == 0 { first * 85 } else { rest.wrapping_mul(at as u8 * 2 + 31) }
        }))
    }

    fn asset(is_euro: bool) -> Asset {
        if is_euro { "EUR".parse().unwrap() } else { Asset::FOUNDING }
    }

    proptest! {
        #[test]
        fn it_is_the_set_that_the_orders_leave(
            orders in prop::collection::vec((prop::collection::vec([0..4_u8, 0..16_u8], 1..30), any::<[bool; 2]>()), 1..12)
        ) {
            let (mut set, mut plain) = (FrozenOwners::default(), BTreeSet::new());
            for order in orders.iter().map(|(owners, [is_euro, is_thaw])| order(owners, *is_euro, *is_thaw)) {
                set = set.after(&share_order(&order));
                order.apply_to(&mut plain);
                prop_assert!(set.iter_from(0).eq(&plain) && FrozenOwners::from(&plain).iter_from(0).eq(&plain));
                prop_assert!(set.iter_from(5).eq(plain.iter().skip(5)));
                for account in (0..128).map(|n| (owner([n % 4, n / 4 % 16]), asset(n >= 64))) {
                    prop_assert_eq!(set.contains(&account.0.0, account.1), plain.contains(&account));
                }
            }
        }
    }

    #[test]
    fn a_set_that_has_changed_in_memory_reaches_no_checkpoint_and_no_later_set() {
        let order = share_order(&order(&[[1, 2]], true, false));
        let mut value = FrozenOwners::default().after(&order).0.value.clone();
        value[85].accounts = [(owner([1, 3]), asset(true))].into();
        let set = FrozenOwners(Arc::new(Named { digest: [1; 32], value }));
        assert!(std::panic::catch_unwind(|| set.iter_from(0).count()).is_err());
        assert!(std::panic::catch_unwind(|| set.after(&order).count()).is_err());
    }

    #[test]
    fn shards_that_take_the_same_orders_hold_one_copy_and_free_it() {
        let order = FreezeOrder { reference: "only here".into(), ..order(&[[1, 2]], true, false) };
        let [one, other] = [(); 2].map(|()| FrozenOwners::default().after(&share_order(&order)));
        assert!(Arc::ptr_eq(&one.0, &other.0));
        let digest = one.digest();
        drop((one, other));
        assert!(FrozenOwners::at_hand(&digest).is_none());
    }
}
