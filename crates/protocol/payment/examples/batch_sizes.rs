//! What a signature check costs in batches of each size, as forgeries grow more common.
//!
//! `cargo run --release -p tollgate-payment --example batch_sizes`

use std::time::Instant;

use tollgate_payment::{
    Amount, Backend, Draft, Input, Ledger, LedgerId, Output, PaymentId, SecretKey, SignedPayment, Verifier,
};

const PAYMENTS: usize = 4096;
const SIZES: [usize; 8] = [1, 4, 7, 8, 16, 32, 64, 256];

fn main() {
    let ledger = Ledger { id: LedgerId([1; 16]), issuer: SecretKey::from_seed(&[1; 32]).public() };
    println!(
        "µs a signature, in batches of    {}  64, if expected",
        SIZES.map(|size| format!("{size:6}")).concat()
    );
    for one_in in [usize::MAX, 1000, 300, 100, 30, 10, 1] {
        let payments =
            Vec::from_iter((0..PAYMENTS).map(|_| payment(&ledger, rand::random_range(0..one_in) == 0)));
        for backend in [Backend::fastest(), Backend::Fallback] {
            let mut verifier = Verifier::new(ledger, backend, rand::random());
            let costs = SIZES.map(|size| format!("{:6.1}", cost_us(&mut verifier, &payments, size, 0.0)));
            let expected = cost_us(&mut verifier, &payments, 64, 1.0 / one_in as f32);
            let forged = if one_in > PAYMENTS { "none".into() } else { format!("1 in {one_in}") };
            println!(
                "{:9} {forged:>10} forged:     {}{expected:18.1}",
                format!("{backend:?}"),
                costs.concat()
            );
        }
    }
}

/// Times each batch several times and takes the best, so that a busy machine matters less.
fn cost_us(verifier: &mut Verifier, payments: &[SignedPayment], size: usize, forged_share: f32) -> f64 {
    let mut time = |batch| {
        let started = Instant::now();
        verifier.verify_expecting(forged_share, batch);
        started.elapsed().as_secs_f64()
    };
    let best = |batch| (0..3).map(|_| time(batch)).fold(f64::MAX, f64::min);
    payments.chunks(size).map(best).sum::<f64>() * 1e6 / payments.len() as f64
}

fn payment(ledger: &Ledger, forged: bool) -> SignedPayment {
    let key = SecretKey::from_seed(&rand::random());
    let (owner, amount) = (key.public(), Amount::new(1).unwrap());
    let input = Input::new(PaymentId(rand::random()).coin(0), owner, amount);
    let payment = Draft::repeatable_transfer(vec![input], vec![Output::new(owner, amount)]).seal().unwrap();
    let digest = if forged { [0; 32] } else { payment.digest() };
    payment.with_signatures(&[key.sign(&ledger.id, &digest)]).unwrap()
}
