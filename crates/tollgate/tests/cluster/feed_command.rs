//! `tollgate feed` skips nothing, whatever its clock says and whenever it is stopped.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;
use tollgate_client::feed::FeedCursor;
use tollgate_local::Spec;

use crate::feed::{mint_to, read_to_now};
use crate::support::{PATIENCE, TestCluster, eventually};

/// Compiles a library to preload.
pub fn shim(cluster: &TestCluster, source: &str) -> PathBuf {
    let folder = cluster.local.dir();
    fs::write(folder.join("shim.c"), source).unwrap();
    let arguments = ["-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl"];
    assert!(std::process::Command::new("cc").current_dir(folder).args(arguments).status().unwrap().success());
    folder.join("shim.so")
}

fn feed(cluster: &TestCluster, flags: &str) -> Command {
    let mut feed = Command::from(cluster.local.command());
    feed.arg("feed").args(flags.split(' ')).current_dir(cluster.local.dir()).kill_on_drop(true);
    feed
}

#[tokio::test]
async fn until_now_has_every_ack_for_an_auditor_whose_clock_is_slow() {
    let cluster = TestCluster::start_as(Spec { secure: true, ..Spec::new(1) }).await;
    let (offset, token) = (cluster.local.dir().join("offset"), cluster.local.dir().join("auditor.token"));
    fs::write(&offset, (-30i64).to_ne_bytes()).unwrap();
    let issued = cluster.local.command().args(["credential", "issue", "auditor", "--scope", "feed"]).output();
    fs::write(&token, issued.unwrap().stdout).unwrap();
    let clock = shim(&cluster, include_str!("../../../testing/chaos/src/faults/clock.c"));
    let paid = mint_to(&cluster, &cluster.alice, 20).await;
    let run = async || {
        let mut feed = feed(&cluster, "--until now");
        feed.env("LD_PRELOAD", &clock).env("FAULT_SIZE_FILE", &offset).env("TOLLGATE_TOKEN_FILE", &token);
        let output = timeout(PATIENCE, feed.env_remove("TOLLGATE_TOKEN").output()).await.unwrap().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    };
    let printed = eventually("the token to work", run).await;
    assert!(paid.iter().all(|id| printed.contains(&id.to_string())), "{printed}");
}

#[tokio::test]
async fn the_cursor_is_saved_before_the_first_payment_is_printed() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    mint_to(&cluster, &cluster.alice, 1).await;
    let mut first = feed(&cluster, "--since 1h --cursor cursor").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(first.stdout.take().unwrap()).lines();
    timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().unwrap();
    first.kill().await.unwrap();

    let missed = mint_to(&cluster, &cluster.alice, 1).await;
    let saved = fs::read(cluster.local.dir().join("cursor")).expect("a restart would begin at a new time");
    let read = read_to_now(&mut cluster.reader(FeedCursor::from_bytes(&saved).unwrap())).await.unwrap();
    assert!(read.iter().any(|(id, _)| missed.contains(id)));
}

/// Cutting the power needs root, so this records every sync.
#[tokio::test]
async fn the_output_is_synced_before_each_cursor() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let folder = cluster.local.dir();
    let (output, log) = (File::create(folder.join("output")).unwrap(), folder.join("syncs"));
    let [of_output, of_folder] =
        [output.metadata(), folder.metadata()].map(|it| it.unwrap().ino().to_string());
    mint_to(&cluster, &cluster.alice, 5).await;
    let mut feed = feed(&cluster, "--cursor cursor");
    feed.env("LD_PRELOAD", shim(&cluster, include_str!("small_files.c"))).env("SYNC_LOG", &log);
    let _feed = feed.stdout(output).spawn().unwrap();
    // A save ends with a sync of the folder.
    let saves = async || {
        let syncs = Vec::from_iter(fs::read_to_string(&log).ok()?.lines().map(String::from));
        let saves = syncs.split_inclusive(|it| *it == of_folder).filter(|it| it.contains(&of_folder));
        Some(Vec::from_iter(saves.map(<[_]>::to_vec))).filter(|it| it.len() >= 3)
    };
    let saves = eventually("three saves", saves).await;
    assert!(saves.iter().all(|it| it[0] == of_output), "{saves:?}");
}
