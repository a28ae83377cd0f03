//! A wallet: a folder with one key, and the coins that it owns on each ledger.
//!
//! A payment is written down before it is sent. Until its outcome is known the wallet makes no other,
//! so that neither a crash nor an impatient second try can pay twice. It goes by the ledger's answers alone: a
//! payment in doubt stays so, however old it looks, until it is called accepted, rejected or expired.
//!
//! The nodes have no index by owner, so the wallet keeps a record of its coins, and [searches](Wallet::search) the feed
//! for those that it lacks. An invoice is a reference in a payment to the wallet's key. The [history](Wallet::history)
//! says which coins and invoices have been [received](Wallet::receive).

mod commands;
mod files;
mod invoices;
mod refunds;
mod search;
mod selection;
mod statement;

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use thiserror::Error;
use tollgate_payment::{
    Address, Amount, CoinId, Draft, Input, InvalidPayment, Issuer, Ledger, LedgerId, MAX_INPUTS, Output,
    Payment, PaymentId, PublicKey, RejectReason, Rejection, SecretKey, SignError, SignedPayment,
};

pub use commands::{Args, IssuerArgs, read_issuer, run};
pub use files::{create_key, read_key, read_policy, read_text};
pub use search::Search;

use crate::{Client, Error, feed::FeedError, index::IndexError};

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
    #[error("{needed} is needed, and the wallet knows of {held}; it could not search the feed for more")]
    TooLittleKnown {
        needed: u128,
        held: u128,
        #[source]
        why: FeedError,
    },
    #[error(
        "the balance is not known: the wallet's record is empty or out of date, and it could not search the feed"
    )]
    UnknownBalance(#[source] FeedError),
    #[error(
        "that takes more than {MAX_INPUTS} coins; gather them first, by paying a smaller amount to yourself"
    )]
    TooManyCoins,
    #[error("payment {0} is in doubt; find out with `tollgate wallet resume`, and do not pay again")]
    InDoubt(PaymentId, #[source] Option<Error>),
    #[error("payment {0} expired: it was not made and never will be, so it is safe to pay again")]
    Expired(PaymentId),
    #[error(
        "payment {0} may have been lost in a restore: it is not on the ledger and never will be, so pay again if it is still owed"
    )]
    Lost(PaymentId),
    #[error(
        "the ledger lacks the coin, and may have lost it in a restore; the payer must send the payment again"
    )]
    LostCoin,
    #[error("that key is not this ledger's issuer, which is {0}")]
    NotIssuer(PublicKey),
    #[error("the coin is no new payment: this wallet made it, or has received it before")]
    NotNew,
    #[error("the coin was not paid for that invoice")]
    OtherInvoice,
    #[error(
        "the invoice was already paid, with the coin {0}; this coin is kept too, so refund it, and do not deliver again"
    )]
    InvoiceTaken(CoinId),
    #[error("a copy of this wallet has already taken that invoice; do not deliver again")]
    TakenByCopy,
    #[error(
        "the coin is spent, and the wallet could not search the feed to see whether its invoice was taken"
    )]
    MaybeTaken(#[source] FeedError),
    #[error(
        "the wallet has spent all its coins, and needs one for the invoice's receipt; try again when it has one"
    )]
    NoCoinForReceipt,
    #[error("the request is for another ledger, {0}")]
    OtherLedger(LedgerId),
    #[error("the request is for an amount of {0}")]
    OtherAmount(Amount),
    #[error("say how much to pay")]
    NoAmount,
    #[error("this wallet has already paid that request, with payment {0}")]
    AlreadyPaid(PaymentId),
    #[error(
        "a restore has lost payment {0} of that request, but it may yet be sent again; wait until it has expired"
    )]
    MayReturn(PaymentId),
    #[error("the coin is worth {paid}, and {due} is due")]
    Underpaid { paid: Amount, due: Amount },
    #[error("the coin is already spent, or is not one of that amount to the address that was expected")]
    SpentOrMissing,
    #[error("there is no such coin, so far")]
    NoSuchCoin,
    #[error("the ledger has no payment with that ID from others to this wallet")]
    NotIncome,
    #[error("the payment has no single payer, so say to whom the refund goes")]
    NoOnePayer,
    #[error("{left} of that payment is left to refund")]
    RefundTooLarge { left: u64 },
    #[error(transparent)]
    Index(#[from] IndexError),
    #[error(transparent)]
    Invalid(#[from] InvalidPayment),
    #[error(transparent)]
    Cluster(#[from] Error),
}

impl From<SignError> for WalletError {
    fn from(error: SignError) -> Self {
        match error {
            SignError::MissingKey(issuer) => Self::NotIssuer(issuer),
            SignError::Invalid(invalid) => Self::Invalid(invalid),
        }
    }
}

/// One line of a wallet's history.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum WalletEvent {
    /// A payment of this wallet's was accepted, and made these coins.
    Sent {
        id: PaymentId,
        reference: String,
        coins: Vec<Input>,
    },
    Received {
        coin: Input,
        invoice: Option<String>,
    },
}

/// What is saved for one ledger.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Holdings {
    coins: Vec<Input>,
    #[serde(default)]
    history: Vec<WalletEvent>,
    /// The bytes of the payment in doubt, or none.
    #[serde(with = "hex")]
    in_doubt: Vec<u8>,
    /// How far the feed has been searched.
    #[serde(default, with = "hex")]
    cursor: Vec<u8>,
    /// The coins that a search found, and that can still be received, even if the wallet has spent them.
    #[serde(default)]
    found: BTreeSet<CoinId>,
    /// The references of the receipts that the feed has shown, whichever copy of the wallet made them.
    #[serde(default)]
    receipts: BTreeSet<String>,
    /// Coins that do not count until the ledger says that they are unspent.
    #[serde(default)]
    unconfirmed: Vec<Input>,
    /// Since the last complete search, a coin has proved to be spent elsewhere or lost, so others may have taken its place.
    #[serde(default)]
    is_stale: bool,
}

