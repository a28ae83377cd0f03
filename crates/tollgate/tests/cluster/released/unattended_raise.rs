//! A cluster of the previous format raises it by itself, and no sooner than it should.

use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use super::*;

/// What stands for a day.
const DAY: Duration = Duration::from_secs(15);
const PREVIOUS: u16 = Formats::OF_THIS_BUILD.oldest;

impl Released {
    fn raise(&self) -> Value {
        let status = self.run("status");
        assert_eq!(status["format"]["required"], PREVIOUS, "the raise has begun");
        status["raise"].clone()
    }

    async fn seconds_until_raise(&self) -> u64 {
        eventually("a raise to be due", async || self.raise()["in_s"].as_u64()).await
    }
}

#[tokio::test]
async fn the_day_is_whole_whatever_the_wall_clock_says() {
    let mut old = Released::unpack(&format!("format-{PREVIOUS}")).await;
    let began = Instant::now();
    old.start_in_place().await;
    let path = old.local.dir().join("offset");
    let offset_s = i64::from_ne_bytes(fs::read(&path).unwrap().try_into().unwrap());
    // The processes have mapped the file, so it is changed in place.
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&(offset_s + 3 * 86_400).to_ne_bytes(), 0).unwrap();
    eventually("the status", async || old.command("status").output().unwrap().status.success().then_some(()))
        .await;

    let left_s = old.seconds_until_raise().await;
    assert!((86_400 - began.elapsed().as_secs() - 1..=86_400).contains(&left_s), "{left_s}");
    assert!(succeed(&mut old.command("status")).contains("the raise is due in "));
}

#[tokio::test]
async fn a_hold_outlasts_a_crash_and_each_restart_begins_the_day_anew() {
    let mut old = Released::unpack(&format!("format-{PREVIOUS}")).await;
    old.start_in_place().await;
    for _ in 0..2 {
        succeed(&mut old.command("upgrade --hold"));
    }
    old.local.kill_all();
    old.local.nodes_mut().iter_mut().for_each(|it| it.set("raise_format_after_s", DAY.as_secs()));
    old.local.start().await.unwrap();
    assert!(old.refusal("upgrade").contains("since it is held"));
    assert!(!succeed(&mut old.command("credential list")).contains("hold"));
    tokio::time::sleep(DAY + DAY / 4).await;
    assert_eq!(old.raise()["state"], "held");

    old.local.witness_mut(2).kill();
    for _ in 0..2 {
        succeed(&mut old.command("upgrade --release"));
    }
    assert_eq!(old.raise()["reasons"], json!(["witness-3 does not answer"]));
    old.local.witness_mut(2).start().unwrap();
    eventually("a third of the day", async || {
        (old.seconds_until_raise().await <= DAY.as_secs() * 2 / 3).then_some(())
    })
    .await;
    old.local.node_mut(2).kill();
    let restarted = Instant::now();
    old.local.node_mut(2).start().unwrap();
    let has = |key: &str| (old.run("status")["format"][key] == FORMAT).then_some(());
    eventually("the raise to begin", async || has("required")).await;
    assert!(restarted.elapsed() >= DAY, "{:?}", restarted.elapsed());
    eventually("the raise to end", async || has("in_use")).await;
    old.audit().await;
}
