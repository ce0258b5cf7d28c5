//! The courier as an application, and as the judge of revocations.

use std::sync::Arc;

use homing::{Bystander, Server, Session};
use homing_courier::{Courier, Tunnel};
use homing_dispatch::Dispatch;
use prometheus_client::registry::Registry;
use tokio::time::timeout;

use super::CourierSlot;
use crate::config::Config;
use crate::node::access::{Guard, PATIENCE, REFUSED, Revocations, UNVETTED};
use crate::node::issuers::UNREADABLE;
use crate::node::{Application, Drain, Metrics, Pass, Wait};
use crate::pem;

/// The slot under one set of settings.
pub struct Served {
    pub slot: Arc<CourierSlot>,
    /// `None` if they serve no courier.
    pub courier: Option<Courier>,
    pub config: Config,
}

impl Application for Served {
    fn protocols(&self) -> &[&'static [u8]] {
        match self.courier {
            Some(_) => &[homing_courier::ALPN],
            None => &[],
        }
    }

    fn is_own_judge(&self) -> bool {
        true
    }

    fn serve(&self, session: Session, _: Pass) {
        let courier = self.courier.clone().expect("it has named a protocol");
        if courier.admits() {
            return courier.spawn(session);
        }
        tokio::spawn(async move {
            match timeout(PATIENCE, courier.admitting()).await {
                Ok(()) => courier.spawn(session),
                Err(_) => session.close(REFUSED, UNVETTED),
            }
        });
    }

    fn attach(&self, server: &Arc<Server>) {
        let slot = &self.slot;
        let standing = slot.photos.watch(&self.config, server);
        if let Some(service) = slot.service.get() {
            service.courier.attach(server);
            (standing.iter()).for_each(|it| it.follow_revocations(service.courier.clone()));
        }
        slot.warden.load().iter().for_each(|it| it.attach(server));
        if let (Some(standing), Some(dispatch)) = (standing, slot.dispatch().cloned()) {
            standing.follow_dispatch(move || dispatch.is_left_out());
        }
        (slot.answers_operators).get_or_init(|| answer_operators(slot, server.clone()));
    }

    /// A backend is unready outside its lease's term, or while it lacks good keys for tokens.
    fn is_ready(&self) -> bool {
        let slot = &self.slot;
        slot.photos.is_ready()
            && (slot.warden()).is_none_or(|it| it.passes_traffic() && it.has_keys())
            && slot.dispatch().is_none_or(Dispatch::is_ready)
    }

    fn metrics(&self, registry: &mut Registry) {
        let (slot, mut metrics) = (&self.slot, Metrics(std::mem::take(registry)));
        slot.photos.metrics(&mut metrics);
        slot.services.register(&mut metrics.0);
        (slot.service.get()).inspect(|it| it.courier.register_metrics(&mut metrics.0));
        (slot.dispatch()).inspect(|it| it.add_metrics(&mut metrics));
        *registry = metrics.0;
    }

    fn settle(&self, drain: Drain) -> Wait<'_> {
        Box::pin(async move {
            if let Some(dispatch) = self.slot.dispatch() {
                dispatch.vacate();
                let _ = timeout(drain.grace_left(), dispatch.published()).await;
                dispatch.owes_nothing().await;
            }
        })
    }

    /// Gives up the backend's lease.
    fn stop(&self) -> Wait<'_> {
        let slot = &self.slot;
        Box::pin(async move {
            if let Some(dispatch) = slot.dispatch() {
                dispatch.stop().await;
            }
            if let Some(follower) = slot.service.get().and_then(|it| it.follower.as_ref()) {
                follower.stop().await;
            }
            if let Some(warden) = slot.warden.load_full() {
                warden.stop().await;
            }
            homing_store::finish_chores().await;
        })
    }
}

/// Serves `homing sessions`, and `homing trace` if there is a folder for that.
fn answer_operators(slot: &CourierSlot, server: Arc<Server>) {
    let (service, traces) = (slot.service.clone(), slot.traces.get().cloned().flatten());
    let answer = move |question: &[u8]| {
        let answer = match (serde_json::from_slice(question), service.get()) {
            (Ok(question), Some(it)) => it.courier.findings(&question, traces.as_deref()),
            (Ok(_), None) => Ok(Vec::new()),
            (Err(error), _) => Err(error.to_string()),
        };
        serde_json::to_vec(&answer).expect("plain data always encodes")
    };
    tokio::spawn(async move { server.answer_operators(answer).await });
}

impl Revocations for Courier {
    fn judge(&self, session: &Arc<Bystander>, kept: &mut Guard) -> Result<(), &'static str> {
        let known = (kept.take()).and_then(|it| it.downcast::<homing_courier::Guard>().ok());
        let guard = match known {
            Some(guard) if guard.is_of(self) => guard,
            _ => {
                let leaf = session.with_connection(|it| it.client_chain()[0].clone());
                let (names, since_s) = pem::holder(&leaf).map_err(|_| UNREADABLE)?;
                Box::new(self.guard(Tunnel {
                    session: session.clone(),
                    drivers: names.iter().filter_map(|name| name.parse().ok()).collect(),
                    since_s: since_s.try_into().unwrap_or(0),
                    close_code: REFUSED,
                }))
            }
        };
        let is_revoked = guard.is_revoked();
        *kept = Some(guard);
        match is_revoked {
            true => Err(Tunnel::REVOKED),
            false => Ok(()),
        }
    }

    fn known(&self) -> Wait<'_> {
        Box::pin(self.passing_traffic())
    }

    fn review(&self) {
        Courier::review(self);
    }
}
