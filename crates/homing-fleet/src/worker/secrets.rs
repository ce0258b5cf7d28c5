//! Which fleet secret a worker mints under, and which it needs.

use homing_quic::Time;

use super::Worker;
use crate::timing::{SILENT_VERDICT, UNHEARD};
use crate::{Fingerprint, SecretUse, State};

/// What a worker has concluded from the secrets of the balancers that it hears.
#[derive(Default)]
pub(super) struct Standing {
    /// Since when it has heard only balancers that lack the new secret.
    unheld_since: Option<Time>,
    /// A new secret that a probe or a forwarded packet was sealed under, and when that came.
    seen_in_tunnel: Option<(Fingerprint, Time)>,
    /// It has no session, and every ready balancer seals under a secret that it lacks.
    pub is_left_behind: bool,
}

impl Worker {
    /// It moves to the new secret once every balancer holds it, or another worker has moved. An
    /// operator may retire the old one at any time after that, so it goes back only if no balancer
    /// has held the new one for as long as it takes to be sure of a death.
    pub(super) fn choose_secret(&mut self, now: Time) {
        let (keys, standing) = (&self.node.keys, &mut self.control.standing);
        let known: Vec<_> = self.links.current(now).collect();
        let heard = || known.iter().filter_map(|link| link.report);
        let mut ready = heard().filter(|it| it.state == State::Ready).peekable();
        standing.is_left_behind = ready.peek().is_some()
            && ready.all(|it| keys.secrets.find(it.secrets.in_use()).is_none())
            && self.listener.stats().sessions == 0;

        let (old, new) = (
            keys.secrets.old.fingerprint,
            keys.secrets.newest().fingerprint,
        );
        let holders = heard().filter(|it| it.secrets.holds(new)).count();
        let is_unheld = holders == 0 && heard().next().is_some();
        standing.unheld_since = is_unheld.then(|| standing.unheld_since.unwrap_or(now));
        let uses_new = if keys.uses_new {
            (standing.unheld_since).is_none_or(|since| now - since < SILENT_VERDICT)
        } else {
            let has_moved = known.iter().any(|link| {
                (link.report).is_some_and(|it| shows_a_move(it.secrets, link.is_older, old, new))
            });
            // A balancer whose heartbeats are lost can show only in this way that it has moved.
            let is_in_tunnel = (standing.seen_in_tunnel)
                .is_some_and(|(secret, at)| secret == new && now - at < UNHEARD)
                && holders > 0
                && !known.iter().any(|link| link.is_older);
            let is_awaited = known.iter().any(|link| link.awaits_a_peer);
            has_moved || is_in_tunnel || holders > 0 && holders == known.len() && !is_awaited
        };
        self.node.use_new_secret(uses_new);
    }

    /// Takes a datagram that is sealed under one secret only, the one that its sender uses.
    pub(super) fn note_secret_in_tunnel(&mut self, now: Time, datagram: &[u8]) {
        let keys = &self.node.keys;
        if let Some(new) = &keys.secrets.new
            && !keys.uses_new
            && keys.is_under_newest(datagram)
        {
            self.control.standing.seen_in_tunnel = Some((new.fingerprint, now));
        }
    }

    /// The secrets of the IDs that its sessions hold, and of those that it would mint.
    pub(super) fn secrets_of_ids(&self) -> impl Iterator<Item = Fingerprint> {
        let keys = (self.listener.issuer()).keys_in_use(self.listener.oldest_generation());
        keys.map(|(_, secret)| secret)
    }
}

/// Whether a balancer's secrets show that some worker has moved to `new`. One of release 0.2 needs the
/// new secret as soon as its workers hold it.
fn shows_a_move(secrets: SecretUse, is_older: bool, old: Fingerprint, new: Fingerprint) -> bool {
    !is_older && secrets.needed().any(|it| it == new) || secrets.holds(new) && !secrets.holds(old)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Secrets;

    #[test]
    fn an_older_balancers_need_of_the_new_secret_moves_no_worker() {
        let [old, new] = [7, 8].map(|byte| Secrets::new([byte; 32]).old.fingerprint);
        let secrets = SecretUse {
            old,
            new: Some(new),
            uses_new: true,
            needs_old: true,
            needs_new: true,
        };
        assert!(shows_a_move(secrets, false, old, new));
        assert!(!shows_a_move(secrets, true, old, new));
    }
}
