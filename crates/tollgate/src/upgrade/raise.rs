//! Raising the format of a running cluster. A node does the work.

use anyhow::{Result, bail};
use tollgate_admin::{Admin, FormatRaise};
use tollgate_client::ConnectArgs;

use crate::endpoints::{Endpoints, refusal_code};

/// The endpoints, unless none answers or they are of the release 657d967a. A raise cannot be undone, so there is no
/// default endpoint.
pub async fn nodes_with_formats(args: &ConnectArgs) -> Result<Option<Endpoints>> {
    if args.endpoints.is_empty() {
        return Ok(None);
    }
    let Ok(mut endpoints) = Endpoints::of(args) else { return Ok(None) };
    let Err(error) = endpoints.ask(Admin::witnesses).await else { return Ok(Some(endpoints)) };
    match refusal_code(&error) {
        None | Some("no_such_route" | "starting") => Ok(None),
        Some(_) => Err(error),
    }
}

pub async fn run(mut endpoints: Endpoints) -> Result<()> {
    match endpoints.ask(Admin::raise_format).await? {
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
    let mut endpoints = Endpoints::of(args)?;
    let set =
        async |admin: &Admin| if holds { admin.hold_format().await } else { admin.release_format().await };
    match endpoints.ask(set).await {
        Err(error) if refusal_code(&error) == Some("no_such_route") => {
            bail!("this node's build has no holds. Name a node that runs the new build in --endpoints")
        }
        outcome => outcome?,
    }
    match holds {
        true => {
            let format = endpoints.ask(Admin::status).await?.format.required;
            println!("The format goes no higher than {format} until you run `tollgate upgrade --release`.")
        }
        false => println!("The format is not held. `tollgate status` says when it will be raised."),
    }
    Ok(())
}
