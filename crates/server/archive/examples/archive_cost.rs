//! The CPU and the bytes that the archive spends on a payment, with an in-memory store:
//! `cargo run --release -p tollgate-archive --example archive_cost`

use std::sync::Arc;

use object_store::{ObjectStoreExt, memory::InMemory};
use rustix::time::{ClockId, clock_gettime};
use tollgate_archive::*;
use tollgate_payment::{LedgerId, PaymentId};
use tollgate_topology::IdRange;

/// Ten seconds of one of 200 shards at 500,000 payments a second.
const SEGMENT_PAYMENTS: u64 = 25_000;
/// Two inputs, two outputs and one signature.
const SIGNED_BYTES: usize = 308;
const ROUNDS: usize = 21;

/// Prints the median over the rounds of the CPU time that all threads spend.
async fn measure(what: &str, count: u64, mut work: impl AsyncFnMut()) {
    let cpu = || std::time::Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let mut times = Vec::new();
    for _ in 0..ROUNDS {
        let start = cpu();
        work().await;
        times.push((cpu() - start).as_secs_f64() * 1e6 / count as f64);
    }
    times.sort_by(f64::total_cmp);
    println!("{what}: {:.2} µs each ({:.2} to {:.2})", times[ROUNDS / 2], times[0], times[ROUNDS - 1]);
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (ledger, objects) = (LedgerId([1; 16]), Arc::new(InMemory::new()));
    let store = Store::new(objects.clone());
    Archive::create(&store, ArchiveManifest { ledger, period_seconds: 600 }, &[IdRange::ALL]).await?;
    let archive = Archive::open(store, ledger, 0, ArchiveLimits::default()).await?;
    let origin = StreamCursor::origin(ledger, 0, IdRange::ALL, 0);
    let name = names::segment(&origin).into();

    let payment = |serial| {
        let mut id = PaymentId(rand::random());
        id.0[28..].fill(0);
        Accepted {
            id,
            serial,
            timestamp: serial,
            signed: rand::random::<[u8; SIGNED_BYTES]>().to_vec().into(),
        }
    };
    let payments: Vec<_> = (1..=SEGMENT_PAYMENTS).map(payment).collect();
    let ids: Vec<_> =
        payments.iter().map(|p| AcceptedId { id: p.id, serial: p.serial, outputs: 2 }).collect();
    let records: Vec<_> = payments.into_iter().map(Record::Payment).collect();

    measure("hash chain alone", SEGMENT_PAYMENTS, async || drop(Segment::cut(origin, &records, 0))).await;
    measure("append", SEGMENT_PAYMENTS, async || {
        objects.delete(&name).await.unwrap();
        assert!(matches!(archive.append(origin, records.clone(), 0).await, Ok(Appended::TrimTo(_))));
    })
    .await;
    measure("read and verify", SEGMENT_PAYMENTS, async || drop(archive.segment_at(&origin).await.unwrap()))
        .await;
    let sealed = names::sealed(&Coverage {
        epoch: 0,
        range: IdRange::ALL.into(),
        span: ExpirySpan { start: 0, seconds: 600 },
    });
    let sealed = sealed.into();
    measure("seal", SEGMENT_PAYMENTS, async || {
        objects.delete(&sealed).await.unwrap();
        archive.seal(IdRange::ALL, 0..600, ids.clone()).await.unwrap();
    })
    .await;
    measure("look-up", 1, async || assert_ne!(archive.lookup(&ids[7].id).await.unwrap(), Lookup::Unknown))
        .await;
    for name in [name, sealed] {
        let bytes = objects.head(&name).await?.size as f64 / SEGMENT_PAYMENTS as f64;
        println!("{name}: {bytes:.1} bytes a payment");
    }
    Ok(())
}
