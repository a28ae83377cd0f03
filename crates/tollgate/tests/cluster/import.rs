//! `tollgate import`, as a user runs it.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use tollgate_client::CoinState;
use tollgate_local::Spec;
use tollgate_payment::Address;

use crate::commands::{json_of, refusal_of, tollgate};
use crate::support::{TestCluster, to};

/// Writes a file with a coin of Alice's for each amount, and returns the command that imports it.
fn import_rows(cluster: &TestCluster, file: &str, amounts: &[u64], flags: &str) -> Command {
    let rows: String =
        amounts.iter().map(|amount| format!("{},{amount}\n", cluster.alice.public())).collect();
    fs::write(cluster.local.dir().join(file), rows).unwrap();
    tollgate(cluster, &format!("import {file}{flags}"))
}

#[tokio::test]
async fn importing_twice_mints_once_and_a_bad_file_mints_nothing() {
    let cluster = TestCluster::start().await;
    let path = |name| cluster.local.dir().join(name);
    let rows: String = (0..1001).map(|row| format!("{},{}\n", cluster.alice.public(), 1 + row % 2)).collect();
    fs::write(path("good.csv"), &rows).unwrap();
    fs::write(path("bad.csv"), rows + "nobody,5\n").unwrap();

    let refusal = tollgate(&cluster, "import bad.csv --set all").output().unwrap();
    assert!(!refusal.status.success());
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("line 1002: that is not an address"));
    assert_eq!(cluster.audit().await.minted, 0);

    let import = || {
        assert_eq!(json_of(tollgate(&cluster, "import good.csv --set all --json"))["total"], "1501");
        fs::read_to_string(path("good.coins.csv")).unwrap()
    };
    let ids = std::thread::scope(|scope| {
        let rival = scope.spawn(import);
        let ids = import();
        assert_eq!(rival.join().unwrap(), ids);
        ids
    });
    fs::remove_file(path("good.coins.csv")).unwrap();
    assert_eq!(import(), ids);

    let audit = cluster.audit().await;
    assert_eq!((audit.minted, audit.coins), (1501, 1001));
    for row in ids.lines().skip(1) {
        let [_, amount, coin] = row.split(',').collect::<Vec<_>>()[..] else { panic!("{row}") };
        let output = to(&cluster.alice, amount.parse().unwrap());
        let coin = tollgate_payment::Input::new(coin.parse().unwrap(), output.owner, output.amount);
        assert_eq!(cluster.via(0).coin(coin).await.unwrap(), CoinState::Unspent(output));
    }
}

#[tokio::test]
async fn a_row_is_minted_once_whatever_its_place_and_its_neighbours() {
    let cluster = TestCluster::start().await;
    let import = async |amounts: &[u64], set: &str| {
        json_of(import_rows(&cluster, "rows.csv", amounts, &format!(" --json --set {set}")));
        let ids = fs::read_to_string(cluster.local.dir().join("rows.coins.csv")).unwrap();
        (cluster.audit().await.minted, BTreeSet::from_iter(ids.lines().skip(1).map(String::from)))
    };
    let first = import(&[1, 10, 10, 100], "one").await;
    assert_eq!((first.0, first.1.len()), (121, 4));
    assert_eq!(import(&[10, 100, 1, 10], "one").await, first);

    let (minted, ids) = import(&[1000, 10, 10, 100, 10, 1], "one").await;
    assert_eq!((minted, ids.intersection(&first.1).count()), (1131, 4));
    assert_eq!(import(&[10], "another").await.0, 1141);
}

