//! The canonical form of a payment, and the rules that it must obey.
//!
//! Every field has a fixed width, so a payment is kept as its bytes and read in place. There is one
//! encoding of each payment, and `docs/protocol.md` describes it. Version 2 is version 1 with a *tail* after the
//! reference: a transfer key, and the asset of each input and then of each output.

use std::{fmt, ops::Deref};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use smallvec::SmallVec;

use crate::asset::ASSET_BYTES;
use crate::proof::{MARKER, MAX_PROOF_BYTES};
use crate::{
    Amount, Asset, Checksum, Expiry, Input, InputRecord, InvalidPayment, Money, Output, OutputRecord,
    PaymentId, PublicKey, Sums, TransferKey,
};

pub const MAX_INPUTS: usize = 2048;
pub const MAX_OUTPUTS: usize = 2048;
pub const MAX_REFERENCE_BYTES: usize = 64;
pub const MAX_VERSION: u8 = 2;

const KEY_BYTES: usize = size_of::<TransferKey>();
pub(crate) const HEADER_BYTES: usize = 20;
pub(crate) const INPUT_BYTES: usize = 34 + OUTPUT_BYTES;
pub(crate) const OUTPUT_BYTES: usize = 40;
pub(crate) const SIGNATURE_BYTES: usize = size_of::<crate::Signature>();
const KINDS: [PaymentKind; 4] = PaymentKind::ALL;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentKind {
    /// The outputs add up to the inputs, in each asset.
    Transfer = 0,
    /// No inputs, and one asset, whose issuer signs.
    Mint = 1,
    /// The outputs add up to less than the inputs, and the rest leaves the ledger. It has one asset, whose redeemer signs too.
    Redeem = 2,
    /// Like a transfer in one asset, but the inputs' owners are frozen, and only the asset's freeze authority signs. It is of version 2.
    Seize = 3,
}

impl PaymentKind {
    /// In the order of their numbers.
    pub const ALL: [Self; 4] = [Self::Transfer, Self::Mint, Self::Redeem, Self::Seize];
}

/// Where the payment's record and outputs go. Only a hint for speed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// To the slot that the digest happens to name.
    Scatter = 0,
    /// To the slot of the first input, which then needs no claim.
    Follow = 1,
}

/// A payment that obeys the rules. Cloning it is cheap.
///
/// One that came from a [`SignedPayment`](crate::SignedPayment) carries its signatures along, so that the ledger
/// can keep them. They are not part of its identity: two copies with different signatures are equal.
///
/// The borsh form is for nodes and their disks, which trust each other: decoding it checks only the layout. A replica reads the
/// payments of a log entry as `Payment<&[u8]>`, which owns nothing.
#[derive(Clone, Copy, BorshSerialize)]
pub struct Payment<B = Bytes> {
    id: PaymentId,
    /// The body, then any signatures.
    bytes: B,
    /// Taken when the payment was read.
    #[borsh(skip)]
    checksum: Option<Checksum>,
}

impl PartialEq for Payment {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for Payment {}

impl std::hash::Hash for Payment {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.id.hash(state);
    }
}

impl AsRef<Self> for Payment {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl Payment {
    /// Reads the payment at the front of `bytes` and checks every rule. Also returns its digest.
    pub(crate) fn read(bytes: &Bytes) -> Result<(Self, [u8; 32]), InvalidPayment> {
        let checksum = Checksum::of_submission(bytes);
        let digest: [u8; 32] = Sha256::digest(&bytes[..body_length(bytes)?]).into();
        let mut payment = Self::of_parts(PaymentId(digest), bytes.clone());
        payment.check_rules()?;
        payment.id = payment.id_of(digest);
        payment.checksum = Some(checksum.with_id(&payment.id));
        Ok((payment, digest))
    }

    /// Reads a body that has yet to be signed, and checks every rule. Whatever follows it is dropped.
    pub fn from_body(bytes: Bytes) -> Result<Self, InvalidPayment> {
        Ok(Self::read(&bytes.slice(..body_length(&bytes)?))?.0)
    }

    /// Only for bytes that have passed every rule before, such as an accepted payment's. Others may make it panic.
    pub fn of_valid_bytes(bytes: Bytes) -> Self {
        let mut payment = Self::of_parts(PaymentId([0; 32]), bytes);
        payment.id = payment.id_of(payment.digest());
        payment
    }
}

impl<B: Deref<Target = [u8]>> Payment<B> {
    /// Only for the ID and the submission of another payment. Nothing is checked.
    #[inline]
    pub fn of_parts(id: PaymentId, bytes: B) -> Self {
        Self { id, bytes, checksum: None }
    }

