//! The directory, its agents and its planner, on a model cluster.

mod commands;
mod credentials;
mod founding;
mod giving_up;
mod growing;
mod healing;
#[allow(dead_code)]
mod model;
mod room;
mod team_leaders;
mod views;
mod witnesses;
