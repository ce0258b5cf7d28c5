//! Admin requests over UDP.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use futures_util::stream::{self, FuturesUnordered, Stream};
use homing_fleet::admin::{Exchange, NodeStatus, Progress, Request, Response, Status};
use homing_fleet::{Secrets, State};
use tokio::net::UdpSocket;
use tokio::time::{Instant, timeout_at};

use crate::config::Config;

const RESEND: Duration = Duration::from_millis(200);
const TRIES: usize = 10;
/// Each takes a socket.
const AT_ONCE: usize = 200;

/// Its machine says that the port is closed.
#[derive(Debug, thiserror::Error)]
#[error("no node is running at {0}")]
pub struct NotRunning(SocketAddr);

/// A way into the fleet through one of its balancers.
pub struct Link {
    pub secrets: Secrets,
    pub balancer: Status,
    pub seeds: Vec<SocketAddr>,
}

impl Link {
    pub async fn open(config: &Config) -> Result<Self> {
        Self::through(config.secrets()?, config.seeds().await?).await
    }

    /// Prefers a ready balancer, since any other may have a partial view.
    pub async fn through(secrets: Secrets, seeds: Vec<SocketAddr>) -> Result<Self> {
        let mut answers: FuturesUnordered<_> = seeds
            .iter()
            .map(|&seed| ask(&secrets, seed, Request::Status))
            .collect();
        let (mut statuses, mut faults) = (Vec::new(), String::new());
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Response::Status(status)) => statuses.push(status),
                Ok(other) => faults += &format!("\n  unexpected answer {other:?}"),
                Err(error) => faults += &format!("\n  {error:#}"),
            }
            if statuses.iter().any(|it| it.report.state == State::Ready) {
                break;
            }
        }
        drop(answers);
        let best = statuses
            .into_iter()
            .max_by_key(|it| it.report.state.grade());
        let balancer = best.with_context(|| format!("no balancer answered:{faults}"))?;
        Ok(Self {
            secrets,
            balancer,
            seeds,
        })
    }

    pub async fn ask(&self, request: Request) -> Result<Response> {
        ask(&self.secrets, self.balancer.address, request).await
    }

    pub async fn ask_each(
        &self,
        nodes: impl IntoIterator<Item = SocketAddr>,
        request: Request,
    ) -> BTreeMap<SocketAddr, Result<Response>> {
        self.answers(nodes, &request).collect().await
    }

    /// Each node's answer, as it comes.
    pub fn answers(
        &self,
        nodes: impl IntoIterator<Item = SocketAddr>,
        request: &Request,
    ) -> impl Stream<Item = (SocketAddr, Result<Response>)> {
        let ask =
            move |node| async move { (node, ask(&self.secrets, node, request.clone()).await) };
        stream::iter(nodes).map(ask).buffer_unordered(AT_ONCE)
    }

    /// The nodes that these balancers refuse, since they are older than cf46680e, and the pools that they remember.
    pub async fn outdated_and_pools(
        &self,
        balancers: impl Iterator<Item = SocketAddr>,
    ) -> [BTreeSet<SocketAddr>; 2] {
        // No node comes after this address, so the page is short.
        let after = Some((Ipv6Addr::from_bits(u128::MAX), u16::MAX).into());
        let mut all = [BTreeSet::new(), BTreeSet::new()];
        for answer in (self.ask_each(balancers, Request::Nodes { after }).await).into_values() {
            if let Ok(Response::Nodes {
                outdated, pools, ..
            }) = answer
            {
                all[0].extend(outdated);
                all[1].extend(pools);
            }
        }
        all
    }

    /// Every node that this balancer knows.
    pub async fn nodes_of(&self, balancer: SocketAddr) -> Result<Vec<NodeStatus>> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let page = ask(&self.secrets, balancer, Request::Nodes { after }).await?;
            let Response::Nodes { nodes, next, .. } = page else {
                bail!("{balancer} is in fleet.balancers, but is not a balancer");
            };
            all.extend(nodes);
            after = next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }
}

pub async fn ask(secrets: &Secrets, node: SocketAddr, request: Request) -> Result<Response> {
    let any: IpAddr = if node.is_ipv4() {
        Ipv4Addr::UNSPECIFIED.into()
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    let socket = UdpSocket::bind((any, 0)).await?;
    let mut exchange = Exchange::new(secrets, request, u64::from_le_bytes(crate::host::random()));
    let mut buffer = [0; 2 * homing_fleet::MAX_DATAGRAM];
    let outcome = async {
        socket.connect(node).await?;
        for _ in 0..TRIES {
            for datagram in exchange.datagrams() {
                socket.send(&datagram).await?;
            }
            let deadline = Instant::now() + RESEND;
            while let Ok(len) = timeout_at(deadline, socket.recv(&mut buffer)).await {
                match exchange.receive(&buffer[..len?]) {
                    Progress::Pending => {}
                    Progress::SendAgain => break,
                    Progress::Done(response) => return Ok(Some(response)),
                }
            }
        }
        Ok::<_, std::io::Error>(None)
    };
    match outcome.await {
        Ok(Some(response)) => Ok(response),
        Ok(None) => {
            bail!("{node} is silent: it is down, out of reach, or holds another fleet secret")
        }
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
            bail!(NotRunning(node))
        }
        Err(error) => bail!("cannot reach {node}: {error}"),
    }
}