    /// Checks only the layout, so that reading the payment is safe once it is known to [be intact](Self::is_intact).
    #[inline]
    pub fn from_peer(id: PaymentId, bytes: B) -> Option<Self> {
        let body = body_length(&bytes).ok()?;
        (bytes.len() - body).is_multiple_of(SIGNATURE_BYTES).then_some(Self::of_parts(id, bytes))
    }

    /// The checksum that it was given when it was read, unless that has been left behind.
    #[inline]
    pub fn checksum(&self) -> Option<Checksum> {
        self.checksum
    }

    #[inline]
    pub fn with_checksum(self, checksum: Option<Checksum>) -> Self {
        Self { checksum, ..self }
    }

    /// The checksum of what it holds now.
    #[inline]
    pub fn compute_checksum(&self) -> Checksum {
        Checksum::of_submission(&self.bytes).with_id(&self.id)
    }

    #[inline]
    pub fn borrowed(&self) -> Payment<&[u8]> {
        Payment { id: self.id, bytes: &self.bytes, checksum: self.checksum }
    }

    /// Whether it is still as it was read, and so still obeys the rules. Without a checksum, only its body and its ID can be compared.
    #[inline]
    pub fn is_intact(&self) -> bool {
        self.checksum.map_or_else(|| self.has_its_id(), |it| it == self.compute_checksum())
    }

    fn has_its_id(&self) -> bool {
        let has_slot = || self.placement() == Placement::Scatter || self.input_count() > 0;
        body_length(&self.bytes).is_ok() && has_slot() && self.id_of(self.digest()) == self.id
    }

    /// Turns the digest into the ID.
    #[inline]
    fn id_of(&self, mut digest: [u8; 32]) -> PaymentId {
        if self.placement() == Placement::Follow {
            digest[..2].copy_from_slice(&self.input_records()[0][..2]);
        }
        PaymentId(digest).with_expiry(Expiry(u32::from_be_bytes(field(&self.bytes, 16))))
    }

    #[inline]
    pub fn id(&self) -> PaymentId {
        self.id
    }

    #[inline]
    pub fn expiry(&self) -> Expiry {
        self.id.expiry()
    }

    /// The canonical encoding.
    #[inline]
    pub fn body(&self) -> &[u8] {
        let tail =
            tail_bytes(self.version(), usize::from(self.input_count()) + usize::from(self.output_count()));
        &self.bytes[..self.tail_start() + tail]
    }

    /// 2 if it is a seizure, or has a key or an asset other than the founding one, and otherwise 1.
    #[inline]
    pub fn version(&self) -> u8 {
        self.bytes[0]
    }

    /// The body and then the signatures that it came with, exactly as they were sent.
    #[inline]
    pub fn submission(&self) -> &B {
        &self.bytes
    }

    /// What the signers sign.
    pub fn digest(&self) -> [u8; 32] {
        Sha256::digest(self.body()).into()
    }

    #[inline]
    pub fn kind(&self) -> PaymentKind {
        KINDS[usize::from(self.bytes[1])]
    }

    /// Whether its asset's issuer, redeemer or freeze authority must sign it.
    #[inline]
    pub fn needs_issuer(&self) -> bool {
        self.kind() != PaymentKind::Transfer
    }

    pub fn placement(&self) -> Placement {
        [Placement::Scatter, Placement::Follow][usize::from(self.bytes[2])]
    }

    pub fn nonce(&self) -> u64 {
        u64::from_be_bytes(field(&self.bytes, 8))
    }

    pub fn reference(&self) -> &[u8] {
        &self.bytes[self.reference_start()..self.tail_start()]
    }

    pub fn key(&self) -> Option<TransferKey> {
        TransferKey::new(*self.body()[self.tail_start()..].first_chunk()?)
    }

    #[inline]
    pub fn input_count(&self) -> u16 {
        u16::from_be_bytes(field(&self.bytes, 4))
    }

    #[inline]
    pub fn output_count(&self) -> u16 {
        u16::from_be_bytes(field(&self.bytes, 6))
    }

    /// # Panics
    /// If there is no input at `position`.
    #[inline]
    pub fn input(&self, position: u16) -> Input {
        read_input(
            &self.input_records()[usize::from(position)],
            asset_at(self.assets_from(0), position.into()),
        )
    }

    /// # Panics
    /// If there is no output at `index`.
    #[inline]
    pub fn output(&self, index: u16) -> Output {
        let asset = asset_at(self.assets_from(self.input_count()), index.into());
        read_output(&self.output_records()[usize::from(index)], asset).expect("the rules forbid zero")
    }

