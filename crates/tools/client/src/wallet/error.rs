//! Why a wallet refuses or fails.

use std::io;
use std::path::PathBuf;

use thiserror::Error;
use tollgate_payment::{
    Amount, Asset, CoinId, InvalidPayment, LedgerId, MAX_INPUTS, PaymentId, PublicKey, SignError,
};

use crate::{Error, TransferError};

pub(super) const NAME_AN_INDEX: &str = "the wallet needs `tollgate index`, named by --index or TOLLGATE_INDEX, and a token with the `feed` scope";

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
    #[error("{needed} is needed, and the wallet knows of {held}; to find more, {NAME_AN_INDEX}: {why}")]
    TooLittleKnown { needed: u128, held: u128, why: String },
    #[error("the balance is not known, since the record is empty or out of date; {NAME_AN_INDEX}: {0}")]
    UnknownBalance(String),
    #[error(
        "that takes more than {MAX_INPUTS} coins; gather them first, by paying a smaller amount to yourself"
    )]
    TooManyCoins,
    #[error("payment {0} is in doubt; find out with `tollgate wallet resume`, and do not pay again")]
    InDoubt(PaymentId, #[source] Option<Error>),
    #[error(
        "payment {0} was signed before a restore, and a copy of this wallet may have paid the same since, so it is not sent again; run `tollgate wallet resume` once it has expired"
    )]
    FromBeforeRestore(PaymentId),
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
    #[error(
        "a restore has covered a coin that may be a refund of that payment; go by your own records, and use `tollgate wallet pay` for a refund that is still owed"
    )]
    MaybeRefunded,
    #[error(
        "a restore has lost payment {0}, but may have covered it, and then its payee has had the money; go by the payee's records, and make a plain payment if it is still owed"
    )]
    MaybeCovered(PaymentId),
    #[error(
        "the invoice was taken with the coin {0}, which a restore has lost, but may have covered; do not deliver again, and refund this coin only if your records show that you have had that money"
    )]
    MayReplace(CoinId),
    #[error("that key is not this ledger's issuer, or redeemer, of that asset, which is {0}")]
    NotIssuer(PublicKey),
    #[error("the ledger has no asset {0}")]
    NoSuchAsset(Asset),
    #[error("that is in another asset, {}", if .0.is_founding() { "the founding one".into() } else { .0.to_string() })]
    OtherAsset(Asset),
    #[error("the coin is no new payment: this wallet made it, or has received it before")]
    NotNew,
    #[error(
        "the coin is kept, but its payment names an invoice that was taken, so do not deliver again; `receive --invoice` says whether to refund it"
    )]
    OfTakenInvoice,
    #[error("the coin was not paid for that invoice")]
    OtherInvoice,
    #[error(
        "the invoice was already paid, with the coin {0}; this coin is kept too, so refund it, and do not deliver again"
    )]
    InvoiceTaken(CoinId),
    #[error("a copy of this wallet has already taken that invoice; do not deliver again")]
    TakenByCopy,
    #[error(
        "the coin is no new payment: the invoice is paid, and this wallet has taken the coin before; deliver only if your own records show that you have not"
    )]
    TakenBefore,
    #[error(
        "the invoice is paid, and was taken by a call that was killed, or during which this folder was copied; deliver only if your own records show that you have not"
    )]
    Interrupted,
    #[error(
        "the invoice is paid, and a restore may have lost a copy's record of having taken it; deliver only if your own records show that you have not"
    )]
    ReceiptMayBeLost,
    #[error(
        "the invoice was taken with the coin {0}, which a restore has lost; this coin is kept in its place, so do not refund it, and do not deliver again"
    )]
    Replaces(CoinId),
    #[error(
        "a restore may have lost the record that an older invoice was taken; repeat the command with --ordered-at and the time of the order"
    )]
    NoOrderTime,
    #[error("refunds have left {left} of that payment, and {due} is due")]
    Refunded { left: u64, due: Amount },
    #[error("it is not known what copies of this wallet have spent, refunded or taken; {NAME_AN_INDEX}: {0}")]
    NotKnown(String),
    #[error(
        "it is not known what copies of this wallet did before the export from which the index began; name an index that has read the whole feed"
    )]
    IndexBeganLater,
    #[error(
        "the wallet's payment to itself is in doubt; nothing was paid to others or taken, so repeat the command"
    )]
    ReceiptInDoubt(#[source] Option<Error>),
    #[error(
        "time ran out, as when another user of this key spends its coins first; nothing was paid or taken, so repeat the command"
    )]
    Busy,
    #[error(
        "a restore may have lost a copy's payment of that request or refund, which could yet be sent again; try again once the lost payments have expired, usually about an hour after the restore"
    )]
    JustRestored,
    #[error(
        "the wallet has spent all its coins, and needs one for the invoice's receipt; try again when it has one"
    )]
    NoCoinForReceipt,
    #[error(
        "it is not known whether a copy of this wallet has paid that request; {NAME_AN_INDEX}. Or check your own records, and use `tollgate wallet pay ADDRESS AMOUNT --reference TEXT`, which pays every time"
    )]
    RequestNeedsIndex,
    #[error("the request is for another ledger, {0}")]
    OtherLedger(LedgerId),
    #[error("the request is for an amount of {0}")]
    OtherAmount(Amount),
    #[error("say how much to pay")]
    NoAmount,
    #[error("this wallet has already paid that request, with payment {0}")]
    AlreadyPaid(PaymentId),
    #[error("a restore has lost payment {0}, but it may yet be sent again; wait until it has expired")]
    MayReturn(PaymentId),
    #[error("the coin is worth {paid}, and {due} is due")]
    Underpaid { paid: Amount, due: Amount },
    #[error(
        "the coin is already spent, or is not one of that amount and asset to the address that was expected"
    )]
    SpentOrMissing,
    #[error("there is no such coin, so far")]
    NoSuchCoin,
    #[error("the ledger has no payment with that ID from others to this wallet, in that asset")]
    NotIncome,
    #[error(
        "the payment has no single payer, or came from a policy such as a hold, so say with --to whom the refund goes"
    )]
    NoOnePayer,
    #[error("{left} of that payment is left to refund")]
    RefundTooLarge { left: u64 },
    #[error("the index has not allowed the refund in time; nothing was paid, so repeat the command: {0}")]
    RefundWaits(String),
    #[error(
        "that payment's coin was spent straight from its invoice's key, so refund it from that key, with an SDK; if it was not, upgrade the index"
    )]
    SpentAtInvoiceKey,
    #[error(transparent)]
    Transfer(#[from] TransferError),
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
