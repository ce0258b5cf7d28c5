//! A line on standard error for each thing that happens to a chosen phone.

use std::fmt;

use homing_quic::frame::{Frame, Frames};
use homing_quic::{Dialer, Direction};
use homing_route::watch::is_watch;

/// Its arguments are evaluated only for a phone that is traced.
macro_rules! trace {
    ($phone:expr, $stage:expr, $($message:tt)+) => {
        if $stage.traced.contains(&$phone.number) {
            let (seconds, message) = ($stage.at().as_secs_f64(), format!($($message)+));
            // Formatted first, so that a line is one write.
            let line = format!("{seconds:.4} phone {} {message}\n", $phone.number);
            eprint!("{line}");
        }
    };
}
pub(super) use trace;

/// Shows a datagram's packet number and frames.
pub(super) struct Contents<'a> {
    dialer: &'a Dialer,
    direction: Direction,
    datagram: &'a [u8],
}

impl<'a> Contents<'a> {
    pub fn new(dialer: &'a Dialer, direction: Direction, datagram: &'a [u8]) -> Self {
        Self {
            dialer,
            direction,
            datagram,
        }
    }
}

impl fmt::Display for Contents<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (_, connection) in self.dialer.connections() {
            let mut copy = self.datagram.to_vec();
            if let Some(packet) = connection.inspect(self.direction, &mut copy) {
                write!(f, "#{}", packet.number)?;
                for frame in Frames::new(packet.payload).flatten() {
                    match frame {
                        Frame::Stream {
                            id, offset, data, ..
                        } => write!(f, " | Stream {} {offset}+{}", id.0, data.len()),
                        Frame::Crypto { .. } => write!(f, " | Crypto"),
                        Frame::NewToken(_) => write!(f, " | NewToken"),
                        Frame::Ack(ack) => write!(f, " | Ack {}", ack.largest),
                        Frame::NewConnectionId { sequence, .. } => write!(f, " | NewId {sequence}"),
                        Frame::PathChallenge(data) => write!(f, " | Challenge {data:x}"),
                        Frame::PathResponse(data) => write!(f, " | Response {data:x}"),
                        other => write!(f, " | {other:?}"),
                    }?;
                }
                return Ok(());
            }
        }
        f.write_str(match (is_watch(self.datagram), self.direction) {
            (true, Direction::Sent) => "(watch)",
            (true, Direction::Received) => "(word)",
            (false, _) => "(handshake, reset or foreign)",
        })
    }
}
