//! What kind of machine a figure was taken on.

use std::hint::black_box;
use std::path::Path;
use std::time::Duration;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use procfs::{CpuInfo, Current, LoadAverage};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tollgate_payment::Backend;

const REFERENCE_SIGNATURES: u32 = 2000;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Machine {
    pub processor: String,
    pub cores: usize,
    pub has_ifma: bool,
    /// Over the minute before the benchmark. Above about 1, other work was running.
    pub load_average: Option<f32>,
}

impl Machine {
    pub fn this_one() -> Self {
        let cpus = CpuInfo::current().ok();
        let model = cpus.as_ref().and_then(|cpus| cpus.model_name(0));
        Self {
            processor: model.unwrap_or(std::env::consts::ARCH).to_owned(),
            cores: cores(),
            has_ifma: Backend::fastest() == Backend::Ifma,
            load_average: LoadAverage::current().ok().map(|load| load.one),
        }
    }
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn is_in_memory(folder: &Path) -> bool {
    const TMPFS: u64 = 0x0102_1994;
    rustix::fs::statfs(folder).is_ok_and(|file_system| file_system.f_type as u64 == TMPFS)
}

/// What this process has used so far.
pub fn own_cpu() -> Duration {
    read(ClockId::ProcessCPUTime)
}

/// The reference cost of a signature: one unbatched `verify_strict` of `ed25519-dalek`, including decoding the key.
///
/// It is CPU time, measured while no load runs. Under load it would be higher, which would make the servers look better
/// by comparison.
pub fn reference_verify_us() -> f64 {
    let message = [7; 32];
    let sign = |_| {
        let key = SigningKey::from_bytes(&rand::random());
        (key.verifying_key().to_bytes(), key.sign(&message))
    };
    let signed: Vec<_> = (0..REFERENCE_SIGNATURES).map(sign).collect();
    let before = read(ClockId::ThreadCPUTime);
    for (key, signature) in &signed {
        let checked =
            VerifyingKey::from_bytes(black_box(key)).and_then(|key| key.verify_strict(&message, signature));
        assert!(checked.is_ok());
    }
    (read(ClockId::ThreadCPUTime) - before).as_secs_f64() * 1e6 / f64::from(REFERENCE_SIGNATURES)
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is not negative")
}
