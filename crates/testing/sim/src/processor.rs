//! Lanes whose work takes time, for tests of overload. Other runs have none of this, and their lanes take no time.
//!
//! As on a node, a turn takes all the input that has gathered, and its effects leave when it ends. So a lane that is given too much
//! takes longer and longer turns.

use std::time::Duration;

use tollgate_flow::Busyness;
use tollgate_lane::LaneMessage;

use crate::event_queue::Time;
use crate::server::{LaneAddress, SimInput};
use crate::world::{Event, World};

/// What a turn costs beside its input, in requests to a shard. The other costs are in that unit too.
const TURN: f64 = 5.0;
const CLIENT_REQUEST: f64 = 0.5;
const REPLY: f64 = 0.25;
const REPLICATED_BYTE: f64 = 1.0 / 400.0;

#[derive(Default)]
pub struct Processor {
    waiting: Vec<SimInput>,
    /// When the turn that is under way began, and its input.
    turn: Option<(Time, Vec<SimInput>)>,
    busyness: Busyness,
    /// What each turn takes besides, as on a starved machine or one with very many shards.
    pub overhead: Duration,
}

impl Processor {
    pub fn is_in_turn(&self) -> bool {
        self.turn.is_some()
    }

    pub fn add(&mut self, input: SimInput) {
        self.waiting.push(input);
    }

    #[cfg(test)]
    pub fn waiting_client_requests(&self) -> usize {
        self.waiting.iter().filter(|it| matches!(it, SimInput::ClientRequest(..))).count()
    }
}

fn cost(input: &SimInput) -> f64 {
    match input {
        SimInput::ClientRequest(..) => CLIENT_REQUEST,
        SimInput::Message(_, LaneMessage::Requests { requests, .. }) => requests.views().count() as f64,
        SimInput::Message(_, LaneMessage::Bundle { parts, .. }) => {
            parts.iter().flat_map(|(_, requests)| requests.views()).count() as f64
        }
        SimInput::Message(_, LaneMessage::Replies { replies, .. }) => REPLY * replies.len() as f64,
        SimInput::Message(_, message) => {
            REPLICATED_BYTE * borsh::object_length(message).expect("a message has a length") as f64
        }
        _ => 0.0,
    }
}

impl World {
    /// Begins a turn with all the input that waits. One request to a shard takes `request_time`.
    pub fn begin_turn(&mut self, place: LaneAddress, request_time: Duration) {
        let Some(process) = Self::process_at(&mut self.servers, place) else { return };
        let processor = &mut process.threads[place.lane].processor;
        let inputs = std::mem::take(&mut processor.waiting);
        let time = processor.overhead + request_time.mul_f64(TURN + inputs.iter().map(cost).sum::<f64>());
        processor.turn = Some((self.event_queue.now(), inputs));
        self.event_queue.plan(time, Event::EndTurn(place));
    }

    pub fn end_turn(&mut self, place: LaneAddress) {
        let Some(process) = Self::process_at(&mut self.servers, place) else { return };
        let (thread, time) = (&mut process.threads[place.lane], self.event_queue.now());
        let (began, inputs) = thread.processor.turn.take().expect("a turn is under way");
        thread.lane.set_busy(thread.processor.busyness.is_busy(began));
        thread.processor.busyness.note_turn(began..time);
        inputs.into_iter().for_each(|input| input.give_to(&mut thread.lane, process.clock.read(time)));
        if !thread.processor.waiting.is_empty() {
            let next_turn = self.mix.poll_lag.saturating_sub(time - began);
            self.poll_within(place, next_turn);
        }
        self.poll_now(place);
    }
}
