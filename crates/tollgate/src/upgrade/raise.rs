//! Raising the format of a running cluster. A node does the work.

use anyhow::{Result, bail};
use tollgate_admin::{Admin, Error, FormatRaise};
use tollgate_client::ConnectArgs;

use crate::operate::connect;

/// A node among the endpoints, unless none answers or it is of the release 657d967a. A raise cannot be undone, so there is no
/// default endpoint.
pub async fn node_with_formats(args: &ConnectArgs) -> Result<Option<Admin>> {
    if args.endpoints.is_empty() {
        return Ok(None);
    }
    let Ok(admin) = connect(args).await else { return Ok(None) };
    match admin.witnesses().await {
        Err(Error::Refused { code, .. }) if code == "no_such_route" || code == "starting" => Ok(None),
        answer => Ok(answer.map(|_| Some(admin))?),
    }
}

pub async fn run(admin: &Admin) -> Result<()> {
    match admin.raise_format().await? {
        FormatRaise { from, to } if from == to => {
            println!("The cluster has format {to}, the newest that its builds have.")
        }
        FormatRaise { from, to } => {
            println!("The format is raised from {from} to {to}. No build without it can run here again.")
        }
    }
    Ok(())
}

pub async fn set_hold(args: &ConnectArgs, holds: bool) -> Result<()> {
    let admin = connect(args).await?;
    match if holds { admin.hold_format().await } else { admin.release_format().await } {
        Err(Error::Refused { code, .. }) if code == "no_such_route" => {
            bail!("this node's build has no holds. Name a node that runs the new build in --endpoints")
        }
        outcome => outcome?,
    }
    match holds {
        true => {
            let format = admin.status().await?.format.required;
            println!("The format goes no higher than {format} until you run `tollgate upgrade --release`.")
        }
        false => println!("The format is not held. `tollgate status` says when it will be raised."),
    }
    Ok(())
}
