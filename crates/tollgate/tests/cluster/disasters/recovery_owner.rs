//! The admin's folder alone cannot take a new ledger for good.

use std::{fs, process::Command};

use tollgate_node::DataDir;
use tollgate_payment::{Address, Appointment, Issuer};

use super::issuers::rotation;
use super::*;
use crate::{access::code, support::new_key};

#[test]
fn a_cluster_on_several_machines_gets_a_recovery_key_outside_the_admins_folder() {
    let folder = tempfile::tempdir().unwrap();
    let mut init = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    init.current_dir(&folder).args(["init", "--out=c", "--archive=a", "--archive-mirror=b"]);
    for zone in ["x", "y", "z"] {
        init.args([
            format!("--node={zone}={zone}.invalid/{zone}"),
            format!("--witness=w{zone}.invalid/{zone}"),
        ]);
    }
    let (output, out) = (init.output().unwrap(), folder.path().join("c"));
    assert!(output.status.success(), "{output:?}");

    let founded = DataDir(out.join("x/data")).load().unwrap().unwrap();
    let appointed = Appointment::latest(&founded.genesis.ledger, &founded.genesis.view().rotations.all);
    assert_ne!(appointed.recovery, appointed.issuer);
    let [issuer, recovery] = ["admin/issuer.key", "recovery.key"].map(|file| {
        let seed = hex::decode(fs::read_to_string(out.join(file)).unwrap().trim()).unwrap();
        SecretKey::from_seed(&seed.try_into().unwrap()).public()
    });
    assert_eq!(appointed, Appointment::new(1, issuer, recovery));
    let name = tollgate_archive::names::rotation(0, 1);
    assert!(["a", "b"].iter().all(|store| folder.path().join(store).join(&name).exists()));
}

#[tokio::test]
async fn only_the_first_recovery_owner_rotates_also_after_a_restore() {
    let cold = Issuer::from(&new_key());
    let mut old =
        TestCluster::start_by(&["init", "--recovery", &Address(cold.owner()).to_string()], 2, spec(1)).await;
    let (founder, thief) = (Issuer::from(&old.issuer), Issuer::from(&new_key()));
    let assert_safe = async |cluster: &TestCluster| {
        for (number, expected) in [(1, "refused"), (2, "bad_signature")] {
            let theft = rotation(cluster.ledger, number, &founder, &thief);
            let verdict = async || {
                Some(code(cluster.admin(0).rotate(&theft).await)).filter(|it| it != "directory_unavailable")
            };
            assert_eq!(eventually("a verdict", verdict).await, expected);
        }
    };
    let coins = old.coins(3).await;
    assert_safe(&old).await;
    let is_archived = async || (!old.admin(0).issuers().await.ok()?.is_unfinished).then_some(());
    eventually("the rotation to be archived", is_archived).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    let audit = old.local.command().args(["audit", "--offline"]).output().unwrap();
    assert!(audit.status.success(), "{audit:?}");

    old.local.kill_all();
    let next = going_back::found_the_next(&mut old, "--retire");
    let new = start(next, &old.issuer, &old.alice).await;
    assert_safe(&new).await;
    assert_eq!(new.audit().await.minted, 10 * coins.len() as u128);
    let handover = rotation(new.ledger, 2, &cold, &cold);
    eventually("the rotation", async || new.admin(0).rotate(&handover).await.ok()).await;
}
