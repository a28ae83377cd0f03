//! Who could mint when, by the archive.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use tollgate_archive::{Accepted, Error as ArchiveError, Segment, names};
use tollgate_payment::{Appointment, Backend, Ledger, Payment, PublicKey, Rotation, SignedPayment, Verifier};
use tollgate_topology::Timestamp;

use crate::{Error, Result, Source, Violation};

/// The timestamp of the latest payment that names its issuer, and that issuer. It shows if a rotation has been lost.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastIssuer(Option<(u64, PublicKey)>);

impl LastIssuer {
    pub fn of(payment: &Payment, timestamp: u64) -> Self {
        Self(payment.needs_issuer().then(|| Some((timestamp, payment.terms().issuer?))).flatten())
    }

    /// That issuer, unless these rotations had appointed it.
    pub fn unexplained_by(self, ledger: &Ledger, rotations: &[Rotation]) -> Option<PublicKey> {
        let (timestamp, issuer) = self.0?;
        (Appointment::at(ledger, rotations, timestamp).issuer != issuer).then_some(issuer)
    }
}

impl AddAssign for LastIssuer {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.max(other.0);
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
        let mut earlier = Appointment::founding(&Ledger { id: self.ledger(), issuer: founding });
        for rotation in &all {
            // One that is as old as a drill's opening may have been made before the drill or in it.
            let is_signed = |time| rotation.follows(&self.signing_ledger(time), &earlier);
            if !rotation.since_us.is_some_and(|since| is_signed(since) || is_signed(since.saturating_add(1)))
            {
                return Err(Violation::ForgedRotation(earlier.number + 1).into());
            }
            earlier = rotation.appointment;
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
    let (terms, issuer) = (payment.terms(), || Appointment::at(ledger, rotations, timestamp).issuer);
    if Timestamp(timestamp).seconds() < terms.not_before.into() {
        return Err(Violation::TooEarly(payment.id()));
    }
    if payment.needs_issuer() && terms.issuer.unwrap_or(ledger.issuer) != issuer() {
        return Err(Violation::NotIssuer(payment.id()));
    }
    Ok(())
}