#[tokio::test]
async fn a_file_that_shares_only_some_rows_with_an_earlier_one_needs_the_name_of_its_set() {
    let cluster = TestCluster::start().await;
    let import = async |amounts: &[u64], flags: &str| {
        let output = import_rows(&cluster, "rows.csv", amounts, flags).output().unwrap();
        (output.status.success(), cluster.audit().await.minted)
    };
    assert_eq!(import(&[1, 10], " --set first").await, (true, 11));
    assert_eq!(import(&[1, 10, 100], " --set first").await, (true, 111), "a file that has grown");
    assert_eq!(import(&[1000], " --set first").await, (false, 111), "a file that shares no row");
    assert_eq!(import(&[10, 10_000], "").await, (false, 111), "the row of 10 may be another coin");
    assert_eq!(import(&[10, 10_000], " --set second").await, (true, 10_121));
    assert_eq!(import(&[100], "").await, (false, 10_121), "a file whose every row may be another coin");
    assert_eq!(import(&[100], " --set first").await, (false, 10_121), "a file that has shrunk");
}

/// The feed shows the same as if the second file were the first one grown, or had been interrupted.
#[tokio::test]
async fn a_second_file_with_every_row_of_the_first_is_refused_or_minted_whole() {
    let cluster = TestCluster::start().await;
    json_of(import_rows(&cluster, "north.csv", &[10], " --json --set default"));
    for flags in ["", " --set="] {
        let refusal = import_rows(&cluster, "south.csv", &[10, 100], flags).output().unwrap();
        assert!(!refusal.status.success(), "a row was left out");
        let advice = String::from_utf8_lossy(&refusal.stderr);
        assert!(advice.contains("--set") && (!flags.is_empty() || advice.contains("`default`")));
        assert_eq!(cluster.audit().await.minted, 10);
    }
    json_of(import_rows(&cluster, "south.csv", &[10, 100], " --json --check"));
    json_of(import_rows(&cluster, "south.csv", &[10, 100], " --json --set south"));
    assert_eq!(cluster.audit().await.minted, 120);
}

#[tokio::test]
async fn a_corrected_file_or_a_respelt_name_is_refused_and_mints_nothing() {
    let cluster = TestCluster::start().await;
    let import =
        |amounts: &[u64], set| import_rows(&cluster, "rows.csv", amounts, &format!(" --json --set {set}"));
    json_of(import(&[100, 200], "Opening"));
    let alice = Address(cluster.alice.public());
    let cases = [
        (&[200, 110][..], "Opening", format!("{alice} was minted 100, and line 2 says 110")),
        (&[100], "Opening", format!("{alice} was minted 200, and no row has it")),
        (&[100, 200], "opening", "minted in the set \"Opening\"".into()),
    ];
    for (amounts, set, cause) in cases {
        let said = refusal_of(import(amounts, set));
        assert!(said.contains(&cause), "{said}");
    }
    assert_eq!(cluster.audit().await.minted, 300);
    assert_eq!(json_of(import(&[100, 200, 10], "Opening"))["minted_earlier"], 2);
    assert_eq!(cluster.audit().await.minted, 310);
}

#[tokio::test]
async fn a_long_name_that_is_respelt_mints_nothing() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let import = |set: &str| import_rows(&cluster, "rows.csv", &[100], &format!(" --json --set {set}"));
    let name = "openingBalancesOfNorthAmericaAndSouthAsia";
    json_of(import(name));
    assert!(refusal_of(import(&name.to_lowercase())).contains("minted in another set"));
    assert_eq!(json_of(import(name))["minted_earlier"], 1);
    assert_eq!(cluster.audit().await.minted, 100);
}

#[tokio::test]
async fn a_name_whose_capitals_or_accents_are_other_characters_mints_nothing() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    for (amount, first, again) in [(1, "Großkunden", "GROSSKUNDEN"), (10, "Été", "E\u{301}te\u{301}")] {
        let import = |set| import_rows(&cluster, "rows.csv", &[amount], &format!(" --json --set {set}"));
        json_of(import(first));
        assert!(refusal_of(import(again)).contains(&format!("minted in the set \"{first}\"")));
    }
    assert_eq!(cluster.audit().await.minted, 11);
}

