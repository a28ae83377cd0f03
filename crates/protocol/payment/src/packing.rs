//! A short form of payments and their parts, for nodes and their disks, which trust each other.
//!
//! Numbers take only the bytes that they need. An ID or a key that has just been written takes one byte.
//! The rest is digests, keys and signatures, which nothing can shorten.

use crate::draft::encode_header;
use crate::payment::{SIGNATURE_BYTES, tail_bytes};
use crate::{Amount, OutputRecord, Payment, PaymentId};

/// The packer and the unpacker each cache this many recent IDs and keys (*names*), each at the index that its middle
/// byte picks.
const PLACES: usize = 64;
/// Written instead of a cache index, to say that the name follows in full.
const NEW_NAME: u8 = 0xff;
/// A payment's version, kind and placement, and the length of its reference.
const FLAGS_BYTES: usize = 4;
const LONGEST_NUMBER_BYTES: usize = 10;

/// A payment ID or a public key.
type IdOrKey = [u8; 32];

pub struct Packer {
    bytes: Vec<u8>,
    /// A sample of each name, and where it begins in `bytes`, or zero.
    names: [(u32, u32); PLACES],
}

impl Packer {
    #[inline]
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), names: [(0, 0); PLACES] }
    }

    pub fn written(&self) -> &[u8] {
        &self.bytes
    }

    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }

    /// Writes a varint: seven bits to a byte, lowest first, with the top bit set if more bytes follow.
    #[inline(always)]
    pub fn number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.bytes.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.bytes.push(number as u8);
    }

    #[inline(always)]
    pub fn verbatim(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    /// The ID is written too, which costs less than hashing it again on each replica. It gives the expiry.
    pub fn payment(&mut self, payment: &Payment<&[u8]>) {
        self.name(&payment.id_in_place().0);
        self.verbatim(&payment.body()[..FLAGS_BYTES]);
        self.number(payment.input_count().into());
        self.number(payment.output_count().into());
        let signatures = &payment.submission()[payment.body().len()..];
        self.number((signatures.len() / SIGNATURE_BYTES) as u64);
        self.number(payment.nonce());
        for input in payment.inputs_in_place() {
            self.name(input.parent());
            self.number(input.index().into());
            self.output(input.spent());
        }
        payment.outputs_in_place().for_each(|output| self.output(output));
        self.verbatim(&payment.submission()[payment.reference_start()..]);
    }

    #[inline(always)]
    fn output(&mut self, output: OutputRecord) {
        self.name(output.owner());
        self.number(output.amount().get());
    }

    #[inline(always)]
    pub fn name(&mut self, name: &IdOrKey) {
        let (place, sample) = (place_of(name), sample_of(name));
        if let (known, at @ 1..) = self.names[place]
            && known == sample
            && self.bytes[at as usize..].first_chunk() == Some(name)
        {
            return self.bytes.push(place as u8);
        }
        self.bytes.push(NEW_NAME);
        self.names[place] = (sample, self.bytes.len() as u32);
        self.bytes.extend_from_slice(name);
    }
}

/// Reads what a [`Packer`] wrote, in the same order. It panics on any other input.
pub struct Unpacker<'a> {
    bytes: &'a [u8],
    names: [&'a IdOrKey; PLACES],
}

impl<'a> Unpacker<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, names: [&[0; _]; PLACES] }
    }

    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.bytes
    }

    #[inline(always)]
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

    #[inline(always)]
    pub fn amount(&mut self) -> Amount {
        Amount::new(self.number()).expect("only amounts are packed as amounts")
    }

    /// Appends a payment's submission to `to`, and returns its ID.
    pub fn payment(&mut self, to: &mut Vec<u8>) -> &'a IdOrKey {
        let (id, flags @ [version, .., reference_bytes]) = (self.name(), *self.take::<FLAGS_BYTES>());
        let (inputs, outputs) = (self.number() as u16, self.number() as u16);
        let tail = tail_bytes(version, usize::from(inputs) + usize::from(outputs));
        let rest = usize::from(reference_bytes) + tail + self.number() as usize * SIGNATURE_BYTES;
        to.extend_from_slice(&encode_header(
            flags,
            [inputs, outputs],
            self.number(),
            PaymentId(*id).expiry(),
        ));
        for _ in 0..inputs {
            to.extend_from_slice(self.name());
            to.extend_from_slice(&(self.number() as u16).to_be_bytes());
            self.output(to);
        }
        (0..outputs).for_each(|_| self.output(to));
        to.extend_from_slice(self.verbatim(rest));
        id
    }

    #[inline]
    pub fn verbatim(&mut self, bytes: usize) -> &'a [u8] {
        self.bytes.split_off(..bytes).expect("it was packed whole")
    }

    #[inline(always)]
    fn output(&mut self, to: &mut Vec<u8>) {
        to.extend_from_slice(self.name());
        to.extend_from_slice(&self.amount().get().to_be_bytes());
    }

    #[inline(always)]
    pub fn name(&mut self) -> &'a IdOrKey {
        match *self.take() {
            [NEW_NAME] => {
                let name = self.take();
                self.names[place_of(name)] = name;
                name
            }
            [place] => self.names[usize::from(place)],
        }
    }

    #[inline]
    pub fn take<const N: usize>(&mut self) -> &'a [u8; N] {
        let (taken, rest) = self.bytes.split_first_chunk().expect("it was packed whole");
        self.bytes = rest;
        taken
    }
}

/// The name's index in the cache. It comes from middle bytes, because many IDs share their first bytes (the slot) and
/// their last (the expiry).
#[inline]
fn place_of(name: &IdOrKey) -> usize {
    sample_of(name) as usize % PLACES
}

#[inline]
fn sample_of(name: &IdOrKey) -> u32 {
    u32::from_le_bytes(name.as_chunks().0[4])
}
