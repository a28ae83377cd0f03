//! A wallet: a folder with one key, and the coins that it owns on each ledger.
//! It is opened for one asset, and keeps a separate record of each, so it never adds two.
//!
//! A payment is written down before it is sent. Until its outcome is known the wallet makes no other,
//! so that neither a crash nor an impatient second try can pay twice. It goes by the ledger's answers alone: a
//! payment in doubt stays so, however old it looks, until it is called accepted, rejected or expired.
//!
//! The nodes have no index by owner, so the wallet keeps a record of its coins, and [asks the index](Wallet::search)
//! for those that it lacks. An invoice is a reference in a payment to the wallet's key. The [history](Wallet::history)
//! says which coins and invoices have been [received](Wallet::receive). What must happen only once, in all copies of a wallet
//! together, is decided by the ledger.

mod birth;
mod books;
mod commands;
mod error;
mod files;
mod history;
mod invoices;
mod keys;
mod once;
mod receipts;
mod refunds;
mod selection;
mod statement;
mod updating;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::File;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize, de::IgnoredAny};
use tollgate_payment::{
    Address, Amount, Asset, CoinId, Draft, Input, Issuer, Ledger, Output, Payment, PaymentId, PaymentKind,
    PublicKey, RejectReason, Rejection, SecretKey, SignedPayment,
};

pub use commands::{Args, IssuerArgs, read_issuer, run};
pub use error::WalletError;
pub use files::{create_key, read_key, read_policy, read_seed, read_text};
pub use updating::Search;

use self::once::{Anchor, in_time};
use self::{birth::Birth, books::Books};
use crate::{Client, Error, index::Index};

const KEY_FILE: &str = "key";
/// More would wait behind the token's rate limit, and miss their deadline.
const LOOKUPS_AT_ONCE: usize = 1024;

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

/// What is saved for one asset of one ledger.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Holdings {
    coins: Vec<Input>,
    #[serde(default)]
    history: Vec<WalletEvent>,
    /// The bytes of the payment in doubt, or none.
    #[serde(with = "hex")]
    in_doubt: Vec<u8>,
    /// If that payment is to be made only [once]: the epoch in which the wallet found it still to do.
    #[serde(default)]
    decided_in: Option<u32>,
    #[serde(default)]
    books: Books,
    #[serde(default)]
    anchor: Option<Anchor>,
    /// The wallet's own payments by their references, whichever copy made them. A restore may have lost some.
    #[serde(default)]
    sent: BTreeMap<String, BTreeSet<PaymentId>>,
    #[serde(default, skip_serializing)]
    trail: Trail,
    /// The epoch of the books.
    #[serde(default)]
    epoch: u32,
    /// As the index last gave it.
    #[serde(default)]
    covered_until_us: u64,
    /// The coins that a search found, and that can still be received, even if the wallet has spent them.
    #[serde(default)]
    found: BTreeSet<CoinId>,
    /// The references of the receipts that release 1.0.0 found. Later ones are in `sent`.
    #[serde(default)]
    receipts: BTreeSet<String>,
    /// The receipts of calls that are known to have taken no invoice.
    #[serde(default)]
    failed_receipts: BTreeSet<PaymentId>,
    /// The receipts of calls whose end this folder has not seen.
    #[serde(default)]
    interrupted_receipts: BTreeSet<PaymentId>,
    /// The bytes, in hexadecimal, of receipts that were left in doubt since the last complete search.
    #[serde(default)]
    set_aside: Vec<String>,
    /// The coins at invoices' keys that `receive` has begun to take, each with its invoice.
    #[serde(default)]
    offered: Vec<(Input, String)>,
    /// Coins at invoices' keys that a copy has spent out of sight of the main key's payments, each with a later timestamp.
    #[serde(default)]
    spent_unseen: Vec<(Input, u64)>,
    /// Coins that do not count until the ledger says that they are unspent.
    #[serde(default)]
    unconfirmed: Vec<Input>,
    /// Since the last complete search, a coin has proved to be spent elsewhere or lost, so others may have taken its place.
    #[serde(default)]
    is_stale: bool,
}

