//! What a released build has stored comes whole through the upgrade to this one. `tests/releases/make` says what that build did.
//!
//! The steps that need that build to run are in the scenario `upgrade` of `tollgate-chaos`.
//!
//! Every process runs with its clock set back to just after the data was written, so no certificate or payment has expired.

mod assets;
mod covered;
mod restored;
mod unattended_raise;

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::UNIX_EPOCH;

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::timeout;
use tollgate_client::{Client, Endpoint};
use tollgate_index_rig::IndexProcess;
use tollgate_local::{Addresses, LocalCluster, Spec};
use tollgate_node::released::Place;
use tollgate_payment::{
    ClientRequest, ClientResponse, Draft, Expiry, Input, RejectReason, SecretKey, Verdict,
};
use tollgate_storage::FailureKind;
use tollgate_storage::small_file::{self, Pair};
use tollgate_topology::{FORMAT, Formats};

use crate::support::{PATIENCE, TestCluster, eventually, to};

const CRATE: &str = env!("CARGO_MANIFEST_DIR");
/// The stores have moved with the folder.
const UPGRADE: &str = "upgrade --archive archive --archive archive-mirror";
const FIRST_HOST: Ipv4Addr = Ipv4Addr::new(127, 255, 0, 1);

struct Released {
    local: LocalCluster,
    made_at: i64,
    _folder: TempDir,
    /// The nodes keep their addresses, so two runs on one machine take turns.
    _turn: (TcpListener, MutexGuard<'static, ()>),
}

impl Released {
    async fn unpack(release: &str) -> Self {
        static THIS_RUN: Mutex<()> = Mutex::const_new(());
        let in_this_run = THIS_RUN.lock().await;
        let turn = eventually("the addresses", async || TcpListener::bind((FIRST_HOST, 7306)).ok()).await;
        let folder = TempDir::new().unwrap();
        let at = |name: &str| folder.path().join(name).display().to_string();
        succeed(Command::new("tar").args([
            "-xzf",
            &format!("{CRATE}/tests/releases/{release}.tar.gz"),
            "-C",
            &at(""),
        ]));
        let clock = format!("{CRATE}/../testing/chaos/src/faults/clock.c");
        succeed(Command::new("cc").args(["-shared", "-fPIC", &clock, "-ldl", "-o", &at("clock.so")]));
        let made_at: i64 = fs::read_to_string(at("made-at")).unwrap().trim().parse().unwrap();
        let offset_s = made_at + 5 - UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
        fs::write(at("offset"), offset_s.to_ne_bytes()).unwrap();

        let spec = Spec {
            witnesses: 0,
            secure: true,
            cores_per_node: Some(2),
            addresses: Addresses::OwnHosts { first: FIRST_HOST },
            settings: vec![
                ("archive".into(), at("archive")),
                ("archive_mirrors".into(), json!([at("archive-mirror")]).to_string()),
            ],
            env: vec![("LD_PRELOAD".into(), at("clock.so")), ("FAULT_SIZE_FILE".into(), at("offset"))],
            ..Spec::new(3)
        };
        fs::write(at("local.json"), json!({ "spec": spec, "nodes": 3, "witnesses": 0 }).to_string()).unwrap();
        let mut local = LocalCluster::open(folder.path()).unwrap().unwrap();
        local.upgrade_to(env!("CARGO_BIN_EXE_tollgate").into());
        Self { local, made_at, _folder: folder, _turn: (turn, in_this_run) }
    }

    /// The fenced cluster of 657d967a, as if that release's `node move-disk` had bound each node's data to its new folder.
    async fn fenced() -> Self {
        let old = Self::unpack("657d967a-fenced").await;
        for data_dir in old.local.nodes().iter().map(|node| node.data_dir()) {
            let place = borsh::to_vec(&Place::of(&data_dir).unwrap()).unwrap();
            Pair::at(data_dir.join("place")).save(11, &place).unwrap();
        }
        old
    }

    async fn start_in_place(&mut self) {
        succeed(
            &mut self.command("move-archive --archive archive --archive archive-mirror --give-up-old-stores"),
        );
        for number in 1..=3 {
            succeed(&mut self.command(&format!("node move-disk node-{number}/data")));
        }
        self.local.start().await.unwrap();
    }

