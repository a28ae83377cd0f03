//! Ending the cluster for good, in a scenario that goes on with a restored one.

use std::collections::HashMap;

use anyhow::Result;

use super::Harness;
use crate::record::{self, Micros, RecordEntry, RecordedExchange, RecordedReply, RecordedRequest, ShortId};

impl Harness {
    /// Kills every node, and then the load. The scenario must make the closing checks itself.
    pub fn end_cluster(&mut self) {
        self.ended = Some(self.now());
        self.kill(&self.running());
        self.traffic.abandon();
        self.recording_client.record.write(&RecordEntry::Destroyed);
    }

    /// When each payment was first acked.
    pub fn ack_times(&self) -> Result<HashMap<ShortId, Micros>> {
        self.recording_client.record.flush()?;
        let mut times = HashMap::new();
        record::read(&self.record, |entry| {
            if let RecordEntry::Exchange(RecordedExchange {
                answered,
                request: RecordedRequest::Submit { payment, .. },
                reply: RecordedReply::Accepted,
                ..
            }) = entry
            {
                let time = times.entry(*payment).or_insert(*answered);
                *time = *answered.min(time);
            }
        })?;
        Ok(times)
    }
}