/// Where format 26 kept `sent`. The index has all else that it held.
#[derive(Debug, Clone, Default, Deserialize)]
struct Trail {
    sent: BTreeMap<String, BTreeMap<PaymentId, IgnoredAny>>,
}

impl Holdings {
    fn note_sent(&mut self, reference: &[u8], id: PaymentId) {
        if let Some(reference) = str::from_utf8(reference).ok().filter(|it| !it.is_empty()) {
            self.sent.entry(reference.into()).or_default().insert(id);
        }
    }

    fn sent_with(&self, reference: &str) -> impl Iterator<Item = PaymentId> + use<'_> {
        self.sent.get(reference).into_iter().flatten().copied()
    }

    /// Whether the payee of a payment that is lost for good may have had its money, by an earlier release's cover.
    fn may_be_covered(&self, lost: PaymentId) -> bool {
        u64::from(lost.expiry().0) * 1_000_000 < self.covered_until_us
    }

    fn keep(&mut self, coins: impl IntoIterator<Item = Input>) {
        let mut kept: HashSet<_> = self.coins.iter().copied().collect();
        self.coins.extend(coins.into_iter().filter(|coin| kept.insert(*coin)));
    }
}

/// A mistyped code would otherwise have a balance of zero, and nothing in doubt.
async fn refuse_unknown(client: &Client, asset: Asset) -> Result<(), WalletError> {
    if client.has_asset(asset).await? { Ok(()) } else { Err(WalletError::NoSuchAsset(asset)) }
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
    index: Option<Index>,
    ledger: Ledger,
    asset: Asset,
    key: SecretKey,
    birth: Birth,
    folder: PathBuf,
    holdings: Holdings,
    in_doubt: Option<SignedPayment>,
    /// The coin and the receipt of the last `receive`, if it succeeded.
    last_received: Option<(Input, Option<PaymentId>)>,
    _lock: File,
}

impl Wallet {
    /// Makes a wallet with a new key, and returns its address. It never replaces one.
    pub fn create(folder: &Path) -> Result<Address, WalletError> {
        let path = folder.join(KEY_FILE);
        if path.exists() {
            return Err(WalletError::Exists(folder.into()));
        }
        let key = create_key(&path)?;
        Birth::note(folder).map(|()| Address(key.public()))
    }

    /// What others pay to.
    pub fn address(folder: &Path) -> Result<Address, WalletError> {
        Self::key(folder).map(|key| Address(key.public()))
    }

    /// Without an index, the wallet finds no coin, receives and refunds nothing, and pays requests only if an index has answered it before.
    pub async fn open(folder: &Path, client: Client, index: Option<Index>) -> Result<Self, WalletError> {
        Self::open_in(Asset::FOUNDING, folder, client, index).await
    }

    /// Like [`Wallet::open`], for any asset that the ledger has. The wallet then pays, receives and counts only that one.
    pub async fn open_in(
        asset: Asset,
        folder: &Path,
        client: Client,
        index: Option<Index>,
    ) -> Result<Self, WalletError> {
        let key = Self::key(folder)?;
        let lock = files::lock(&folder.join(KEY_FILE))?.ok_or_else(|| WalletError::InUse(folder.into()))?;
        let ledger = client.ledger().await?;
        let mut holdings: Holdings = files::load(&files::record(folder, ledger.id, asset))?;
        for (reference, payments) in std::mem::take(&mut holdings.trail.sent) {
            holdings.sent.entry(reference).or_default().extend(payments.into_keys());
        }
        let in_doubt = std::mem::take(&mut holdings.in_doubt);
        let in_doubt = (!in_doubt.is_empty()).then(|| SignedPayment::decode(in_doubt.into())).transpose()?;
        // A restore may lose an asset's registration, and the folder must still tell what became of its payments.
        if in_doubt.is_none() && holdings.history.is_empty() {
            refuse_unknown(&client, asset).await?;
        }
        let (birth, folder) = (Birth::read(folder), folder.into());
        let mut wallet = Self {
            client,
            index: index.map(|it| it.of(asset)),
            ledger,
            asset,
            key,
            birth,
            folder,
            holdings,
            in_doubt,
            last_received: None,
            _lock: lock,
        };
        wallet.note_interrupted_receipts();
        Ok(wallet)
    }

