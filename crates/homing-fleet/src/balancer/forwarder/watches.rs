//! What a balancer does with a [watch](homing_route::watch). It never reaches a worker.

use homing_quic::Time;
use homing_route::Decoded;
use homing_route::tunnel::Header;
use homing_route::watch::{self, Place, Watch, Word};
use rand_chacha::rand_core::RngCore;

use super::{Action, Discard, Forwarder, Source};
use crate::balancer::held;
use crate::balancer::view::Reach;

/// A watch's fate. With either of the last two, send [`Forwarder::doubt`] back to where it came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Watched {
    Absorbed,
    Answered,
    Doubted,
}

impl Forwarder {
    /// `None` if the owner is dead, and the watch is to draw a reset as any packet does.
    #[inline]
    pub(super) fn take_watch(
        &mut self,
        now: Time,
        (header, source): (Header, Source),
        (watch, decoded): (Watch<'_>, Decoded),
        buffer: &[u8],
    ) -> Option<Action> {
        // A bridge's phone has no address to lose, and a relay passes no watch on.
        if header.bridged || matches!(source, Source::Relay(_)) {
            return Some(Action::Drop(Discard::Malformed));
        }
        self.ration.on_watch();
        let (view, owner) = (&*self.view, decoded.id.owner);
        let token = view.keys.reset_token(decoded.attempt, watch.id);
        let mut place = Place::of(&header.client.into(), &header.public.into());
        let mut doubt = None;
        if !view.sound.contains(&owner) {
            if view.dead.contains(&owner) {
                return (!self.ration.take(now)).then_some(Action::Watch(Watched::Absorbed));
            }
            match view.reach.get(&owner.worker) {
                // Another process has that address now, and only it can say that the ID is dead.
                Some(Reach::Direct) => place = place.shifted(),
                Some(Reach::Relay(_)) => {}
                None => {
                    self.sightings.note_stranger(owner);
                    let packet = || held::Packet {
                        came: now,
                        owner,
                        came_back: false,
                        header,
                        buffer: buffer.to_vec(),
                    };
                    if view.undecided.contains(&owner.worker)
                        && self.held_watches.hold(*watch.id, packet())
                    {
                        return Some(Action::Held);
                    }
                    doubt = view.doubted.get(&owner.worker).copied();
                }
            }
        }
        let pace = view.pace;
        let is_quiet =
            doubt.is_none() && !watch.asks && watch.pace == pace && watch.proves(&token, place);
        if is_quiet || source == Source::Held {
            return Some(Action::Watch(Watched::Absorbed));
        }
        if !(self.guard).admit(now, watch.id, header.client, &watch.to_bytes()) {
            return Some(Action::Drop(Discard::Flood));
        }
        let nonce = watch.nonce;
        self.doubt.clear();
        self.doubt
            .extend(Word { nonce, place, pace }.to_bytes(&token));
        let Some(doubt) = doubt else {
            return Some(Action::Watch(Watched::Answered));
        };
        let mut noise = [0; 32];
        self.rng.fill_bytes(&mut noise);
        let len = doubt.write(watch::LEN, &token, &noise, &mut self.doubt);
        (self.doubt).truncate(len.expect("a watch is long enough to draw a doubt"));
        Some(Action::Watch(Watched::Doubted))
    }
}
