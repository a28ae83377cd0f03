//! A credential's rate limit: a token bucket that is charged for what each request costs the cluster.
//!
//! Counting requests would not do, since one payment can hold a thousand times the work of another, and can add
//! 2,047 coins that every replica keeps in memory until they are spent.

use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use governor::clock::{Clock, MonotonicClock};
use governor::middleware::NoOpMiddleware;
use governor::state::{InMemoryState, NotKeyed};
use governor::{Quota, RateLimiter};
use tollgate_flow::TaggedRequest;
use tollgate_payment::{ClientRequest, Header, MAX_OUTPUTS, PaymentKind, Retry, RetryReason};

/// For each coin that a payment adds to the ledger, on top of 1 for each input and output.
const ADDED_COIN_COST: u32 = 8;
const PROOF_BYTES_PER_COST: u16 = 16;
/// The cost of a payment with one input and the most outputs. A bucket holds at least this much, or that
/// payment could never pass.
const HIGHEST_COST: NonZeroU32 = NonZeroU32::new(transfer_cost(1, MAX_OUTPUTS as u32)).unwrap();
const SHORTEST_DELAY: Duration = Duration::from_millis(10);

pub struct RateLimit<C: Clock = MonotonicClock> {
    pub cost_per_s: NonZeroU32,
    bucket: RateLimiter<NotKeyed, InMemoryState, C, NoOpMiddleware<C::Instant>>,
}

impl<C: Clock> RateLimit<C> {
    /// The bucket holds a second's worth, and starts full.
    pub fn new(cost_per_s: NonZeroU32, clock: C) -> Self {
        let quota = Quota::per_second(cost_per_s).allow_burst(cost_per_s.max(HIGHEST_COST));
        Self { cost_per_s, bucket: RateLimiter::direct_with_clock(quota, clock) }
    }

    /// Charges for the requests in order. If the bucket runs out, returns how many may pass, and the response
    /// for the rest.
    pub fn charge(&self, requests: &[TaggedRequest]) -> Option<(usize, Retry)> {
        let (allowed, refusal) = requests.iter().enumerate().find_map(|(position, (_, request))| {
            let outcome = self.bucket.check_n(cost(request)).expect("the bucket holds the highest cost");
            Some((position, outcome.err()?))
        })?;
        // A backlog that came back as soon as its first request could pass would nearly all be refused again.
        let backlog: f64 =
            requests[allowed..].iter().map(|(_, request)| f64::from(cost(request).get())).sum();
        let for_all = Duration::from_secs_f64((backlog / f64::from(self.cost_per_s.get())).min(1.0));
        let delay = refusal.wait_time_from(self.bucket.clock().now()).max(for_all).max(SHORTEST_DELAY);
        Some((allowed, Retry::new(RetryReason::RateLimited, delay.as_millis() as u32)))
    }
}

/// Reads only the payment's header, so that nothing is decoded or hashed for a client that is over its limit.
fn cost(request: &ClientRequest<Bytes>) -> NonZeroU32 {
    let cost = match request {
        ClientRequest::Submit(bytes) => match Header::read(bytes) {
            // Only the issuer can add coins in this way.
            Ok(Header { kind: PaymentKind::Mint, outputs, proof_bytes, .. }) => {
                (outputs + proof_bytes / PROOF_BYTES_PER_COST).into()
            }
            Ok(Header { inputs, outputs, proof_bytes, .. }) => {
                transfer_cost(inputs.max(1).into(), outputs.into())
                    + u32::from(proof_bytes / PROOF_BYTES_PER_COST)
            }
            Err(_) => 1,
        },
        ClientRequest::Status(_) | ClientRequest::Coin(_) => 1,
    };
    NonZeroU32::new(cost).unwrap_or(NonZeroU32::MIN).min(HIGHEST_COST)
}

const fn transfer_cost(inputs: u32, outputs: u32) -> u32 {
    inputs + outputs + ADDED_COIN_COST * outputs.saturating_sub(inputs)
}

#[cfg(test)]
mod tests {
    use governor::clock::FakeRelativeClock;
    use tollgate_payment::PaymentId;

    use super::*;

    /// Only its header and its length are right.
    fn payment(kind: PaymentKind, inputs: u16, outputs: u16) -> TaggedRequest {
        let mut bytes = [[1, kind as u8], [0, 0], inputs.to_be_bytes(), outputs.to_be_bytes()].concat();
        bytes.resize(20 + 74 * usize::from(inputs) + 40 * usize::from(outputs), 0);
        (0, ClientRequest::Submit(bytes.into()))
    }

    fn with_proofs((tag, request): TaggedRequest, bytes: usize) -> TaggedRequest {
        let ClientRequest::Submit(body) = request else { unreachable!() };
        (tag, ClientRequest::Submit([&body[..], b"tollgate/proof/1", &vec![0; bytes - 16]].concat().into()))
    }

    fn limit(cost_per_s: u32) -> (RateLimit<FakeRelativeClock>, FakeRelativeClock) {
        let clock = FakeRelativeClock::default();
        (RateLimit::new(cost_per_s.try_into().unwrap(), clock.clone()), clock)
    }

    #[test]
    fn a_request_costs_its_inputs_its_outputs_and_the_coins_that_it_adds() {
        for (request, expected) in [
            ((0, ClientRequest::Status(PaymentId([0; 32]))), 1),
            ((0, ClientRequest::Submit(Bytes::new())), 1),
            (payment(PaymentKind::Transfer, 2, 2), 4),
            (payment(PaymentKind::Transfer, 1, 2), 11),
            (payment(PaymentKind::Transfer, 2048, 1), 2049),
            (payment(PaymentKind::Transfer, 1, 2048), 18_425),
            (payment(PaymentKind::Transfer, 0, 2048), 18_425),
            (payment(PaymentKind::Transfer, 1, u16::MAX), 1),
            (payment(PaymentKind::Mint, 0, 2048), 2048),
            (payment(PaymentKind::Mint, 0, 0), 1),
            (with_proofs(payment(PaymentKind::Transfer, 2, 2), 320), 24),
            (with_proofs(payment(PaymentKind::Mint, 0, 1), 1 << 20), 1025),
            (with_proofs(payment(PaymentKind::Transfer, 1, 2048), 320), 18_425),
        ] {
            assert_eq!(cost(&request.1).get(), expected);
        }
    }

    #[test]
    fn what_fits_passes_in_order_and_the_bucket_refills_with_time() {
        let (limit, clock) = limit(40_000);
        let batch = vec![payment(PaymentKind::Transfer, 2, 2); 7000];
        let charge = || limit.charge(&batch).map(|(allowed, retry)| (allowed, retry.after_ms));
        assert_eq!(charge(), None);
        assert_eq!(charge(), Some((3000, 400)));
        clock.advance(Duration::from_millis(200));
        assert_eq!(charge(), Some((2000, 500)));
    }

    #[test]
    fn the_widest_payment_passes_any_limit_once_the_delay_is_over() {
        let (limit, clock) = limit(100);
        let widest = [payment(PaymentKind::Transfer, 1, 2048)];
        assert_eq!(limit.charge(&widest), None);
        let (_, retry) = limit.charge(&widest).unwrap();
        assert_eq!(retry.after_ms, 184_250);
        clock.advance(retry.after());
        assert_eq!(limit.charge(&widest), None);
    }
}
