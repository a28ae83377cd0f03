//! Making sure that a plan overlooks no other plan and no abandonment, by the rules for [`Notes`].

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use tokio::time::sleep;
use tollgate_archive::{Notebook, WitnessCopy};
use tollgate_pki::Authority;
use tollgate_witness::ClusterId;
use tollgate_witness_rules::{Note, Notes, PlannedStores, Record};

use crate::announcing::announce;
use crate::{OldEpoch, Testimony};

/// A node pauses for 10 s between its probes, and may wait 5 s for the others to see one.
const WATCH_FOR_S: u32 = 16;

/// What the operator states, for where nothing can be seen.
pub struct Statements {
    pub old_cluster_is_stopped: bool,
    pub nothing_else_survives: bool,
    /// The [names](PlannedStores::name) of plans from which no cluster runs or ever will.
    pub given_up_plans: Vec<String>,
}

/// What the old `admin` folder says of its cluster.
pub struct OldAdmin {
    /// The authority, and the witnesses' addresses.
    pub witnesses: Option<(Authority, Vec<String>)>,
    /// How many stores its settings name. It counts only if the stores hold no list of themselves.
    pub stores: usize,
}

pub struct Succession<'a> {
    cluster: ClusterId,
    admin: OldAdmin,
    stated: Statements,
    books: Vec<Notebook<'a>>,
    notes: Notes,
    testimony: Testimony,
}

impl<'a> Succession<'a> {
    /// Fails unless a plan from the stores at `locations` could pass. It changes nothing.
    pub async fn look(
        old: &'a OldEpoch,
        locations: Vec<String>,
        mut admin: OldAdmin,
        stated: Statements,
    ) -> Result<Self> {
        // The admin's folder still has the addresses of witnesses that were removed.
        if let Some((authority, _)) = &mut admin.witnesses {
            let copies = old.stores.iter().map(|it| WitnessCopy::read_all(it, old.ledger(), old.number()));
            authority.refuse(
                try_join_all(copies).await?.into_iter().flatten().filter_map(Record::into_revoked_name),
            );
        }
        let books = old.archives.iter().zip(locations).map(|(it, at)| Notebook::open(it, at, rand::random()));
        let (books, (notes, testimony)) = (try_join_all(books).await?, Default::default());
        let cluster = ClusterId { ledger: old.ledger(), epoch: old.number() };
        let mut this = Self { cluster, admin, stated, books, notes, testimony };
        this.hear(false).await;
        this.testimony
            .silent
            .iter()
            .for_each(|witness| eprintln!("No answer from the witness at {witness}."));
        this.read_notes().await?;
        this.check()?;
        if this.stated.old_cluster_is_stopped {
            this.watch_for_life(old).await?;
        }
        Ok(this)
    }

    pub fn testimony(&self) -> &Testimony {
        &self.testimony
    }

    /// Leaves word of the plan with the witnesses and in the stores. Only if that shows nothing against it does it retire every
    /// witness that answers, which cannot be undone.
    pub async fn take_over(&mut self) -> Result<()> {
        try_join_all(self.books.iter().map(Notebook::store_id)).await?;
        // A node may have stored other IDs first.
        self.read_notes().await?;
        self.announce().await?;
        self.check_no_snapshot()?;
        let note = Note::Plan(PlannedStores::of(&self.notes.visited));
        try_join_all(self.books.iter().map(|it| it.write(&note))).await?;
        self.read_notes().await?;
        self.check()?;
        if !self.testimony.are_retired() {
            eprintln!("Retiring the old cluster's witnesses...");
            self.hear(true).await;
            // These may not be the ones that answered before.
            self.announce().await?;
            self.check()?;
        }
        Ok(())
    }

    async fn hear(&mut self, retires: bool) {
        if let Some((authority, addresses)) = &self.admin.witnesses {
            self.testimony = Testimony::gather(authority, self.cluster, addresses, retires).await;
            self.testimony.abandonments = self.notes.abandonments();
        }
    }

