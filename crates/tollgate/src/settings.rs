//! The flags that stand for keys of `node.toml`.

use std::path::{PathBuf, absolute};

use anyhow::Result;
use serde::Serialize;
use tollgate_node::config::{merge, parse_setting};
use toml::Table;

/// The keys that have no flag of their own. A test checks that `--help` names every key.
pub const OTHER_KEYS: &str = "Other keys of node.toml (also for --set):
  api_address          where clients find the node, if not at its host and API port
  first_data           a read-only folder with a founder's `data`, which its first empty data_dir gets
  lanes                threads that run shards and payments [default: 1 to 8, by cores]
  signature_threads    threads that check signatures [default: the cores; a third of them with AVX-512 IFMA]
  network_threads      threads for upkeep and other nodes' calls [default: an eighth of the cores, at most 8]
  api_threads          threads for the public API [default: a quarter of the cores, at most 8]
  signature_backend    fastest, or fallback for the portable code [default: fastest]
  log_level            a level, or a filter such as info,tollgate_mesh=debug [default: info]
  lane_priority        steps of niceness by which lanes go first; see docs/overload.md [default: 15]
  trace_one_in         trace one payment in this many, or none if 0; the same on every node [default: 1024]
  otlp_traces_url      where to export traces over OTLP/HTTP, such as http://collector:4318/v1/traces
  index_url            where the console finds the index, such as https://index:11400
  snapshot_rate        bytes a second that a lane may send as snapshots, unless a shard waits for one [default: 48MiB]
  checkpoint_rate      bytes a second that a lane may write as checkpoints [default: 32MiB]
  checkpoint_after     the least that a shard's log grows between checkpoints [default: 192MiB]
  log_file_size        the size of one file of the Raft log [default: 32MiB]
  archive              s3://BUCKET/PREFIX, or a directory that all nodes share; `tollgate init` sets it
  archive_mirrors      a list of more such stores, each of which gets every file too; one is required
  archive_is_replicated
                       true if `archive` keeps several copies by itself, and so needs no mirror
  archive_mirror_options
                       those of archive_options that are different for the mirrors
  archive_options      for S3: archive_options.endpoint, .region, .allow_http; never credentials
  archive_interval_s   the seconds between a shard's uploads to the archive [default: 10]
  archive_read_back_s  the seconds within which the exporter must read every archived file back [default: 30 days]
  raise_format_after_s for how long all must have run a newer build before the format is raised [default: a day]
  archive_delay_ms     for measurements, a delay before every call to the archive [default: 0]
  feed_rate            bytes of payments a second that the node reads for the feed [default: 64MiB]
  spool_memory         memory for each shard's payments that wait for the archive [default: 24MiB];
                       all shards together get at most a sixteenth of the node's memory
  disk_reserve         the free disk below which payments are refused [default: 1GiB and thrice the checkpoints]
  witness.ledger, witness.epoch
                       run as a witness of this cluster, and not as a node; `tollgate init` sets them
  mesh.routing         direct, grid (through relays) or auto [default: auto]
  mesh.packets_per_s   the writes a second to other nodes that the node aims to stay under, or six times as many on a large, quiet node [default: 3000]";

#[derive(clap::Args, Serialize)]
#[command(next_help_heading = "Settings (each overrides the key of the same name in node.toml)")]
pub struct SettingFlags {
    /// The name by which other machines know this one. The node then listens on every address
    #[arg(long)]
    host: Option<String>,
    /// Nodes in one zone may fail together, so a shard's replicas are kept in different zones
    #[arg(long)]
    zone: Option<String>,
    /// Whether to validate payments, hold shards, or both [default: both]
    #[arg(long, value_parser = ["both", "validator", "shards"])]
    role: Option<String>,
    /// The peer address of any node of the cluster, through which to join if the data directory is empty.
    /// In node.toml, this is the list `seeds`
    #[arg(long = "seed", visible_alias = "join", value_name = "HOST:PORT", value_delimiter = ',')]
    seeds: Option<Vec<String>>,
    /// Where to keep the replicas [default: `data`, beside node.toml]
    #[arg(long, value_name = "DIR", value_parser = from_here)]
    data_dir: Option<PathBuf>,
    /// The folder of ca.pem, node.pem, node.key, api.pem and api.key [default: that of node.toml]
    #[arg(long, value_name = "DIR", value_parser = from_here)]
    certificates: Option<PathBuf>,
    /// Where to listen for clients [default: port 7400]
    #[arg(long, value_name = "HOST:PORT")]
    api_listen: Option<String>,
    /// Where to listen for other nodes [default: port 8400]
    #[arg(long, value_name = "HOST:PORT")]
    peer_listen: Option<String>,
    /// Where other nodes find this one, if not at its host and peer port
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: Option<String>,
    /// Require TLS and credentials on the public API
    #[arg(long, num_args = 0, default_missing_value = "true")]
    secure: Option<bool>,
    /// Serve without TLS and credentials, even where other machines can connect
    #[arg(long, num_args = 0, default_missing_value = "true")]
    allow_insecure_api: Option<bool>,
    /// How many cores to size the threads for [default: all]
    #[arg(long)]
    cores: Option<u16>,
    /// Memory use near which the node refuses to hold more coins, such as 16GiB [default: all]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<String>,
    /// How to write the log, which goes to standard error [default: text]
    #[arg(long, value_parser = ["text", "json"])]
    log_format: Option<String>,
    /// Any other key, such as --set mesh.routing=grid. `tollgate node --help` lists them
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_setting)]
    #[serde(skip)]
    set: Vec<Table>,
}

impl SettingFlags {
    pub fn into_table(self) -> Result<Table> {
        let mut table = Table::try_from(&self)?;
        self.set.into_iter().for_each(|setting| merge(&mut table, setting));
        Ok(table)
    }
}

/// A path in a flag starts from the working directory, not from `node.toml`.
fn from_here(path: &str) -> std::io::Result<PathBuf> {
    absolute(path)
}
