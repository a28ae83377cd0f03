//! What a node serves to operators: the admin routes, alarms, metrics, traces and the console.
//!
//! It reads the figures of the node's other parts, and acts only through [`AdminLanes`] and [`Tokens`].

mod abandon;
mod alarms;
mod audit;
mod authorities;
mod chart;
mod coalesce;
mod console;
mod current_view;
mod doubts;
mod format;
mod freezes;
mod guards;
mod handles;
mod issuers;
mod metrics;
mod operator;
mod restartable;
mod roll_call;
mod routes;
mod traces;
mod unattended_raise;
mod witnesses;

pub use alarms::{RaisedAlarms, names, replica_alarms};
pub use authorities::open_route as authorities_route;
pub use console::is_origin;
pub use handles::{AdminLanes, Certainty, Readiness, Removals, Tokens};
pub use operator::{Gauges, Operator};
pub use restartable::{CLOSE_BEHIND, sound_replicas};
pub use roll_call::own_report;
pub use routes::{router, routes};
pub use traces::{RecentSpans, start_export};
pub use unattended_raise::{Uptime, raise_when_due};
pub use witnesses::WitnessProbe;