    fn command(&self, words: &str) -> Command {
        let mut command = self.program();
        command.args(words.split(' '));
        command
    }

    fn program(&self) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate"));
        command.current_dir(self.local.dir()).envs(self.local.spec().env.clone());
        command
            .env("TOLLGATE_ENDPOINTS", self.local.endpoints().join(","))
            .env("TOLLGATE_CA", "admin/ca.pem");
        command.env("TOLLGATE_ADMIN_DIR", "admin").env("TOLLGATE_TOKEN_FILE", "admin/admin.token");
        command.env("TOLLGATE_INDEX", "none");
        command
    }

    fn run(&self, words: &str) -> Value {
        serde_json::from_str(&succeed(self.command(words).arg("--json"))).unwrap()
    }

    fn wallet(&self, name: &str, words: &str) -> Value {
        self.run(&format!("wallet --wallet {name} --deadline {} {words}", PATIENCE.as_secs()))
    }

    fn refusal(&self, words: &str) -> String {
        let output = self.command(words).output().unwrap();
        assert!(!output.status.success(), "{words} has succeeded");
        String::from_utf8(output.stderr).unwrap()
    }

    /// What the release printed.
    fn recorded(&self, file: &str) -> Vec<Value> {
        json_lines(&fs::read_to_string(self.local.dir().join(file)).unwrap())
    }

    async fn audit(&self) -> Value {
        let passed = async || self.command("audit --json").output().ok().filter(|it| it.status.success());
        serde_json::from_slice(&eventually("the audit to pass", passed).await.stdout).unwrap()
    }
}

impl Drop for Released {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.local.nodes().iter().for_each(|node| eprintln!("--- {}\n{}", node.name, node.log_tail(15)));
        }
    }
}

fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn json_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn by_id(lines: Vec<Value>) -> BTreeMap<String, Value> {
    lines.into_iter().filter_map(|line| Some((line["id"].as_str()?.to_owned(), line))).collect()
}

/// A later build may print more fields.
fn says_all_of(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (_, Value::Object(fields)) => fields.iter().all(|(name, then)| says_all_of(&now[name], then)),
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| says_all_of(now, then))
        }
        _ => now == then,
    }
}

fn checksums(old: &Released, folders: &str) -> String {
    let list = format!("find {folders} -type f | sort | xargs cksum");
    succeed(Command::new("sh").current_dir(old.local.dir()).args(["-c", &list]))
}

#[tokio::test]
async fn a_crashed_cluster_of_657d967a_is_left_as_it_is_with_the_advice_to_start_it_once_more() {
    let old = Released::unpack("657d967a").await;
    let before = checksums(&old, "node-? archive archive-mirror admin");
    let stores = "--set archive=../archive --set archive_mirrors=[\"../archive-mirror\"]";
    for command in [&format!("node --config node-1/node.toml {stores}"), UPGRADE] {
        let refusal = old.refusal(command);
        assert!(refusal.contains("once more with th"), "{refusal}");
    }
    fs::write(old.local.dir().join("local.json"), "{}").unwrap();
    assert!(old.refusal("up --dir .").contains("tollgate upgrade --admin-dir ./admin"));
    assert_eq!(checksums(&old, "node-? archive archive-mirror admin"), before);
}

#[tokio::test]
async fn only_an_upgrade_without_a_proof_can_be_cancelled() {
    let (old, cancel) = (Released::fenced().await, format!("{UPGRADE} --cancel"));
    let has_fence = || {
        let list = succeed(Command::new("find").arg(old.local.dir()).args(["-path", "*/marks/n?/*"]));
        assert!(list.lines().count() >= 6, "each node has marks in each store");
        list.lines().any(|file| fs::read(file).unwrap().windows(16).any(|it| it == [0xff; 16]))
    };
    assert!(old.refusal(&cancel).contains("can only be finished") && has_fence());
    for store in old.local.archive_dirs() {
        fs::remove_file(store.join("upgrade/proof")).unwrap();
    }
    assert!(old.refusal(UPGRADE).contains("--cancel"));
    succeed(&mut old.command(&cancel));
    assert!(!has_fence());
}