    #[inline]
    pub fn inputs(&self) -> impl ExactSizeIterator<Item = Input> + Clone {
        self.inputs_in_place().map(|InputRecord(bytes, asset)| read_input(bytes, asset))
    }

    #[inline]
    pub fn outputs(&self) -> impl ExactSizeIterator<Item = Output> + Clone {
        self.outputs_in_place().map(|it| read_output(it.0, it.1).expect("the rules forbid zero"))
    }

    #[inline]
    pub fn id_in_place(&self) -> &PaymentId {
        &self.id
    }

    #[inline]
    pub fn inputs_in_place(&self) -> impl ExactSizeIterator<Item = InputRecord<'_>> + Clone {
        let assets = self.assets_from(0);
        self.input_records()
            .iter()
            .enumerate()
            .map(move |(at, bytes)| InputRecord(bytes, asset_at(assets, at)))
    }

    #[inline]
    pub fn outputs_in_place(&self) -> impl ExactSizeIterator<Item = OutputRecord<'_>> + Clone {
        let assets = self.assets_from(self.input_count());
        self.output_records()
            .iter()
            .enumerate()
            .map(move |(at, bytes)| OutputRecord(bytes, asset_at(assets, at)))
    }

    /// The input by which a later payment would spend this one's output `index`.
    #[inline]
    pub fn spend(&self, index: u16) -> Input {
        self.output(index).at(self.id.coin(index))
    }

    /// The coins that it creates, one for each output.
    #[inline]
    pub fn coins(&self) -> impl ExactSizeIterator<Item = Input> + Clone {
        self.outputs().enumerate().map(|(index, output)| output.at(self.id.coin(index as u16)))
    }

    pub fn input_sums(&self) -> Sums {
        self.inputs().map(|it| it.money()).collect()
    }

    pub fn output_sums(&self) -> Sums {
        self.outputs().map(|it| it.money()).collect()
    }

    pub fn input_sum(&self, asset: Asset) -> u64 {
        self.inputs().filter(|it| it.asset == asset).map(|it| it.amount.get()).sum()
    }

    pub fn output_sum(&self, asset: Asset) -> u64 {
        self.outputs().filter(|it| it.asset == asset).map(|it| it.amount.get()).sum()
    }

    /// The asset of its first input or output, which is the only one of a mint, a redemption or a seizure.
    #[inline]
    pub fn first_asset(&self) -> Asset {
        asset_at(self.assets_from(0), 0)
    }

    /// What a mint adds to the ledger, or a redemption removes.
    #[inline]
    pub fn issued(&self) -> Option<Money> {
        let asset = self.needs_issuer().then(|| self.first_asset())?;
        Some(Money { amount: Amount::new(self.input_sum(asset).abs_diff(self.output_sum(asset)))?, asset })
    }

    /// The position of each distinct owner's first input, in order. Signatures come in this order. No owner signs a seizure.
    pub(crate) fn first_inputs_of_owners(&self) -> SmallVec<[u16; 8]> {
        let owner = |position: &u16| &self.input_records()[usize::from(*position)][34..66];
        let signed = if self.kind() == PaymentKind::Seize { 0 } else { self.input_count() };
        let mut positions: SmallVec<[u16; 8]> = (0..signed).collect();
        positions.sort_by_key(owner);
        positions.dedup_by_key(|position| owner(position));
        positions.sort_unstable();
        positions
    }

    #[inline]
    fn input_records(&self) -> &[[u8; INPUT_BYTES]] {
        &self.bytes[HEADER_BYTES..].as_chunks().0[..usize::from(self.input_count())]
    }

    #[inline]
    fn output_records(&self) -> &[[u8; OUTPUT_BYTES]] {
        let start = HEADER_BYTES + INPUT_BYTES * usize::from(self.input_count());
        &self.bytes[start..].as_chunks().0[..usize::from(self.output_count())]
    }

    #[inline]
    pub(crate) fn reference_start(&self) -> usize {
        let (inputs, outputs) = (usize::from(self.input_count()), usize::from(self.output_count()));
        HEADER_BYTES + inputs * INPUT_BYTES + outputs * OUTPUT_BYTES
    }

    #[inline]
    fn tail_start(&self) -> usize {
        self.reference_start() + usize::from(self.bytes[3])
    }

    /// The tail's assets, less the first `skipped`. Version 1 has none.
    #[inline(always)]
    fn assets_from(&self, skipped: u16) -> &[[u8; ASSET_BYTES]] {
        if self.version() == 1 { &[] } else { &self.assets_of_tail()[usize::from(skipped)..] }
    }

    #[inline(never)]
    fn assets_of_tail(&self) -> &[[u8; ASSET_BYTES]] {
        self.body()[self.tail_start() + KEY_BYTES..].as_chunks().0
    }

    fn check_rules(&self) -> Result<(), InvalidPayment> {
        let (inputs, outputs, assets) = (self.input_records(), self.output_records(), self.assets_from(0));
        if assets.iter().any(|&it| Asset::from_bytes(it).is_none()) {
            return Err(InvalidPayment::BadAsset);
        }
        if self.version() > 1
            && self.kind() != PaymentKind::Seize
            && self.key().is_none()
            && assets.iter().all(|&it| Asset(it).is_founding())
        {
            return Err(InvalidPayment::NeedlessVersion);
        }
        match self.kind() {
            PaymentKind::Mint if !inputs.is_empty() || self.placement() == Placement::Follow => {
                return Err(InvalidPayment::BadMint);
            }
            PaymentKind::Transfer | PaymentKind::Redeem | PaymentKind::Seize if inputs.is_empty() => {
                return Err(InvalidPayment::NoInputs);
            }
            PaymentKind::Transfer | PaymentKind::Mint | PaymentKind::Seize if outputs.is_empty() => {
                return Err(InvalidPayment::NoOutputs);
            }
            PaymentKind::Mint | PaymentKind::Redeem | PaymentKind::Seize
                if assets.iter().any(|it| *it != assets[0]) =>
            {
                return Err(InvalidPayment::MixedAssets);
            }
            _ => {}
        }

        let mut by_coin: SmallVec<[(&[u8], u16); 8]> = inputs.iter().map(|i| &i[..34]).zip(0..).collect();
        by_coin.sort_unstable();
        if let Some(repeat) = by_coin.windows(2).filter(|w| w[0].0 == w[1].0).map(|w| w[1].1).min() {
            return Err(InvalidPayment::RepeatedInput(repeat));
        }

        let inputs = checked_sums(self.inputs_in_place().map(InputRecord::spent), InvalidPayment::ZeroInput)?;
        let outputs = checked_sums(self.outputs_in_place(), InvalidPayment::ZeroOutput)?;
        let unbalanced = match self.kind() {
            PaymentKind::Transfer | PaymentKind::Seize if inputs != outputs => inputs.difference(&outputs),
            PaymentKind::Transfer | PaymentKind::Mint | PaymentKind::Seize => None,
            PaymentKind::Redeem => Some(self.first_asset()).filter(|&it| inputs.get(it) <= outputs.get(it)),
        };
        unbalanced.map_or(Ok(()), |asset| {
            let (inputs, outputs) = (self.input_sum(asset), self.output_sum(asset));
            Err(InvalidPayment::Unbalanced { asset, inputs, outputs })
        })
    }
}

