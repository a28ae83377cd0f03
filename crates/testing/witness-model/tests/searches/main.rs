//! What is searched, and the verdict that each search must reach. `--nocapture` prints sizes and counterexamples.

mod cold_start;
mod copies;
mod family;
mod gaps;
mod group;
mod notes;
mod numbers;
mod ranks;
mod revocation;
