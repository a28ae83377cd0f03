//! A restore loses an import's mint, and the set is imported again.

use anyhow::{Result, ensure};
use tollgate_bench::ProgressBar;
use tollgate_bulk::{ImportRows, Ladder, Minter};

use super::*;

/// Imports one row, and returns its coin. Like the command, it refuses if the set has another.
async fn import(cluster: &TestCluster, ladder: Ladder, amount: u64) -> Result<Input> {
    let mut rows = ImportRows::new("opening", [to(&cluster.alice, amount)])?;
    let progress = ProgressBar::hidden();
    let mut minter = Minter::connect(&cluster.endpoints, cluster.ledger, &cluster.issuer, &progress).await?;
    let approve = |rows: &ImportRows| {
        ensure!(rows.missing().len() == 0, "it lacks a row");
        Ok(())
    };
    ladder.mint_once(&mut minter, &mut rows, approve).await?;
    let (output, coin) = rows.into_coins().next().unwrap()?;
    Ok(Input::new(coin, output.owner, output.amount))
}

/// Imports a row of 7000, whose shard then loses its uploads. Another shard archives the coin's spend.
async fn lose_an_import(ladder: Ladder) -> Disaster {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (shards, stores) = (old.shards().await, old.local.archive_dirs());
    let mut early = Vec::new();
    for shard in &shards {
        early.push(old.coin_on(shard, &old.alice).await);
    }
    wait_until_archived(&stores).await;
    let streams =
        Vec::from_iter(shards.iter().map(|it| format!("epochs/000000/streams/{:08x}", it.range.first)));
    let idle_marks =
        Vec::from_iter(streams.iter().map(|it| fs::read(stores[0].join(it).join("watermark")).unwrap()));

    let coin = import(&old, ladder, 7000).await.unwrap();
    let Ok(FoundPayment::Accepted { signed, .. }) = old.via(0).payment(coin.coin.payment).await else {
        panic!("the mint does not read back")
    };
    let home = shards.iter().position(|it| it.range.contains(&signed.id())).unwrap();
    let other = (home + 1) % shards.len();
    let orphan = old.sign(&with_home(&shards[other], old.draft(&[coin])));
    old.via(0).submit(&orphan).await.unwrap();
    wait_until_archived(&stores).await;
    old.local.kill_all();
    for store in stores {
        let stream = store.join(&streams[home]);
        fs::remove_file(segment_of(&stream, 1)).unwrap();
        fs::write(stream.join("watermark"), &idle_marks[home]).unwrap();
    }
    Disaster { old, early: early[home], late: early[other], parent: *signed, orphan }
}

#[tokio::test]
async fn a_lost_mint_cannot_be_sent_again_once_another_version_is_minted() {
    // A rung must outlast the restore, or the lost mint would have expired anyway.
    const RUNG_S: u32 = 40;
    let ladder = Ladder::new(RUNG_S);
    tokio::time::sleep(Duration::from_secs((RUNG_S - Expiry::after(Duration::ZERO).0 % RUNG_S).into())).await;
    let disaster = lose_an_import(ladder).await;
    let new = disaster.restore(&disaster.plan("--retire"), &[]).await;
    let before = new.audit().await.unspent;

    import(&new, ladder, 700).await.unwrap();
    assert_eq!(rejection(new.via(0).submit(&disaster.parent).await).0, RejectReason::MaybeLost);
    assert_eq!(new.audit().await.unspent, before + 700);
}