#[tokio::test]
async fn an_upgrade_waits_for_silent_nodes_until_they_have_left() {
    let old = Released::fenced().await;
    let (here, elsewhere) = (old.local.node(2).data_dir(), old.local.dir().join("elsewhere"));
    // A backup beside `admin` must not report for the node.
    succeed(Command::new("cp").current_dir(old.local.dir()).args(["-a", "node-3", "backup"]));
    fs::rename(here, &elsewhere).unwrap();
    let spawn = |words: &str| {
        tokio::process::Command::from(old.command(words))
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap()
    };
    let mut upgrade = spawn(UPGRADE);
    let mut said = BufReader::new(upgrade.stderr.take().unwrap()).lines();
    assert_eq!(said.next_line().await.unwrap().unwrap(), "Waiting for node-3 to start with this build...");

    let stores = "--set archive=../archive --set archive_mirrors=[\"../archive-mirror\"]";
    let _node =
        spawn(&format!("node --config node-3/node.toml --set data_dir={} {stores}", elsewhere.display()));
    assert!(timeout(PATIENCE, upgrade.wait()).await.unwrap().unwrap().success());
}

/// The release writes no marks while it reaches no store. Without them, the logs' last payments lie beyond the proof.
#[tokio::test]
async fn an_upgrade_is_refused_and_can_be_cancelled_if_the_logs_have_payments_beyond_its_proof() {
    let old = Released::fenced().await;
    for store in old.local.archive_dirs() {
        fs::remove_dir_all(store.join("epochs/000000/marks")).unwrap();
    }
    let before = checksums(&old, "node-?");
    assert!(old.refusal(UPGRADE).contains("may have taken a payment since the proof"));
    assert!(succeed(&mut old.command(&format!("{UPGRADE} --cancel"))).contains("There is no fence"));
    assert_eq!(checksums(&old, "node-?"), before);
    assert!(!old.local.archive_dir().join("epochs/000001").exists());
}

#[tokio::test]
async fn what_657d967a_has_stored_comes_whole_through_the_upgrade() {
    let mut old = Released::fenced().await;
    let certificates = checksums(&old, "*/*.pem */*.key node-?/node.toml");
    old.local.node_mut(0).start().unwrap();
    let waits = async || old.local.node(0).log_tail(5).contains("waits for `tollgate upgrade`").then_some(());
    eventually("the node to wait for the upgrade", waits).await;
    for _ in 0..2 {
        assert!(succeed(&mut old.command(UPGRADE)).contains("The upgrade is finished"));
    }
    old.local.start().await.unwrap();
    assert_eq!(
        checksums(&old, "admin/*.pem admin/*.key node-?/*.pem node-?/*.key node-?/node.toml"),
        certificates
    );
    assert_eq!(old.run("status")["settings"]["grace_s"], 77);

    check_history(&old).await;
    check_tokens(&old);
    let imported = fs::read(old.local.dir().join("import.coins.csv")).unwrap();
    old.run("import import.csv --set opening");
    assert_eq!(fs::read(old.local.dir().join("import.coins.csv")).unwrap(), imported);
    let last = spend_everything(&old);
    check_cursor(&old, "feed.cursor", "before-cursor.jsonl", &last).await;
    // This reader was running until the fence, so it has watermarks beyond the archive's.
    check_cursor(&old, "live.cursor", "feed.jsonl", &last).await;

    check_after_crash(&mut old, "1690", 7).await;
    old.run("audit --offline --archive archive");
    for node in old.local.nodes() {
        let kept = ["set-aside/log", "set-aside-2"].map(|it| node.data_dir().join(it).exists());
        assert_eq!(kept, [true, false], "{} must set aside its old data, and nothing else", node.name);
    }
    spend_again(&mut old).await;

    old.local.kill_all();
    assert!(old.refusal(UPGRADE).contains("cannot reach the cluster"), "no format was raised");
}

/// These are the golden bytes of all that is stored. `scripts/record-format` records them.
#[tokio::test]
async fn what_this_format_has_stored_opens_in_place() {
    open_in_place(FORMAT).await;
}

#[tokio::test]
async fn what_the_format_before_has_stored_opens_in_place() {
    open_in_place(Formats::OF_THIS_BUILD.oldest).await;
}

#[tokio::test]
async fn what_format_26_has_stored_opens_in_place() {
    open_in_place(26).await;
}