impl PaymentId {
    /// The ID of the payment in a submission, if it obeys the rules. Its signatures are not looked at.
    pub fn of_submission(bytes: &Bytes) -> Option<Self> {
        Payment::read(bytes).ok().map(|(payment, _)| payment.id)
    }
}

impl BorshDeserialize for Payment {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (id, bytes) = <(PaymentId, Vec<u8>)>::deserialize_reader(reader)?;
        let misshapen = || std::io::Error::new(std::io::ErrorKind::InvalidData, "a misshapen payment");
        Self::from_peer(id, bytes.into()).ok_or_else(misshapen)
    }
}

impl fmt::Debug for Payment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} {} ({} in, {} out)", self.kind(), self.id, self.input_count(), self.output_count())
    }
}

/// The sizes that a submission's header declares. Reading them is cheap, and checks none of the payment's
/// rules.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Header {
    pub kind: PaymentKind,
    pub inputs: u16,
    pub outputs: u16,
    /// Zero if bare signatures follow the body. It is capped at the limit, beyond which none is checked.
    pub proof_bytes: u16,
}

impl Header {
    pub fn read(bytes: &[u8]) -> Result<Self, InvalidPayment> {
        let rest = &bytes[body_length(bytes)?..];
        let proof_bytes = if rest.starts_with(MARKER) { rest.len().min(MAX_PROOF_BYTES) as u16 } else { 0 };
        let [inputs, outputs] = [4, 6].map(|offset| u16::from_be_bytes(field(bytes, offset)));
        Ok(Self { kind: KINDS[usize::from(bytes[1])], inputs, outputs, proof_bytes })
    }
}

