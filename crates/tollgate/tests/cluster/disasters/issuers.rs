//! A rotation of the issuer holds for imports, in a drill, and after going back to a time before it.

use std::sync::{Arc, Mutex};
use std::{fs, time::Duration};

use tollgate_payment::{Address, Appointment, Draft, Issuer, Ledger, Rotation};

use super::*;

pub fn key(who: u8) -> SecretKey {
    SecretKey::from_seed(&[who; 32])
}

/// Any two of the keys 1, 2 and 3. It writes them into `folder`, and returns the flags that name two.
pub fn committee(folder: &Path, signers: [u8; 2]) -> (Issuer, Vec<String>) {
    let [a, b, c] = [1, 2, 3].map(|who| Address(key(who).public()));
    let policy = format!("at_least(2, {a}, {b}, {c})");
    let issuer = Issuer { policy: policy.parse().unwrap(), keys: signers.map(key).into() };
    let mut flags = vec![format!("--issuer-policy={policy}")];
    for who in signers {
        let path = folder.join(format!("{who}.key"));
        fs::write(&path, hex::encode([who; 32])).unwrap();
        flags.push(format!("--issuer-key={}", path.display()));
    }
    (issuer, flags)
}

pub fn rotation(ledger: Ledger, number: u32, old: &Issuer, new: &Issuer) -> Rotation {
    let appointment = Appointment::new(number, new.owner(), new.owner());
    Rotation { appointment, proof: old.prove(&ledger.id, &appointment.digest()).encode(), since_us: None }
}

