//! Packets outside the active path's flight, whose acknowledgement still shows that stream bytes
//! have arrived: those that a switch left on the old path, copies that took another, and those that
//! were taken for lost.
//!
//! Much of what a switch leaves behind has arrived, or soon will. To send it all again would keep the
//! new path from carrying anything new. See `journal/what-a-move-leaves-in-flight.md`.

use super::flight::Flight;
use super::{FULL_LOG, Fate, SentFrame, SentFrames, SentPacket, Settled};
use crate::Time;
use crate::frame::Ack;

/// A packet is forgotten once an acknowledgement lacks it this long after it was given up.
const LIFETIME: u64 = 2_000_000;
/// So many of the packets that repair what a switch has lost wait for neither window nor pacer.
const PROMPT_REPAIRS: u8 = 2;

#[derive(Debug, Default)]
pub(crate) struct Strays(Option<Box<Lists>>);

#[derive(Debug, Default)]
struct Lists {
    /// Left on the old path, and not yet sent again.
    undecided: Flight,
    /// How long it takes to go by the old path and be acknowledged by the new one.
    rtt: u64,
    /// The bytes of these go by the active path as well. By number.
    doubled: Vec<SentPacket>,
    prompt_repairs: u8,
}

impl Strays {
    /// Takes over the `flight` of a path that is left, and gives the frames to
    /// send again at once. That is all but those which `can_wait` for the peer's word.
    pub fn leave(
        &mut self,
        now: Time,
        flight: Flight,
        rtt: u64,
        can_wait: impl Fn(&SentFrame) -> bool,
    ) -> Settled {
        let mut lost = Settled::new();
        let lists = self.0.get_or_insert_default();
        lists.rtt = rtt;
        let earlier = std::mem::take(&mut lists.undecided);
        for mut packet in earlier.into_iter().chain(flight) {
            let urgent;
            (packet.frames, urgent) = packet.frames.into_iter().partition(&can_wait);
            lists.give_up(now, packet.number, urgent, &mut lost);
            if !packet.frames.is_empty() {
                lists.undecided.push_back(packet);
            }
        }
        self.tidy();
        lost
    }

    /// Packet `number` is a copy that takes another path, or has been taken for lost.
    pub fn on_doubled(&mut self, now: Time, number: u64, frames: SentFrames) {
        self.0.get_or_insert_default().double(now, number, frames);
        self.tidy();
    }

    /// Returns how many of the packets that `ack` covers had been sent again, or soon would be.
    pub fn on_ack(&mut self, now: Time, ack: &Ack<'_>, settled: &mut Settled) -> usize {
        let Some(lists) = &mut self.0 else { return 0 };
        let doubled = lists.doubled.len();
        let mut on_acked = |packet: SentPacket| {
            settled.extend(packet.frames.into_iter().map(|frame| (frame, Fate::Acked)));
        };
        for range in ack.ranges() {
            let places = |packets: &[SentPacket]| {
                packets.partition_point(|it| it.number < *range.start())
                    ..packets.partition_point(|it| it.number <= *range.end())
            };
            (lists.undecided).remove(places(&lists.undecided), &mut on_acked);
            (lists.doubled.drain(places(&lists.doubled))).for_each(&mut on_acked);
        }
        let needless = doubled - lists.doubled.len();
        self.give_up_missing(now, Some(ack.largest), settled);
        needless
    }

    /// The peer has just said what it has. A packet that it lacks is lost if it has had a round trip
    /// to arrive, or if a later one has overtaken it.
    pub fn give_up_missing(&mut self, now: Time, largest_acked: Option<u64>, lost: &mut Settled) {
        let Some(lists) = &mut self.0 else { return };
        let rtt = lists.rtt;
        let is_lost =
            |it: &SentPacket| Some(it.number) < largest_acked || it.time.after(rtt) <= now;
        while let Some(packet) = lists.undecided.pop_front_if(is_lost) {
            lists.give_up(now, packet.number, packet.frames, lost);
            lists.prompt_repairs = PROMPT_REPAIRS.min(lists.prompt_repairs + 1);
        }
        lists.doubled.retain(|it| now < it.time.after(LIFETIME));
        self.tidy();
    }

    /// A rebinding has held back the acknowledgements that would have opened the window.
    pub fn on_rebinding(&mut self) {
        self.0.get_or_insert_default().prompt_repairs = 1;
    }

    /// Whether the peer has yet to say what became of something that a switch left.
    pub fn any_undecided(&self) -> bool {
        self.0.as_ref().is_some_and(|it| !it.undecided.is_empty())
    }

    /// Whether the next packet of a transfer is such a repair. New bytes may have filled the window,
    /// and none of them can be read before it.
    pub fn take_prompt_repair(&mut self) -> bool {
        let lists = self.0.as_mut().filter(|it| it.prompt_repairs > 0);
        lists.map(|it| it.prompt_repairs -= 1).is_some()
    }

    #[cfg(feature = "server")]
    pub fn allocated(&self) -> usize {
        self.0.as_ref().map_or(0, |lists| {
            let doubled = lists.doubled.capacity() * size_of::<SentPacket>();
            size_of::<Lists>() + lists.undecided.allocated() + doubled
        })
    }

    fn tidy(&mut self) {
        self.0.take_if(|lists| {
            let excess = lists.doubled.len().saturating_sub(FULL_LOG);
            lists.doubled.drain(..excess);
            lists.undecided.is_empty() && lists.doubled.is_empty()
        });
    }
}

impl Lists {
    fn give_up(&mut self, now: Time, number: u64, frames: SentFrames, lost: &mut Settled) {
        lost.extend(frames.iter().map(|&frame| (frame, Fate::Lost)));
        self.double(now, number, frames);
    }

    /// Only stream bytes may meet two fates. A stream's end is left to the active path.
    fn double(&mut self, time: Time, number: u64, frames: SentFrames) {
        for mut frame in frames {
            if let SentFrame::Stream { fin, len: 1.., .. } = &mut frame {
                *fin = false;
                let place = self.doubled.partition_point(|it| it.number <= number);
                let packet = SentPacket {
                    number,
                    time,
                    size: 0,
                    frames: [frame].into(),
                };
                self.doubled.insert(place, packet);
            }
        }
    }
}
