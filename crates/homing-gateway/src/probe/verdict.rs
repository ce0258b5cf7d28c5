//! What a service's replies show about its check of signatures. Nothing here does I/O.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reply {
    Http(u16),
    Grpc(u16),
    /// The service took the connection, and gave no answer in that protocol.
    HangUp,
    /// It took the connection, and then too long.
    Silence,
    Unreached,
}

/// In rising order of weight, for a service that has been asked in several protocols.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    /// The service was away, busy or of two minds.
    Unclear,
    /// It refuses both signatures alike.
    Alike,
    AcceptsWrong,
    Checks,
}

impl Reply {
    pub const TIRED: Self = Self::Http(429);

    fn is_success(self) -> bool {
        matches!(self, Self::Http(200..300) | Self::Grpc(0))
    }

    /// A proxy or a busy server gives these whatever it is asked.
    fn is_outage(self) -> bool {
        matches!(
            self,
            Self::Unreached
                | Self::Silence
                | Self::Http(408 | 429 | 502..=504)
                | Self::Grpc(4 | 8 | 14)
        )
    }

    fn is_failure(self) -> bool {
        matches!(self, Self::HangUp | Self::Http(500..))
    }
}

impl Verdict {
    /// The gateway knows none of the service's routes, so a right signature may well get a 404.
    /// It counts as accepted if it is treated otherwise than a wrong one, which is refused.
    pub fn of(wrong: Reply, right: Reply) -> Self {
        if wrong.is_success() {
            Self::AcceptsWrong
        } else if wrong.is_outage() || right.is_outage() {
            Self::Unclear
        } else if wrong.is_failure() && !right.is_success() {
            // A failing service can give two kinds of error by chance.
            Self::Unclear
        } else if wrong == right {
            Self::Alike
        } else {
            Self::Checks
        }
    }

    /// What one more wrong signature shows of a service that has passed with `refusal`, if it shows enough.
    pub fn of_repeat(refusal: Reply, wrong: Reply) -> Option<Self> {
        match wrong.is_outage() {
            true => Some(Self::Unclear),
            false => (wrong == refusal && !wrong.is_failure()).then_some(Self::Checks),
        }
    }

    /// A service may tire of wrong signatures, and say what a busy one says to all. So it is asked in an
    /// order that it cannot guess. Gives a verdict as soon as a reply breaks that pattern.
    pub fn of_trial(is_right: bool, reply: Reply) -> Option<Self> {
        match is_right {
            true => (reply.is_outage() || reply.is_failure()).then_some(Self::Unclear),
            false if reply.is_success() => Some(Self::AcceptsWrong),
            false => (reply != Reply::TIRED).then_some(Self::Unclear),
        }
    }

    /// Only a difference that is repeated is put down to the signature.
    pub fn of_two(first: [Reply; 2], second: [Reply; 2]) -> Self {
        match Self::of(second[0], second[1]) {
            Self::AcceptsWrong => Self::AcceptsWrong,
            verdict if first == second => verdict,
            _ => Self::Unclear,
        }
    }
}

impl fmt::Display for Reply {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Http(status) => write!(f, "{status}"),
            Self::Grpc(status) => write!(f, "gRPC's status {status}"),
            Self::HangUp => f.write_str("a hang-up"),
            Self::Silence | Self::Unreached => f.write_str("no answer"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Reply::*;
    use super::*;

    fn replies() -> impl Iterator<Item = Reply> + Clone {
        let statuses = (200..600).map(Http).chain((0..17).map(Grpc));
        statuses.chain([HangUp, Silence, Unreached])
    }

    #[test]
    fn a_service_that_ignores_signatures_never_passes_whatever_outage_comes_between() {
        for usual in replies().filter(|it| !it.is_failure()) {
            for outage in [
                usual,
                Silence,
                Unreached,
                Http(429),
                Http(502),
                Http(503),
                Grpc(14),
            ] {
                assert_ne!(Verdict::of(usual, outage), Verdict::Checks);
                assert_ne!(Verdict::of(outage, usual), Verdict::Checks);
            }
        }
    }

    #[test]
    fn one_odd_reply_among_four_passes_no_service() {
        for usual in replies() {
            for (odd, place) in replies().zip((0..4).cycle()) {
                let mut all = [usual; 4];
                all[place] = odd;
                let verdict = Verdict::of_two([all[0], all[1]], [all[2], all[3]]);
                assert_ne!(verdict, Verdict::Checks, "{all:?}");
            }
        }
    }

    #[test]
    fn a_service_that_treats_a_wrong_signature_as_a_right_one_never_passes_again() {
        for (refusal, right) in replies().flat_map(|a| replies().map(move |b| (a, b))) {
            if Verdict::of(refusal, right) == Verdict::Checks {
                assert_ne!(Verdict::of_repeat(refusal, right), Some(Verdict::Checks));
            }
        }
    }

    #[test]
    fn a_refusal_of_any_kind_passes_beside_an_acceptance() {
        for pair in [
            [Http(403), Http(200)],
            [Http(401), Http(404)],
            [Http(403), Http(401)],
            [Http(403), Http(500)],
            [Http(404), Http(204)],
            [HangUp, Http(200)],
            [Grpc(16), Grpc(12)],
            [Grpc(7), Grpc(0)],
        ] {
            assert_eq!(Verdict::of_two(pair, pair), Verdict::Checks, "{pair:?}");
        }
        assert_eq!(Verdict::of(Http(200), Http(403)), Verdict::AcceptsWrong);
    }
}
