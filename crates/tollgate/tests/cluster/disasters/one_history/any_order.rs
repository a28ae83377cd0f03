//! The last resorts in a seeded order, while stores and witnesses are out of reach. Any command may be refused.
//!
//! After each step, every cluster is sent its own spend of one fresh coin. Once a plan has passed, only the one cluster that is
//! founded from it may accept. The operator is wrong about lost stores, witnesses and nodes, and makes no other statement.
//! The old cluster is also sent a rival of each spend that it has accepted.

use std::time::Duration;

use futures::future::join_all;
use rand::prelude::*;

use super::*;

#[derive(Debug, Clone, Copy)]
enum Step {
    /// The first two witnesses hang from then on, and the nodes may lack one store meanwhile.
    Abandon {
        without: Option<usize>,
    },
    /// From one store, by an operator who reaches only the first two witnesses.
    Plan(usize),
    Found,
    /// The store is taken for lost, and an operator who still has it plans from it.
    Replace(usize),
    /// From the third node and the first two witnesses. That node has missed all that followed an abandonment.
    Rebuild,
}

struct Scene {
    old: TestCluster,
    restored: Vec<TestCluster>,
    /// Where a planner finds each of the first stores.
    stores: [PathBuf; 2],
    plans: Vec<Plan>,
    is_planned: bool,
    is_abandoned: bool,
    /// The coins whose spends the old cluster has accepted.
    spent: Vec<Input>,
    /// Whether it has accepted any since the abandonment.
    has_gone_on: bool,
}

impl Scene {
    fn let_two_witnesses_hang(&mut self, hangs: bool) {
        for number in 0..2 {
            let witness = self.old.local.witness_mut(number);
            if hangs { witness.pause() } else { witness.resume() }
        }
    }

    fn early_disk(&self) -> PathBuf {
        self.old.local.node(2).data_dir().with_extension("early")
    }

    async fn start_nodes(&mut self, nodes: std::ops::Range<usize>) {
        nodes.clone().for_each(|node| self.old.local.node_mut(node).start().unwrap());
        for node in nodes {
            eventually("the node", async || self.old.admin(node).witnesses().await.ok()).await;
        }
    }

    async fn rebuild(&mut self) -> bool {
        self.old.local.kill_all();
        if self.is_abandoned {
            fs::remove_dir_all(self.old.local.node(2).data_dir()).unwrap();
            fs::rename(self.early_disk(), self.old.local.node(2).data_dir()).unwrap();
        }
        self.old.local.witness_mut(2).pause();
        self.let_two_witnesses_hang(false);
        self.start_nodes(2..3).await;
        let words = format!("node rebuild node-1 node-2 --endpoints {}", self.old.local.node(2).endpoint());
        let outcome = tokio::time::timeout(Duration::from_secs(20), run(&self.old, &words)).await;
        let has_passed = outcome.is_ok_and(|it| it.is_ok());
        assert!(!(has_passed && self.has_gone_on), "the shards are rebuilt without an acked payment");
        self.old.local.witness_mut(2).resume();
        self.start_nodes(0..2).await;
        self.let_two_witnesses_hang(self.is_abandoned);
        has_passed
    }

