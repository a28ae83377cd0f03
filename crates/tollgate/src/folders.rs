//! The operator's folder of secrets, and the folders of nodes and witnesses that are made from it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use tollgate_node::check_name;
use tollgate_node::config::{NodeConfig, merge};
use tollgate_pki::{Authority, Certificate, Credentials};
use toml::Table;

use crate::settings::SettingFlags;

/// In the operator's folder: the settings that every node starts from.
pub const SHARED_SETTINGS: &str = "shared.toml";
pub const NODE_SETTINGS: &str = "node.toml";
pub const CERTIFICATE_LIFE: &str = "2years";

/// Prepare a folder for one more node: its certificates and node.toml
///
/// Copy the folder to the new machine and run `tollgate node` in it. The node joins by itself, and the
/// cluster moves work to it.
#[derive(clap::Args)]
pub struct NewArgs {
    /// A name that no node of this cluster has had
    name: String,
    /// Where to write the folder [default: ./NAME]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    authority: AuthorityArgs,
    #[command(flatten)]
    settings: SettingFlags,
}

/// Replace the keys and certificates in the folder of a node or witness
///
/// A running node takes up node.pem, node.key, api.pem and api.key within a second of their changing, with no downtime.
#[derive(clap::Args)]
pub struct RenewArgs {
    /// The folder of its node.toml
    folder: PathBuf,
    #[command(flatten)]
    authority: AuthorityArgs,
}

#[derive(clap::Args)]
pub struct AuthorityArgs {
    /// The `admin` folder that `tollgate init` wrote
    #[arg(long, env = "TOLLGATE_ADMIN_DIR", value_name = "DIR", default_value = "admin")]
    pub admin_dir: PathBuf,
    /// How long the certificate lasts
    #[arg(long, value_name = "TIME", default_value = CERTIFICATE_LIFE, value_parser = humantime::parse_duration)]
    pub valid_for: Duration,
}

impl AuthorityArgs {
    /// The settings of a new node or witness.
    pub fn settings_with(&self, flags: SettingFlags) -> Result<Table> {
        let mut settings = read_table(&self.admin_dir.join(SHARED_SETTINGS))
            .context("--admin-dir is not a folder that `tollgate init` wrote")?;
        merge(&mut settings, flags.into_table()?);
        // Without a zone, a node would form a zone of its own, and take a replica of every shard that it could.
        ensure!(
            settings.contains_key("zone"),
            "name its --zone; in a cluster without zones, that is `default`"
        );
        Ok(settings)
    }

    pub fn issue(&self, name: &str, config: &NodeConfig) -> Result<Credentials> {
        let authority =
            Authority::load(&self.admin_dir).context("--admin-dir holds no certificate authority")?;
        issue(&authority, name, config, self.valid_for)
    }
}

/// Makes the certificates of a node or of a witness, whichever `config` describes.
pub fn issue(authority: &Authority, name: &str, config: &NodeConfig, life: Duration) -> Result<Credentials> {
    let issue = if config.witness.is_some() { Authority::issue_witness } else { Authority::issue };
    Ok(issue(authority, name, &config.hosts(), SystemTime::now() + life)?)
}

pub fn new(args: NewArgs) -> Result<()> {
    check_name(&args.name)?;
    let folder = args.out.unwrap_or_else(|| args.name.clone().into());
    let settings = args.authority.settings_with(args.settings)?;
    let credentials = args.authority.issue(&args.name, &NodeConfig::from_table(settings.clone())?)?;
    write_node(&folder, &settings, &credentials)?;
    println!("Wrote {}. On its machine, run: tollgate node --config {NODE_SETTINGS}", folder.display());
    Ok(())
}

/// The name and settings of a node or witness.
pub fn read_folder(folder: &Path) -> Result<(String, NodeConfig)> {
    let config = NodeConfig::load(Some(&folder.join(NODE_SETTINGS)), Table::new())?;
    Ok((Certificate::load(&config.certificates)?.name, config))
}

pub fn renew(args: RenewArgs) -> Result<()> {
    let (name, config) = read_folder(&args.folder)?;
    let credentials = args.authority.issue(&name, &config)?;
    credentials.save(&config.certificates)?;
    let expires = humantime::format_rfc3339_seconds(credentials.certificate()?.expires);
    println!("{name} has a new certificate, valid until {expires}.");
    Ok(())
}

pub fn write_node(folder: &Path, settings: &Table, credentials: &Credentials) -> Result<()> {
    check_vacant(folder)?;
    credentials.save(folder)?;
    write_text(&folder.join(NODE_SETTINGS), &settings.to_string())
}

pub fn check_vacant(folder: &Path) -> Result<()> {
    let path = folder.join(NODE_SETTINGS);
    ensure!(
        !path.exists(),
        "{} already exists; move its folder away, or choose another --out",
        path.display()
    );
    Ok(())
}

pub fn write_text(path: &Path, text: &str) -> Result<()> {
    tollgate_durable::write(path, tollgate_durable::Readers::Anyone, text)
        .with_context(|| format!("cannot write {}", path.display()))
}

pub fn read_table(path: &Path) -> Result<Table> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    text.parse().with_context(|| format!("{} is not valid TOML", path.display()))
}
