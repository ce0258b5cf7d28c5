//! Sorts a turn's datagrams into runs, each for one session, since uploads arrive interleaved.
//!
//! Datagrams under one ID keep their order, and none overtakes a handshake's.

use homing_quic::{SERVER_ID_LEN, short_id};
use homing_udp::Passage;
use smallvec::SmallVec;

use super::intake::TURN;

const NO_RUN: u8 = u8::MAX;
const _: () = assert!(TURN <= NO_RUN as usize);

#[derive(Default)]
pub(super) struct Runs<'a> {
    /// In the order of their first datagrams.
    runs: SmallVec<[Run<'a>; TURN]>,
    datagrams: SmallVec<[&'a mut [u8]; TURN]>,
}

struct Run<'a> {
    passage: &'a Passage,
    /// The end of the ID, which is random. The transport compares all of it.
    tag: u32,
    start: u8,
    len: u8,
}

impl<'a> Runs<'a> {
    /// Call it once, with at most `TURN` datagrams. Each has its packet after `header_len` bytes.
    pub fn sort(
        &mut self,
        turn: impl Iterator<Item = (&'a Passage, &'a mut [u8])>,
        header_len: usize,
    ) {
        let mut latest = [NO_RUN; 256];
        let mut numbered = SmallVec::<[_; TURN]>::new();
        turn.for_each(|(passage, bytes)| {
            let Some(tag) = bytes.get(header_len..).and_then(short_id).map(tag) else {
                latest.fill(NO_RUN);
                return numbered.push((self.start_run(passage, 0), bytes));
            };
            let number = &mut latest[usize::from(tag as u8)];
            match self.runs.get_mut(usize::from(*number)) {
                Some(run) if run.tag == tag && run.came_by(passage) => run.len += 1,
                _ => *number = self.start_run(passage, tag),
            }
            numbered.push((*number, bytes));
        });
        let mut end = 0;
        for run in &mut self.runs {
            end += run.len;
            run.start = end;
        }
        self.datagrams.resize_with(end.into(), Default::default);
        for (number, bytes) in numbered.iter_mut().rev() {
            let run = &mut self.runs[usize::from(*number)];
            run.start -= 1;
            self.datagrams[usize::from(run.start)] = std::mem::take(bytes);
        }
    }

    pub fn len(&self) -> usize {
        self.runs.len()
    }

    /// The first datagram of each run.
    pub fn firsts(&self) -> impl Iterator<Item = &[u8]> {
        let runs = self.runs.iter();
        runs.map(|run| &*self.datagrams[usize::from(run.start)])
    }

    pub fn for_each(&mut self, mut serve: impl FnMut(&Passage, &mut [&'a mut [u8]])) {
        for run in &self.runs {
            let datagrams = &mut self.datagrams[run.start.into()..][..run.len.into()];
            serve(run.passage, datagrams);
        }
    }

    fn start_run(&mut self, passage: &'a Passage, tag: u32) -> u8 {
        self.runs.push(Run {
            passage,
            tag,
            start: 0,
            len: 1,
        });
        self.runs.len() as u8 - 1
    }
}

impl Run<'_> {
    fn came_by(&self, passage: &Passage) -> bool {
        std::ptr::eq(self.passage, passage) || self.passage == passage
    }
}

fn tag(&[.., a, b, c, d]: &[u8; SERVER_ID_LEN]) -> u32 {
    u32::from_le_bytes([a, b, c, d])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each datagram is a sender's port, an ID's last four bytes, and whether its header is long.
    fn sorted(turn: &[(u16, u32, bool)]) -> Vec<Vec<u8>> {
        let made = turn.iter().zip(0..).map(|(&(port, tag, long), place)| {
            let from = ([127, 0, 0, 1], port).into();
            let (to, ecn) = (from, 0);
            let mut bytes = vec![place, if long { 0xc0 } else { 0x40 }];
            bytes.extend([0; SERVER_ID_LEN - 4].into_iter().chain(tag.to_le_bytes()));
            (Passage { from, to, ecn }, bytes)
        });
        let mut made: Vec<_> = made.collect();
        let (mut runs, mut places) = (Runs::default(), Vec::new());
        let turn = made.iter_mut();
        runs.sort(turn.map(|(passage, bytes)| (&*passage, &mut bytes[..])), 1);
        runs.for_each(|_, run| places.push(run.iter().map(|bytes| bytes[0]).collect()));
        places
    }

    #[test]
    fn interleaved_sessions_are_told_apart() {
        let (a, b) = ((1, 7, false), (1, 8, false));
        assert_eq!(sorted(&[a, b, a, b, a]), [vec![0, 2, 4], vec![1, 3]]);
    }

    #[test]
    fn nothing_overtakes_a_handshake_or_its_own_id_from_elsewhere() {
        let a = (1, 7, false);
        for between in [(1, 7, true), (2, 7, false), (1, 7 + 256, false)] {
            assert_eq!(sorted(&[a, between, a, a]), [vec![0], vec![1], vec![2, 3]]);
        }
    }
}
