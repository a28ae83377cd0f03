//! A wallet: a folder with one key, and the coins that it owns on each ledger.
//!
//! A payment is written down before it is sent. Until its outcome is known the wallet makes no other,
//! so that neither a crash nor an impatient second try can pay twice. The ledger has no index by owner:
//! a payer tells the payee the ID of the new coin, and the payee [receives](Wallet::receive) it.

mod commands;
mod files;
mod selection;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use thiserror::Error;
use tollgate_payment::{
    Amount, CoinId, Draft, Input, InvalidPayment, Ledger, MAX_INPUTS, MissingKey, Output, Payment, PaymentId,
    PublicKey, RejectReason, Rejection, SecretKey, SignedPayment,
};

pub use commands::{Args, IssuerArgs, run};
pub use files::{create_key, read_key};

use crate::{Client, Coin, Error};

const KEY_FILE: &str = "key";

#[derive(Debug, Error)]
pub enum WalletError {
    #[error("cannot use {}", .0.display())]
    File(PathBuf, #[source] io::Error),
    #[error("there is no wallet in {}; make one with `tollgate wallet new`", .0.display())]
    NoWallet(PathBuf),
    #[error("there is already a wallet in {}; for another, name its folder with --wallet", .0.display())]
    Exists(PathBuf),
    #[error("the wallet in {} is in use by another program", .0.display())]
    InUse(PathBuf),
    #[error("{needed} is needed, and the wallet holds {held}")]
    TooLittle { needed: u128, held: u128 },
    #[error(
        "that takes more than {MAX_INPUTS} coins; gather them first, by paying a smaller amount to yourself"
    )]
    TooManyCoins,
    #[error("payment {0} is in doubt; find out with `tollgate wallet resume`, and do not pay again")]
    InDoubt(PaymentId, #[source] Option<Error>),
    #[error("that key is not this ledger's issuer, which is {}", .0.0)]
    NotIssuer(#[from] MissingKey),
    #[error("the coin belongs to {0}")]
    NotOurs(PublicKey),
    #[error("the coin is already spent")]
    Spent,
    #[error("there is no such coin, so far")]
    NoSuchCoin,
    #[error(transparent)]
    Invalid(#[from] InvalidPayment),
    #[error(transparent)]
    Cluster(#[from] Error),
}

/// What is saved for one ledger.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Holdings {
    coins: Vec<Input>,
    /// The bytes of the payment in doubt, or none.
    #[serde(with = "hex")]
    in_doubt: Vec<u8>,
}

/// Only one program at a time can have a wallet open.
#[derive(Debug)]
pub struct Wallet {
    client: Client,
    ledger: Ledger,
    key: SecretKey,
    path: PathBuf,
    coins: Vec<Input>,
    in_doubt: Option<SignedPayment>,
    _lock: File,
}

impl Wallet {
    /// Makes a wallet with a new key, and returns its address. It never replaces one.
    pub fn create(folder: &Path) -> Result<PublicKey, WalletError> {
        let path = folder.join(KEY_FILE);
        if path.exists() {
            return Err(WalletError::Exists(folder.into()));
        }
        create_key(&path).map(|key| key.public())
    }

    /// The public key that others pay to.
    pub fn address(folder: &Path) -> Result<PublicKey, WalletError> {
        Self::key(folder).map(|key| key.public())
    }

    pub async fn open(folder: &Path, client: Client) -> Result<Self, WalletError> {
        let key = Self::key(folder)?;
        let lock = files::lock(&folder.join(KEY_FILE))?.ok_or_else(|| WalletError::InUse(folder.into()))?;
        let ledger = client.ledger().await?;
        let path = folder.join(format!("{}.json", ledger.id));
        let Holdings { coins, in_doubt } = files::load(&path)?;
        let in_doubt = (!in_doubt.is_empty()).then(|| SignedPayment::decode(in_doubt.into())).transpose()?;
        Ok(Self { client, ledger, key, path, coins, in_doubt, _lock: lock })
    }

    fn key(folder: &Path) -> Result<SecretKey, WalletError> {
        let path = folder.join(KEY_FILE);
        if path.exists() { read_key(&path) } else { Err(WalletError::NoWallet(folder.into())) }
    }

    pub fn owner(&self) -> PublicKey {
        self.key.public()
    }

    /// They include those that a payment in doubt would spend.
    pub fn coins(&self) -> &[Input] {
        &self.coins
    }

    pub fn balance(&self) -> u128 {
        selection::total(&self.coins)
    }

    pub fn in_doubt(&self) -> Option<&Payment> {
        self.in_doubt.as_ref().map(SignedPayment::payment)
    }

    /// Asks the ledger for the coin, and keeps it if it is ours. Doing so twice keeps it once.
    pub async fn receive(&mut self, coin: CoinId) -> Result<Amount, WalletError> {
        match self.client.coin(coin).await? {
            Coin::Unspent(Output { owner, amount }) if owner == self.owner() => {
                self.keep(Input { coin, owner, amount });
                self.save().map(|()| amount)
            }
            Coin::Unspent(output) => Err(WalletError::NotOurs(output.owner)),
            Coin::Spent => Err(WalletError::Spent),
            Coin::NotFound => Err(WalletError::NoSuchCoin),
        }
    }

    /// Forgets coins that were spent elsewhere, as by a copy of this wallet.
    pub async fn refresh(&mut self) -> Result<(), WalletError> {
        let states = try_join_all(self.coins.iter().map(|input| self.client.coin(input.coin))).await?;
        let mut states = states.into_iter();
        self.coins.retain(|_| states.next() != Some(Coin::Spent));
        self.save()
    }

    /// The payment's outputs are `payees`, in order, and then any change.
    pub async fn pay(&mut self, payees: &[Output], reference: &[u8]) -> Result<Payment, WalletError> {
        let needed = payees.iter().map(|payee| u128::from(payee.amount.get())).sum();
        let draft = |inputs, change| {
            let outputs = payees.iter().copied().chain(change).collect();
            Draft { reference: reference.into(), ..Draft::transfer(inputs, outputs) }
        };
        self.spend(needed, None, draft).await
    }

    /// Takes `amount` of this wallet's money out of the ledger.
    pub async fn redeem(&mut self, issuer: &SecretKey, amount: Amount) -> Result<Payment, WalletError> {
        let draft = |inputs, change| Draft::redeem(inputs, Vec::from_iter(change));
        self.spend(amount.get().into(), Some(issuer), draft).await
    }

    pub async fn mint(&mut self, issuer: &SecretKey, output: Output) -> Result<Payment, WalletError> {
        self.refuse_if_in_doubt()?;
        self.send(Draft::mint(rand::random(), vec![output]), Some(issuer)).await
    }

    /// Sends the payment in doubt again, if there is one, and returns it once it is accepted.
    pub async fn resume(&mut self) -> Result<Option<Payment>, WalletError> {
        match self.in_doubt.clone() {
            Some(signed) => self.conclude(signed).await.map(Some),
            None => Ok(None),
        }
    }

    async fn spend(
        &mut self,
        needed: u128,
        issuer: Option<&SecretKey>,
        draft: impl Fn(Vec<Input>, Option<Output>) -> Draft,
    ) -> Result<Payment, WalletError> {
        self.refuse_if_in_doubt()?;
        loop {
            let (inputs, change) = selection::choose(&self.coins, needed)?;
            let change = change.map(|amount| Output { owner: self.owner(), amount });
            let coins_before = self.coins.len();
            match self.send(draft(inputs, change), issuer).await {
                // A coin proved to be gone. A rejection is final, so it is safe to choose again.
                Err(WalletError::Cluster(Error::Rejected(_))) if self.coins.len() < coins_before => {}
                outcome => return outcome,
            }
        }
    }

    async fn send(&mut self, draft: Draft, issuer: Option<&SecretKey>) -> Result<Payment, WalletError> {
        let keys: Vec<_> = issuer.into_iter().chain([&self.key]).collect();
        let signed = draft.seal()?.sign(&self.ledger, &keys)?;
        self.in_doubt = Some(signed.clone());
        self.save()?;
        self.conclude(signed).await
    }

    async fn conclude(&mut self, signed: SignedPayment) -> Result<Payment, WalletError> {
        let outcome = self.client.submit(&signed).await;
        let payment = signed.into_payment();
        match outcome {
            Ok(()) => {
                payment.inputs().for_each(|input| self.forget(input));
                (0..payment.output_count()).for_each(|index| self.keep(payment.spend(index)));
            }
            Err(Error::Rejected(Rejection { reason: RejectReason::InputSpent, input: Some(position) })) => {
                self.forget(payment.input(position));
            }
            Err(Error::Rejected(_)) => {}
            Err(open) => return Err(WalletError::InDoubt(payment.id(), Some(open))),
        }
        self.in_doubt = None;
        self.save()?;
        Ok(outcome.map(|()| payment)?)
    }

    fn refuse_if_in_doubt(&self) -> Result<(), WalletError> {
        self.in_doubt().map_or(Ok(()), |payment| Err(WalletError::InDoubt(payment.id(), None)))
    }

    fn keep(&mut self, input: Input) {
        if input.owner == self.owner() && !self.coins.contains(&input) {
            self.coins.push(input);
        }
    }

    fn forget(&mut self, input: Input) {
        self.coins.retain(|kept| kept.coin != input.coin);
    }

    fn save(&self) -> Result<(), WalletError> {
        let in_doubt = self.in_doubt.as_ref().map(|signed| signed.bytes().to_vec()).unwrap_or_default();
        files::save(&self.path, &Holdings { coins: self.coins.clone(), in_doubt })
    }
}
