//! `homing forget-absent`: the operator's word, where silence cannot tell a lost node from a cut.

use anyhow::{Result, bail};
use homing_fleet::Role;
use homing_fleet::admin::{Request, Response};
use homing_fleet::replacement::Addresses;

use super::NotYet;
use super::link::{self, Link};
use crate::config::ConfigArgs;

#[derive(clap::Args)]
pub struct ForgetArgs {
    #[command(flatten)]
    config: ConfigArgs,
}

pub async fn run(args: ForgetArgs) -> Result<String> {
    let link = Link::open(&args.config.load()?).await?;
    let nodes = link.nodes().await?.into_iter();
    let balancers: Vec<_> = nodes
        .filter(|it| matches!(it.report.role, Role::Balancer { .. }) && !it.suspect)
        .map(|it| it.address)
        .collect();
    for &balancer in &balancers {
        match link::ask(&link.secrets, balancer, Request::ForgetAbsent).await? {
            Response::Forgotten => {}
            Response::Waiting(_) => bail!(NotYet(format!(
                "{balancer} has not yet heard every node that runs: try again in a few seconds"
            ))),
            other => bail!("{balancer} gave an unexpected answer: {other:?}"),
        }
    }
    Ok(format!(
        "The absent nodes no longer count on {}.\n\
         Take absent balancers out of fleet.balancers, or they count again after a restart.",
        Addresses(&balancers)
    ))
}