/// The [slot](PaymentId::slot) of a submission, or none if it is malformed. It hashes only a payment that scatters.
pub fn slot_of(bytes: &[u8]) -> Option<u16> {
    let body = &bytes[..body_length(bytes).ok()?];
    let follows = body[2] == Placement::Follow as u8;
    let slot = if follows { *body[HEADER_BYTES..].first_chunk()? } else { field(&Sha256::digest(body), 0) };
    Some(u16::from_be_bytes(slot))
}

/// The owners of a submission's inputs and then of its outputs, or none if it is malformed. Unlike decoding, this
/// hashes nothing.
pub fn owners_in(bytes: &[u8]) -> impl Iterator<Item = PublicKey> {
    let (inputs, outputs) = Header::read(bytes).map_or((0, 0), |it| (it.inputs.into(), it.outputs.into()));
    let input_ends = (1..=inputs).map(|count: usize| HEADER_BYTES + count * INPUT_BYTES);
    let output_ends =
        (1..=outputs).map(move |count: usize| HEADER_BYTES + inputs * INPUT_BYTES + count * OUTPUT_BYTES);
    // An input ends with the output that it spends.
    input_ends.chain(output_ends).map(|end| PublicKey(field(bytes, end - OUTPUT_BYTES)))
}

/// Checks the header at the front of `bytes`, and that the body which it announces is all there.
fn body_length(bytes: &[u8]) -> Result<usize, InvalidPayment> {
    let header: &[u8; HEADER_BYTES] = bytes.first_chunk().ok_or(InvalidPayment::Truncated)?;
    let [version, kind, placement, reference, ..] = *header;
    let inputs = usize::from(u16::from_be_bytes(field(header, 4)));
    let outputs = usize::from(u16::from_be_bytes(field(header, 6)));
    let records = inputs * INPUT_BYTES + outputs * OUTPUT_BYTES;
    let length = HEADER_BYTES + records + usize::from(reference) + tail_bytes(version, inputs + outputs);
    match () {
        () if !(1..=MAX_VERSION).contains(&version) => Err(InvalidPayment::Version(version)),
        () if kind > PaymentKind::Redeem as u8 && (kind, version) != (PaymentKind::Seize as u8, 2) => {
            Err(InvalidPayment::Kind(kind))
        }
        () if placement > Placement::Follow as u8 => Err(InvalidPayment::Placement(placement)),
        () if usize::from(reference) > MAX_REFERENCE_BYTES => Err(InvalidPayment::ReferenceTooLong),
        () if inputs > MAX_INPUTS => Err(InvalidPayment::TooManyInputs),
        () if outputs > MAX_OUTPUTS => Err(InvalidPayment::TooManyOutputs),
        () if bytes.len() < length => Err(InvalidPayment::Truncated),
        () => Ok(length),
    }
}

/// The length of the tail of a payment with so many inputs and outputs together.
#[inline]
pub(crate) const fn tail_bytes(version: u8, coins: usize) -> usize {
    if version == 1 { 0 } else { KEY_BYTES + coins * ASSET_BYTES }
}

#[inline]
fn checked_sums<'a>(
    records: impl Iterator<Item = OutputRecord<'a>>,
    zero: fn(u16) -> InvalidPayment,
) -> Result<Sums, InvalidPayment> {
    let mut sums = Sums::default();
    for (OutputRecord(bytes, asset), position) in records.zip(0..) {
        if sums.add(read_output(bytes, asset).ok_or(zero(position))?.money()) > u64::MAX.into() {
            return Err(InvalidPayment::Overflow);
        }
    }
    Ok(sums)
}

#[inline(always)]
fn asset_at(assets: &[[u8; ASSET_BYTES]], position: usize) -> Asset {
    assets.get(position).map_or(Asset::FOUNDING, |&bytes| Asset(bytes))
}

#[inline(always)]
fn read_input(bytes: &[u8; INPUT_BYTES], asset: Asset) -> Input {
    let coin = PaymentId(field(bytes, 0)).coin(u16::from_be_bytes(field(bytes, 32)));
    read_output(&bytes[34..], asset).expect("the rules forbid zero").at(coin)
}

#[inline]
fn read_output(bytes: &[u8], asset: Asset) -> Option<Output> {
    let amount = Amount::new(u64::from_be_bytes(field(bytes, 32)))?;
    Some(Output { owner: PublicKey(field(bytes, 0)), amount, asset })
}

#[inline]
fn field<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..].first_chunk().expect("the layout was checked")
}
