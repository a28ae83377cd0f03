//! The coins that a load starts with, and their owners.
//!
//! Everything follows from a seed and one expiry, so 200 million coins take no memory, and separate machines agree on
//! them without talking. Coin number `n` belongs to owner `n % owners` and is an output of mint `n / 2`.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Result, ensure};
use curve25519_dalek::scalar::{Scalar, clamp_integer};
use rayon::prelude::*;
use sha2::{Digest, Sha256, Sha512};
use tollgate_payment::{
    Amount, Asset, CoinId, Draft, Expiry, Input, Ledger, MAX_OUTPUTS, Output, Payment, PaymentId, PublicKey,
    SecretKey,
};

use crate::Workload;

const SECRET_DOMAIN: &[u8; 32] = b"tollgate/keys of a load's owners";
const COINS_PER_MINT: u64 = 2;
const FEWEST_COINS_PER_OWNER: u32 = 20;
/// Large enough to be divided again and again, and small enough that billions of coins add up.
const SMALLEST_AMOUNT: u64 = 1 << 30;
/// The time that an import is given: a fixed part, and a part that a slow machine needs for its coins.
const SHORTEST_IMPORT: Duration = Duration::from_secs(60);
const SLOWEST_IMPORT_COINS_PER_S: u64 = 20_000;
/// Within the hour that a cluster allows by default.
const LONGEST_IMPORT: Duration = Duration::from_secs(55 * 60);

/// An owner's number.
pub(crate) type Owner = u32;

/// A coin whose owner's key is in the stock.
#[derive(Debug, Clone, Copy, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct StockCoin {
    pub id: CoinId,
    pub owner: Owner,
    pub amount: Amount,
}

/// An owner's key pair, in one cache line.
#[repr(align(64))]
pub(crate) struct Keys {
    pub public: PublicKey,
    pub secret: Scalar,
}

pub struct Stock {
    ledger: Ledger,
    seed: u64,
    /// What the keys of a [guarded](Stock::guarded) stock follow from.
    secret: Option<[u8; 32]>,
    coins: u64,
    asset: Asset,
    /// The expiry of all the mints. It is part of every starting coin's ID.
    expiry: Expiry,
    owners: Vec<Keys>,
    owners_by_key: OnceLock<HashMap<PublicKey, Owner>>,
    secret_keys: OnceLock<Vec<SecretKey>>,
}

impl Stock {
    /// Makes the owners' keys, on all cores: about ten CPU-seconds for a million.
    ///
    /// Anybody can work them out, so this is only for a cluster that the caller has made for the load.
    pub fn new(ledger: Ledger, workload: &Workload, coins: u64, seed: u64) -> Result<Self> {
        Self::with_secret(ledger, workload, coins, seed, None)
    }

    /// A stock for a cluster that others can reach. Only the issuer can work out its keys, and its load signs securely.
    pub fn guarded(
        ledger: Ledger,
        workload: &Workload,
        coins: u64,
        seed: u64,
        issuer: &SecretKey,
    ) -> Result<Self> {
        // An Ed25519 signature is deterministic, and this one is never shown. No payment has such a digest.
        let secret = Sha256::digest(issuer.sign(&ledger.id, SECRET_DOMAIN)).into();
        Self::with_secret(ledger, workload, coins, seed, Some(secret))
    }

    fn with_secret(
        ledger: Ledger,
        workload: &Workload,
        coins: u64,
        seed: u64,
        secret: Option<[u8; 32]>,
    ) -> Result<Self> {
        let each = u64::from(workload.most_inputs().max(FEWEST_COINS_PER_OWNER));
        ensure!(coins >= 2 * each, "this workload needs at least {} coins", 2 * each);
        let owners = (coins / each).min(workload.owners.into());
        let expand = |owner| {
            let key = key_seed(secret, seed, owner as Owner);
            let half = *Sha512::digest(key).first_chunk().expect("a digest has 64 bytes");
            let secret = Scalar::from_bytes_mod_order(clamp_integer(half));
            Keys { public: SecretKey::from_seed(&key).public(), secret }
        };
        let owners = (0..owners as usize).into_par_iter().map(expand).collect();
        let import = SHORTEST_IMPORT + Duration::from_secs(coins / SLOWEST_IMPORT_COINS_PER_S);
        let expiry = Expiry::after(import.min(LONGEST_IMPORT));
        Ok(Self {
            ledger,
            seed,
            secret,
            coins,
            asset: Asset::FOUNDING,
            expiry,
            owners,
            owners_by_key: OnceLock::new(),
            secret_keys: OnceLock::new(),
        })
    }

    /// Sets the mints' expiry, for processes that share a stock and so must agree on it. The default leaves time for
    /// one import.
    pub fn expiring(self, expiry: Expiry) -> Self {
        Self { expiry, ..self }
    }

    /// Sets the asset of every coin, which is otherwise the founding one.
    pub fn of(self, asset: Asset) -> Self {
        Self { asset, ..self }
    }

