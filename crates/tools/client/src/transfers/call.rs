//! What one call has done and heard.
//!
//! It does not take the index's word that a body has failed. If the index offers another for the same payee, or calls that
//! payee unpaid, the call submits its own body again, until the nodes reject it.

use std::collections::HashSet;
use std::ops::Range;

use futures::future::try_join_all;
use tollgate_payment::{Ledger, PaymentId, RejectReason, RetryReason, SignedPayment};

use super::{Body, TransferError};
use crate::{Account, AccountError, Error};

#[derive(Clone)]
pub(super) struct SignedBody {
    pub signed: SignedPayment,
    pub payees: Range<usize>,
}

#[derive(Default)]
pub(super) struct Call {
    /// The bodies that it has submitted, and that no node has rejected.
    live: Vec<SignedBody>,
    accepted: HashSet<PaymentId>,
    /// Since the last progress: how a body last failed, and why a node last put one off.
    failure: Option<Error>,
    deferral: Option<RetryReason>,
}

impl Call {
    /// Gives what to submit for these bodies of the index.
    pub async fn sign(
        &self,
        from: &Account,
        ledger: Ledger,
        bodies: Vec<Body>,
    ) -> Result<Vec<SignedBody>, AccountError> {
        let (mut earlier, mut signing) = (Vec::new(), Vec::new());
        for Body { payment, payees } in bodies {
            match self.paying(&payees) {
                live if !live.is_empty() => earlier.extend(live),
                _ => signing.push(async move {
                    from.sign(ledger, payment).await.map(|signed| SignedBody { signed, payees })
                }),
            }
        }
        earlier.extend(try_join_all(signing).await?);
        Ok(earlier)
    }

    pub fn paying(&self, payees: &Range<usize>) -> Vec<SignedBody> {
        let overlaps = |it: &&SignedBody| it.payees.start.max(payees.start) < it.payees.end.min(payees.end);
        self.live.iter().filter(overlaps).cloned().collect()
    }

    /// Says whether that is progress, or else gives a failure that ends the call.
    pub fn note(
        &mut self,
        body: &SignedBody,
        outcome: Result<(), Error>,
        deferral: Option<RetryReason>,
    ) -> Result<bool, Error> {
        use RejectReason::{Expired, MaybeLost, SpentOrMissing};
        self.live.retain(|it| it.signed.id() != body.signed.id());
        if !body.payees.is_empty() && !matches!(outcome, Err(Error::Rejected(_))) {
            self.live.push(body.clone());
        }
        let Err(failure) = outcome else {
            let is_new = self.accepted.insert(body.signed.id());
            if is_new {
                (self.failure, self.deferral) = (None, None);
            }
            return Ok(is_new);
        };
        match &failure {
            // The index makes another body once it has heard of these too.
            Error::Rejected(why) if matches!(why.reason, SpentOrMissing | Expired | MaybeLost) => {}
            Error::InDoubt(_) | Error::Unavailable(_) => {}
            Error::Rejected(_) | Error::Denied(_) => return Err(failure),
        }
        (self.failure, self.deferral) = (Some(failure), deferral.or(self.deferral));
        Ok(false)
    }

    /// Adds what led to a doubt.
    pub fn explain(&self, error: TransferError) -> TransferError {
        let TransferError::InDoubt(mut why) = error else { return error };
        match &self.failure {
            Some(failure) => why += &format!("; before that: {failure}"),
            None if !self.accepted.is_empty() => why += "; some of its payments were accepted",
            None => {}
        }
        why.extend(self.deferral.map(|it| format!("; a node last said: {it}")));
        TransferError::InDoubt(why)
    }
}
