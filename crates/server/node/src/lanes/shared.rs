//! What the lanes' threads work with.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use tollgate_admission::{Meters, Screen};
use tollgate_archiver::Archiver;
use tollgate_lane::LaneTuning;
use tollgate_mesh::Mesh;
use tollgate_operator::RecentSpans;
use tollgate_storage::Storage;
use tollgate_topology::{Incarnation, NodeId};
use tollgate_witness::WitnessClient;

use super::{handle::Lanes, responses::Responses};
use crate::view::SharedView;

pub struct LaneShared {
    pub id: NodeId,
    pub incarnation: Incarnation,
    /// The zero of the lanes' clock.
    pub started: Instant,
    pub tuning: LaneTuning,
    pub cores: usize,
    pub data_dir: PathBuf,
    pub lanes: Lanes,
    pub responses: Responses,
    pub view: SharedView,
    pub mesh: Arc<Mesh>,
    pub witnesses: WitnessClient,
    pub storage: Storage,
    pub archiver: Arc<Archiver>,
    pub screen: Arc<Screen>,
    pub meters: Arc<Meters>,
    pub spans: Arc<RecentSpans>,
}
