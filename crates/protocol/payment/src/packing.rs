//! A short form of payments and their parts, for nodes and their disks, which trust each other.
//!
//! Numbers take only the bytes that they need. An ID or a key that has just been written takes one byte.
//! An expiry is written as its distance from the one before. A payment's ID is left out, and worked out
//! again. The rest is digests, keys and signatures, which nothing can shorten.

use bytes::BytesMut;

use crate::draft::encode_header;
use crate::payment::{HEADER_BYTES, INPUT_BYTES, OUTPUT_BYTES, SIGNATURE_BYTES};
use crate::{Amount, CoinId, Expiry, Input, Output, Payment, PaymentId, PublicKey};

/// The packer and the unpacker each cache this many recent IDs and keys (*names*), each at the index that its middle
/// byte picks.
const PLACES: usize = 64;
/// Written instead of a cache index, to say that the name follows in full.
const NEW_NAME: u8 = 0xff;
/// A payment's version, kind and placement, and the length of its reference.
const FLAGS_BYTES: usize = 4;
const LONGEST_NUMBER_BYTES: usize = 10;
/// Unpacked payments share buffers of about this size.
const BODIES_BYTES: usize = 16 << 10;

/// A payment ID or a public key.
type IdOrKey = [u8; 32];

pub struct Packer {
    bytes: Vec<u8>,
    names: [IdOrKey; PLACES],
    last_expiry: u32,
}

impl Packer {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), names: [IdOrKey::default(); PLACES], last_expiry: 0 }
    }

    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }

    /// Writes a varint: seven bits to a byte, lowest first, with the top bit set if more bytes follow.
    #[inline]
    pub fn number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.bytes.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.bytes.push(number as u8);
    }

    #[inline]
    pub fn id(&mut self, id: &PaymentId) {
        self.name(&id.0);
    }

    #[inline]
    pub fn coin(&mut self, coin: &CoinId) {
        self.id(&coin.payment);
        self.number(coin.index.into());
    }

    pub fn input(&mut self, &Input { coin, owner, amount }: &Input) {
        self.coin(&coin);
        self.output(&Output { owner, amount });
    }

    pub fn payment(&mut self, payment: &Payment) {
        self.bytes.extend_from_slice(&payment.body()[..FLAGS_BYTES]);
        self.number(payment.input_count().into());
        self.number(payment.output_count().into());
        let signatures = &payment.submission()[payment.body().len()..];
        self.number((signatures.len() / SIGNATURE_BYTES) as u64);
        self.number(payment.nonce());
        self.expiry(payment.expiry());
        payment.inputs().for_each(|input| self.input(&input));
        payment.outputs().for_each(|output| self.output(&output));
        self.bytes.extend_from_slice(payment.reference());
        self.bytes.extend_from_slice(signatures);
    }

    /// Zigzag-encodes the distance, so that a small step either way takes one byte.
    fn expiry(&mut self, Expiry(expiry): Expiry) {
        let step = expiry.wrapping_sub(std::mem::replace(&mut self.last_expiry, expiry)).cast_signed();
        self.number(((step << 1) ^ (step >> 31)).cast_unsigned().into());
    }

    fn output(&mut self, output: &Output) {
        self.name(&output.owner.0);
        self.number(output.amount.get());
    }

    #[inline]
    fn name(&mut self, name: &IdOrKey) {
        let place = place_of(name);
        if self.names[place] == *name {
            return self.bytes.push(place as u8);
        }
        self.names[place] = *name;
        self.bytes.push(NEW_NAME);
        self.bytes.extend_from_slice(name);
    }
}

/// Reads what a [`Packer`] wrote, in the same order. It panics on any other input.
pub struct Unpacker<'a> {
    bytes: &'a [u8],
    names: [IdOrKey; PLACES],
    last_expiry: u32,
    bodies: BytesMut,
}

