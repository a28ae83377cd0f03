//! A ledger that deabbc1e restored with `--cover`, which made 7280 anew. `tests/releases/make-covered` says what happened in it.

use tollgate_index_rig::number;

use super::*;

struct Index {
    url: String,
    token: String,
    _process: tokio::process::Child,
}

impl Index {
    fn start(ledger: &Released, port: u16, flags: &str) -> Self {
        let command = ledger.command(&format!("index --listen {FIRST_HOST}:{port} {flags}"));
        let _process = tokio::process::Command::from(command).kill_on_drop(true).spawn().unwrap();
        Self {
            url: format!("http://{FIRST_HOST}:{port}"),
            token: ledger.local.admin_token().unwrap(),
            _process,
        }
    }

    async fn get(&self, owner: &str, question: &str) -> Value {
        let url = format!("{}/v1/owners/{owner}/{question}?wait_for=now", self.url);
        eventually(question, async || self.answer(|http| http.get(&url)).await).await
    }

    /// The first result that is not `wait`.
    async fn refund(&self, owner: &str, sale: &str) -> Value {
        let url = format!("{}/v1/transfers", self.url);
        let body = json!({ "transfers": [{ "from": owner, "key": sale, "refund": { "payment": sale } }] });
        let ask = async || {
            let result = self.answer(|http| http.post(&url).json(&body)).await?["results"][0].take();
            (result["state"] != "wait").then_some(result)
        };
        eventually("a refund's result", ask).await
    }

    async fn answer(&self, request: impl Fn(reqwest::Client) -> reqwest::RequestBuilder) -> Option<Value> {
        _ = std::sync::Arc::unwrap_or_clone(tollgate_pki::provider()).install_default();
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let response = request(http).bearer_auth(&self.token).send().await.ok()?;
        response.error_for_status().ok()?.json().await.ok()
    }
}

fn address(ledger: &Released, name: &str) -> String {
    ledger.wallet(name, "address")["address"].as_str().unwrap().into()
}

async fn check_books(ledger: &Released, unspent: u64) {
    let audit = ledger.audit().await;
    let total = unspent.to_string();
    assert!(says_all_of(&audit, &json!({ "minted": total, "unspent": total })), "{audit}");
    assert!(succeed(&mut ledger.command("export --once")).contains("Exported"));
    assert!(succeed(&mut ledger.command("audit --offline")).contains("covered   7280"));
}

/// Returns the timestamp up to which refunds are in doubt.
async fn check_old_payments(ledger: &Released, index: &Index) -> i128 {
    let [ann, shop, carol] = ["ann", "shop", "carol"].map(|name| address(ledger, name));
    for (owner, balance, covered) in [(&ann, 10, 7280), (&shop, 280, 0), (&carol, 7280, 0)] {
        let statement = index.get(owner, "statement").await;
        let [opening, received, sent] = ["opening", "received", "sent"].map(|it| number(&statement[it]));
        assert_eq!((number(&statement["closing"]), number(&statement["covered"])), (balance, covered));
        assert_eq!(opening + received - sent + covered, balance);
    }

    // The refunds of both sales are covered. The second sale was lost too, and has a timestamp from after the restore.
    let page = index.get(&shop, "payments").await;
    let (sales, until_us) = (page["payments"].as_array().unwrap(), number(&page["covered_until_us"]));
    assert!(sales.len() == 2 && sales.iter().all(|it| number(&it["timestamp_us"]) <= until_us), "{page}");
    for sale in sales {
        let (id, amount) = (sale["id"].as_str().unwrap(), number(&sale["received"]));
        for words in [format!("refund {id}"), format!("receive {id}:0 {amount}")] {
            let refusal = ledger.refusal(&format!("wallet --wallet shop {words} --index {}", index.url));
            assert!(refusal.contains("covered"), "{words}: {refusal}");
        }
        assert_eq!(index.refund(&shop, id).await["error"]["code"], "refund_unknown");
    }

    let listed = || fs::read(ledger.local.dir().join("import.coins.csv")).unwrap();
    let coins = listed();
    ledger.run("import import.csv --set opening");
    assert_eq!(listed(), coins);
    fs::write(ledger.local.dir().join("other.csv"), format!("{ann},700\n")).unwrap();
    assert!(ledger.refusal("import other.csv --set opening").contains("lacks"));
    until_us
}

#[tokio::test]
async fn a_covered_ledger_opens_balances_and_guards_its_refunds_through_another_restore() {
    let mut ledger = Released::unpack("deabbc1e-covered").await;
    ledger.start_in_place().await;
    check_books(&ledger, 7570).await;
    let kept = Index::start(&ledger, 7304, "--database index.sqlite");
    let until_us = check_old_payments(&ledger, &kept).await;
    assert!(until_us < i128::from(ledger.made_at) * 1_000_000, "new payments are in doubt");
    for flags in ["--database new.sqlite", "--database exported.sqlite --from-export"] {
        let index = Index::start(&ledger, 7307 + u16::from(flags.contains("export")), flags);
        for (name, balance) in [("ann", 10), ("shop", 280), ("carol", 7280)] {
            assert_eq!(number(&index.get(&address(&ledger, name), "balance").await["balance"]), balance);
        }
    }
    check_books(&ledger, 7570).await;

    drop(kept);
    ledger.local.kill_all();
    let plan = succeed(&mut ledger.command("restore plan --retire"));
    let hash = plan.split_whitespace().skip_while(|word| *word != "--approve").nth(1).unwrap();
    ledger.local.cut_power();
    succeed(&mut ledger.command(&format!("restore found --approve {hash} --from cluster.toml --out again")));
    let swap = "mv admin/issuer.key again/admin && rm -r admin node-? witness-? && mv again/* .";
    succeed(Command::new("sh").current_dir(ledger.local.dir()).args(["-c", swap]));
    ledger.local.start().await.unwrap();

    let kept = Index::start(&ledger, 7304, "--database index.sqlite");
    assert_eq!(check_old_payments(&ledger, &kept).await, until_us);
    check_books(&ledger, 7570).await;

    let at_index = |name, words: String| ledger.wallet(name, &format!("{words} --index {}", kept.url));
    let sale = at_index("carol", format!("pay {} 9", address(&ledger, "shop")));
    let sale = sale["id"].as_str().unwrap();
    at_index("shop", format!("receive {sale}:0 9"));
    // The cover does not touch its refund, which only waits, as all do for an hour after a loss.
    let refusal = ledger.refusal(&format!("wallet --wallet shop refund {sale} --index {}", kept.url));
    assert!(refusal.contains("could yet be sent again"), "{refusal}");

    let covered = fs::read_to_string(ledger.local.dir().join("import.coins.csv")).unwrap();
    let mint = &covered.trim().rsplit(',').next().unwrap()[..64];
    let status = ledger.wallet("ann", &format!("lookup {mint}"));
    assert!(status.to_string().contains("maybe_lost"), "{status}");
}
