//! How a command that reads the archive is told where it is.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use tollgate_archive::Store;
use tollgate_node::{ArchiveLocation, config::NodeConfig};
use toml::Table;

use crate::folders::SHARED_SETTINGS;

#[derive(clap::Args)]
#[command(next_help_heading = "Archive")]
pub struct StoreArgs {
    /// A store of the archive. Repeat it for each. S3 is set up by the AWS_* variables
    #[arg(long, value_name = "URL|DIR", conflicts_with = "config")]
    archive: Vec<String>,
    /// A node.toml, or any file with its settings of the archive [default: shared.toml in --admin-dir]
    #[arg(long, short, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The `admin` folder that `tollgate init` or `tollgate up` wrote
    #[arg(long, env = "TOLLGATE_ADMIN_DIR", value_name = "DIR", default_value = "tollgate-data/admin")]
    pub admin_dir: PathBuf,
}

/// The most processes that share an export, a restore's reading or an audit.
pub const MOST_WORKERS: i64 = 1024;

#[derive(clap::Args)]
pub struct WorkersArg {
    /// Share the reading with the exporter's workers from 1 to one below this. The work passes through the archive's exports/
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=MOST_WORKERS))]
    workers: u16,
}

impl WorkersArg {
    pub fn count(&self) -> usize {
        self.workers.into()
    }
}

impl StoreArgs {
    pub fn locations(&self) -> Result<Vec<ArchiveLocation>> {
        let locations = self.config().and_then(|it| it.required_archive());
        locations.context("name the archive with --archive, --config or --admin-dir")
    }

    /// What the stores are called from any folder.
    pub fn names(&self) -> Result<Vec<String>> {
        self.locations()?.iter().map(|store| Ok(store.address()?.name)).collect()
    }

    /// The keys of `node.toml` that name the same stores from any folder.
    pub fn settings(&self) -> Result<Table> {
        let (config, names) = (self.config()?, self.names()?);
        Ok(Table::try_from(serde_json::json!({
            "archive": names[0],
            "archive_mirrors": names[1..],
            "archive_options": config.archive_options,
            "archive_mirror_options": config.archive_mirror_options,
        }))?)
    }

    /// Those of the [settings](Self::settings) that the flags give. `--archive` says nothing of options.
    pub fn given_settings(&self) -> Result<Table> {
        let mut settings = self.settings()?;
        settings.retain(|key, _| {
            self.config.is_some() || !(self.archive.is_empty() || key.ends_with("_options"))
        });
        Ok(settings)
    }

    /// The stores that `--admin-dir` names, whatever the other flags say.
    pub fn of_admin_dir(&self) -> Self {
        Self { archive: Vec::new(), config: None, admin_dir: self.admin_dir.clone() }
    }

    pub fn config(&self) -> Result<NodeConfig> {
        // A reader needs no second store.
        let mut settings = Table::from_iter([("archive_is_replicated".into(), true.into())]);
        let file = match self.archive.split_first() {
            Some((first, others)) => {
                settings.insert("archive".into(), first.clone().into());
                settings.insert("archive_mirrors".into(), others.to_vec().into());
                None
            }
            None => Some(self.config.clone().unwrap_or_else(|| self.admin_dir.join(SHARED_SETTINGS))),
        };
        NodeConfig::load(file.as_deref(), settings)
    }
}

/// Those of the stores that can be opened, which must be at least one.
pub fn open(locations: &[ArchiveLocation]) -> Result<Vec<Store>> {
    let (mut stores, mut faults) = (Vec::new(), Vec::new());
    for location in locations {
        match location.store() {
            Ok(store) => stores.push(store),
            Err(error) => faults.push(error.to_string()),
        }
    }
    if stores.is_empty() {
        bail!("{}", faults.join("; "));
    }
    faults.iter().for_each(|fault| tracing::warn!("{fault}"));
    Ok(stores)
}
