//! What bulk data has shown of the last few networks, so that the next photo starts at speed.

use super::congestion::Lesson;

const MAX_NETWORKS: usize = 4;

/// Lessons by the network's name, the newest first.
#[derive(Clone, Debug, Default)]
pub(crate) struct Networks(Vec<(u64, Lesson)>);

impl Networks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Keeps the newer lesson of each network.
    pub fn merge(&mut self, other: &Self) {
        for &(network, lesson) in &other.0 {
            self.keep(network, lesson);
        }
    }

    pub(super) fn keep(&mut self, network: u64, lesson: Lesson) {
        let is_newer = |known: &Lesson| known.learned_at > lesson.learned_at;
        if self.get(network).is_some_and(is_newer) {
            return;
        }
        self.forget(network);
        let place = self.0.partition_point(|(_, known)| is_newer(known));
        self.0.reserve_exact(1);
        self.0.insert(place, (network, lesson));
        self.0.truncate(MAX_NETWORKS);
    }

    pub(super) fn forget(&mut self, network: u64) {
        self.0.retain(|&(known, _)| known != network);
    }

    pub(super) fn get(&self, network: u64) -> Option<&Lesson> {
        let found = self.0.iter().find(|&&(known, _)| known == network);
        found.map(|(_, lesson)| lesson)
    }
}
