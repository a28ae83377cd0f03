//! Signing for an owner, with keys that may stay in an HSM or a KMS.

use std::{fmt, sync::Arc};

use futures::future::{BoxFuture, try_join_all};
use thiserror::Error;
use tollgate_payment::{
    Address, Condition, InvalidPolicy, Ledger, LedgerId, Payment, Policy, Proposal, SecretKey, SignError,
    Signature, SignedPayment, Signer,
};

/// Why a [`SigningKey`] has not signed.
pub type KeyError = Box<dyn std::error::Error + Send + Sync>;

/// A key that signs, wherever it is kept. A [`SecretKey`] is one.
pub trait SigningKey: Send + Sync {
    /// Its public key, as a policy names it.
    fn key_name(&self) -> Signer;

    /// Signs [`Message::bytes`] with plain Ed25519, or with ECDSA and SHA-256. A P-256 signature may be in DER.
    fn sign_message(&self, message: Message) -> BoxFuture<'_, Result<Vec<u8>, KeyError>>;
}

/// What a key is asked to sign.
#[derive(Debug, Clone, Copy)]
pub struct Message {
    ledger: LedgerId,
    digest: [u8; 32],
}

impl Message {
    pub fn bytes(&self) -> Vec<u8> {
        self.ledger.signed_message(&self.digest)
    }
}

impl SigningKey for SecretKey {
    fn key_name(&self) -> Signer {
        Signer::Ed25519(self.public())
    }

    fn sign_message(&self, message: Message) -> BoxFuture<'_, Result<Vec<u8>, KeyError>> {
        Box::pin(async move { Ok(self.sign(&message.ledger, &message.digest).into()) })
    }
}

#[derive(Debug, Error)]
pub enum AccountError {
    #[error("{0} cannot sign")]
    Key(Signer, #[source] KeyError),
    #[error(transparent)]
    Sign(#[from] SignError),
}

/// An owner of coins, with keys that sign for it. Clones share the keys.
#[derive(Clone)]
pub struct Account {
    policy: Policy,
    address: Address,
    keys: Vec<Arc<dyn SigningKey>>,
}

impl Account {
    /// Keys that the policy does not name are never asked to sign.
    pub fn new(policy: Policy, keys: impl IntoIterator<Item = Arc<dyn SigningKey>>) -> Self {
        let keys = keys.into_iter().filter(|key| policy.signers().contains(&key.key_name())).collect();
        Self { address: Address(policy.owner()), policy, keys }
    }

    /// The owner that is this key alone.
    pub fn of(key: impl SigningKey + 'static) -> Result<Self, InvalidPolicy> {
        Ok(Self::new(Policy::new(Condition::Signed(key.key_name()))?, [Arc::new(key) as _]))
    }

    pub fn address(&self) -> Address {
        self.address
    }

    /// Signs a payment that needs no other owner.
    pub async fn sign(&self, ledger: Ledger, payment: Payment) -> Result<SignedPayment, AccountError> {
        let mut proposal = Proposal::new(ledger, payment, Vec::new());
        self.sign_proposal(&mut proposal).await?;
        Ok(proposal.finish()?)
    }

    /// Adds this owner's policy and signatures.
    pub async fn sign_proposal(&self, proposal: &mut Proposal) -> Result<(), AccountError> {
        let message = Message { ledger: proposal.ledger.id, digest: proposal.payment.digest() };
        let signatures = self.keys.iter().map(|key| async move {
            let signature = key.sign_message(message).await.and_then(|it| read_signature(&it));
            signature.map(|it| (key.key_name(), it)).map_err(|why| AccountError::Key(key.key_name(), why))
        });
        proposal.signatures.extend(try_join_all(signatures).await?);
        proposal.policies.push(self.policy.clone());
        Ok(())
    }
}

impl From<SecretKey> for Account {
    fn from(key: SecretKey) -> Self {
        Self::of(key).expect("no secret gives a weak key")
    }
}

impl fmt::Debug for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Account({})", self.policy)
    }
}

/// Takes 64 bytes, or an ECDSA signature in DER.
pub fn read_signature(bytes: &[u8]) -> Result<Signature, KeyError> {
    let from_der = || Some(p256::ecdsa::Signature::from_der(bytes).ok()?.to_bytes().into());
    bytes.try_into().ok().or_else(from_der).ok_or("a signature is 64 bytes, or ECDSA in DER".into())
}

#[cfg(test)]
mod tests {
    use p256::ecdsa::{self, signature::Signer as _};
    use tollgate_payment::{Amount, Draft, Output};

    use super::*;

    struct Card(ecdsa::SigningKey);

    impl SigningKey for Card {
        fn key_name(&self) -> Signer {
            Signer::p256(self.0.verifying_key().to_sec1_point(false).as_bytes()).unwrap()
        }

        fn sign_message(&self, message: Message) -> BoxFuture<'_, Result<Vec<u8>, KeyError>> {
            let signature: ecdsa::Signature = self.0.sign(&message.bytes());
            Box::pin(async move { Ok(signature.to_der().as_bytes().into()) })
        }
    }

    #[tokio::test]
    async fn a_key_that_is_kept_elsewhere_signs_alone_and_in_a_policy() {
        let (key, card) =
            (SecretKey::from_seed(&[1; 32]), || Card(ecdsa::SigningKey::from_slice(&[2; 32]).unwrap()));
        let ledger = Ledger { id: LedgerId([3; 16]), issuer: key.public() };
        let both: Policy = format!("all({}, {})", key.key_name(), card().key_name()).parse().unwrap();
        let spend = async |account: Account| {
            let output = Output::new(account.address().0, Amount::new(1).unwrap());
            let coin = Draft::mint(0, vec![output]).seal().unwrap().spend(0);
            account.sign(ledger, Draft::transfer(vec![coin], vec![output]).seal().unwrap()).await
        };
        let keys: [Arc<dyn SigningKey>; 2] = [Arc::new(key), Arc::new(card())];
        for (account, count) in
            [(Account::of(card()).unwrap(), 1), (Account::new(both.clone(), keys.clone()), 2)]
        {
            let signed = spend(account).await.unwrap();
            let (signatures, digest) = (signed.proofs()[0].signatures(), signed.payment().digest());
            assert_eq!(
                signatures.iter().filter(|(by, it)| by.has_signed(&ledger.id, &digest, it)).count(),
                count
            );
        }
        assert!(matches!(spend(Account::new(both, [keys[0].clone()])).await, Err(AccountError::Sign(_))));
    }
}
