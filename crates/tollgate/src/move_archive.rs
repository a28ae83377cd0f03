//! `tollgate move-archive`: makes the named stores the archive, and has those that it leaves say so.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tollgate_archive::{CopyCheck, Error, MovingStore, StoreAddress, names};
use tollgate_node::ArchiveLocation;
use toml::Table;

use crate::audit::saved_issuer;
use crate::folders::{SHARED_SETTINGS, read_table, write_text};
use crate::stores::StoreArgs;

const OR_GIVE_UP: &str = "If the old stores are lost, or nothing in them is wanted, add --give-up-old-stores";

/// State that the archive has moved to these stores for good
///
/// Until then, nodes that find only copies of their stores take them for mounted backups, and archive nothing. Name every store,
/// also one that stays. Those that are left refuse every node and command from now on, and shared.toml in --admin-dir names the
/// new ones.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Go on although an old store cannot be told of the move, has files that the new ones lack, or has no successor
    #[arg(long)]
    give_up_old_stores: bool,
    #[command(flatten)]
    stores: StoreArgs,
}

/// The stores that the archive leaves, with their names, as far as they can be reached from here.
type LeftStores = Vec<(String, MovingStore)>;

pub async fn run(args: Args) -> Result<()> {
    let locations = args.stores.locations()?;
    let addresses = locations.iter().map(ArchiveLocation::address).collect::<Result<Vec<_>, _>>()?;
    let mut new: Vec<MovingStore> = Vec::new();
    for address in &addresses {
        let store = open(address)
            .await?
            .with_context(|| format!("at {}, {} is not there", address.name, names::MANIFEST))?;
        ensure!(
            new.iter().all(|it| it.is_of_same_cluster(&store)),
            "{} has another ledger or other epochs than {}",
            address.name,
            addresses[0].name
        );
        new.push(store);
    }
    let shared = shared_settings(&args.stores.admin_dir, &new[0])?;
    let old = args.find_old(&new, shared.is_some()).await?;

    args.check_copied(&old, &new, CopyCheck::Contents).await.context("nothing has changed")?;
    for (name, store) in &old {
        let told = store.leave_for(addresses.clone()).await;
        if args.unless_given_up(told.with_context(|| format!("cannot write to {name}")))?.is_some() {
            println!("{name} now says that the archive has moved.");
        }
    }
    // A node that was taken for dead may have written until now.
    args.check_copied(&old, &new, CopyCheck::Sizes).await.context("the move is not finished")?;
    for (location, store) in locations.iter().zip(&new) {
        store.take_up().await.with_context(|| format!("cannot write to {location}"))?;
        println!("{location} is now an original store of the archive. Never throw it away.");
    }
    match shared {
        Some(path) => update(&path, args.stores.given_settings()?)?,
        None => {
            println!("There is no --admin-dir here. Make sure that its {SHARED_SETTINGS} names these stores.")
        }
    }
    Ok(())
}

impl Args {
    /// The admin's folder may have missed an earlier move, so what the nodes have noted in the stores counts too.
    async fn find_old(&self, new: &[MovingStore], has_admin_dir: bool) -> Result<LeftStores> {
        let mut lists = Vec::new();
        if has_admin_dir {
            let locations = self.stores.of_admin_dir().locations()?;
            lists.push(locations.iter().map(ArchiveLocation::address).collect::<Result<Vec<_>, _>>()?);
        }
        for store in new {
            lists.extend(self.unless_given_up(store.last_addresses().await.map_err(Into::into))?);
        }
        let count = lists.iter().map(Vec::len).max().unwrap_or(0);
        ensure!(
            count <= new.len() || self.give_up_old_stores,
            "the archive has {count} stores. Name them all, also those that stay. To go on with fewer, add --give-up-old-stores"
        );
        let (mut old, mut absent) = (LeftStores::new(), None);
        'addresses: for address in BTreeSet::from_iter(lists.concat()) {
            let Some(store) = self.unless_given_up(open(&address).await)?.flatten() else {
                absent = Some(address.name.clone());
                println!(
                    "No archive was found at {}. If another machine has one there, repeat this command on it.",
                    address.name
                );
                continue;
            };
            for named in new {
                if named.is_same_place(&store).await? {
                    continue 'addresses;
                }
            }
            ensure!(
                store.is_of_same_cluster(&new[0]),
                "the old store {} has another ledger or other epochs than the new ones. Nothing has changed. Check --admin-dir",
                address.name
            );
            old.push((address.name, store));
        }
        if let Some(name) = absent.filter(|_| !self.give_up_old_stores) {
            ensure!(
                reaches_the_nodes(&old, new).await?,
                "the old stores must be told of the move, but there is no archive at {name}. Run this command where that \
                 store is mounted. {OR_GIVE_UP}"
            );
        }
        Ok(old)
    }

    async fn check_copied(&self, old: &LeftStores, new: &[MovingStore], check: CopyCheck) -> Result<()> {
        if self.give_up_old_stores {
            return Ok(());
        }
        for (name, store) in old {
            if let Some(file) = store.file_lacking_in(new, check).await? {
                bail!(
                    "no new store has {file} whole. Stop all nodes, copy what has changed in {name}, and repeat this command. {OR_GIVE_UP}"
                );
            }
        }
        Ok(())
    }

    fn unless_given_up<T>(&self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Ok(it) => Ok(Some(it)),
            Err(error) if self.give_up_old_stores => {
                eprintln!("Going on without an old store: {error:#}");
                Ok(None)
            }
            Err(error) => bail!("the old stores must be told of the move: {error:#}. {OR_GIVE_UP}"),
        }
    }
}

/// Whether a store that the nodes last used stays or is left, wherever they mount it. They write to all, so one is enough.
async fn reaches_the_nodes(old: &LeftStores, new: &[MovingStore]) -> Result<bool> {
    let last_used = try_join_all(new.iter().map(MovingStore::last_addresses)).await?;
    for (_, store) in old {
        if store.is_left() || last_used.contains(&store.last_addresses().await?) {
            return Ok(true);
        }
    }
    Ok(try_join_all(new.iter().map(MovingStore::is_original)).await?.contains(&true))
}

/// `None` if there is no archive at that address.
async fn open(address: &StoreAddress) -> Result<Option<MovingStore>> {
    let opened = match ArchiveLocation::parse(&address.name, &address.options)?.store() {
        Ok(store) => MovingStore::open(store).await,
        Err(Error::Missing { .. }) => Ok(None),
        Err(error) => Err(error),
    };
    opened.with_context(|| format!("cannot use {}", address.name))
}

/// The path of the admin's settings, if there are any.
fn shared_settings(admin_dir: &Path, store: &MovingStore) -> Result<Option<PathBuf>> {
    let path = admin_dir.join(SHARED_SETTINGS);
    if !path.try_exists()? {
        return Ok(None);
    }
    ensure!(
        saved_issuer(admin_dir, store.ledger()).is_ok(),
        "{} is not the admin's folder of this ledger. Check --admin-dir",
        admin_dir.display()
    );
    Ok(Some(path))
}

fn update(path: &Path, given: Table) -> Result<()> {
    let mut settings = read_table(path)?;
    if given.iter().any(|(key, value)| settings.get(key) != Some(value)) {
        settings.extend(given);
        write_text(path, &settings.to_string())?;
        println!("{} now names these stores. Back it up again.", path.display());
    }
    Ok(())
}
