//! `homing sessions` and `homing trace`: one driver, on every backend.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use homing_courier::Name;
use homing_courier::inquiry::{Finding, Inquiry, LONGEST_TRACE, Question};
use homing_fleet::Role;
use homing_fleet::admin::{NodeStatus, Request, Response};

use super::census::Census;
use super::link::Link;
use super::{NotYet, drops};
use crate::config::{ConfigArgs, parse_duration};

#[derive(clap::Args)]
pub struct DriverArgs {
    #[command(flatten)]
    config: ConfigArgs,
    /// The driver's name
    driver: Name,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// With --json, print the driver's earlier drops in place of the open sessions
    #[arg(long, requires = "json")]
    drops: bool,
}

#[derive(clap::Args)]
pub struct TraceArgs {
    #[command(flatten)]
    pub driver: DriverArgs,
    /// How long from now, up to an hour. 0s ends the trace.
    #[arg(long = "for", value_name = "TIME", default_value = "10min", value_parser = parse_duration)]
    pub time: Duration,
}

/// A backend that takes no such questions has no drivers, if it serves only addresses that no courier does.
fn leave_out_other_services(
    backends: &[NodeStatus],
    answers: &mut BTreeMap<SocketAddr, Result<Response>>,
) {
    let has_answered = |it: &&NodeStatus| matches!(answers[&it.address], Ok(Response::Answer(_)));
    let couriers = Vec::from_iter(backends.iter().filter(has_answered));
    for backend in backends
        .iter()
        .filter(|it| !couriers.is_empty() && !it.details.serves.is_all())
    {
        let mut addresses = backend.details.serves.named().iter();
        if matches!(answers[&backend.address], Ok(Response::NoApplication))
            && !addresses.any(|at| couriers.iter().any(|it| it.details.serves.has(Some(*at))))
        {
            answers.remove(&backend.address);
        }
    }
}

/// Fails, after printing, unless every backend has answered.
pub async fn run(args: DriverArgs, trace_for: Option<Duration>) -> Result<()> {
    ensure!(
        trace_for <= Some(LONGEST_TRACE),
        "--for may be an hour at most"
    );
    let config = args.config.load()?;
    let link = Link::open(&config).await?;
    let Census {
        nodes: mut backends,
        gaps,
        strangers,
    } = Census::take(&link).await?;
    backends.retain(|it| matches!(it.report.role, Role::Worker { .. }));
    let driver = args.driver.as_str().into();
    let question = Request::Ask(serde_json::to_vec(&Question {
        inquiry: Inquiry { driver, trace_for },
        with_drops: trace_for.is_none(),
    })?);

    let (mut text, mut sessions, mut faults) = (String::new(), Vec::new(), Vec::new());
    let mut earlier = Vec::new();
    let addresses = backends.iter().map(|it| it.address);
    let mut answers = link.ask_each(addresses, question).await;
    leave_out_other_services(&backends, &mut answers);
    let asked = answers.len();
    for (backend, answer) in answers {
        let answer = answer.and_then(|answer| match answer {
            Response::Answer(json) => {
                serde_json::from_slice::<Result<Vec<Finding>, String>>(&json)?
                    .map_err(|fault| anyhow!("{backend}: {fault}"))
            }
            _ => Err(anyhow!("{backend} answers no questions about drivers")),
        });
        for finding in answer
            .inspect_err(|it| faults.push(it.to_string()))
            .unwrap_or_default()
        {
            let session = match finding {
                Finding::Session(session) => session,
                Finding::Drop(view) => {
                    earlier.push(view);
                    continue;
                }
            };
            text += &format!("backend   {backend}\n{session}\n");
            let mut session = serde_json::to_value(session)?;
            session["backend"] = backend.to_string().into();
            sessions.push(session);
        }
    }
    let earlier = drops::join(earlier, &config, link.balancer.report.epoch, &backends)?;
    text.extend(earlier.iter().map(|it| format!("{it}\n")));
    let (count, answered) = (sessions.len(), asked - faults.len());
    crate::print(match trace_for {
        _ if args.drops => serde_json::to_string_pretty(&earlier)?,
        _ if args.json => serde_json::to_string_pretty(&sessions)?,
        Some(time) => format!(
            "{text}{answered} backends will trace {} for {} s more",
            args.driver,
            time.as_secs()
        ),
        None => format!(
            "{text}sessions of {} on {answered} backends: {count}",
            args.driver
        ),
    })?;
    let (balancer, state) = (link.balancer.address, link.balancer.report.state);
    faults.extend(
        (!state.is_fit()).then(|| format!("{balancer} is {state}, and may not know every backend")),
    );
    faults.extend(gaps);
    for of in strangers {
        let goodbye = link.ask(Request::Goodbye { of }).await;
        if !matches!(
            goodbye,
            Ok(Response::Goodbye {
                millis_ago: Some(_),
                ..
            })
        ) {
            faults.push(format!(
                "{of} is silent and unknown to the fleet, so it may have backends of its own. Upgrade it, or take it out of `fleet.balancers` if it is gone"
            ));
        }
    }
    ensure!(faults.is_empty(), NotYet(faults.join("\n  ")));
    Ok(())
}