#[tokio::test]
async fn a_total_settles_whether_two_cells_are_one_number() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let rows = format!("owner,amount,branch\n{},1,234\n", cluster.alice.public());
    fs::write(cluster.local.dir().join("rows.csv"), rows).unwrap();
    let import = |flags| tollgate(&cluster, &format!("import rows.csv --set all --json{flags}"));
    assert!(refusal_of(import("")).contains("may be one number"));
    assert!(refusal_of(import(" --expect-total 1234")).contains("add up to 1, and not to 1234"));
    assert_eq!(json_of(import(" --expect-total 1"))["total"], "1");
}

#[tokio::test]
async fn of_two_versions_or_spellings_that_are_imported_at_the_same_time_one_mints() {
    let cluster = TestCluster::start().await;
    let mut expected = 0;
    for rivals in [[(100, "one"), (110, "one")], [(7, "Two"), (7, "two")]] {
        let running = rivals.map(|(amount, set)| {
            let mut import =
                import_rows(&cluster, &format!("{set}{amount}.csv"), &[amount], &format!(" --set {set}"));
            (amount, std::thread::spawn(move || import.output().unwrap()))
        });
        let mut ended = running.map(|(amount, thread)| (amount, thread.join().unwrap()));
        ended.sort_by_key(|(_, output)| output.status.success());
        let [(_, loser), (amount, winner)] = ended;
        assert!(winner.status.success(), "{winner:?}");
        assert!(String::from_utf8_lossy(&loser.stderr).contains("nothing was imported"), "{loser:?}");
        expected += u128::from(amount);
        assert_eq!(cluster.audit().await.minted, expected);
    }
}

#[tokio::test]
async fn no_output_replaces_a_file_that_is_not_its_own() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let path = |name| cluster.local.dir().join(name);
    json_of(import_rows(&cluster, "north.csv", &[5], " --json --set north"));
    // This is also a valid message of Protobuf.
    fs::write(path("key"), "0".repeat(64)).unwrap();
    std::os::unix::fs::symlink("/dev/null", path("link")).unwrap();
    for name in ["key", "north.csv", "north.coins.csv", "link"] {
        let before = fs::read(path(name)).unwrap();
        let said =
            refusal_of(tollgate(&cluster, &format!("import north.csv --set south --coins-out {name}")));
        assert!(said.contains("cannot write the coin IDs"), "{said}");
        assert!(
            refusal_of(tollgate(&cluster, &format!("feed --cursor {name}")))
                .contains("cannot read the cursor")
        );
        assert_eq!(fs::read(path(name)).unwrap(), before);
    }
    assert!(path("link").is_symlink());
    assert_eq!(cluster.audit().await.minted, 5);

    let list = fs::read_to_string(path("north.coins.csv")).unwrap();
    json_of(tollgate(&cluster, "import north.csv --json --set south"));
    let aside = format!("north.coins.{:.16}.csv", list.rsplit(',').next().unwrap());
    assert_eq!(fs::read_to_string(cluster.local.dir().join(aside)).unwrap(), list);
}

#[tokio::test]
async fn a_spreadsheets_file_is_minted_only_if_it_has_the_expected_total() {
    let cluster = TestCluster::start_as(Spec::new(1)).await;
    let rows = "Balances\r\n\r\nName;Amount;Owner\r\nA;1.234,50;KEY\r\nB;0,00;KEY\r\nC;0,29;KEY\r\n;;\r\n";
    fs::write(cluster.local.dir().join("rows.csv"), rows.replace("KEY", &cluster.alice.public().to_string()))
        .unwrap();
    let import = |total| {
        tollgate(&cluster, &format!("import rows.csv --set all --json --decimals 2 --expect-total {total}"))
    };
    assert!(refusal_of(import("1234.80")).contains("add up to 1234.79, and not to 1234.80"));
    assert_eq!(cluster.audit().await.minted, 0);
    assert_eq!(json_of(import("1234.79"))["zero_rows"], 1);
    let audit = cluster.audit().await;
    assert_eq!((audit.minted, audit.coins), (123_479, 2));
}