    fn key(folder: &Path) -> Result<SecretKey, WalletError> {
        let path = folder.join(KEY_FILE);
        if path.exists() { read_key(&path) } else { Err(WalletError::NoWallet(folder.into())) }
    }

    pub fn owner(&self) -> PublicKey {
        self.key.public()
    }

    pub fn asset(&self) -> Asset {
        self.asset
    }

    /// The other assets in which this folder has a payment in doubt.
    pub fn in_doubt_elsewhere(&self) -> Result<Vec<Asset>, WalletError> {
        let mut in_doubt = Vec::new();
        for asset in
            files::recorded_assets(&self.folder, self.ledger.id)?.into_iter().filter(|it| *it != self.asset)
        {
            let holdings: Holdings = files::load(&files::record(&self.folder, self.ledger.id, asset))?;
            if !holdings.in_doubt.is_empty()
                && !SignedPayment::decode(holdings.in_doubt.into())?.payment().is_receipt_of(self.owner())
            {
                in_doubt.push(asset);
            }
        }
        Ok(in_doubt)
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
        payees.iter().try_for_each(|payee| self.refuse_other_asset(payee.asset))?;
        let needed = payees.iter().map(|payee| u128::from(payee.amount.get())).sum();
        let draft = |inputs, change| {
            let outputs = payees.iter().copied().chain(change).collect();
            Draft { reference: reference.into(), ..Draft::transfer(inputs, outputs).mixed() }
        };
        self.spend(needed, None, draft).await
    }

    /// Takes `amount` of this wallet's money out of the ledger.
    pub async fn redeem(
        &mut self,
        issuer: impl Into<Issuer>,
        amount: Amount,
    ) -> Result<Payment, WalletError> {
        let issuer = &self.check_issuer(issuer.into(), PaymentKind::Redeem).await?;
        let draft = |inputs, change| Draft::redeem(inputs, Vec::from_iter(change));
        self.spend(amount.get().into(), Some(issuer), draft).await
    }

    pub async fn mint(&mut self, issuer: impl Into<Issuer>, output: Output) -> Result<Payment, WalletError> {
        self.refuse_other_asset(output.asset)?;
        let issuer = &self.check_issuer(issuer.into(), PaymentKind::Mint).await?;
        self.send(Draft::mint(rand::random(), vec![output]), Some(Cosigner::Issuer(issuer))).await
    }

    /// Another issuer's payment would stay in doubt until it expired, and hold up the wallet.
    async fn check_issuer(&self, issuer: Issuer, kind: PaymentKind) -> Result<Issuer, WalletError> {
        self.refuse_if_in_doubt()?;
        match self.client.authority_expecting(self.asset, kind, issuer.owner()).await? {
            Some(current) if current == issuer.owner() => Ok(issuer),
            Some(current) => Err(WalletError::NotIssuer(current)),
            None => Err(WalletError::NoSuchAsset(self.asset)),
        }
    }

    fn refuse_other_asset(&self, asset: Asset) -> Result<(), WalletError> {
        if asset == self.asset { Ok(()) } else { Err(WalletError::OtherAsset(asset)) }
    }

    /// An output in the wallet's asset.
    fn output(&self, owner: PublicKey, amount: Amount) -> Output {
        Output::new(owner, amount).of(self.asset)
    }

