//! What a payment costs in the lanes of a large cluster, at its teams' leaders and at their followers, measured on one core.
//!
//! 54 lanes take their turns one after another on simulated time, under a load like `retail` from clients that route. So batches are
//! as small, and caches as cold, as on separate machines. Messages are encoded and decoded. There are no sockets, disks or signatures.
//!
//! Two arguments give another number of nodes, and of payments for each node in each beat. The defaults make 500,000 a second.
//! A third delays each request and reply by so many milliseconds, to show what a payment costs when the cluster is slow. A fourth gives the
//! shards of a team, and a fifth of 0 has clients that do not route.

mod cluster;
mod disk;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tollgate_payment::{Amount, ClientRequest, Draft, Expiry, Input, Output, Payment, PaymentId, PublicKey};

use crate::cluster::{Cluster, Costs, FOUNDED_S};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEASURED_BEATS: usize = 100;
/// Enough for three inputs to each payment.
const OUTPUTS_OF_A_MINT: usize = 30;
const PAYMENTS_FOR_EACH_MINT: usize = 10;

fn sealed(draft: Draft) -> Payment {
    let payment = draft.expiring(Expiry(FOUNDED_S + 300)).seal().unwrap();
    payment.with_signatures(&[[7; 64]]).unwrap().into_payment()
}

fn output(random: &mut StdRng, amount: u64) -> Output {
    Output::new(PublicKey(random.random()), Amount::new(amount).unwrap())
}

fn transfer(random: &mut StdRng, coins: &mut Vec<Input>) -> Payment {
    let count = match random.random_range(0..100) {
        0..50 => 1,
        50..80 => 2,
        80..97 => random.random_range(3..=5),
        _ => random.random_range(6..=20),
    };
    let inputs = Vec::from_iter((0..count).map(|_| coins.swap_remove(random.random_range(0..coins.len()))));
    let sum: u64 = inputs.iter().map(|input| input.amount.get()).sum();
    sealed(Draft::repeatable_transfer(inputs, vec![output(random, 1000), output(random, sum - 1000)]))
}

fn main() {
    let argument = |at, default| std::env::args().nth(at).map_or(default, |it| it.parse().expect("a number"));
    let (nodes, payments, delay_ms) = (argument(1, 54), argument(2, 56), argument(3, 0));
    let warming_beats = 30 + delay_ms;
    let mut cluster = Cluster::new(nodes, argument(4, 3));
    cluster.clients_route = argument(5, 1) > 0;
    let (mut random, mut coins) = (StdRng::seed_from_u64(1), Vec::new());
    let owner = output(&mut random, 100_000);
    (0..200).for_each(|_| cluster.beat());
    for _ in 0..warming_beats + MEASURED_BEATS {
        for _ in 0..nodes * payments / PAYMENTS_FOR_EACH_MINT {
            let mint = sealed(Draft::mint(random.random(), vec![owner; OUTPUTS_OF_A_MINT]));
            coins.extend(mint.coins());
            cluster.ask(mint.id(), ClientRequest::Submit(mint));
        }
        cluster.beat();
    }
    (0..20).for_each(|_| cluster.beat());

    // A node that has run for a while reuses memory, and takes few page faults.
    drop(std::hint::black_box(vec![vec![1u8; 512 << 10]; 1000]));

    cluster.delay = delay_ms as u32;
    let mut recent: Vec<PaymentId> = Vec::new();
    for beat in 0..warming_beats + MEASURED_BEATS {
        if beat == warming_beats {
            cluster.begin_measuring();
        }
        for number in 0..nodes * payments {
            let payment = transfer(&mut random, &mut coins);
            recent.push(payment.id());
            cluster.ask(payment.id(), ClientRequest::Submit(payment));
            if number % 2 == 0 {
                let asked = recent[random.random_range(0..recent.len())];
                cluster.ask(asked, ClientRequest::Status(asked));
            }
        }
        cluster.beat();
    }
    let Costs { accepted, leaders, followers, traffic } = cluster.costs;
    assert!(accepted > 0, "no payment was accepted");
    let each = |total: u64| total as f64 / accepted as f64;
    let [leader, followers] = [leaders, followers].map(|it| each(it.as_micros() as u64));
    println!("{accepted} payments, each {leader:.2} µs at leaders and {followers:.2} µs at followers");
    for (kind, (messages, bytes)) in traffic {
        println!("  {kind}: {:.2} messages and {:.0} bytes", each(messages), each(bytes));
    }
}
