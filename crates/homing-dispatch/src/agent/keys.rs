//! The keys of recent updates that no phone is known to have read.
//!
//! A retry may drop its headers. A phone that never saw the first try cannot tell that it is a replaced
//! route, so the retry gets its key back here.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use crate::message::{Purpose, Push, hash};

const REMEMBERED: usize = 65_536;

/// The hash of the driver's name, the sender and the sequence.
type Identity = (u64, u64, Option<u64>);

#[derive(Default)]
pub struct Keys {
    tries: HashMap<Identity, Keyed>,
    /// The oldest is first.
    order: VecDeque<Identity>,
}

struct Keyed {
    key: u64,
    digest: u64,
    expires: Duration,
}

fn identity(push: &Push) -> Identity {
    (hash(push.driver.as_bytes()), push.sender, push.sequence)
}

impl Keys {
    pub fn remember(&mut self, now: Duration, push: &Push) {
        let Purpose::KeptUpdate {
            seconds,
            key: Some(key),
        } = push.purpose
        else {
            return;
        };
        let (digest, expires) = (hash(&push.body), now + Duration::from_secs(seconds.into()));
        if self
            .tries
            .insert(
                identity(push),
                Keyed {
                    key,
                    digest,
                    expires,
                },
            )
            .is_none()
        {
            self.order.push_back(identity(push));
        }
        if let Some(oldest) = self.order.pop_front_if(|_| self.tries.len() > REMEMBERED) {
            self.tries.remove(&oldest);
        }
    }

    pub fn restore(&self, now: Duration, push: &mut Push) {
        if push.purpose == Purpose::Update
            && let Some(first) = self.tries.get(&identity(push))
            && let seconds @ 1.. = first.expires.saturating_sub(now).as_secs() as u32
            && first.digest == hash(&push.body)
        {
            let key = Some(first.key);
            push.purpose = Purpose::KeptUpdate { seconds, key };
        }
    }
}