    /// Call this once the outcome of an accepted payment has been shown to the user. Until then, or until the wallet is
    /// next saved, the payment is recorded on disk as in doubt. So after a crash it is resumed, and not made again.
    pub fn acknowledge(&self) -> Result<(), WalletError> {
        self.save()
    }

    /// Sends the payment in doubt again, if there is one, and returns it once it is accepted. If it has
    /// expired, it is not signed again: the payer may no longer want it.
    pub async fn resume(&mut self) -> Result<Option<Payment>, WalletError> {
        let Some(signed) = self.in_doubt.clone() else { return Ok(None) };
        let outcome = self.conclude(signed).await;
        self.forget_decision();
        outcome.map(Some)
    }

    async fn spend(
        &mut self,
        needed: u128,
        issuer: Option<&Issuer>,
        draft: impl Fn(Vec<Input>, Option<Output>) -> Draft,
    ) -> Result<Payment, WalletError> {
        self.refuse_if_in_doubt()?;
        let deadline = self.deadline();
        loop {
            in_time(deadline)?;
            let (inputs, change) = self.choose(needed).await?;
            if self.move_to_main_key(&inputs, deadline).await? {
                continue;
            }
            let change = change.map(|amount| self.output(self.owner(), amount));
            let coins_before = self.holdings.coins.len();
            match self.send(draft(inputs, change), issuer.map(Cosigner::Issuer)).await {
                // A coin proved to be gone, so others may be too. A rejection is final, so it is safe to choose again.
                Err(WalletError::Cluster(Error::Rejected(_))) if self.holdings.coins.len() < coins_before => {
                    self.check_coins(|_| true, deadline).await?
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
        match self.sign_and_send(draft.clone().expiring(self.client.expiry().await?), cosigner).await {
            Err(WalletError::Expired(_) | WalletError::Lost(_))
                if draft.inputs.iter().all(|input| self.coins().contains(input)) =>
            {
                self.sign_and_send(draft.expiring(self.client.expiry().await?), cosigner).await
            }
            outcome => outcome,
        }
    }

    async fn sign_and_send(
        &mut self,
        draft: Draft,
        cosigner: Option<Cosigner<'_>>,
    ) -> Result<Payment, WalletError> {
        let signed = match cosigner {
            Some(Cosigner::Key(key)) => draft.seal()?.sign(&self.ledger, &[&self.key, key])?,
            Some(Cosigner::Issuer(issuer)) => {
                let mut proposal = issuer.propose(self.ledger, draft.seal()?);
                _ = proposal.sign(&self.key);
                proposal.finish()?
            }
            None => draft.seal()?.sign(&self.ledger, &[&self.key])?,
        };
        self.in_doubt = Some(signed.clone());
        self.save()?;
        self.conclude(signed).await
    }

    async fn conclude(&mut self, signed: SignedPayment) -> Result<Payment, WalletError> {
        let outcome = match self.holdings.decided_in {
            Some(epoch) => self.submit_decided(&signed, epoch).await?,
            None => self.client.submit(&signed).await,
        };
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
        if outcome.as_ref().is_err_and(Error::is_maybe_lost) && !payment.is_receipt_of(self.owner()) {
            self.holdings.note_sent(payment.reference(), payment.id());
        }
        if outcome.as_ref().is_err_and(|error| error.is_expired() || error.is_maybe_lost()) {
            // It may have waited for an input that a restore has lost. If this check fails, the outcome still stands.
            self.holdings.books = Books::default();
            _ = self.refresh().await;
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
        self.follow(accepted);
        if accepted.is_receipt_of(self.owner()) {
            self.holdings.note_sent(accepted.reference(), accepted.id());
        } else {
            self.holdings.history.push(WalletEvent::Sent { id: accepted.id(), reference, coins });
        }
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
        let path = files::record(&self.folder, self.ledger.id, self.asset);
        let decided_in = self.holdings.decided_in.filter(|_| self.in_doubt.is_some());
        files::save(&path, &Holdings { in_doubt, decided_in, ..self.holdings.clone() })
    }
}
