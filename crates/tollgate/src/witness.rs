//! `tollgate witness`: adds, replaces, removes and abandons the witnesses of a running cluster.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tollgate_admin::{AbandonWitnesses, AddWitness, Admin, ClusterStatus, WitnessLifecycle};
use tollgate_client::ConnectArgs;
use tollgate_node::check_name;
use tollgate_node::config::NodeConfig;
use tollgate_witness::ClusterId;
use toml::Value;

use crate::endpoints::Endpoints;
use crate::folders::{AuthorityArgs, check_vacant, write_node};
use crate::founders::witness_profile;
use crate::last_resort::ProofArgs;
use crate::operate::watch;
use crate::settings::SettingFlags;

/// The flags of a node that mean nothing to a witness.
const NOT_FOR_WITNESSES: [&str; 4] = ["role", "seeds", "cores", "memory_limit"];

/// Add, replace or remove a witness, while payments go on
///
/// A witness runs with `tollgate node`, from the folder that `init` or one of these commands has written.
#[derive(clap::Subcommand)]
pub enum WitnessCommand {
    /// Admit one more witness, and write its folder
    ///
    /// It is a spare until there are enough spares, in enough zones, for another trio. The shards are then spread over
    /// all trios.
    Add(NewWitness),
    /// Admit a witness in the place of another, dead or alive, and write its folder
    ///
    /// The shards change over once it runs. Leave the old one running for as long as `tollgate status` lists it.
    Replace {
        /// The witness that is to leave
        old: String,
        #[command(flatten)]
        new: NewWitness,
    },
    /// Move every shard off a witness, and revoke its certificate
    ///
    /// A spare takes its place. Without one, its trio's shards go to the other trios, and the rest of the trio become spares.
    Remove {
        /// As in `tollgate status`
        name: String,
        /// Return once it has begun to leave
        #[arg(long)]
        no_wait: bool,
        #[command(flatten)]
        connect: ConnectArgs,
    },
    /// The last resort: go on without witnesses that are lost, when the rest of their trio is no quorum
    ///
    /// You state that they have stopped for good, and that no running witness's disk was ever restored or copied. If that is
    /// false and a node's disk has gone back in time too, a coin can be spent twice. Without --yes it only shows the witnesses.
    Abandon {
        /// Every lost witness, as in `tollgate status`. Name none if all run again, one of them on an empty disk
        names: Vec<String>,
        /// Make that statement
        #[arg(long)]
        yes: bool,
        /// Also state that the stores which do not answer are destroyed, and that no restore was planned from them. A false
        /// statement can spend a coin twice
        #[arg(long)]
        nothing_else_survives: bool,
        #[command(flatten)]
        proof: ProofArgs,
        #[command(flatten)]
        connect: ConnectArgs,
    },
}

