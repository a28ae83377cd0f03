//! `export`, its alarm, and the audits that read the archive.

use std::process::Stdio;
use std::time::Duration;

use futures::future::join_all;
use serde_json::Value;
use tokio::process::Command;
use tollgate_archive::exports::{Stage, Stamp};
use tollgate_directory::AlarmKind;

use crate::archive::spec;
use crate::support::{TestCluster, eventually, to};

fn tollgate(cluster: &TestCluster, args: &str) -> Command {
    let mut command = Command::from(cluster.local.command());
    command.current_dir(cluster.local.dir()).args(args.split(' ')).kill_on_drop(true);
    command
}

/// Whether it passed, and its report.
async fn audit(cluster: &TestCluster, flags: &str) -> (bool, Value) {
    let output = tollgate(cluster, &format!("audit --json {flags}")).output().await.unwrap();
    (output.status.success(), serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}")))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_audit_passes_under_load_and_an_offline_one_finds_a_gap() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    let coins = cluster.coins(64).await;
    let keep_paying = async |pair: &[tollgate_payment::Input]| {
        let mut pair = pair.to_vec();
        loop {
            let (outputs, placement) =
                (vec![to(&cluster.alice, 10); 2], tollgate_payment::Placement::Scatter);
            let signed =
                cluster.sign(&tollgate_payment::Draft { outputs, placement, ..cluster.draft(&pair) });
            pair = vec![signed.payment().spend(0), signed.payment().spend(1)];
            cluster.accept_all(&[signed]).await;
        }
    };
    let audits = async {
        let (has_passed, report) = audit(&cluster, "--wait 5s").await;
        assert!(has_passed && report["unspent"] == "640" && report["coins"] == 64, "{report}");
        // On a slow machine, an audit may meet a moment of quiet and need no archive.
        let report = eventually("an audit by watermark", async || {
            let (has_passed, report) = audit(&cluster, "--wait 0s").await;
            (has_passed && !report["archive"].is_null()).then_some(report)
        })
        .await;
        assert!(report["unspent"] == "640" && report["archive"]["payments"].as_u64() >= Some(64), "{report}");
        // A clock that is ahead stands for a ledger time that is behind, as it is after a stop.
        let clock = crate::feed::clock_an_hour_ahead(cluster.local.dir());
        eventually("an audit by watermark while ledger time lags", async || {
            let output = tollgate(&cluster, "audit --wait 0s").envs(clock.clone()).output().await.unwrap();
            String::from_utf8_lossy(&output.stdout).contains("The archive's books balance").then_some(())
        })
        .await;
        eventually("an audit that fails for want of the archive", async || {
            let (has_passed, report) = audit(&cluster, "--wait 0s --archive nowhere").await;
            (!has_passed && report["problems"].to_string().contains("nowhere is not there")).then_some(())
        })
        .await;
    };
    tokio::select! {
        () = audits => {}
        _ = join_all(coins.chunks(2).map(keep_paying)) => unreachable!(),
    }
    cluster.local.stop().await;

    let exported = tollgate(&cluster, "export --once").output().await.unwrap();
    assert!(exported.stdout.starts_with(b"Exported 640 in 64 coins"), "{exported:?}");
    let (has_passed, report) = audit(&cluster, "--offline").await;
    assert!(has_passed && report["archive"]["unspent"] == "640", "{report}");

    for flags in ["--record audited.json --workers 2", "--record audited.json"] {
        let (has_passed, report) = audit(&cluster, &format!("--offline {flags}")).await;
        assert!(has_passed && report["archive"]["unspent"] == "640", "{report}");
    }
    std::fs::write(cluster.local.dir().join("audited.json"), "{").unwrap();
    let (has_passed, report) = audit(&cluster, "--offline --record audited.json").await;
    assert!(!has_passed && report["problems"].to_string().contains("cannot read the record"), "{report}");

    let first = format!("epochs/000000/streams/00000000/{0:016}/{0:020}-{0:020}.parquet", 0);
    std::fs::remove_file(cluster.local.archive_dirs()[1].join(first)).unwrap();
    let (has_passed, report) = audit(&cluster, "--offline").await;
    assert!(
        !has_passed && report["problems"].to_string().contains("stream 00000000 lacks records 0 to"),
        "{report}"
    );
}

#[tokio::test]
async fn an_offline_audit_finds_a_whole_stream_lost_in_one_store_or_in_all() {
    let mut cluster = TestCluster::start_as(spec(&[])).await;
    cluster.short_lived_mints(12).await;
    cluster.local.stop().await;
    for store in cluster.local.archive_dirs().iter().rev() {
        std::fs::remove_dir_all(store.join("epochs/000000/streams/00000000")).unwrap();
        let (has_passed, report) = audit(&cluster, "--offline").await;
        assert!(
            !has_passed && report["problems"].to_string().contains("stream 00000000 has no file"),
            "{report}"
        );
    }
}

#[tokio::test]
async fn an_alarm_lasts_until_the_exports_have_caught_up() {
    let cluster = TestCluster::start_as(spec(&[])).await;
    let old = cluster.local.archive_dir().join(Stamp { epoch: 0, time: 1, stage: Stage::Export }.manifest());
    std::fs::create_dir_all(old.parent().unwrap()).unwrap();
    std::fs::write(old, "").unwrap();
    cluster.alarm(AlarmKind::ExportBehind).await;

    let mut exporter =
        tollgate(&cluster, "export --every 1s --supervised").stdin(Stdio::piped()).spawn().unwrap();
    eventually("the end of the alarm", async || {
        let alarms = cluster.admin(0).status().await.ok()?.alarms;
        alarms.iter().all(|alarm| alarm.kind != AlarmKind::ExportBehind).then_some(())
    })
    .await;
    // Waiting closes its standard input.
    tokio::time::timeout(Duration::from_secs(60), exporter.wait()).await.unwrap().unwrap();
}