    async fn read_notes(&mut self) -> Result<()> {
        self.notes = Notes::from_iter(try_join_all(self.books.iter().map(Notebook::read)).await?);
        self.testimony.abandonments = self.notes.abandonments();
        Ok(())
    }

    fn check(&self) -> Result<()> {
        self.notes.plans().try_for_each(|plan| self.check_earlier(plan))?;
        let has_quorums = match self.testimony.check_quorums() {
            Err(why) if !self.stated.old_cluster_is_stopped => bail!(
                "nothing proves that the old cluster is stopped: {why}. Start its witnesses and give --retire. If they are \
                 lost, stop every old node for good and give --old-cluster-is-stopped"
            ),
            outcome => outcome.is_ok(),
        };
        let mut unread = Vec::from_iter(
            self.notes.unvisited().iter().map(|it| format!("the store that the nodes had at {it}")),
        );
        if self.notes.listed_stores().is_empty() && self.notes.visited.len() < self.admin.stores {
            unread.push("another store that shared.toml names".into());
        }
        ensure!(
            unread.is_empty()
                || (has_quorums && !self.notes.are_from_copies())
                || self.stated.nothing_else_survives,
            "only {} may know of another restore, or of abandoned witnesses. Name that too, and not a copy of it. If every \
             store and witness that has not answered is destroyed, and hides neither, add --nothing-else-survives",
            unread.join(" or ")
        );
        Ok(())
    }

    /// In a snapshot of a store, a plan would overlook a cluster that was founded in the store itself.
    fn check_no_snapshot(&self) -> Result<()> {
        let mut unread = self.notes.plans().flat_map(|plan| plan.beyond(&self.notes.visited));
        let doubt = match unread.next() {
            Some(store) => {
                format!("an earlier plan also named {store}, where a cluster may have been founded")
            }
            None if self.testimony.is_any_retired() && !self.notes.have_a_plans_own_note() => {
                "a plan has retired the witnesses, but these stores lack its note, so they may be backups"
                    .into()
            }
            None => return Ok(()),
        };
        ensure!(
            self.stated.nothing_else_survives,
            "{doubt}. Name that plan's very stores. If they are destroyed, and no cluster was founded from them, add \
             --nothing-else-survives"
        );
        Ok(())
    }

    /// Two plans see each other's claims on the next epoch only in a store that both use.
    fn check_earlier(&self, plan: &PlannedStores) -> Result<()> {
        let name = plan.name();
        ensure!(
            plan.includes_one_of(&self.notes.visited)
                || self.stated.given_up_plans.iter().any(|it| it == name),
            "another restore has been planned from {plan}, and may have founded a cluster. Name one of those very stores too. If \
             they are destroyed, and no such cluster runs or ever will, add --nothing-else-survives --give-up-plan {name}"
        );
        Ok(())
    }

    /// Has each witness that has answered note the plan.
    async fn announce(&self) -> Result<()> {
        let Some((authority, _)) = &self.admin.witnesses else { return Ok(()) };
        for address in self.testimony.addresses() {
            announce((authority, self.cluster), address, &self.notes.visited, |it| self.check_earlier(it))
                .await?;
        }
        Ok(())
    }

    /// A node that runs leaves probes in the stores, and a group that commits leaves marks.
    async fn watch_for_life(&mut self, old: &OldEpoch) -> Result<()> {
        let refusal = |sign: &str| {
            format!(
                "an old node is running: {sign}. Nothing has changed. Stop every old node for good, or give --retire in place \
                 of --old-cluster-is-stopped"
            )
        };
        eprintln!("Watching for {WATCH_FOR_S} s that no old node runs.");
        let before = old.last_probes().await?;
        for _ in 0..WATCH_FOR_S {
            sleep(Duration::from_secs(1)).await;
            ensure!(
                old.last_probes().await? == before,
                refusal("it has just written to the archive's probes/")
            );
        }
        let before = std::mem::take(&mut self.testimony);
        self.hear(false).await;
        ensure!(!self.testimony.has_moved_on_from(&before), refusal("a witness has just taken a mark"));
        Ok(())
    }
}
