//! Who could mint when, by the archive.

use tollgate_archive::{Error as ArchiveError, names};
use tollgate_payment::{Appointment, Ledger, Payment, PublicKey, Rotation};
use tollgate_topology::Timestamp;

use crate::{Result, Source, Violation};

impl Source {
    /// Every rotation since the ledger began. Their signatures are checked, beginning with that of the `founding` issuer.
    pub async fn rotations(&self, founding: PublicKey) -> Result<Vec<Rotation>> {
        let epoch = self.epoch().number;
        let mut all = self.epoch().opening.as_ref().map(|it| it.rotations.clone()).unwrap_or_default();
        let last = self.stores.on_each(|archive| archive.last_rotation(epoch)).await?.into_iter().max();
        for number in all.len() as u32 + 1..=last.unwrap_or(0) {
            let found = self.stores.find(|archive| archive.rotation(epoch, number)).await?;
            all.push(found.ok_or_else(|| ArchiveError::Missing { name: names::rotation(epoch, number) })?);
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
