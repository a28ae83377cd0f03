//! Where the archive is, as the settings give it, and founding it there.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tollgate_archive::{Archive, ArchiveManifest, Creates, Error, Store, StoreAddress, check_new_s3_prefix};
use tollgate_directory::Genesis;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ArchiveLocation {
    place: Place,
    delay: Duration,
}

#[derive(Debug, Clone, PartialEq, Eq)]
enum Place {
    Directory(PathBuf),
    S3 { url: String, options: BTreeMap<String, String> },
}

impl ArchiveLocation {
    /// Settings are copied to every machine and into the operator's folder, so they may hold no credentials.
    pub fn parse(archive: &str, options: &BTreeMap<String, String>) -> Result<Self> {
        let advice =
            "give each node AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in its environment, or a role";
        for key in options.keys().map(|key| key.to_lowercase()) {
            let is_secret = ["access_key", "secret", "customer_key"].iter().any(|word| key.contains(word));
            ensure!(
                !is_secret && !key.ends_with("token"),
                "bad setting `archive_options.{key}`: credentials do not belong in the settings; {advice}"
            );
        }
        if !archive.contains("://") {
            ensure!(!archive.is_empty(), "bad setting `archive`: it is empty");
            let first = archive.split('/').next().unwrap_or_default();
            ensure!(
                !first.starts_with('~') && !first.contains(':'),
                "bad setting `archive`: {archive:?} would be a directory called {first:?}. \
                 Write s3://BUCKET/PREFIX, or a whole path"
            );
            return Ok(Self::directory(archive));
        }
        ensure!(
            archive.starts_with("s3://"),
            "bad setting `archive`: it is neither s3://BUCKET/PREFIX nor a directory"
        );
        ensure!(
            !archive.contains('@'),
            "bad setting `archive`: credentials do not belong in the URL; {advice}"
        );
        Ok(Self { place: Place::S3 { url: archive.into(), options: options.clone() }, delay: Duration::ZERO })
    }

    pub fn directory(path: impl Into<PathBuf>) -> Self {
        Self { place: Place::Directory(path.into()), delay: Duration::ZERO }
    }

    /// See [`Store::with_delay`].
    pub fn with_delay(self, delay: Duration) -> Self {
        Self { delay, ..self }
    }

    pub fn is_directory(&self) -> bool {
        matches!(self.place, Place::Directory(_))
    }

    /// What reaches the same store from any folder.
    pub fn address(&self) -> std::io::Result<StoreAddress> {
        let (name, options) = match &self.place {
            Place::Directory(path) => (std::path::absolute(path)?.display().to_string(), BTreeMap::new()),
            Place::S3 { url, options } => (url.clone(), options.clone()),
        };
        Ok(StoreAddress { name, options })
    }

    /// Its name with its options, since two servers may have buckets of one name.
    pub fn full_name(&self) -> String {
        match &self.place {
            Place::Directory(_) => self.to_string(),
            Place::S3 { url, options } => {
                options.iter().fold(url.clone(), |name, (key, value)| format!("{name},{key}={value}"))
            }
        }
    }

    /// How a node's data directory names it, so this text must not change.
    pub(crate) fn stored_name(&self) -> String {
        format!("{:?}", self.place)
    }

    /// Whether one of the two lies within the other, as far as their names show.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (one, other) = match (&self.place, &other.place) {
            (Place::Directory(one), Place::Directory(other)) => (one.as_path(), other.as_path()),
            (Place::S3 { url: one, options }, Place::S3 { url: other, options: others })
                if options == others =>
            {
                (Path::new(one), Path::new(other))
            }
            _ => return false,
        };
        one.starts_with(other) || other.starts_with(one)
    }

    /// It may block, if the directory is on a file server that does not answer.
    pub fn store(&self) -> tollgate_archive::Result<Store> {
        let store = match &self.place {
            Place::Directory(path) => Store::directory(path),
            Place::S3 { url, options } => {
                Store::s3(url, options.iter().map(|(key, value)| (&**key, &**value)))
            }
        };
        Ok(store?.with_delay(self.delay))
    }

    /// Tests that the store can hold the archive of a new ledger, and holds no other's. It leaves only probes behind.
    pub async fn check_for_founding(&self, genesis: &Genesis) -> Result<()> {
        if let Place::Directory(path) = &self.place {
            tollgate_durable::create_folder(path).with_context(|| format!("cannot create {self}"))?;
        }
        let testing = async {
            let store = self.store()?;
            match Archive::open(store.clone(), genesis.ledger.id, 0, Default::default()).await {
                Err(Error::Missing { .. }) if let Place::S3 { url, .. } = &self.place => {
                    check_new_s3_prefix(url)?
                }
                Ok(_) | Err(Error::Missing { .. }) => {}
                Err(error) => return Err(error),
            }
            Archive::test_store(&store).await
        };
        let creates = testing.await.map_err(|error| self.cannot_create(error))?;
        if creates == Creates::MayRace {
            eprintln!(
                "Note: {self} lets two racing creates of one object both succeed. No payment can be lost by that, \
                 since nodes that race for a name write the same records."
            );
        }
        Ok(())
    }

    /// Refuses two stores that are one place, whatever their names.
    pub async fn check_apart(stores: &[Self]) -> Result<()> {
        for (number, one) in stores.iter().enumerate() {
            for other in &stores[..number] {
                let is_same = Archive::is_same_place(&one.store()?, &other.store()?).await?;
                ensure!(!is_same, "bad setting `archive_mirrors`: {one} is the same place as {other}");
            }
        }
        Ok(())
    }

    /// States that the archive has moved here for good. See [`Archive::declare_original`].
    pub async fn declare_original(&self) -> Result<()> {
        let declared = async { Archive::declare_original(&self.store()?).await };
        declared.await.map_err(|error| anyhow::anyhow!("at {self}, {error}"))
    }

    /// Creates the archive of a new ledger. Nodes never do, so one that finds none knows that something is wrong.
    pub async fn found(&self, genesis: &Genesis) -> Result<()> {
        async { found(&self.store()?, genesis).await }.await.map_err(|error| self.cannot_create(error))
    }

    fn cannot_create(&self, error: Error) -> anyhow::Error {
        anyhow::anyhow!("cannot create the archive at {self}: {error}")
    }
}

pub(super) async fn found(store: &Store, genesis: &Genesis) -> tollgate_archive::Result<()> {
    let manifest = ArchiveManifest { ledger: genesis.ledger.id, period_seconds: genesis.seal_period_s };
    Archive::create(store, manifest, &Vec::from_iter(genesis.shards.iter().map(|shard| shard.range))).await
}

impl std::fmt::Display for ArchiveLocation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.place {
            Place::Directory(path) => path.display().fmt(f),
            Place::S3 { url, .. } => url.fmt(f),
        }
    }
}
