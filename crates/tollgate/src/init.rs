//! `tollgate init`: writes the files of a new cluster, without contacting any of its machines.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use tollgate_archive::{Archive, ArchiveLimits};
use tollgate_payment::{Address, Appointment, Asset, Charter, Issuer, Ledger, LedgerId, Rotation, SecretKey};
use tollgate_pki::write_private;
use toml::Table;

use crate::block_on;
use crate::folders::write_text;
use crate::founders::ADMIN;
use crate::new_cluster::{ClusterArgs, NewCluster, is_on_one_machine};

/// Holds the ledger's ID until `init` has succeeded. A store that has the ID keeps it for good, so a repeat needs the same.
const UNFINISHED: &str = ".unfinished-init";

/// It lies outside the admin's folder, which is in daily use.
const RECOVERY_KEY: &str = "recovery.key";

const EXAMPLES: &str = r#"Examples:
  tollgate init --node a.example.com/east --node b.example.com/west --node c.example.com/north \
    --witness x.example.com/east --witness y.example.com/west --witness z.example.com/north \
    --archive s3://payments/ledger --archive-mirror s3://payments-mirror/ledger
  tollgate init --from cluster.toml

cluster.toml:
  replicas = 3
  archive = "/mnt/shared/tollgate"
  archive_mirrors = ["/mnt/other/tollgate"]
  memory_limit = "24GiB"    # any key of node.toml, for every node

  [cluster]                 # as in `tollgate configure`
  grace_s = 120

  [[nodes]]
  name = "a"
  host = "a.example.com"    # any key of node.toml, for this node
  zone = "east"

  [[witnesses]]
  name = "x"
  host = "x.example.com"    # or the same keys for addresses as a node
  zone = "east""#;

/// Form a new cluster: write a folder for each node and witness, and one of secrets for you
///
/// It contacts only the archive, which it creates. Copy each folder to its machine, anywhere, and run `tollgate node` in it.
/// The public API gets TLS and credentials unless you say otherwise.
#[derive(clap::Args)]
#[command(after_long_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// The address or public key that may mint and redeem [default: a new one, saved as admin/issuer.key]
    #[arg(long, value_name = "KEY", value_parser = Address::parse_or_key)]
    issuer: Option<Address>,
    /// The address that alone may replace the issuer [default: a new one, saved as recovery.key for you to take offline.
    /// On one machine, or with --issuer, it is the issuer]
    #[arg(long, value_name = "KEY", value_parser = Address::parse_or_key, conflicts_with = "issuer")]
    recovery: Option<Address>,
    /// The address that may freeze owners of the founding asset. Without one, they can never be frozen
    #[arg(long, value_name = "KEY", value_parser = Address::parse_or_key, conflicts_with = "issuer")]
    freeze_authority: Option<Address>,
    /// Let that authority spend a frozen owner's coins. It can never be changed
    #[arg(long, requires = "freeze_authority")]
    may_seize: bool,
    /// For measurements only: encode every payment for the archive and then throw it away, for the ledger's whole life
    #[arg(long, hide = true, conflicts_with_all = ["archive", "archive_mirror"])]
    discard_all_payment_records: bool,
}

pub fn run(args: Args) -> Result<()> {
    let out = &args.cluster.out;
    let (admin, unfinished) = (out.join(ADMIN), out.join(UNFINISHED));
    let earlier_id = read_unfinished(&unfinished)?;
    ensure!(
        earlier_id.is_some() || !admin.exists(),
        "{} already holds a cluster; choose another --out",
        out.display()
    );
    let issuer_seed: [u8; 32] = rand::random();
    let issuer = args.issuer.map_or_else(|| SecretKey::from_seed(&issuer_seed).public(), |address| address.0);
    let id = earlier_id.unwrap_or_else(|| LedgerId::new(SystemTime::now(), rand::random()));
    let usual_stores = (!args.discard_all_payment_records).then(Table::new);
    let mut cluster = NewCluster::lay_out(&args.cluster, Ledger { id, issuer }, usual_stores)?;
    let needs_recovery_key = args.issuer.or(args.recovery).is_none() && !is_on_one_machine(&cluster.genesis);
    let recovery_seed = needs_recovery_key.then(rand::random::<[u8; 32]>);
    let recovery =
        recovery_seed.map(|seed| SecretKey::from_seed(&seed).public()).or(args.recovery.map(|it| it.0));
    let charter = args.freeze_authority.map(|Address(authority)| Charter {
        authority: Some(authority),
        may_seize: args.may_seize,
        ..Charter::new(Asset::FOUNDING, 0, issuer)
    });
    let appointment = Appointment { charter, ..Appointment::new(1, issuer, recovery.unwrap_or(issuer)) };
    if recovery.is_some() || charter.is_some() {
        cluster.genesis.first_rotation = Some(appoint(id, &issuer_seed, appointment)?);
    }
    block_on(cluster.check_stores())?;
    tollgate_durable::create_folder(out).with_context(|| format!("cannot create {}", out.display()))?;
    write_text(&unfinished, &id.to_string())?;
    cluster.stores.iter().try_for_each(|store| block_on(store.found(&cluster.genesis)))?;

    let explanation = cluster.explain(out)?;
    let (stores, first_rotation) =
        (std::mem::take(&mut cluster.stores), cluster.genesis.first_rotation.clone());
    cluster.write(out)?;
    if let Some(seed) = recovery_seed {
        write_private(&out.join(RECOVERY_KEY), &format!("{}\n", hex::encode(seed)))?;
    }
    if args.issuer.is_none() {
        write_private(&admin.join("issuer.key"), &format!("{}\n", hex::encode(issuer_seed)))?;
    }
    fs::remove_file(&unfinished).and_then(|()| tollgate_durable::sync_name(&unfinished))?;
    println!("Formed {explanation}");
    if needs_recovery_key {
        let key = out.join(RECOVERY_KEY);
        println!(
            "\nMove {} off this machine now, and keep copies. Only it can replace a stolen issuer.key.",
            key.display()
        );
    }
    // This comes last, since a repeat would have other keys. Without it, an early restore would not know the recovery owner.
    let Some(rotation) = first_rotation else { return Ok(()) };
    for store in stores {
        let write = async {
            Ok(Archive::open(store.store()?, id, 0, ArchiveLimits::default())
                .await?
                .store_rotation(&rotation)
                .await?)
        };
        block_on(write).with_context(|| {
            format!("the cluster is formed, but {store} lacks its recovery owner until the nodes have run")
        })?;
    }
    Ok(())
}

/// A rotation that holds from the ledger's beginning, and keeps its issuer.
fn appoint(ledger: LedgerId, issuer_seed: &[u8; 32], appointment: Appointment) -> Result<Rotation> {
    ensure!(
        !appointment.info().authority.is_some_and(|it| it.is_weak()),
        "--freeze-authority names a weak key, for which anybody can sign"
    );
    ensure!(!appointment.recovery.is_weak(), "--recovery names a weak key, for which anybody can sign");
    let issuer = Issuer::from(&SecretKey::from_seed(issuer_seed));
    Ok(Rotation { since_us: Some(0), ..issuer.appoint(&ledger, appointment) })
}

fn read_unfinished(path: &Path) -> Result<Option<LedgerId>> {
    let read = || anyhow::Ok(fs::read_to_string(path)?.parse()?);
    path.exists().then(read).transpose().with_context(|| format!("cannot read {}", path.display()))
}