impl Holdings {
    fn keep(&mut self, coins: impl IntoIterator<Item = Input>) {
        let mut kept: HashSet<_> = self.coins.iter().copied().collect();
        self.coins.extend(coins.into_iter().filter(|coin| kept.insert(*coin)));
    }
}

#[derive(Clone, Copy)]
enum Cosigner<'a> {
    Key(&'a SecretKey),
    Issuer(&'a Issuer),
}

/// Only one program at a time can have a wallet open.
#[derive(Debug)]
pub struct Wallet {
    client: Client,
    ledger: Ledger,
    key: SecretKey,
    path: PathBuf,
    holdings: Holdings,
    in_doubt: Option<SignedPayment>,
    _lock: File,
}

impl Wallet {
    /// Makes a wallet with a new key, and returns its address. It never replaces one.
    pub fn create(folder: &Path) -> Result<Address, WalletError> {
        let path = folder.join(KEY_FILE);
        if path.exists() {
            return Err(WalletError::Exists(folder.into()));
        }
        create_key(&path).map(|key| Address(key.public()))
    }

    /// What others pay to.
    pub fn address(folder: &Path) -> Result<Address, WalletError> {
        Self::key(folder).map(|key| Address(key.public()))
    }

    pub async fn open(folder: &Path, client: Client) -> Result<Self, WalletError> {
        let key = Self::key(folder)?;
        let lock = files::lock(&folder.join(KEY_FILE))?.ok_or_else(|| WalletError::InUse(folder.into()))?;
        let ledger = client.ledger().await?;
        let path = folder.join(format!("{}.json", ledger.id));
        let mut holdings: Holdings = files::load(&path)?;
        let in_doubt = std::mem::take(&mut holdings.in_doubt);
        let in_doubt = (!in_doubt.is_empty()).then(|| SignedPayment::decode(in_doubt.into())).transpose()?;
        Ok(Self { client, ledger, key, path, holdings, in_doubt, _lock: lock })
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
        &self.holdings.coins
    }

    /// By the wallet's record, which is the key's balance only after a complete [search](Wallet::search).
    pub fn balance(&self) -> u128 {
        selection::total(&self.holdings.coins)
    }

    /// Oldest first.
    pub fn history(&self) -> &[WalletEvent] {
        &self.holdings.history
    }

    pub fn in_doubt(&self) -> Option<&Payment> {
        self.in_doubt.as_ref().map(SignedPayment::payment)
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
    pub async fn redeem(
        &mut self,
        issuer: impl Into<Issuer>,
        amount: Amount,
    ) -> Result<Payment, WalletError> {
        let issuer = &self.check_issuer(issuer.into()).await?;
        let draft = |inputs, change| Draft::redeem(inputs, Vec::from_iter(change));
        self.spend(amount.get().into(), Some(issuer), draft).await
    }

    pub async fn mint(&mut self, issuer: impl Into<Issuer>, output: Output) -> Result<Payment, WalletError> {
        let issuer = &self.check_issuer(issuer.into()).await?;
        self.send(Draft::mint(rand::random(), vec![output]), Some(Cosigner::Issuer(issuer))).await
    }

    /// Another issuer's payment would stay in doubt until it expired, and hold up the wallet.
    async fn check_issuer(&self, issuer: Issuer) -> Result<Issuer, WalletError> {
        self.refuse_if_in_doubt()?;
        let current = self.client.issuer_expecting(issuer.owner()).await?;
        if current == issuer.owner() { Ok(issuer) } else { Err(WalletError::NotIssuer(current)) }
    }

    /// Call this once the outcome of an accepted payment has been shown to the user. Until then, or until the wallet is
    /// next saved, the payment is recorded on disk as in doubt. So after a crash it is resumed, and not made again.
    pub fn acknowledge(&self) -> Result<(), WalletError> {
        self.save()
    }

    /// Sends the payment in doubt again, if there is one, and returns it once it is accepted. If it has
    /// expired, it is not signed again: the payer may no longer want it.
    pub async fn resume(&mut self) -> Result<Option<Payment>, WalletError> {
        match self.in_doubt.clone() {
            Some(signed) => self.conclude(signed).await.map(Some),
            None => Ok(None),
        }
    }

    async fn spend(
        &mut self,
        needed: u128,
        issuer: Option<&Issuer>,
        draft: impl Fn(Vec<Input>, Option<Output>) -> Draft,
    ) -> Result<Payment, WalletError> {
        self.refuse_if_in_doubt()?;
        loop {
            let (inputs, change) = self.choose(needed).await?;
            let change = change.map(|amount| Output { owner: self.owner(), amount });
            let coins_before = self.holdings.coins.len();
            match self.send(draft(inputs, change), issuer.map(Cosigner::Issuer)).await {
                // A coin proved to be gone. A rejection is final, so it is safe to choose again.
                Err(WalletError::Cluster(Error::Rejected(_))) if self.holdings.coins.len() < coins_before => {
                }
                outcome => return outcome,
            }
        }
    }

    /// Searches for more coins if those on record are too few.
    async fn choose(&mut self, needed: u128) -> Result<(Vec<Input>, Option<Amount>), WalletError> {
        if self.balance() < needed
            && let Search::Incomplete(why) = self.search().await?
            && self.balance() < needed
        {
            return Err(WalletError::TooLittleKnown { needed, held: self.balance(), why });
        }
        selection::choose(self.coins(), needed)
    }

    /// A new payment that expires at once probably got its expiry from a slow clock. The client has corrected for that,
    /// so the payment is signed once more.
    async fn send(&mut self, draft: Draft, cosigner: Option<Cosigner<'_>>) -> Result<Payment, WalletError> {
        match self.sign_and_send(draft.clone(), cosigner).await {
            Err(WalletError::Expired(_) | WalletError::Lost(_))
                if draft.inputs.iter().all(|input| self.coins().contains(input)) =>
            {
                self.sign_and_send(draft, cosigner).await
            }
            outcome => outcome,
        }
    }

    async fn sign_and_send(
        &mut self,
        draft: Draft,
        cosigner: Option<Cosigner<'_>>,
    ) -> Result<Payment, WalletError> {
        let draft = draft.expiring(self.client.expiry().await?);
        let invoice_key = |event: &WalletEvent| match event {
            WalletEvent::Received { coin, invoice: Some(invoice) } if draft.inputs.contains(coin) => {
                Some(self.key.for_invoice(invoice))
            }
            _ => None,
        };
        let invoice_keys: Vec<_> = self.holdings.history.iter().filter_map(invoice_key).collect();
        let keys: Vec<_> = [&self.key].into_iter().chain(&invoice_keys).collect();
        let signed = match cosigner {
            Some(Cosigner::Key(key)) => draft.seal()?.sign(&self.ledger, &[&keys[..], &[key]].concat())?,
            Some(Cosigner::Issuer(issuer)) => {
                let mut proposal = issuer.propose(self.ledger, draft.seal()?);
                keys.iter().for_each(|key| _ = proposal.sign(key));
                proposal.finish()?
            }
            None => draft.seal()?.sign(&self.ledger, &keys)?,
        };
        self.in_doubt = Some(signed.clone());
        self.save()?;
        self.conclude(signed).await
    }

    async fn conclude(&mut self, signed: SignedPayment) -> Result<Payment, WalletError> {
        let outcome = self.client.submit(&signed).await;
        let payment = signed.into_payment();
        match outcome {
            Ok(()) => {
                self.record(&payment);
                return Ok(payment);
            }
            Err(Error::Rejected(Rejection {
                reason: RejectReason::SpentOrMissing,
                input: Some(position),
            })) => {
                self.forget(payment.input(position));
                self.holdings.is_stale = true;
            }
            Err(Error::Rejected(_)) => {}
            Err(open) => return Err(WalletError::InDoubt(payment.id(), Some(open))),
        }
        self.in_doubt = None;
        if outcome.as_ref().is_err_and(|error| error.is_expired() || error.is_maybe_lost()) {
            // It may have waited for an input that a restore has lost. If this check fails, the outcome still stands.
            _ = self.check_coins().await;
        }
        self.save()?;
        match outcome {
            Err(error) if error.is_maybe_lost() => Err(WalletError::Lost(payment.id())),
            Err(error) if error.is_expired() => Err(WalletError::Expired(payment.id())),
            outcome => Ok(outcome.map(|()| payment)?),
        }
    }

    /// In memory only: see [`Wallet::acknowledge`].
    fn record(&mut self, accepted: &Payment) {
        let coins: Vec<_> = accepted.coins().collect();
        accepted.inputs().for_each(|input| self.forget(input));
        self.holdings.keep(accepted.coins().filter(|coin| coin.owner == self.key.public()));
        let reference = String::from_utf8_lossy(accepted.reference()).into();
        self.holdings.history.push(WalletEvent::Sent { id: accepted.id(), reference, coins });
        self.in_doubt = None;
    }

    fn refuse_if_in_doubt(&self) -> Result<(), WalletError> {
        self.in_doubt().map_or(Ok(()), |payment| Err(WalletError::InDoubt(payment.id(), None)))
    }

    fn forget(&mut self, input: Input) {
        self.holdings.coins.retain(|kept| kept.coin != input.coin);
    }

    fn save(&self) -> Result<(), WalletError> {
        let in_doubt = self.in_doubt.as_ref().map(|signed| signed.bytes().to_vec()).unwrap_or_default();
        files::save(&self.path, &Holdings { in_doubt, ..self.holdings.clone() })
    }
}
