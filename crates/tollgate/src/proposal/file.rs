//! A proposal's file, which goes from signer to signer. Whatever a signer is shown is worked out from the bytes that it signs.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tollgate_client::wallet::read_text;
use tollgate_export::show_time;
use tollgate_payment::{
    Address, Appointment, FreezeAction, FreezeOrder, Ledger, Payment, PaymentKind, Policy, Proof, Proposal,
    PublicKey, Rotation, Signature, SignedOrder, SignedPayment, Signer, show_reference,
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProposalFile {
    pub ledger: Ledger,
    subject: Subject,
    /// One for each owner that must sign.
    policies: Vec<Policy>,
    signatures: BTreeMap<Signer, HexSignature>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Subject {
    Payment {
        #[serde(with = "body")]
        body: Payment,
        issuer: PublicKey,
    },
    Rotation {
        appointment: Appointment,
        signer: PublicKey,
        /// Whether the appointment has one. deabbc1e refuses this field, and would pass over the charter itself.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        has_charter: bool,
    },
    Order {
        order: FreezeOrder,
        signer: PublicKey,
    },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct HexSignature(#[serde(with = "hex")] Signature);

pub enum Complete {
    Payment(SignedPayment),
    Rotation(Rotation),
    Order(SignedOrder),
}

impl ProposalFile {
    pub fn new(ledger: Ledger, subject: Subject, policies: Vec<Policy>) -> Self {
        Self { ledger, subject, policies, signatures: BTreeMap::new() }
    }

    pub fn read(path: &Path) -> Result<Self> {
        let read = || -> Result<Self> {
            let mut file: Self = serde_json::from_str(&read_text(path)?)?;
            std::mem::take(&mut file.signatures).into_iter().try_for_each(|(by, it)| file.add(by, it.0))?;
            Ok(file)
        };
        read().with_context(|| format!("cannot read the proposal {}", path.display()))
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("plain data") + "\n"
    }

    pub fn digest(&self) -> [u8; 32] {
        match &self.subject {
            Subject::Payment { body, .. } => body.digest(),
            Subject::Rotation { appointment, .. } => appointment.digest(),
            Subject::Order { order, .. } => order.digest(),
        }
    }

    pub fn add(&mut self, signer: Signer, signature: Signature) -> Result<()> {
        ensure!(
            self.policies.iter().any(|policy| policy.signers().contains(&signer)),
            "{signer} is not among the proposal's signers"
        );
        ensure!(
            signer.has_signed(&self.ledger.id, &self.digest(), &signature),
            "the signature of {signer} is not for this proposal"
        );
        self.signatures.insert(signer, HexSignature(signature));
        Ok(())
    }

    pub fn merge(&mut self, copy: Self) -> Result<()> {
        ensure!(
            (copy.ledger, &copy.subject) == (self.ledger, &self.subject),
            "the files are of different proposals"
        );
        copy.signatures.into_iter().try_for_each(|(signer, signature)| self.add(signer, signature.0))
    }

    pub fn complete(&self) -> Result<Complete> {
        let (ledger, policies) = (self.ledger, self.policies.clone());
        let signatures = self.signatures.iter().map(|(signer, signature)| (*signer, signature.0)).collect();
        let prove = |signer| {
            let mut proofs = self.policies.iter().map(|policy| Proof::new(policy.clone(), &signatures));
            let proof = proofs.find(|proof| proof.authorizes(signer, &ledger.id, &self.digest()));
            proof.map(|it| it.encode()).context("its signer's policy needs more signatures")
        };
        Ok(match self.subject {
            Subject::Payment { ref body, issuer } => Complete::Payment(
                Proposal { ledger, payment: body.clone(), issuer, policies, signatures }.finish()?,
            ),
            Subject::Rotation { appointment, signer, .. } => {
                Complete::Rotation(Rotation { appointment, proof: prove(signer)?, since_us: None })
            }
            Subject::Order { ref order, signer } => {
                Complete::Order(SignedOrder { order: order.clone(), proof: prove(signer)? })
            }
        })
    }
}

impl fmt::Display for ProposalFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let second = |time: u32| show_time(u64::from(time) * 1_000_000);
        writeln!(f, "ledger     {}", self.ledger.id)?;
        match &self.subject {
            Subject::Payment { body, .. } => {
                writeln!(f, "payment    {}", body.id())?;
                let verb = if body.kind() == PaymentKind::Seize { "seizes" } else { "spends" };
                body.inputs()
                    .try_for_each(|it| writeln!(f, "{verb:10} {} of {}", it.money(), Address(it.owner)))?;
                let verb = if body.kind() == PaymentKind::Mint { "mints" } else { "pays" };
                body.outputs()
                    .try_for_each(|it| writeln!(f, "{verb:10} {} to {}", it.money(), Address(it.owner)))?;
                if body.kind() == PaymentKind::Redeem {
                    writeln!(f, "redeems    {}", body.issued().expect("a redemption removes something"))?;
                }
                if !body.reference().is_empty() {
                    writeln!(f, "reference  {}", show_reference(body.reference()))?;
                }
                if let Some(key) = body.key() {
                    writeln!(f, "key        {key}, which the payer's later transfers then cannot use")?;
                }
                writeln!(f, "expires    {}", second(body.expiry().0))?;
            }
            Subject::Rotation { appointment, .. } => {
                writeln!(f, "rotation   {}", appointment.number)?;
                let offices = crate::issuers::offices(appointment);
                offices.lines().try_for_each(|line| writeln!(f, "{}", line.replacen(' ', "  ", 1)))?;
            }
            Subject::Order { order, .. } => {
                writeln!(f, "order      {} of {}", order.serial, crate::freeze::name_of(order.asset))?;
                let verb = if order.action == FreezeAction::Freeze { "freezes" } else { "thaws" };
                order.owners.iter().try_for_each(|it| writeln!(f, "{verb:10} {}", Address(*it)))?;
                if !order.reference.is_empty() {
                    writeln!(f, "reference  {}", show_reference(order.reference.as_bytes()))?;
                }
            }
        }
        self.signatures.keys().try_for_each(|signer| writeln!(f, "signed by  {signer}"))?;
        match self.complete() {
            Ok(Complete::Payment(signed)) if signed.payment().terms().not_before > 0 => {
                write!(f, "It can be submitted from {} on.", second(signed.payment().terms().not_before))
            }
            Ok(_) => write!(f, "It can be submitted."),
            Err(why) => write!(f, "It cannot be submitted yet: {why}."),
        }
    }
}

mod body {
    use serde::{Deserializer, Serializer, de::Error};
    use tollgate_payment::Payment;

    pub fn serialize<S: Serializer>(payment: &Payment, to: S) -> Result<S::Ok, S::Error> {
        hex::serialize(payment.body(), to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Payment, D::Error> {
        Payment::from_body(hex::deserialize::<_, Vec<u8>>(from)?.into()).map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Amount, Draft, LedgerId, Output, PaymentId, SecretKey, TransferKey};

    use super::*;

    #[test]
    fn a_signer_is_shown_the_transfer_key_that_it_would_use_up() {
        let issuer = SecretKey::from_seed(&[1; 32]).public();
        let output = Output::new(issuer, Amount::new(5).unwrap());
        let transfer = Draft::transfer(vec![output.at(PaymentId([1; 32]).coin(0))], vec![output]);
        let body = Draft { key: TransferKey::new([0xab; 16]), ..transfer }.seal().unwrap();
        let file = ProposalFile::new(
            Ledger { id: LedgerId([1; 16]), issuer },
            Subject::Payment { body, issuer },
            Vec::new(),
        );
        assert!(file.to_string().contains(&format!("key        {}", "ab".repeat(16))));
    }
}