pub fn run(cluster: &TestCluster, words: &str, flags: &[String]) -> Result<String, String> {
    let mut command = cluster.local.command();
    command.current_dir(cluster.local.dir()).args(words.split_whitespace()).args(flags);
    let (output, text) = (command.output().unwrap(), |bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[tokio::test]
async fn a_rotation_holds_for_imports_and_drills_and_after_going_back_in_time() {
    let mut old = TestCluster::start_as(spec(3)).await;
    let (folder, stores, founder) =
        (old.local.dir().to_owned(), old.local.archive_dirs(), Issuer::from(&old.issuer));
    let import = |rows: u64, flags: &[String]| {
        let rows = String::from_iter((1..=rows).map(|it| format!("{},{it}\n", Address(key(9).public()))));
        fs::write(folder.join("rows.csv"), format!("owner,amount\n{rows}")).unwrap();
        run(&old, "import rows.csv --set opening", flags)
    };
    import(2, &[]).unwrap();
    let (before, (new_issuer, flags)) =
        (UNIX_EPOCH.elapsed().unwrap().as_micros(), committee(&folder, [1, 2]));
    old.admin(0).rotate(&rotation(old.ledger, 1, &founder, &new_issuer)).await.unwrap();
    assert_says(import(3, &[]).unwrap_err(), "not the issuer's");
    import(3, &flags).unwrap();
    import(4, &committee(&folder, [3, 2]).1).unwrap();
    assert_eq!(old.audit().await.minted, 10);
    wait_until_archived(&stores).await;

    let drill =
        start(Plan::make(&folder, "--drill").found(spec(1), &[]).unwrap(), &old.issuer, &old.alice).await;
    assert!(drill.admin(0).rotate(&rotation(old.ledger, 2, &new_issuer, &founder)).await.is_err());
    drill.admin(0).rotate(&rotation(drill.ledger, 2, &new_issuer, &founder)).await.unwrap();
    let coin = drill.coins(1).await[0];
    wait_until_archived(&drill.local.archive_dirs()).await;
    assert_says(run(&drill, "audit --offline", &[]).unwrap(), "2: from");

    old.local.kill_all();
    fs::remove_dir_all(stores[0].join("epochs/000000/issuers")).unwrap();
    let next = going_back::found_the_next(&mut old, &format!("--retire --by-timestamp --until {before}"));
    let new = start(next, &old.issuer, &old.alice).await;
    assert_eq!(new.audit().await.minted, 3);
    let output = tollgate_payment::Output::new(coin.owner, coin.amount);
    let expiry = new.via(0).expiry().await.unwrap();
    let [valid, stale] = [&new_issuer, &founder].map(|issuer| {
        let mint = Draft::mint(rand::random(), vec![output]).expiring(expiry).seal().unwrap();
        issuer.propose(new.ledger, mint).finish().unwrap()
    });
    new.via(0).submit(&valid).await.unwrap();
    let refusal = new.via(0).with_deadline(Duration::from_secs(3)).submit(&stale).await.unwrap_err();
    assert_says(refusal.to_string(), "is not the issuer now");
}

#[tokio::test]
async fn a_rotation_that_the_stores_lose_or_damage_is_written_again() {
    let cluster = TestCluster::start_as(spec(1)).await;
    let rotation = rotation(cluster.ledger, 1, &(&cluster.issuer).into(), &(&key(1)).into());
    cluster.admin(0).rotate(&rotation).await.unwrap();
    let files = cluster.local.archive_dirs().map(|it| it.join(tollgate_archive::names::rotation(0, 1)));
    let sound = fs::read(&files[0]).unwrap();
    let are_sound = async || files.iter().all(|it| fs::read(it).is_ok_and(|it| it == sound)).then_some(());

    fs::remove_file(&files[0]).unwrap();
    eventually("the file to be back in one store", are_sound).await;
    fs::remove_file(&files[0]).unwrap();
    fs::write(&files[1], vec![0; sound.len()]).unwrap();
    eventually("the file to be back in both stores", are_sound).await;
}

/// The last endpoint stands for a node that hears of the rotation only after it has been asked twice.
#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_is_reported_as_finished_once_every_endpoint_knows_of_it() {
    let cluster = TestCluster::start_as(spec(1)).await;
    let (node, before) = (cluster.admin(0), cluster.admin(0).issuers().await.unwrap());
    let stale = Arc::new(Mutex::new(vec![serde_json::json!(before); 2]));
    let left = stale.clone();
    let answer = async move || {
        let old = left.lock().unwrap().pop();
        axum::Json(old.unwrap_or(serde_json::json!(node.issuers().await.unwrap())))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoints =
        format!("--endpoints={},http://{}", cluster.endpoints[0].url(), listener.local_addr().unwrap());
    tokio::spawn(async { axum::serve(listener, axum::Router::new().fallback(answer)).await });

    run(&cluster, &format!("proposal rotate --recovery {} --out it.json", Address(key(1).public())), &[])
        .unwrap();
    run(&cluster, "proposal sign it.json --key", &[cluster.local.issuer_path().display().to_string()])
        .unwrap();
    run(&cluster, "proposal submit it.json", &[endpoints]).unwrap();
    assert!(stale.lock().unwrap().is_empty(), "the next command may be told the old issuer");
}

#[tokio::test]
async fn a_restore_survives_the_loss_of_a_rotations_file_and_notices_that_of_its_copy_too() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let (store, new_issuer) = (old.local.archive_dir(), Issuer::from(&key(1)));
    old.admin(0).rotate(&rotation(old.ledger, 1, &(&old.issuer).into(), &new_issuer)).await.unwrap();
    let mint =
        Draft::mint(0, vec![crate::support::to(&old.alice, 1)]).expiring(old.via(0).expiry().await.unwrap());
    old.via(0).submit(&new_issuer.propose(old.ledger, mint.seal().unwrap()).finish().unwrap()).await.unwrap();
    wait_until_archived(std::slice::from_ref(&store)).await;
    old.local.kill_all();

    let (folder, flags) = (old.local.dir(), "--retire --archive archive");
    fs::remove_dir_all(store.join("epochs/000000/issuers")).unwrap();
    assert_eq!(Plan::make(folder, flags).json["rotations"][0]["appointment"]["number"], 1);
    fs::remove_file(store.join(tollgate_archive::names::rotation_copy(0, 1))).unwrap();
    assert_says(try_plan(folder, flags).unwrap_err(), "a rotation is lost");
    run(&old, "export --once", &[]).unwrap();
    assert_says(try_plan(folder, flags).unwrap_err(), "a rotation is lost");
    try_plan(folder, &format!("{flags} --without-lost-rotation")).unwrap();
}

#[tokio::test]
async fn a_restore_refuses_an_issuer_that_did_not_sign_the_first_mints() {
    let old = TestCluster::start_as(spec(1)).await;
    old.coins(1).await;
    wait_until_archived(&old.local.archive_dirs()).await;
    let plan = |issuer: &SecretKey| {
        try_restore(
            old.local.dir(),
            &format!("plan --drill --admin-dir lost --archive archive --issuer {}", issuer.public()),
        )
    };
    assert_says(plan(&key(1)).unwrap_err(), "is not the founding one");
    plan(&old.issuer).unwrap();
}

#[tokio::test]
async fn a_restore_notices_a_rotation_that_has_left_no_trace() {
    let mut old = TestCluster::start_as(spec(1)).await;
    let store = old.local.archive_dir();
    old.admin(0).rotate(&rotation(old.ledger, 1, &(&old.issuer).into(), &(&key(1)).into())).await.unwrap();
    wait_until_archived(std::slice::from_ref(&store)).await;
    old.wait_until_marks_are_copied().await;
    old.local.kill_all();
    fs::remove_file(store.join(tollgate_archive::names::rotation(0, 1))).unwrap();
    fs::remove_file(store.join(tollgate_archive::names::rotation_copy(0, 1))).unwrap();
    let refusal = |flags| try_plan(old.local.dir(), &format!("{flags} --archive archive")).unwrap_err();
    // A drill asks no witness, and so has only their copies.
    assert_says(refusal("--drill"), "the witnesses know of number 1");
    let copies = store.join(crate::backups::COPIES_OF_MARKS);
    fs::rename(&copies, old.local.dir().join("lost-copies")).unwrap();
    assert_says(refusal("--retire"), "the witnesses know of number 1");
    try_plan(old.local.dir(), "--retire --archive archive --without-lost-rotation").unwrap();
}

#[tokio::test]
async fn a_client_that_knows_the_policy_cannot_take_an_import_s_turn() {
    use std::io::{BufRead, BufReader};

    use sha2::{Digest, Sha256};
    use tollgate_client::{Client, Error};
    use tollgate_payment::{Expiry, PaymentId};

    let cluster = TestCluster::start_as(Spec { secure: true, ..spec(1) }).await;
    let (issuer, flags) = committee(cluster.local.dir(), [1, 2]);
    let handover = rotation(cluster.ledger, 1, &(&cluster.issuer).into(), &issuer);
    eventually("the rotation", async || cluster.admin(0).rotate(&handover).await.ok()).await;
    let turn = Sha256::digest([&b"tollgate/import/turn"[..], &[0; 8], b"OPENING"].concat());
    let turn = PaymentId(Sha256::digest([&issuer.policy.encode()[..], &turn].concat()).into());
    let rung = UNIX_EPOCH.elapsed().unwrap().as_secs() as u32 / 300;
    let limited = cluster.local.client_token().unwrap();
    let stranger = Client::new([cluster.endpoints[0].clone().with_token(&limited).unwrap()]).unwrap();
    let mut answers = Vec::new();
    for rung in rung..rung + 4 {
        answers.push(stranger.reserve(turn.with_expiry(Expiry(300 * rung)), [1; 32]).await);
    }

    fs::write(
        cluster.local.dir().join("rows.csv"),
        format!("owner,amount\n{},1\n", Address(key(9).public())),
    )
    .unwrap();
    let mut import = cluster.local.command();
    import.current_dir(cluster.local.dir()).args(["import", "rows.csv", "--set", "opening"]).args(flags);
    let mut running = import.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let waits =
        BufReader::new(running.stderr.take().unwrap()).lines().any(|it| it.unwrap().contains("Another file"));
    if waits {
        running.kill().unwrap();
    }
    assert!(running.wait().unwrap().success(), "the import waits for a stranger: {waits}");
    assert!(answers.iter().all(|it| matches!(it, Err(Error::Denied(_)))), "{answers:?}");

    let refusal = import.env("TOLLGATE_TOKEN", limited).output().unwrap();
    assert_says(String::from_utf8(refusal.stderr).unwrap(), "--no-rate-limit");
}
