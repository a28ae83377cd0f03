//! Nothing is archived in time and no disk survives, but a follower has the acks.

use std::process::Stdio;

use tollgate_archive::Tails;
use tollgate_client::PaymentState;

use super::disks::{states, unarchived};
use super::*;

#[tokio::test]
async fn a_follower_saves_what_it_had_read_and_a_gap_in_its_files_is_a_hole() {
    let mut old = unarchived(1).await;
    let (folder, shard) = (&old.local.dir().to_owned(), old.shards().await.remove(0));
    std::fs::create_dir(folder.join("standby")).unwrap();
    assert_says(try_plan(folder, "--follower standby").unwrap_err(), "no follower");
    let mut follow = tokio::process::Command::from(old.local.command());
    follow.current_dir(folder).args(["follow", "--to", "standby"]).stderr(Stdio::null());
    let _follower = follow.kill_on_drop(true).spawn().unwrap();

    let tails = Tails::of(Store::directory(&folder.join("standby")).unwrap(), old.ledger.id, 0);
    let (mut coins, mut files) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        let coin = old.coin_on(&shard, &old.alice).await;
        let file_of_coin = async || {
            for (name, _) in tails.list().await.unwrap() {
                let mut payments = tails.read(&name).await.unwrap().into_iter().flat_map(|it| it.payments);
                if payments.any(|it| it.id == coin.coin.payment) {
                    return Some(folder.join("standby").join(name));
                }
            }
            None
        };
        files.push(eventually("the follower", file_of_coin).await);
        coins.push(coin);
    }
    old.local.kill_all();
    assert_eq!(Plan::make(folder, "--retire --follower standby").json["holes"], serde_json::json!([]));

    std::fs::write(&files[1], "rotten").unwrap();
    assert_says(try_plan(folder, "--follower standby").unwrap_err(), "delete it from every store");
    std::fs::remove_file(&files[1]).unwrap();
    let plan = Plan::make(folder, "--follower standby");
    let new = start(plan.found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    let lost = PaymentState::MaybeLost { for_good: false };
    assert_eq!(states(&new, &coins).await, [PaymentState::Accepted, lost, PaymentState::Accepted]);
    assert_eq!(new.audit().await.unspent, 20);
}