    pub fn expiry(&self) -> Expiry {
        self.expiry
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn coins(&self) -> u64 {
        self.coins
    }

    /// The key of every owner. Between them they hold all that a load ever spends or creates.
    pub fn keys(&self) -> &[SecretKey] {
        let key = |owner| SecretKey::from_seed(&key_seed(self.secret, self.seed, owner));
        self.secret_keys.get_or_init(|| (0..self.owners()).into_par_iter().map(key).collect())
    }

    pub fn mints(&self) -> u64 {
        self.coins.div_ceil(COINS_PER_MINT)
    }

    /// One of the [`Stock::mints`] that create the starting coins.
    pub fn mint(&self, number: u64) -> Payment {
        self.draft(number).seal().expect("a mint of two coins obeys the rules")
    }

    /// Computes a mint's ID without sealing it, which would cost twice as much. A mint scatters, so its ID is just its
    /// digest and expiry.
    pub(crate) fn mint_id(&self, number: u64) -> PaymentId {
        PaymentId(Sha256::digest(self.draft(number).encode().expect("two outputs fit")).into())
            .with_expiry(self.expiry)
    }

    fn draft(&self, number: u64) -> Draft {
        let first = number * COINS_PER_MINT;
        self.mint_of(number, first..self.coins.min(first + COINS_PER_MINT))
    }

    /// One of the mints that create `idle_coins` more coins, which no load spends. They are as wide as a mint may be.
    pub(crate) fn idle_mint(&self, number: u64, idle_coins: u64) -> Payment {
        let first = self.coins + number * MAX_OUTPUTS as u64;
        let coins = first..(self.coins + idle_coins).min(first + MAX_OUTPUTS as u64);
        self.mint_of(self.mints() + number, coins).seal().expect("a mint may have this many outputs")
    }

    fn mint_of(&self, nonce: u64, coins: Range<u64>) -> Draft {
        let outputs =
            coins.map(|coin| self.output((coin % u64::from(self.owners())) as Owner, self.amount(coin)));
        Draft::mint(nonce, outputs.collect()).expiring(self.expiry)
    }

    pub(crate) fn is_guarded(&self) -> bool {
        self.secret.is_some()
    }

    pub(crate) fn seed(&self) -> u64 {
        self.seed
    }

    pub(crate) fn owners(&self) -> u32 {
        self.owners.len() as u32
    }

    pub(crate) fn public_key(&self, owner: Owner) -> PublicKey {
        self.keys_of(owner).public
    }

    pub(crate) fn keys_of(&self, owner: Owner) -> &Keys {
        &self.owners[owner as usize]
    }

    pub(crate) fn input(&self, coin: &StockCoin) -> Input {
        self.output(coin.owner, coin.amount).at(coin.id)
    }

    pub(crate) fn output(&self, owner: Owner, amount: Amount) -> Output {
        Output::new(self.public_key(owner), amount).of(self.asset)
    }

    /// The reverse of [`Stock::input`].
    pub(crate) fn coin_of(&self, Input { coin, owner, amount, .. }: Input) -> StockCoin {
        let owners =
            self.owners_by_key.get_or_init(|| self.owners.iter().map(|keys| keys.public).zip(0..).collect());
        StockCoin { id: coin, owner: owners[&owner], amount }
    }

    /// How many coins this owner starts with.
    pub(crate) fn held_by(&self, owner: Owner) -> u32 {
        (self.coins - u64::from(owner)).div_ceil(self.owners().into()) as u32
    }

    /// The owner's starting coin number `n`.
    ///
    /// Each owner's coins are numbered from a different offset. Otherwise a run would spend coins in the order of their
    /// minting, and touch so small a part of the servers' memory that it would fit their caches.
    pub(crate) fn coin(&self, owner: Owner, n: u32) -> StockCoin {
        let round = (self.scramble(owner.into()) + u64::from(n)) % u64::from(self.held_by(owner));
        let number = round * u64::from(self.owners()) + u64::from(owner);
        let id = self.mint_id(number / COINS_PER_MINT).coin((number % COINS_PER_MINT) as u16);
        StockCoin { id, owner, amount: self.amount(number) }
    }

    fn amount(&self, coin: u64) -> Amount {
        Amount::new(SMALLEST_AMOUNT + self.scramble(coin) % SMALLEST_AMOUNT).expect("it is not zero")
    }

    /// 32 well-mixed bits, by Fibonacci hashing.
    fn scramble(&self, number: u64) -> u64 {
        (number ^ self.seed).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32
    }
}

fn key_seed(secret: Option<[u8; 32]>, seed: u64, owner: Owner) -> [u8; 32] {
    let numbers = [seed, owner.into()].map(u64::to_be_bytes);
    Sha256::new()
        .chain_update(secret.as_slice().as_flattened())
        .chain_update(numbers.as_flattened())
        .finalize()
        .into()
}