#[derive(clap::Args)]
#[command(mut_args(|flag| if NOT_FOR_WITNESSES.contains(&flag.get_id().as_str()) { flag.hide(true) } else { flag }))]
pub struct NewWitness {
    /// A name that no node or witness of this cluster has had
    name: String,
    /// Where to write the folder [default: ./NAME]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    authority: AuthorityArgs,
    #[command(flatten)]
    settings: SettingFlags,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(command: WitnessCommand) -> Result<()> {
    match command {
        WitnessCommand::Add(new) => add(new, None).await,
        WitnessCommand::Replace { old, new } => {
            add(new, Some(old.clone())).await?;
            println!("{old} leaves once that runs. To wait for it: tollgate witness remove {old}");
            Ok(())
        }
        WitnessCommand::Abandon { names: witnesses, yes, nothing_else_survives, proof, connect } => {
            abandon(AbandonWitnesses { witnesses, nothing_else_survives }, yes, &proof, &connect).await
        }
        WitnessCommand::Remove { name, no_wait, connect: to } => {
            check_name(&name)?;
            let mut endpoints = Endpoints::of(&to)?;
            endpoints.ask(async |admin| admin.remove_witness(&name).await).await?;
            println!("{name} is leaving. That goes on without this command.");
            if no_wait { Ok(()) } else { watch_removal(&mut endpoints, &name).await }
        }
    }
}

/// The folder is written last, so a failure at any step leaves a command that can be repeated.
async fn add(new: NewWitness, replaces: Option<String>) -> Result<()> {
    check_name(&new.name)?;
    let folder = new.out.unwrap_or_else(|| new.name.clone().into());
    check_vacant(&folder)?;
    let mut settings = new.authority.settings_with(new.settings)?;
    let mut config = NodeConfig::from_table(settings.clone())?;
    ensure!(
        config.host.is_some() || config.peer_address.is_some() || config.peer_listen.is_some(),
        "name its --host"
    );

    let mut endpoints = Endpoints::of(&new.connect)?;
    let known = endpoints.ask(Admin::witnesses).await?;
    let cluster = ClusterId { ledger: known.ledger, epoch: known.epoch };
    config.witness = Some(cluster);
    settings.insert("witness".into(), Value::try_from(cluster)?);
    let credentials = new.authority.issue(&new.name, &config)?;

    let witness = witness_profile(&new.name, &config);
    let request = AddWitness { witness: witness.clone(), replaces };
    endpoints.ask(async |admin| admin.add_witness(&request).await).await?;
    crate::witness_addresses::note(&new.authority.admin_dir, &witness)?;
    write_node(&folder, &settings, &credentials)?;
    println!("Wrote {}. On its machine, run: tollgate node --config node.toml", folder.display());
    Ok(())
}

async fn abandon(
    statement: AbandonWitnesses,
    is_confirmed: bool,
    proof: &ProofArgs,
    to: &ConnectArgs,
) -> Result<()> {
    let (mut endpoints, names) =
        (Endpoints::of(to)?.with_key_in(&proof.admin_dir), statement.witnesses.join(", "));
    for witness in endpoints.ask(Admin::witnesses).await?.witnesses {
        match witness.process {
            Some(process) => println!("{} has been running for {} s", witness.profile.name, process.uptime_s),
            None => println!("{} is down: {}", witness.profile.name, witness.trouble.unwrap_or_default()),
        }
    }
    let ended = if names.is_empty() { String::new() } else { format!("{names} will never run again, and ") };
    ensure!(
        is_confirmed,
        "nothing was done. Add --yes only if {ended}no running witness's disk was ever restored or copied"
    );
    let silent = proof.declare(&mut endpoints, &statement).await?.silent_nodes;
    if names.is_empty() {
        println!("Abandoned the witnesses' earlier starts. The groups go on with those that run.");
    } else {
        println!(
            "Abandoned {names}. Now give each a successor: tollgate witness replace OLD NEW --host HOST"
        );
    }
    if statement.nothing_else_survives {
        println!(
            "If the nodes still name a store that is lost, the shards wait for: tollgate give-up-store STORE"
        );
    }
    if !silent.is_empty() {
        println!("No answer came from {}. Repeat this command when that changes.", silent.join(", "));
    }
    Ok(())
}

async fn watch_removal(endpoints: &mut Endpoints, name: &str) -> Result<()> {
    let progress = |status: ClusterStatus| {
        let Some(leaver) = status.witnesses.iter().find(|it| it.profile.name == name) else {
            return Ok(None);
        };
        let is_awaited = |lifecycle| matches!(lifecycle, WitnessLifecycle::Active { .. });
        let down = status.witnesses.iter().filter(|it| !it.up && is_awaited(it.lifecycle));
        let down: String = down.map(|it| format!("; {} is down", it.profile.name)).collect();
        Ok(Some(match status.groups_of(leaver.id) {
            0 => format!("waiting for every group to report a mark on other witnesses{down}"),
            groups => format!("{groups} groups left{down}"),
        }))
    };
    watch(endpoints, "removal", progress).await?;
    endpoints.ask(async |admin| admin.await_removal(name).await).await?;
    println!("{name} is removed, and its certificate no longer works. Switch it off.");
    Ok(())
}
