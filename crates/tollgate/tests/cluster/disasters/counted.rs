//! When `found` takes the plan's count of the coins, and when it reads them again.

use std::fs;

use serde_json::json;

use super::*;

const MINTS: usize = 100;

/// Returns whether it has read the coins. The new cluster's own store is a file, so `found` stops just after its count.
fn counts(plan: &Plan, file: &Value, shards: usize) -> bool {
    let folder = tempfile::tempdir().unwrap();
    fs::write(&plan.file, file.to_string()).unwrap();
    let store = plan.file.to_str().unwrap();
    let flags = ["--workers", "2", "--archive", store, "--archive-is-replicated"];
    let spec = Spec { shards: Some(shards), ..spec(3) };
    let refusal = LocalCluster::create_by(folder.path(), spec, &[&plan.command()[..], &flags].concat());
    let refusal = refusal.err().expect("a file is no store").to_string();
    assert_says(&refusal, "Sorting the spends");
    refusal.contains("Counting ")
}

#[tokio::test]
async fn found_takes_the_plans_count_only_while_that_answers_its_question() {
    let mut old = TestCluster::start_as(Spec { shards: Some(6), ..spec(3) }).await;
    old.coins(MINTS).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    old.local.kill_all();
    let mut worker = tokio::process::Command::from(old.local.command());
    let words = "export --workers 2 --worker 1 --every 100ms".split(' ');
    let _worker = worker.args(words).kill_on_drop(true).spawn().unwrap();
    let plan = Plan::make(old.local.dir(), "--retire --workers 2");
    let file: Value = serde_json::from_slice(&fs::read(&plan.file).unwrap()).unwrap();

    assert_eq!([6, 3, 12].map(|shards| counts(&plan, &file, shards)), [false, false, true]);
    let mut changed = file.clone();
    changed["counted"]["ranges"][0][1]["ids"] = json!(1_000_000);
    assert!(counts(&plan, &changed, 6));

    fs::write(&plan.file, file.to_string()).unwrap();
    let segments = Vec::from_iter(old.local.archive_dirs().iter().map(|it| first_segment(it)));
    segments.iter().for_each(|it| fs::rename(it, it.with_extension("away")).unwrap());
    assert_says(plan.refusal(&["--workers", "2"]), "is complete only up to");
    segments.iter().for_each(|it| fs::rename(it.with_extension("away"), it).unwrap());

    let new = start(plan.found(spec(3), &["--workers", "2"]).unwrap(), &old.issuer, &old.alice).await;
    assert_eq!(new.audit().await.unspent, 10 * MINTS as u128);
}

fn first_segment(store: &Path) -> PathBuf {
    store.join(format!("epochs/000000/streams/00000000/{0:016}/{0:020}-{0:020}.parquet", 0))
}