impl<'a> Unpacker<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, names: [IdOrKey::default(); PLACES], last_expiry: 0, bodies: BytesMut::new() }
    }

    #[inline]
    pub fn is_finished(&self) -> bool {
        self.bytes.is_empty()
    }

    #[inline]
    pub fn number(&mut self) -> u64 {
        let mut number = 0;
        for (at, &byte) in self.bytes.iter().take(LONGEST_NUMBER_BYTES).enumerate() {
            number |= u64::from(byte & 0x7f) << (7 * at);
            if byte < 0x80 {
                self.bytes = &self.bytes[at + 1..];
                return number;
            }
        }
        panic!("it was packed whole")
    }

    #[inline]
    pub fn id(&mut self) -> PaymentId {
        PaymentId(self.name())
    }

    #[inline]
    pub fn coin(&mut self) -> CoinId {
        self.id().coin(self.number() as u16)
    }

    #[inline]
    pub fn input(&mut self) -> Input {
        let (coin, Output { owner, amount }) = (self.coin(), self.output());
        Input { coin, owner, amount }
    }

    pub fn payment(&mut self) -> Payment {
        let (header, inputs, outputs, verbatim) = self.header();
        let length = HEADER_BYTES + inputs * INPUT_BYTES + outputs * OUTPUT_BYTES + verbatim;
        let mut body = std::mem::take(&mut self.bodies);
        if body.capacity() < length {
            body = BytesMut::with_capacity(length + (2 * self.bytes.len()).min(BODIES_BYTES));
        }
        body.extend_from_slice(&header);
        (0..inputs).for_each(|_| body.extend_from_slice(&self.input().to_bytes()));
        (0..outputs).for_each(|_| body.extend_from_slice(&self.output().to_bytes()));
        body.extend_from_slice(self.verbatim(verbatim));
        let payment = Payment::of_valid_bytes(body.split().freeze());
        self.bodies = body;
        payment
    }

    /// Reads past a payment, and neither builds nor hashes it.
    pub fn skip_payment(&mut self) {
        let (_, inputs, outputs, verbatim) = self.header();
        (0..inputs).for_each(|_| _ = self.input());
        (0..outputs).for_each(|_| _ = self.output());
        self.verbatim(verbatim);
    }

    /// A payment's header, its numbers of inputs and outputs, and how many bytes follow those unpacked.
    #[inline]
    fn header(&mut self) -> ([u8; HEADER_BYTES], usize, usize, usize) {
        let flags @ [.., reference_bytes] = self.take::<FLAGS_BYTES>();
        let (inputs, outputs) = (self.number() as u16, self.number() as u16);
        let verbatim = usize::from(reference_bytes) + self.number() as usize * SIGNATURE_BYTES;
        let header = encode_header(flags, [inputs, outputs], self.number(), self.expiry());
        (header, inputs.into(), outputs.into(), verbatim)
    }

    fn verbatim(&mut self, bytes: usize) -> &'a [u8] {
        self.bytes.split_off(..bytes).expect("it was packed whole")
    }

    fn expiry(&mut self) -> Expiry {
        let zigzag = self.number() as u32;
        self.last_expiry = self.last_expiry.wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg());
        Expiry(self.last_expiry)
    }

    #[inline]
    fn output(&mut self) -> Output {
        let owner = PublicKey(self.name());
        Output { owner, amount: Amount::new(self.number()).expect("only amounts are packed as amounts") }
    }

    #[inline]
    fn name(&mut self) -> IdOrKey {
        match self.take() {
            [NEW_NAME] => {
                let name = self.take();
                self.names[place_of(&name)] = name;
                name
            }
            [place] => self.names[usize::from(place)],
        }
    }

    #[inline]
    fn take<const N: usize>(&mut self) -> [u8; N] {
        let (taken, rest) = self.bytes.split_first_chunk().expect("it was packed whole");
        self.bytes = rest;
        *taken
    }
}

/// The name's index in the cache. It comes from a middle byte, because many IDs share their first bytes (the slot) and
/// their last (the expiry).
#[inline]
fn place_of(name: &IdOrKey) -> usize {
    usize::from(name[16]) % PLACES
}
