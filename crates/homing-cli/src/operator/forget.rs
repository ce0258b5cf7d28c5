//! `homing forget-absent`: the operator's word, where silence cannot tell a lost node from a cut.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use homing_fleet::Role;
use homing_fleet::admin::{FORGETTING, Request, Response};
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
    let mut answers = Vec::new();
    for balancer in balancers {
        let answer = link::ask(&link.secrets, balancer, Request::ForgetAbsent).await;
        answers.push((balancer, answer));
    }
    tokio::time::sleep(FORGETTING).await;
    report(answers)
}

fn report(answers: Vec<(SocketAddr, Result<Response>)>) -> Result<String> {
    let (mut told, mut waiting, mut faults) = (Vec::new(), Vec::new(), Vec::new());
    for (balancer, answer) in answers {
        match answer {
            Ok(Response::Forgotten) => told.push(balancer),
            Ok(Response::Waiting(_)) => waiting.push(format!(
                "{balancer} has not yet heard every node that runs: try again in a few seconds"
            )),
            Ok(other) => faults.push(format!("{balancer} gave an unexpected answer: {other:?}")),
            Err(error) => faults.push(format!(
                "{error:#}. A balancer of release 0.2 ignores this request: upgrade it, and try again"
            )),
        }
    }
    let (is_waiting, has_failed) = (!waiting.is_empty(), !faults.is_empty());
    let done = (!told.is_empty()).then(|| {
        format!(
            "The absent nodes no longer count on {}.\n\
             Take absent balancers out of fleet.balancers, or they count again after a restart.",
            Addresses(&told)
        )
    });
    let report = Vec::from_iter(faults.into_iter().chain(waiting).chain(done)).join("\n");
    ensure!(!has_failed, report);
    ensure!(!is_waiting, NotYet(report));
    Ok(report)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_balancer_that_does_not_answer_is_named_beside_those_that_were_told() {
        let [old, new] = ["10.0.0.1:1", "10.0.0.2:1"].map(|it| it.parse().unwrap());
        let silence = Err(anyhow::anyhow!("{old} is silent"));
        let fault = report(vec![(old, silence), (new, Ok(Response::Forgotten))]).unwrap_err();
        assert!(!fault.is::<NotYet>());
        for words in ["10.0.0.1:1 is silent", "release 0.2", "count on 10.0.0.2:1"] {
            assert!(fault.to_string().contains(words), "{fault}");
        }
    }
}