#[tokio::test]
async fn what_format_25_has_stored_opens_in_place() {
    open_in_place(25).await;
}

#[tokio::test]
async fn deabbc1e_refuses_a_node_that_this_build_has_founded() {
    let cluster = TestCluster::start().await;
    for name in ["identity", "identity-spare", "view", "view-spare"] {
        assert!(deabbc1e_refuses(&cluster.local.node(0).data_dir().join(name)), "{name}");
    }
}

/// That release refuses a file by its header, and changes nothing. What it then fails to decode, it takes for a damaged disk.
fn deabbc1e_refuses(path: &Path) -> bool {
    small_file::load(path, 25).is_err_and(|it| it.kind == FailureKind::Version)
}

async fn open_in_place(format: u16) {
    let mut old = Released::unpack(&format!("format-{format}")).await;
    old.start_in_place().await;
    check_history(&old).await;
    check_tokens(&old);
    check_wallets(&old);
    let last = spend_everything(&old);
    check_cursor(&old, "feed.cursor", "before-cursor.jsonl", &last).await;
    for node in old.local.nodes() {
        let saved = tollgate_node::DataDir(node.data_dir()).load().unwrap().unwrap().view.format;
        assert_eq!(
            saved.required,
            format.max(Formats::OF_THIS_BUILD.oldest),
            "the disk lets an old build in"
        );
    }
    check_after_crash(&mut old, "1657", 5).await;
    for node in old.local.nodes() {
        let view = node.data_dir().join("view");
        // The stored cluster of format 27 was made before headers named the format.
        assert!(format == 27 || deabbc1e_refuses(&view), "{} would be set aside", node.name);
        let version = small_file::version_of(&view).unwrap().unwrap();
        assert_eq!(version <= 27, format < FORMAT, "whether {} can go back to the last release", node.name);
    }
    succeed(&mut old.command("upgrade"));
    assert_eq!(old.run("status")["format"]["in_use"], FORMAT);
    for node in old.local.nodes() {
        for name in ["view", "view-spare"].iter().filter(|_| format < FORMAT) {
            assert!(deabbc1e_refuses(&node.data_dir().join(name)), "{} would be set aside", node.name);
        }
        let names =
            fs::read_dir(node.data_dir()).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        assert_eq!(
            names.filter(|it| it.starts_with("set-aside")).count(),
            0,
            "{} took data for damaged",
            node.name
        );
    }
    spend_again(&mut old).await;
}

async fn check_after_crash(old: &mut Released, minted: &str, coins: u64) {
    old.local.kill_all();
    old.local.start().await.unwrap();
    let audit = old.audit().await;
    assert!(says_all_of(&audit, &json!({ "minted": minted, "unspent": minted, "coins": coins })), "{audit}");
    let nodes = old.run("status")["nodes"].clone();
    let founders = json!([{ "id": 1 }, { "id": 2 }, { "id": 3 }]);
    assert!(says_all_of(&nodes, &founders), "a node has joined anew: {nodes}");
}

/// No wallet would send these. This process has the true time, so it reaches the node without a certificate.
async fn spend_again(old: &mut Released) {
    old.local.node_mut(0).set("secure", false);
    old.local.node_mut(0).restart().unwrap();
    old.local.wait_until_ready().await.unwrap();
    let client =
        Client::new([Endpoint::new(&format!("http://{}", old.local.node(0).api_address)).unwrap()]).unwrap();
    let seed = hex::decode(fs::read_to_string(old.local.dir().join("alice/key")).unwrap().trim()).unwrap();
    let alice = SecretKey::from_seed(&seed.try_into().unwrap());

    let payments = old.recorded("feed.jsonl").into_iter();
    let spent = Vec::from_iter(
        payments.flat_map(|it| serde_json::from_value::<Vec<Input>>(it["inputs"].clone()).unwrap()),
    );
    assert_eq!(spent.len(), 16);
    for coin in spent {
        let draft = Draft::repeatable_transfer(vec![coin], vec![to(&alice, coin.amount.get())]);
        let payment = draft.expiring(Expiry(old.made_at as u32 + 3000)).seal().unwrap();
        let signed = payment.sign(&old.local.ledger().unwrap(), &[&alice]).unwrap();
        let is_decided =
            async || match client.ask_once(ClientRequest::Submit(signed.bytes().clone())).await.ok()? {
                ClientResponse::Submit(Verdict::Rejected(rejection)) => Some(rejection.reason),
                ClientResponse::Submit(Verdict::Retry(_)) => None,
                other => panic!("{} was spent again: {other:?}", coin.coin),
            };
        assert_eq!(eventually("a verdict", is_decided).await, RejectReason::SpentOrMissing);
    }
}

