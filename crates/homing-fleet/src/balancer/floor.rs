//! The least that the fleet can be, to a balancer that knows it only by a remembered count.

use super::footing::{VOTE, share};
use super::members::Members;
use crate::State;
use crate::roll::{Counted, Roll};

#[derive(Default)]
pub(super) struct Floor {
    /// The workers in the count that this balancer last took itself.
    pub counted: Counted,
    /// A remembered count, and the most votes of its workers that have been heard at one time.
    most_heard: (Roll, u64),
}

impl Floor {
    pub fn new(counted: Counted) -> Self {
        Self {
            counted,
            ..Self::default()
        }
    }

    /// In votes. Nodes that have joined since the count stand in for none that it included, and
    /// those of it that have been seen to die are not beyond a cut.
    pub fn votes(&mut self, told: Roll, new_balancers: u32, members: &Members) -> u64 {
        // A worker that has lost its disk does not know that it was counted. Another count than
        // the one that is told shows nothing, since the worker may have died between the two.
        let known = Some(&self.counted).filter(|it| it.nodes == told.nodes);
        let (mut new, mut old, mut heard) = (0, 0, 0);
        for (worker, member) in &members.by_address {
            let vote = member.report.map_or(0, share);
            // One that is starting has yet to learn whether there is a later count than its disk's.
            let may_be_new =
                member.is_uncounted || member.report.is_some_and(|it| it.state == State::Starting);
            if may_be_new && known.is_none_or(|it| !it.workers.contains(worker)) {
                new += vote;
            } else {
                old += vote;
                heard += vote * u64::from(member.is_heard());
            }
        }
        let (of, most) = self.most_heard;
        let most = if of == told { most.max(heard) } else { heard };
        self.most_heard = (told, most);
        let nodes = u64::from(told.nodes) + u64::from(new_balancers);
        (VOTE * nodes + new).saturating_sub(most.saturating_sub(old))
    }
}