    async fn take(&mut self, step: Step) -> bool {
        match step {
            Step::Abandon { without } => {
                let manifest = without.map(|it| self.old.local.archive_dirs()[it].join("archive.json"));
                self.let_two_witnesses_hang(true);
                if !self.is_abandoned {
                    self.old.local.node_mut(2).pause();
                    _ = fs::remove_dir_all(self.early_disk());
                    crate::archive::copy(&self.old.local.node(2).data_dir(), &self.early_disk());
                    self.old.local.node_mut(2).resume();
                }
                manifest.iter().for_each(|it| fs::rename(it, it.with_extension("away")).unwrap());
                let has_passed = run(&self.old, ABANDON).await.is_ok();
                manifest.iter().for_each(|it| fs::rename(it.with_extension("away"), it).unwrap());
                self.is_abandoned |= has_passed;
                self.let_two_witnesses_hang(self.is_abandoned);
                has_passed
            }
            Step::Plan(store) => {
                let folder = self.old.local.dir().to_owned();
                let addresses: toml::Table =
                    fs::read_to_string(folder.join("admin/witnesses.toml")).unwrap().parse().unwrap();
                let [first, second] = ["witness-1", "witness-2"].map(|it| addresses[it].as_str().unwrap());
                let (name, store) = (format!("plan-{store}.json"), self.stores[store].display().to_string());
                self.let_two_witnesses_hang(false);
                let flags =
                    format!("--retire --plan {name} --archive {store} --witness {first} --witness {second}");
                let printed = try_plan(&folder, &flags).unwrap_or_default();
                self.let_two_witnesses_hang(self.is_abandoned);
                let hash = printed.split_whitespace().skip_while(|word| *word != "--approve").nth(1);
                self.plans.extend(hash.map(|hash| Plan {
                    file: folder.join(name),
                    hash: hash.into(),
                    json: Value::Null,
                }));
                self.is_planned |= hash.is_some();
                hash.is_some()
            }
            Step::Rebuild => self.rebuild().await,
            Step::Found => {
                let founded = self.plans.pop().and_then(|plan| plan.found(spec(1), &ONE_STORE).ok());
                let Some(local) = founded else { return false };
                self.restored.push(start(local, &self.old.issuer, &self.old.alice).await);
                true
            }
            Step::Replace(lost) => {
                // A copy is taken only of a store that nobody writes to.
                if !self.restored.is_empty() {
                    return false;
                }
                let stores = self.old.local.archive_dirs();
                self.old.local.processes().for_each(|it| it.pause());
                self.old.local.kill_all();
                let copy = stores[lost].with_extension("copy");
                copy_folder(&stores[1 - lost], &copy);
                self.stores[lost] = stores[lost].with_extension("lost");
                fs::rename(&stores[lost], &self.stores[lost]).unwrap();
                fs::rename(copy, &stores[lost]).unwrap();
                let has_passed = run(&self.old, "move-archive").await.is_ok();
                self.old.local.witness_mut(2).resume();
                self.let_two_witnesses_hang(self.is_abandoned);
                self.start_nodes(0..3).await;
                has_passed
            }
        }
    }
}

fn steps_of(seed: u64) -> Vec<Step> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut steps = vec![
        Step::Abandon { without: None },
        Step::Abandon { without: Some(random.random_range(0..2)) },
        Step::Plan(0),
        Step::Plan(1),
        Step::Replace(random.random_range(0..2)),
        Step::Found,
    ];
    steps.shuffle(&mut random);
    // A rebuild may stall the old cluster, which leaves less for the later steps to find.
    if seed > 3 {
        steps.insert(random.random_range(0..=steps.len()), Step::Rebuild);
    }
    steps
}

async fn run_seed(seed: u64) {
    let old = TestCluster::start_as(spec(3)).await;
    let (coins, stores) = (old.coins(9).await, old.local.archive_dirs());
    wait_until_archived(&stores).await;
    let mut scene = Scene {
        old,
        restored: Vec::new(),
        stores,
        plans: Vec::new(),
        is_planned: false,
        is_abandoned: false,
        spent: Vec::new(),
        has_gone_on: false,
    };
    for (step, coin) in steps_of(seed).into_iter().chain([Step::Found; 2]).zip(coins) {
        let has_passed = scene.take(step).await;
        let spend = async |cluster: &TestCluster, coin: Input| {
            let mut draft = cluster.draft(&[coin]);
            draft.nonce = rand::random();
            cluster.via(0).with_deadline(Duration::from_secs(3)).submit(&cluster.sign(&draft)).await.is_ok()
        };
        let (accepted, rivals) = tokio::join!(
            join_all([&scene.old].into_iter().chain(&scene.restored).map(|it| spend(it, coin))),
            join_all(scene.spent.iter().map(|&it| spend(&scene.old, it)))
        );
        assert!(!rivals.contains(&true), "the old cluster has spent a coin twice");
        scene.spent.extend(accepted[0].then_some(coin));
        scene.has_gone_on |= accepted[0] && scene.is_abandoned;
        println!("seed {seed}: {step:?} passes: {has_passed}, accepted: {accepted:?}");
        assert!(scene.restored.len() <= 1, "two restored clusters can each spend a coin");
        assert!(
            !(scene.is_planned && accepted[0]),
            "the old cluster has spent a coin that its successor has too"
        );
    }
}

#[tokio::test]
async fn one_history_serves_with_seed_1() {
    run_seed(1).await;
}

#[tokio::test]
async fn one_history_serves_with_seed_2() {
    run_seed(2).await;
}

#[tokio::test]
async fn one_history_serves_with_seed_3() {
    run_seed(3).await;
}

#[tokio::test]
async fn one_history_serves_with_the_first_seed_that_rebuilds_just_after_an_abandonment() {
    let fits =
        |&seed: &u64| matches!(steps_of(seed)[..], [Step::Abandon { without: None }, Step::Rebuild, ..]);
    run_seed((4..).find(fits).unwrap()).await;
}
