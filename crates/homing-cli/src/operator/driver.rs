//! `homing sessions` and `homing trace`: one driver, on every backend.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use homing_courier::Name;
use homing_courier::inquiry::{Inquiry, LONGEST_TRACE, SessionView};
use homing_fleet::Role;
use homing_fleet::admin::{Request, Response};

use super::NotYet;
use super::link::Link;
use super::roll::Roll;
use crate::config::{ConfigArgs, parse_duration};

#[derive(clap::Args)]
pub struct DriverArgs {
    #[command(flatten)]
    config: ConfigArgs,
    driver: Name,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct TraceArgs {
    #[command(flatten)]
    pub driver: DriverArgs,
    /// How long from now, up to an hour. 0s ends the trace.
    #[arg(long = "for", value_name = "TIME", default_value = "10min", value_parser = parse_duration)]
    pub time: Duration,
}

/// Fails, after printing, unless every backend has answered.
pub async fn run(args: DriverArgs, trace_for: Option<Duration>) -> Result<()> {
    ensure!(
        trace_for <= Some(LONGEST_TRACE),
        "--for may be an hour at most"
    );
    let link = Link::open(&args.config.load()?).await?;
    let Roll {
        nodes: mut backends,
        gaps,
        strangers,
    } = Roll::call(&link).await?;
    backends.retain(|it| matches!(it.report.role, Role::Worker { .. }));
    let driver = args.driver.as_str().into();
    let question = Request::Ask(serde_json::to_vec(&Inquiry { driver, trace_for })?);

    let (mut text, mut sessions, mut faults) = (String::new(), Vec::new(), Vec::new());
    for (backend, answer) in link
        .ask_each(backends.iter().map(|it| it.address), question)
        .await
    {
        let answer = answer.and_then(|answer| match answer {
            Response::Answer(json) => {
                serde_json::from_slice::<Result<Vec<SessionView>, String>>(&json)?
                    .map_err(|fault| anyhow!("{backend}: {fault}"))
            }
            _ => Err(anyhow!("{backend} answers no questions about drivers")),
        });
        for session in answer
            .inspect_err(|it| faults.push(it.to_string()))
            .unwrap_or_default()
        {
            text += &format!("backend   {backend}\n{session}\n");
            let mut session = serde_json::to_value(session)?;
            session["backend"] = backend.to_string().into();
            sessions.push(session);
        }
    }
    let (count, answered) = (sessions.len(), backends.len() - faults.len());
    crate::print(match trace_for {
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
                millis_ago: Some(_)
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
