//! Faults on real processes, and a checker for what clients saw meanwhile.

pub mod check;
pub mod faults;
pub mod record;