async fn check_history(old: &Released) {
    let (audit, then) = (old.audit().await, &old.recorded("audit.json")[0]);
    assert_eq!([&audit["minted"], &audit["unspent"]], [&then["minted"], &then["unspent"]]);

    // The whole record of each payment, and whether each of its coins is spent.
    let answers = old.recorded("answers.jsonl");
    assert_eq!(answers.len(), 80);
    for then in answers {
        let now = old.wallet("bob", &format!("lookup {}", then["asked"].as_str().unwrap()));
        assert!(says_all_of(&now, &then["answer"]), "{now} was {then}");
    }

    let feed = by_id(json_lines(&succeed(&mut old.command("feed --until now --json"))));
    for (id, then) in by_id(old.recorded("feed.jsonl")) {
        assert!(says_all_of(&feed[&id], &then), "{} was {then}", feed[&id]);
    }
}

fn check_tokens(old: &Released) {
    for token in ["admin/client.token", "late.token"] {
        assert_eq!(old.wallet("bob", &format!("balance --token-file {token}"))["balance"], "480");
    }
    // With the scope `feed`, a balance would also count Carol's payment, which is in doubt.
    let then = &old.recorded("answers.jsonl")[0];
    let now =
        old.wallet("bob", &format!("lookup {} --token-file shop.token", then["asked"].as_str().unwrap()));
    assert!(says_all_of(&now, &then["answer"]), "{now} was {then}");
    assert!(old.refusal("wallet --wallet bob balance --token-file revoked.token").contains("revoked"));
}

/// With an index, the release's wallets keep their histories, and a backup finds what it has missed.
fn check_wallets(old: &Released) {
    let _index = IndexProcess::for_wallets(old.program(), &old.local).unwrap();
    let ask = |name, words: &str| old.wallet(name, &format!("{words} --index {}", old.local.index_url()));
    for name in ["alice", "alice-backup"] {
        assert!(says_all_of(&ask(name, "balance"), &json!({ "balance": "1120", "complete": true })));
    }
    let history = ask("bob", "history")["history"].as_array().unwrap().clone();
    assert!(history.len() == 16 && history.iter().all(|it| it["status"] == "accepted"), "{history:?}");
    let again = format!("wallet --wallet bob receive {} 30", history[0]["coin"]["coin"].as_str().unwrap());
    assert!(old.refusal(&again).contains("no new payment"));
}

/// Returns the payments that it has made, or has found to be accepted.
fn spend_everything(old: &Released) -> Vec<Value> {
    let address = old.wallet("bob", "address")["address"].as_str().unwrap().to_owned();
    vec![
        old.wallet("carol", "resume"),
        old.wallet("alice", &format!("pay {address} 1120")),
        old.wallet("bob", &format!("pay {address} 480")),
        old.wallet("alice", "mint 7"),
    ]
}

/// The release's cursor must give each payment after it once, and none before it.
async fn check_cursor(old: &Released, cursor: &str, given: &str, new_payments: &[Value]) {
    let mut expected = by_id([old.recorded("feed.jsonl"), new_payments.into()].concat());
    by_id(old.recorded(given)).keys().for_each(|id| _ = expected.remove(id));
    assert!(expected.len() >= 3);

    let mut feed = tokio::process::Command::from(
        old.command(&format!("feed --cursor {cursor} --token-file shop.token --json")),
    );
    let mut feed = feed.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(feed.stdout.take().unwrap()).lines();
    let read_all = async {
        while !expected.is_empty() {
            for id in by_id(json_lines(&lines.next_line().await.unwrap().unwrap())).keys() {
                assert!(expected.remove(id).is_some(), "{id} was given before");
            }
        }
    };
    timeout(PATIENCE, read_all).await.expect("the feed leaves payments out");
}
