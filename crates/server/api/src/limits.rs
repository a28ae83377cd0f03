//! What clients and their connections may hold at one server.

use std::time::Duration;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Limits {
    /// Clients may own all of these but the room for anonymous ones. Beyond that, the client with the most loses its oldest.
    pub connections: usize,
    /// The same holds for these.
    pub connections_per_address: usize,
    /// A connection counts against the first credential with the `pay` or `feed` scope that it shows.
    pub connections_per_client: usize,
    /// The most connections that have not yet shown such a credential. Beyond this, they
    /// displace each other.
    pub anonymous_connections: usize,
    /// For this long, an anonymous connection gives way only to one from a less crowded address.
    pub anonymous_grace: Duration,
    /// gRPC health needs no credential, so its calls are counted by address. A watch holds little.
    pub health_calls_per_address: usize,
    /// The same for gRPC reflection, whose streams may each hold a window of unread requests.
    pub reflections_per_address: usize,
    /// The most requests in progress on all of a client's connections, counted from their headers until their
    /// responses have been sent.
    pub requests_per_client: usize,
    pub streams_per_client: usize,
    /// Calls that read the feed, in each of its shares. Each may hold a few megabytes.
    pub feeds: usize,
    pub feeds_per_client: usize,
    /// A stream is not read while this many of its requests are unanswered.
    pub stream_requests: usize,
    /// The same for look-ups alone, which the node does not refuse for being too many.
    pub stream_look_ups: usize,
    /// A stream's look-ups wait while its client's unanswered ones, and those of all streams, would add up to more.
    pub look_ups: usize,
    /// A stream is also not read while the node holds this many bytes of its payments.
    pub stream_bytes: usize,
    /// For what one client's streams keep between batches: their buffers, and the answers that they owe.
    pub stream_buffer_bytes_per_client: usize,
    /// For the requests of one client that are being read or answered, on every route.
    pub body_bytes_per_client: usize,
    /// For the responses that one client has yet to read, on every route.
    pub response_bytes_per_client: usize,
    /// For all that the open connections hold together. Beyond it, the client with the most loses a connection.
    pub memory_bytes: usize,
    /// A connection is closed after this long with no request in progress. Incomplete headers do not count as
    /// a request.
    pub idle_timeout: Duration,
    /// From a request's headers to its response's, so it covers reading the body.
    pub request_timeout: Duration,
    /// How long work in flight may take to finish once a connection is to be closed.
    pub stop_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 4096,
            connections_per_address: 1536,
            connections_per_client: 512,
            anonymous_connections: 512,
            anonymous_grace: Duration::from_secs(3),
            health_calls_per_address: 1024,
            reflections_per_address: 8,
            requests_per_client: 16_384,
            streams_per_client: 256,
            feeds: 128,
            feeds_per_client: 32,
            stream_requests: 1 << 17,
            stream_look_ups: 1 << 14,
            look_ups: 1 << 17,
            stream_bytes: 64 << 20,
            stream_buffer_bytes_per_client: 128 << 20,
            body_bytes_per_client: 256 << 20,
            response_bytes_per_client: 64 << 20,
            memory_bytes: 1 << 30,
            idle_timeout: Duration::from_secs(10),
            request_timeout: Duration::from_secs(20),
            stop_timeout: Duration::from_secs(5),
        }
    }
}

impl Limits {
    /// The usual limits, with those on bytes scaled down so that clients hold an eighth of a small node's memory. They
    /// shrink to an eighth at most, which still has room for the largest batch. Zero means that the memory is unknown.
    pub fn for_memory(node_bytes: u64) -> Self {
        let usual = Self::default();
        let eight_pools = 8 * usual.memory_bytes as u64;
        let share =
            if node_bytes == 0 { 1.0 } else { (node_bytes as f64 / eight_pools as f64).clamp(0.125, 1.0) };
        let scaled = |bytes: usize| (bytes as f64 * share) as usize;
        Self {
            memory_bytes: scaled(usual.memory_bytes),
            stream_bytes: scaled(usual.stream_bytes),
            stream_buffer_bytes_per_client: scaled(usual.stream_buffer_bytes_per_client),
            body_bytes_per_client: scaled(usual.body_bytes_per_client),
            response_bytes_per_client: scaled(usual.response_bytes_per_client),
            ..usual
        }
    }

    /// These limits, with those on connections scaled down to this many in all.
    pub fn with_connections(self, most: usize) -> Self {
        let connections = most.min(self.connections);
        let scaled = |count: usize| (count * connections).div_ceil(self.connections);
        Self {
            connections,
            anonymous_connections: scaled(self.anonymous_connections),
            connections_per_client: self.connections_per_client.min(connections * 3 / 4),
            ..self
        }
    }

    /// How many of this many connections clients may own.
    pub(crate) fn owned_of(&self, connections: usize) -> usize {
        // Every connection begins as an anonymous one, and there must be room for one more than those to displace them.
        connections.saturating_sub(self.anonymous_connections + 1).max(self.connections_per_client)
    }
}
