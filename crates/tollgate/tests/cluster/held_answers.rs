//! A shard that lacks a voter while the archive is down.

use std::time::Duration;

use tollgate_admin::AlarmKind;
use tollgate_client::{Error, PaymentState};

use crate::support::*;

/// A shard that had wrongly gone on would have answered by then.
const A_WHILE: Duration = Duration::from_secs(4);

#[tokio::test]
async fn a_shard_that_lacks_a_voter_in_an_outage_refuses_until_the_archive_is_back() {
    let mut cluster = TestCluster::unwitnessed().await;
    let coins = cluster.coins(2).await;
    let [earlier, later] = [0, 1].map(|coin| cluster.spend(&coins[coin..=coin]));
    cluster.via(0).submit(&earlier).await.unwrap();
    // A follower hears of a release a little later than the client, and may be the next to lead.
    cluster.wait_until_archived().await;

    cluster.swap_stores_with_empty_ones();
    cluster.local.node_mut(2).kill();
    let client = cluster.via(0).with_deadline(A_WHILE);
    let answer = client.submit(&later).await;
    assert!(!matches!(answer, Ok(()) | Err(Error::Rejected(_))), "it was answered {answer:?}");
    let alarm = cluster.alarm(AlarmKind::AnswersHeld).await;
    assert!(alarm.message.contains("Restore"), "{}", alarm.message);
    let status = client.status(later.id()).await;
    assert!(status.is_err(), "its status is {status:?}");
    assert_eq!(cluster.via(0).status(earlier.id()).await.unwrap(), PaymentState::Accepted);

    cluster.swap_stores_with_empty_ones();
    cluster.via(0).submit(&later).await.unwrap();
    cluster.local.node_mut(2).start().unwrap();
    cluster.assert_spent(&coins).await;
    cluster.audit().await;
}

#[tokio::test]
async fn no_restart_is_allowed_while_the_archive_is_down() {
    let cluster = TestCluster::unwitnessed().await;
    let admin = cluster.admin(0);
    eventually("leave to restart", async || admin.check_restartable().await.ok()).await;
    cluster.swap_stores_with_empty_ones();
    cluster.alarm(AlarmKind::ArchiveUnusable).await;
    let refusal = async || {
        let refusal = admin.check_node_restartable().await.err()?;
        refusal.to_string().contains("archive").then_some(())
    };
    eventually("a refusal that names the archive", refusal).await;
    assert!(admin.check_restartable().await.is_err());

    cluster.swap_stores_with_empty_ones();
    eventually("leave to restart", async || admin.check_restartable().await.ok()).await;
}
