//! Traces of real links, which repeat when they end. There are two formats.
//!
//! In mahimahi's, each line is a millisecond at which the link could pass 1,500 bytes. In a log of
//! echoes, each line begins with the milliseconds at which an echo left and came back, and the first
//! line may be a heading.

use std::time::Duration;

/// What one line of mahimahi's format lets pass.
pub const BYTES_A_CHANCE: u64 = 1500;

/// One direction of a link, in milliseconds from its start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recording {
    Chances(Chances),
    Echoes(Echoes),
}

/// In order, and the last is above zero.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chances(Vec<u32>);

/// When each left, in order, and how much longer than the median it took. The last left after zero.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Echoes(Vec<(u32, u32)>);

impl Recording {
    pub fn parse(text: &str) -> Result<Self, String> {
        let mut rows: Vec<(u64, Option<u64>)> = Vec::new();
        for (line, number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
            let mut fields = line.split_whitespace().map(str::parse::<u64>);
            let (at, back) = match (fields.next(), fields.next().transpose()) {
                (None, _) => continue,
                (Some(Err(_)), Err(_)) if number == 1 => continue,
                (Some(Ok(at)), Ok(back)) => (at, back),
                _ => return Err(format!("line {number} is not in whole milliseconds")),
            };
            let last = rows.last().copied().unwrap_or((at, back));
            if last.1.is_some() != back.is_some() {
                return Err(format!("line {number} has other columns than the last"));
            }
            if at < last.0 || back.is_some_and(|back| back < at) {
                return Err(format!("line {number} goes back in time"));
            }
            rows.push((at, back));
        }
        let took = |&(at, back): &(u64, Option<u64>)| Some(back? - at);
        let mut round_trips: Vec<_> = rows.iter().filter_map(took).collect();
        round_trips.sort_unstable();
        let start = if round_trips.is_empty() { 0 } else { rows[0].0 };
        let length = rows.last().map_or(0, |last| last.0 - start);
        if length == 0 || length.max(*round_trips.last().unwrap_or(&0)) > u32::MAX.into() {
            return Err("a trace must last between a millisecond and 49 days".into());
        }
        let Some(&median) = round_trips.get(round_trips.len() / 2) else {
            let times = rows.iter().map(|row| row.0 as u32);
            return Ok(Self::Chances(Chances(times.collect())));
        };
        let echo = |row: &(u64, _)| {
            Some((
                (row.0 - start) as u32,
                took(row)?.saturating_sub(median) as u32,
            ))
        };
        Ok(Self::Echoes(Echoes(rows.iter().filter_map(echo).collect())))
    }
}

impl Chances {
    /// How many come before this time.
    pub fn before(&self, at: Duration) -> u64 {
        let Some(millis) = (at.as_micros().div_ceil(1000) as u64).checked_sub(1) else {
            return 0;
        };
        let (laps, rest) = (millis / self.lap(), millis % self.lap());
        laps * self.count() + self.0.partition_point(|it| u64::from(*it) <= rest) as u64
    }

    /// When the one of this number comes.
    pub fn time(&self, number: u64) -> Duration {
        let within = self.0[(number % self.count()) as usize];
        Duration::from_millis(number / self.count() * self.lap() + u64::from(within))
    }

    /// How many bytes pass in this time, on average.
    pub fn mean_bytes(&self, time: Duration) -> u64 {
        let laps = time.as_secs_f64() * 1e3 / self.lap() as f64;
        (laps * (self.count() * BYTES_A_CHANCE) as f64) as u64
    }

    fn count(&self) -> u64 {
        self.0.len() as u64
    }

    fn lap(&self) -> u64 {
        self.0[self.0.len() - 1].into()
    }
}

impl Echoes {
    /// How long a packet that is sent at this time is held: until the echo before it was let go.
    pub fn hold(&self, at: Duration) -> Duration {
        let rest = (at.as_millis() % u128::from(self.0[self.0.len() - 1].0)) as u32;
        let (left, late) = self.0[self.0.partition_point(|echo| echo.0 <= rest) - 1];
        Duration::from_millis(late.saturating_sub(rest - left).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn chances_repeat() {
        let Ok(Recording::Chances(trace)) = Recording::parse("\u{feff}0\r\n3\r\n3\r\n\r\n10")
        else {
            panic!()
        };
        let times: Vec<_> = (0..12).map(|number| trace.time(number)).collect();
        assert_eq!(times[..6], [0, 3, 3, 10, 10, 13].map(|ms| MS * ms));
        for at in (0..60).map(|step| MS * step / 2) {
            let earlier = times.iter().filter(|time| **time < at).count();
            assert_eq!(trace.before(at), earlier as u64, "{at:?}");
        }
        assert_eq!(trace.mean_bytes(5 * MS), 3000);
    }

    #[test]
    fn a_late_echo_holds_what_follows_it() {
        let text = "sent back\n1000 1020 x\n1100 1420\n1500 1520\n1600 1620";
        let Ok(Recording::Echoes(trace)) = Recording::parse(text) else {
            panic!()
        };
        let holds = [0, 100, 250, 450, 700].map(|ms| trace.hold(MS * ms));
        assert_eq!(holds, [0, 300, 150, 0, 300].map(|ms| MS * ms));
    }

    #[test]
    fn time_goes_forward_in_any_trace_that_is_accepted() {
        use rand::seq::IndexedRandom;
        let random = &mut <rand::rngs::SmallRng as rand::SeedableRng>::seed_from_u64(1);
        let words = ["0", "7", "4294967295", "\n", "\n", " ", "x"];
        for round in 0..20_000 {
            let text: String = (0..round % 9)
                .map(|_| *words.choose(random).unwrap())
                .collect();
            let at = MS * round / 3;
            match Recording::parse(&text) {
                Ok(Recording::Chances(it)) => assert!(it.time(it.before(at)) >= at, "{text}"),
                Ok(Recording::Echoes(it)) => assert!(it.hold(at) <= MS * u32::MAX),
                Err(_) => {}
            }
        }
    }

    #[test]
    fn a_mistake_is_named() {
        let cases = [
            ("", "must last"),
            ("0\n0", "must last"),
            ("1\n9999999999", "must last"),
            ("5\n4", "line 2 goes back"),
            ("5 4", "line 1 goes back"),
            ("1\n2.5", "line 2 is not"),
            ("1\n2 3", "line 2 has other"),
        ];
        for (text, cause) in cases {
            assert!(
                Recording::parse(text).unwrap_err().contains(cause),
                "{text}"
            );
        }
    }
}
