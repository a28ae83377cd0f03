//! What policies cost: to check, to pay with through a cluster, and to others when one client floods the nodes with the costliest.
//!
//! `cargo build --release && cargo run --release -p tollgate --example policy_cost`

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use p256::ecdsa::{Signature, SigningKey, signature::Signer as _};
use tollgate_client::Client;
use tollgate_local::{LocalCluster, Spec};
use tollgate_payment::{
    Amount, Backend, Condition, DEFAULT_LIFETIME, Draft, Expiry, Input, Ledger, Output, PaymentId, Policy,
    Proposal, SecretKey, SignedPayment, Signer, Verifier,
};

const PAYMENTS: usize = 20_000;
const ONE_BY_ONE: usize = 300;
const AT_ONCE: usize = 1000;

#[derive(Clone)]
struct Owner {
    ed25519: Vec<SecretKey>,
    p256: Vec<(Signer, SigningKey)>,
    policy: Policy,
}

impl Owner {
    /// It signs with the first two kinds of key.
    fn new(ed25519: usize, p256: usize, unused: usize) -> Result<Self> {
        let new_key = |_| SecretKey::from_seed(&rand::random());
        let new_card = |_| {
            let key = SigningKey::from_slice(&rand::random::<[u8; 32]>())?;
            Ok((Signer::p256(&key.verifying_key().to_sec1_bytes())?, key))
        };
        let (ed25519, p256) =
            (Vec::from_iter((0..ed25519).map(new_key)), (0..p256).map(new_card).collect::<Result<Vec<_>>>()?);
        let signers =
            ed25519.iter().cloned().chain((0..unused).map(new_key)).map(|it| Signer::Ed25519(it.public()));
        let condition =
            match &Vec::from_iter(signers.chain(p256.iter().map(|it| it.0)).map(Condition::Signed))[..] {
                [key] => key.clone(),
                keys => Condition::AtLeast((keys.len() - unused) as u8, keys.into()),
            };
        Ok(Self { ed25519, p256, policy: Policy::new(condition)? })
    }

    fn output(&self, amount: usize) -> Output {
        Output::new(self.policy.owner(), Amount::new(amount as u64).expect("it is positive"))
    }
}

fn spend(ledger: Ledger, owners: &[Owner], inputs: Vec<Input>) -> Result<SignedPayment> {
    let output = owners[0].output(inputs.len());
    let payment =
        Draft::repeatable_transfer(inputs, vec![output]).expiring(Expiry::after(DEFAULT_LIFETIME)).seal()?;
    let mut proposal = Proposal::new(ledger, payment, owners.iter().map(|it| it.policy.clone()).collect());
    owners.iter().flat_map(|it| &it.ed25519).for_each(|key| _ = proposal.sign(key));
    for (signer, key) in owners.iter().flat_map(|it| &it.p256) {
        let signature: Signature = key.sign(&proposal.message());
        proposal.signatures.insert(*signer, signature.to_bytes().into());
    }
    Ok(proposal.finish()?)
}

async fn prepare(
    cluster: &LocalCluster,
    client: &Client,
    owner: Owner,
    count: usize,
) -> Result<Vec<SignedPayment>> {
    let (ledger, issuer, mut coins) = (cluster.ledger()?, cluster.issuer()?, Vec::new());
    while coins.len() < count {
        let mint = Draft::mint(rand::random(), vec![owner.output(1); 100])
            .expiring(client.expiry().await?)
            .seal()?;
        client.submit(&mint.sign(&ledger, &[&issuer])?).await?;
        coins.extend(mint.coins());
    }
    coins.into_iter().map(|coin| spend(ledger, std::slice::from_ref(&owner), vec![coin])).collect()
}

/// The best of five, in one batch.
fn check_us(ledger: Ledger, payments: &[SignedPayment]) -> f64 {
    let mut verifier = Verifier::new(ledger, Backend::fastest(), rand::random());
    let time = |_| {
        let started = Instant::now();
        let decoded =
            Vec::from_iter(payments.iter().flat_map(|it| SignedPayment::decode(it.bytes().clone())));
        assert_eq!(verifier.verify(&decoded), vec![Ok(()); payments.len()]);
        started.elapsed().as_secs_f64() * 1e6 / payments.len() as f64
    };
    (0..5).map(time).fold(f64::MAX, f64::min)
}

async fn one_by_one(client: &Client, payments: &[SignedPayment]) -> Result<String> {
    let mut times = Vec::new();
    for payment in payments {
        let started = Instant::now();
        client.submit(payment).await?;
        times.push(started.elapsed());
    }
    times.sort();
    Ok(format!("median {:.1?}, p99 {:.1?}", times[times.len() / 2], times[times.len() * 99 / 100]))
}

/// The flood's signatures are right, and its coins are long gone, so it costs little but the checks.
async fn flood(cluster: &LocalCluster, client: &Client, name: &str, owners: Vec<Owner>) -> Result<()> {
    let ledger = cluster.ledger()?;
    let input = |(index, owner): (u16, &Owner)| {
        let Output { owner, amount, .. } = owner.output(1);
        Input::new(PaymentId([0; 32]).coin(index), owner, amount)
    };
    let costly = spend(ledger, &owners, (0..).zip(&owners).map(input).collect())?;
    let (bytes, check) = (costly.bytes().len(), check_us(ledger, std::slice::from_ref(&costly)));
    let honest = prepare(cluster, client, Owner::new(1, 0, 0)?, ONE_BY_ONE).await?;
    let flooder = Client::new(tollgate_bench::endpoints_of(cluster)?)?;
    let flooding = tokio::spawn(async move {
        let repeat = |_| async {
            loop {
                _ = flooder.submit(&costly).await;
            }
        };
        join_all((0..AT_ONCE).map(repeat)).await
    });
    tokio::time::sleep(Duration::from_secs(1)).await;
    println!(
        "beside a flood of {name} ({bytes} bytes, {check:.0} µs to check): {}",
        one_by_one(client, &honest).await?
    );
    ensure!(!flooding.is_finished(), "the flood has stopped");
    flooding.abort();
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let binary = std::env::current_exe()?.with_file_name("../tollgate");
    let mut cluster = LocalCluster::temporary(Spec { binary, cores_per_node: Some(4), ..Spec::new(3) })?;
    cluster.start().await?;
    let client = Client::new(tollgate_bench::endpoints_of(&cluster)?)?;
    for (name, owner) in [
        ("a bare key", Owner::new(1, 0, 0)),
        ("two of three", Owner::new(2, 0, 1)),
        ("P-256", Owner::new(0, 1, 0)),
    ] {
        let payments = prepare(&cluster, &client, owner?, PAYMENTS + ONE_BY_ONE).await?;
        let (few, many) = payments.split_at(ONE_BY_ONE);
        let (bytes, check) = (few[0].bytes().len(), check_us(cluster.ledger()?, few));
        let (alone, started) = (one_by_one(&client, few).await?, Instant::now());
        stream::iter(many).map(|it| client.submit(it)).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        let rate = PAYMENTS as f64 / started.elapsed().as_secs_f64();
        println!("{name}: {bytes} bytes, {check:.1} µs to check, {rate:.0} a second; one by one, {alone}");
    }
    for (name, count, ed25519, p256) in [("bare keys", 2048, 1, 0), ("P-256 policies", 8, 0, 15)] {
        flood(
            &cluster,
            &client,
            name,
            (0..count).map(|_| Owner::new(ed25519, p256, 0)).collect::<Result<_>>()?,
        )
        .await?;
    }
    Ok(())
}
