//! What `init` makes of witnesses, of hosts and locations as people write them, and of a second try.

use std::fs;
use std::process::Stdio;

use tollgate_node::DataDir;

use crate::setting_up::{
    STORES, WITNESSES, fails, on_one_host, some_port, start_witnesses, succeeds, tollgate,
};
use crate::support::eventually;

const NODES: &str = "init --node a/east --node b/west --node c/north";
const TRIO: &str = "--witness x/east --witness y/west --witness z/north";

#[test]
fn witnesses_that_would_not_protect_the_cluster_are_refused() {
    let dir = tempfile::tempdir().unwrap();
    for (args, complaint) in [
        ("", "needs 3 witnesses"),
        (" --witness z/north --node d/east --node e/west --replicas 5", "needs 5 witnesses"),
        (" --witness z=C./north", "z and c are on one machine"),
        (" --witness z=y/north", "y and z are on one machine"),
        (" --witness c=z/north", "the name or address c is taken"),
        (" --witness z/west", "at most 1 in each zone"),
        (" --witness z/North", "the zones north and North differ only by case"),
    ] {
        fails(dir.path(), &format!("{NODES} --witness x/east --witness y/west{args}"), complaint);
    }
    assert!(!dir.path().join("tollgate-cluster").exists());
}

#[test]
fn the_advice_of_a_refusal_forms_a_cluster_in_which_every_group_has_a_roster() {
    let dir = tempfile::tempdir().unwrap();
    let refusal = tollgate(dir.path(), &format!("{NODES} --witness x")).output().unwrap();
    let refusal = String::from_utf8(refusal.stderr).unwrap();
    // As an editor on Windows saves it.
    let advice = format!("\u{feff}{}", refusal.split_once("\n\n").unwrap().1.replace('\n', "\r\n"));
    fs::write(dir.path().join("cluster.toml"), advice).unwrap();
    assert!(succeeds(dir.path(), &format!("{NODES} {STORES} --from cluster.toml")).contains("3 witnesses"));

    let out = dir.path().join("tollgate-cluster");
    let saved = DataDir(out.join("a/data")).load().unwrap().unwrap();
    assert_eq!(saved.view.witnesses.all[2].profile.peer_address, "witness-3.example.com:8400");
    assert!(saved.view.routes().all(|route| saved.genesis.rosters()[&route.group].seats.len() == 3));
    assert!(fs::read_to_string(out.join("witness-3/node.toml")).unwrap().contains("[witness]"));
}

#[test]
fn a_host_or_location_that_would_be_misread_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    for (args, complaint) in [
        ("--node a=a.test:7400", "Ports belong in `api_listen`"),
        ("--node a=bücher.test", "neither a DNS name in ASCII nor an IP address"),
        ("--node a=::", "other nodes cannot connect to [::]:8400"),
        ("--node ::1", "give that node a `name`"),
        ("--node a --set peer_listen=::1:8400", "such as a.example.com:8400 or [fd00::1]:8400"),
        ("--node a --node A=b", "the names a and A differ only by case"),
        ("--node Admin=a", "cannot be called Admin"),
        ("--node a --archive-is-replicated --archive s3:/bucket", "would be a directory called \"s3:\""),
        ("--node a --archive-is-replicated --archive=~/archive", "would be a directory called \"~\""),
    ] {
        fails(dir.path(), &format!("init --replicas 1 {WITNESSES} {args}"), complaint);
    }
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn the_printed_settings_work_for_an_ipv6_host_and_a_folder_with_spaces() {
    let (dir, port) = (tempfile::tempdir().unwrap(), some_port());
    let mut init = tollgate(dir.path(), &on_one_host(dir.path(), "::1", "[::1]", port));
    let said = String::from_utf8(init.args(["--out", "Zoë's ledger"]).output().unwrap().stdout).unwrap();
    assert!(said.contains(&format!("https://[::1]:{port}")), "{said}");
    if std::net::TcpListener::bind("[::1]:0").is_err() {
        return eprintln!("this machine has no IPv6, so the node is not started");
    }

    let witnesses = start_witnesses(&dir.path().join("Zoë's ledger"));
    let folder = dir.path().join("Zoë's ledger/only");
    let mut node = tollgate(&folder, "node --config node.toml --cores 1 --supervised");
    let mut node = node.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    eventually("the node", async || folder.join("ready").exists().then_some(())).await;
    let exports = Vec::from_iter(said.lines().filter(|line| line.contains("export "))).join("\n");
    let script = format!("{exports}\n\"$0\" status\n\"$0\" wallet new\n\"$0\" wallet mint 5 --index none");
    let mut shell = std::process::Command::new("sh");
    shell.env_clear().current_dir(dir.path()).args(["-ec", &script, env!("CARGO_BIN_EXE_tollgate")]);
    let output = shell.output().unwrap();
    node.wait().unwrap();
    witnesses.into_iter().for_each(|mut it| _ = it.wait());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn an_init_that_fails_at_the_mirror_leaves_no_ledger_in_the_archive() {
    let dir = tempfile::tempdir().unwrap();
    let init = format!("{NODES} {TRIO} --archive first --archive-mirror second");
    fs::write(dir.path().join("second"), "in the way").unwrap();
    fails(dir.path(), &init, "second");
    fs::remove_file(dir.path().join("second")).unwrap();
    succeeds(dir.path(), &format!("{init} --node d/east --out elsewhere"));
    fails(dir.path(), &init, "another ledger's");
}

#[test]
fn an_init_that_fails_after_creating_the_archive_can_be_repeated_but_once() {
    let dir = tempfile::tempdir().unwrap();
    let init = format!("{NODES} {TRIO} {STORES}");
    let obstacle = dir.path().join("tollgate-cluster/a");
    fs::create_dir(dir.path().join("tollgate-cluster")).unwrap();
    fs::write(&obstacle, "in the way").unwrap();
    fails(dir.path(), &init, "tollgate-cluster/a");
    assert!(dir.path().join("archive/archive.json").exists());
    fs::remove_file(obstacle).unwrap();
    succeeds(dir.path(), &init);
    fails(dir.path(), &init, "already holds a cluster");
}

#[test]
fn folders_on_this_machine_are_the_stores_only_of_a_cluster_that_is_all_on_one() {
    let dir = tempfile::tempdir().unwrap();
    for args in [
        format!("{NODES} {TRIO}"),
        format!("{NODES} {TRIO} --archive-is-replicated"),
        format!("{NODES} {TRIO} --archive-mirror second"),
        format!("init --node a --replicas 1 {WITNESSES}"),
    ] {
        fails(dir.path(), &args, "give --archive s3://");
    }
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);

    let loopback = "--node a=127.0.0.1 --witness x=127.0.0.2 --witness y=127.0.0.3 --witness z=127.0.0.4";
    succeeds(dir.path(), &format!("init --replicas 1 {loopback}"));
    assert!(dir.path().join("tollgate-cluster/archive-mirror/archive.json").exists());
}
