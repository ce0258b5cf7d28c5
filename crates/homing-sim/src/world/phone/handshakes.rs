//! Tells the judge of the handshakes that never became sessions.

use homing_quic::dialer::SessionNumber;

use super::Phone;
use crate::check::Ending;
use crate::world::stage::Stage;

impl Phone {
    /// The dialer starts handshakes unannounced, and their datagrams give them away.
    pub(super) fn notice_connection(&mut self, number: SessionNumber) {
        (self.handshakes).extend((self.connections_seen..=number.0).map(SessionNumber));
        self.connections_seen = self.connections_seen.max(number.0 + 1);
    }

    /// Ends those that have dropped out of the race. Call it when the dialer has no more events.
    pub(super) fn end_lost_handshakes(&mut self, stage: &mut Stage) {
        while let Some(place) = (self.handshakes.iter()).position(|it| !self.dialer.is_dialing(*it))
        {
            let number = self.handshakes.remove(place);
            self.handshakes.shrink_to_fit();
            let winner = self.dialer.session(number);
            if !winner.is_some_and(|session| session.is_confirmed()) {
                let ending = Ending::Failed("the handshake was abandoned".into());
                (stage.judge).session_ended(stage.at(), self.session_id(number), ending);
            }
        }
    }
}
