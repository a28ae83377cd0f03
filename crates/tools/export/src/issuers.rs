//! Who could mint when, by the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use tollgate_archive::{Accepted, Error as ArchiveError, Segment, names};
use tollgate_payment::{
    Appointment, Asset, Backend, Ledger, Payment, PaymentKind, PublicKey, Rotation, SignedPayment, Verifier,
};
use tollgate_topology::Timestamp;

use crate::{Error, Result, Source, Violation};

/// For each asset, the timestamp and the issuer of its latest mint, and the same of its latest redemption. They show if a rotation has
/// been lost. Those that the founding issuer has signed in the founding asset show nothing, and are left out.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct LastIssuer(BTreeMap<Office, Signed>);

/// An asset, and whether it is redeemed. deabbc1e does not say.
type Office = (Asset, Option<bool>);
type Signed = (u64, Option<PublicKey>);

#[derive(Serialize, Deserialize)]
struct Stored {
    /// It is read only if there is no `last_signers`.
    #[serde(default)]
    last_issuer: Option<Summary>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    last_signers: Vec<(Office, Signed)>,
}

/// All that deabbc1e reads.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Summary {
    Latest(u64, PublicKey),
    /// It cannot read this, and so never takes an export of several assets for one of the founding asset.
    Assets(BTreeSet<Asset>),
}

impl From<Stored> for LastIssuer {
    fn from(Stored { last_issuer, last_signers }: Stored) -> Self {
        Self(match last_issuer {
            Some(Summary::Latest(time, it)) if last_signers.is_empty() => {
                [((Asset::FOUNDING, None), (time, Some(it)))].into()
            }
            _ => last_signers.into_iter().collect(),
        })
    }
}

impl From<LastIssuer> for Stored {
    fn from(LastIssuer(each): LastIssuer) -> Self {
        let assets = BTreeSet::from_iter(each.keys().map(|(asset, _)| *asset));
        let last_issuer = match assets.iter().all(Asset::is_founding) {
            true => each.values().max().and_then(|&(time, it)| Some(Summary::Latest(time, it?))),
            false => Some(Summary::Assets(assets)),
        };
        Self { last_issuer, last_signers: each.into_iter().collect() }
    }
}

impl LastIssuer {
    pub fn note(&mut self, payment: &Payment, timestamp: u64) {
        if matches!(payment.kind(), PaymentKind::Mint | PaymentKind::Redeem)
            && (payment.terms().issuer.is_some() || !payment.first_asset().is_founding())
        {
            let office = (payment.first_asset(), Some(payment.kind() == PaymentKind::Redeem));
            self.keep_latest((office, (timestamp, payment.terms().issuer)));
        }
    }

    fn keep_latest(&mut self, (office, signed): (Office, Signed)) {
        let latest = self.0.entry(office).or_insert(signed);
        *latest = signed.max(*latest);
    }

    /// One of those signers whom these rotations had not appointed to that office, with the asset.
    pub fn unexplained_by(&self, ledger: &Ledger, rotations: &[Rotation]) -> Option<(Asset, PublicKey)> {
        self.0.iter().find_map(|(&(asset, is_redeemed), &(timestamp, signer))| {
            let signer = signer.unwrap_or(ledger.issuer);
            let appointed = Appointment::at(asset, ledger, rotations, timestamp).map(|it| it.info());
            let is_explained = appointed.is_some_and(|it| match is_redeemed {
                Some(true) => signer == it.redeemer,
                Some(false) => signer == it.issuer,
                None => [it.issuer, it.redeemer].contains(&signer),
            });
            (!is_explained).then_some((asset, signer))
        })
    }
}

impl AddAssign for LastIssuer {
    fn add_assign(&mut self, other: Self) {
        other.0.into_iter().for_each(|it| self.keep_latest(it));
    }
}

impl Source {
    /// Fails if one of the ledger's first mints was not signed by this key. The archive names no founding issuer.
    pub async fn check_founder(&self, issuer: PublicKey) -> Result<()> {
        let roots = self.lineage.iter().rev().flat_map(|(epoch, _)| self.roots(epoch).streams);
        let mut waiting = Vec::from_iter(roots.map(|place| place.cursor));
        while let Some(cursor) = waiting.pop() {
            let Segment { header, payments } = match self.segment_at(&cursor).await {
                Ok(Some(segment)) => segment,
                // With an export, a restore can do without so old a segment.
                Ok(None) | Err(Error::Archive(ArchiveError::Damaged { .. })) => continue,
                Err(error) => return Err(error),
            };
            if payments.is_empty() {
                waiting.extend(header.new_stream(self.ledger()).map(|(origin, _)| origin));
                waiting.push(header.end);
            }
            for Accepted { signed, timestamp, .. } in payments {
                if let Ok(signed) = SignedPayment::decode(signed)
                    && signed.payment().needs_issuer()
                    && signed.payment().terms().issuer.is_none()
                {
                    let ledger = Ledger { id: self.signing_ledger(timestamp), issuer };
                    let is_signed = Verifier::new(ledger, Backend::fastest(), rand::random())
                        .verify([&signed])[0]
                        .is_ok();
                    return if is_signed { Ok(()) } else { Err(Violation::NotFounder(signed.id()).into()) };
                }
            }
        }
        Ok(())
    }

    /// Every rotation since the ledger began. Their signatures are checked, beginning with that of the `founding` issuer.
    pub async fn rotations(&self, founding: PublicKey) -> Result<Vec<Rotation>> {
        let epoch = self.epoch().number;
        let mut all = self.epoch().opening.as_ref().map(|it| it.rotations.clone()).unwrap_or_default();
        let last = self.stores.on_each(|archive| archive.last_rotation(epoch)).await?.into_iter().max();
        for number in all.len() as u32 + 1.. {
            match self.stores.find(|archive| archive.rotation(epoch, number)).await? {
                Some(rotation) => all.push(rotation),
                None if Some(number) > last => break,
                None => return Err(ArchiveError::Missing { name: names::rotation(epoch, number) }.into()),
            }
        }
        for (earlier, rotation) in all.iter().enumerate() {
            // One that is as old as a drill's opening may have been made before the drill or in it.
            let is_signed = |time| {
                rotation
                    .check(&Ledger { id: self.signing_ledger(time), issuer: founding }, &all[..earlier])
                    .is_ok()
            };
            if !rotation.since_us.is_some_and(|since| is_signed(since) || is_signed(since.saturating_add(1)))
            {
                return Err(Violation::ForgedRotation(earlier as u32 + 1).into());
            }
        }
        Ok(all)
    }
}

/// Checks what the payment's home had to, as far as its timestamp shows that.
pub(crate) fn check_terms(
    (ledger, rotations): (&Ledger, &[Rotation]),
    payment: &Payment,
    timestamp: u64,
) -> Result<(), Violation> {
    let terms = payment.terms();
    let appointed = || {
        Appointment::at(payment.first_asset(), ledger, rotations, timestamp)?.info().signer(payment.kind())
    };
    if Timestamp(timestamp).seconds() < terms.not_before.into() {
        return Err(Violation::TooEarly(payment.id()));
    }
    if payment.needs_issuer() && Some(terms.issuer.unwrap_or(ledger.issuer)) != appointed() {
        return Err(Violation::NotIssuer(payment.id()));
    }
    Ok(())
}
