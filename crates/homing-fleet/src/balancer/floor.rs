//! The least that the fleet can be, to a balancer that knows it only by a remembered count.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;

use super::footing::{VOTE, share};
use super::members::Members;
use crate::State;
use crate::message::Known;
use crate::roll::{Counted, Hearsay, Roll};

#[derive(Default)]
pub(super) struct Floor {
    /// The workers in the count that this balancer last took itself.
    pub counted: Counted,
    /// Those of them that it has not heard since.
    unheard: BTreeSet<SocketAddrV4>,
    /// That count is the one that it goes by.
    is_own: bool,
    /// A remembered count, whether it is recent, and the most votes of its workers that have been heard at one time.
    most_heard: ((Roll, bool), u64),
}

impl Floor {
    pub fn new(counted: Counted) -> Self {
        Self {
            unheard: counted.workers.clone(),
            counted,
            ..Self::default()
        }
    }

    /// The workers that are known to be in the remembered count, and have not been heard.
    pub fn unheard(&self) -> BTreeSet<SocketAddrV4> {
        if self.is_own {
            self.unheard.clone()
        } else {
            BTreeSet::new()
        }
    }

    /// In votes. Nodes that have joined since the count stand in for none that it included, and
    /// those of it that have been seen to die are not beyond a cut.
    pub fn votes(
        &mut self,
        told: Roll,
        hearsay: &Hearsay,
        new_balancers: u32,
        members: &Members,
    ) -> u64 {
        // A disk may hold an earlier count, and a worker may have died between the two.
        let witnessed = hearsay.witnessed;
        let recent = members.by_address.values().filter_map(|it| it.witnessed);
        let recent = BTreeSet::from_iter(recent.chain(hearsay.recent_workers));
        let is_latest = |workers: Known| !witnessed || recent.contains(&workers);
        let own = Some(&self.counted)
            .filter(|it| it.backends == told.backends() && is_latest(it.known()));
        self.is_own = own.is_some();
        (self.unheard).retain(|it| {
            members
                .by_address
                .get(it)
                .is_none_or(|it| it.report.is_none())
        });
        let (mut new, mut old, mut heard) = (0, 0, 0);
        for (worker, member) in &members.by_address {
            let vote = member.report.map_or(0, share);
            let is_new = match own {
                // A worker that has lost its disk does not know that it was counted.
                Some(it) if it.workers.contains(worker) => false,
                Some(it) if it.is_complete => true,
                // One that is starting has yet to learn whether there is a later count than its disk's.
                _ => {
                    member.is_uncounted
                        || member.report.is_some_and(|it| it.state == State::Starting)
                        || member.counted_among.is_some_and(|it| !is_latest(it))
                }
            };
            if is_new {
                new += vote;
            } else {
                old += vote;
                heard += vote * u64::from(member.is_heard());
            }
        }
        let (of, most) = self.most_heard;
        let most = if of == (told, witnessed) {
            most.max(heard)
        } else {
            heard
        };
        self.most_heard = ((told, witnessed), most);
        let nodes = u64::from(told.nodes) + u64::from(new_balancers);
        (VOTE * nodes + new).saturating_sub(most.saturating_sub(old))
    }
}
