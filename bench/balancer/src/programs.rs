//! The maps and programs of `rig.bpf.c`.

use anyhow::{Context, Result};
use aya::maps::{Array, CpuMap, Map, MapError, PerCpuArray};
use aya::programs::{self, Xdp, XdpMode};
use aya::{Ebpf, EbpfLoader, Pod};

use crate::load::{Load, PART_LEN, VARIES_AT};

static OBJECT: &[u8] = aya::include_bytes_aligned!(concat!(env!("OUT_DIR"), "/rig.bpf.o"));

const FINE_BUCKETS: usize = 1000;
const COARSE_US: usize = 20;
const DELAY_BUCKETS: usize = 2000;

/// As many frames as a server's network card can hold for one queue.
const RING_FRAMES: u32 = 8192;

#[derive(Clone, Copy)]
#[repr(C)]
struct Settings {
    constant: [u8; VARIES_AT],
    wire: u32,
    ring: u32,
    turns: u32,
    parts_per_record: u32,
    last_at: u32,
    stamp_in: u32,
    stamp_out: u32,
    circulate: u32,
}

/// What the sink has seen.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct Tally {
    pub right: u64,
    pub wrong: u64,
    delays: [u64; DELAY_BUCKETS],
}

// SAFETY: both are `repr(C)` and made of integers.
unsafe impl Pod for Settings {}
// SAFETY: as above.
unsafe impl Pod for Tally {}

impl Tally {
    /// The delay within which `share` of the packets since `before` came.
    pub fn delay_us(&self, before: &Self, share: f64) -> f64 {
        let counts = || self.delays.iter().zip(before.delays).map(|(a, b)| a - b);
        let (wanted, mut seen) = (counts().sum::<u64>() as f64 * share, 0);
        let reached = |count| {
            seen += count;
            seen as f64 >= wanted
        };
        let bucket = counts().position(reached).unwrap_or(DELAY_BUCKETS);
        (bucket.min(FINE_BUCKETS) + bucket.saturating_sub(FINE_BUCKETS) * COARSE_US) as f64
    }
}

pub struct Programs {
    object: Ebpf,
    settings: Settings,
}

impl Programs {
    /// `wire` is the index of the interface that leads to the balancer.
    pub fn load(wire: u32, load: &Load) -> Result<Self> {
        let (parts, _) = load.records.as_chunks::<PART_LEN>();
        let object = EbpfLoader::new()
            .map_max_entries("rings", crate::cores::possible()? as u32)
            .map_max_entries("parts", parts.len() as u32)
            .load(OBJECT)?;
        let (stamp_in, stamp_out) = load.shape.stamp_at();
        let settings = Settings {
            constant: load.constant,
            wire,
            ring: 0,
            turns: (parts.len() / load.shape.parts()) as u32,
            parts_per_record: load.shape.parts() as u32,
            last_at: load.frame_len as u32 - 8,
            stamp_in: stamp_in as u32,
            stamp_out: stamp_out as u32,
            circulate: 0,
        };
        let mut programs = Self { object, settings };
        let mut map: Array<_, [u8; PART_LEN]> = programs.map("parts")?;
        for (index, part) in (0..).zip(parts) {
            map.set(index, part, 0)?;
        }
        programs.write_settings()?;
        Ok(programs)
    }

    pub fn attach(&mut self, name: &str, interfaces: &[String]) -> Result<()> {
        let program: &mut Xdp = self.program(name)?.try_into()?;
        program.load()?;
        for interface in interfaces {
            program.attach(interface, XdpMode::Driver)?;
        }
        Ok(())
    }

    /// Has the generators feed a deep ring that `core` empties onto the wire.
    pub fn feed_through_ring(&mut self, core: usize) -> Result<()> {
        let program: &mut Xdp = self.program("receive")?.try_into()?;
        program.load()?;
        let program = program.fd()?.try_clone()?;
        let mut rings: CpuMap<_> = self.map("rings")?;
        rings.set(core as u32, RING_FRAMES, Some(&program), 0)?;
        self.settings.ring = core as u32;
        self.write_settings()
    }

    pub fn set_circulate(&mut self, circulate: bool) -> Result<()> {
        self.settings.circulate = circulate.into();
        self.write_settings()
    }

    /// Fails if any packet has come out wrong.
    pub fn tally(&self) -> Result<Tally> {
        let map: PerCpuArray<_, Tally> = self.object.map("tally").context("tally")?.try_into()?;
        let each_core = map.get(&0, 0)?;
        let sum = |pick: &dyn Fn(&Tally) -> u64| each_core.iter().map(pick).sum();
        let tally = Tally {
            right: sum(&|core| core.right),
            wrong: sum(&|core| core.wrong),
            delays: std::array::from_fn(|bucket| sum(&|core| core.delays[bucket])),
        };
        anyhow::ensure!(
            tally.wrong == 0,
            "{} packets went to the wrong place or changed length",
            tally.wrong
        );
        Ok(tally)
    }

    fn write_settings(&mut self) -> Result<()> {
        let settings = self.settings;
        let mut map: Array<_, Settings> = self.map("settings")?;
        Ok(map.set(0, settings, 0)?)
    }

    fn program(&mut self, name: &str) -> Result<&mut programs::Program> {
        self.object.program_mut(name).context(name.to_owned())
    }

    fn map<'a, M: TryFrom<&'a mut Map, Error = MapError>>(&'a mut self, name: &str) -> Result<M> {
        let map = self.object.map_mut(name).context(name.to_owned())?;
        Ok(map.try_into()?)
    }
}
