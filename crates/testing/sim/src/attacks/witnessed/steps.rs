//! The steps that these attacks share.

use std::time::Duration;

use tollgate_directory::{Credential, DirectoryCommand};
use tollgate_payment::{ClientRequest, Payment};
use tollgate_topology::{GroupId, NodeId, Scope};

use crate::attacks::resolver::{merge, mint};
use crate::attacks::script::{AttackScript, MOMENT, SHARD};
use crate::server::SimInput;
use crate::witnesses::WitnessCut;

/// No payment may take longer after a fault that is to have no effect.
const SLOWEST_PAYMENT: Duration = Duration::from_secs(3);

/// Two payments at home on [`SHARD`] that spend one coin.
pub struct Rivals {
    pub first: Payment,
    pub second: Payment,
}

impl AttackScript<'_> {
    pub fn rivals(&mut self) -> Rivals {
        let parent = mint(self, true);
        self.wait(MOMENT);
        let [first, second] = [1, 2].map(|other| merge(vec![parent.spend(0), parent.spend(other)]));
        Rivals { first, second }
    }

    /// Stops at the moment at which a client is told that the payment is accepted.
    pub fn get_ack(&mut self, node: NodeId, payment: &Payment) {
        let submit = |script: &mut Self| script.ask(node, ClientRequest::Submit(payment.clone()));
        self.repeat("an ack", submit, |script| script.world.clients.acked.contains(&payment.id()));
    }

    /// Gives the nodes time to deny the first payment, or to accept the second.
    pub fn tempt(&mut self, nodes: &[NodeId], rivals: &Rivals) {
        for _ in 0..50 {
            for &node in nodes {
                self.ask(node, ClientRequest::Submit(rivals.second.clone()));
                self.ask(node, ClientRequest::Status(rivals.first.id()));
            }
            self.wait(MOMENT);
        }
    }

    pub fn expect_service(&mut self, node: NodeId) {
        self.expect_service_of(SHARD, node);
    }

    pub fn expect_service_of(&mut self, shard: GroupId, node: NodeId) {
        let (mint, began) = (self.new_mint_on(shard), self.world.event_queue.now());
        self.get_ack(node, &mint);
        let took = self.world.event_queue.now() - began;
        assert!(took <= SLOWEST_PAYMENT, "a payment took {took:?}");
    }

    /// After all its witnesses have restarted, a shard compares itself with its archived stream. Only that may take longer.
    pub fn expect_service_after_a_read_of_the_archive(&mut self, node: NodeId) {
        let (mint, began) = (self.new_mint(), self.world.event_queue.now());
        self.expect_within(SLOWEST_PAYMENT, "the election", |script| script.has_leader(SHARD));
        self.get_ack(node, &mint);
        let took = self.world.event_queue.now() - began;
        assert!(took <= SLOWEST_PAYMENT + 2 * self.world.mix.archive_delay, "a payment took {took:?}");
    }

    pub fn stop_archive(&mut self) {
        self.world.archive.down_until = Duration::MAX;
    }

    pub fn snapshot(&mut self, node: NodeId) -> usize {
        self.world.take_snapshot(self.server(node)).expect("the node runs")
    }

    pub fn revert(&mut self, node: NodeId, snapshot: usize) {
        assert!(self.world.revert(self.server(node), snapshot));
    }

    /// Each of these nodes reaches only these witnesses, as far as [`SHARD`] is concerned. Other nodes reach none.
    pub fn witness_only(&mut self, nodes: &[NodeId], witnesses: &[usize]) {
        let cut = |witness| {
            let mut others = self.world.nodes();
            others.retain(|it| !nodes.contains(it) || !witnesses.contains(&witness));
            WitnessCut { nodes: others, witness, stops_replies: false, only: Some(SHARD) }
        };
        self.world.witness_cuts = (0..self.world.witnesses.len()).map(cut).collect();
    }

    pub fn heal(&mut self) {
        self.world.cuts.clear();
        self.world.witness_cuts.clear();
    }

    /// Returns whether the directory confirms the credential within a few seconds.
    pub fn issue(&mut self, node: NodeId, name: &str) -> bool {
        let (tag, credential) = (self.world.rng.bits(), Credential::new(name, [Scope::Pay], name));
        self.world.feed(self.server(node), 0, SimInput::Command(tag, DirectoryCommand::Issue(credential)));
        self.wait(Duration::from_secs(5));
        self.world.confirmed_commands.contains(&tag)
    }

    pub fn wait_for_credential(&mut self, name: &str) {
        self.wait_for("a credential that was confirmed", |script| {
            let mut lanes = script.world.servers.iter().flat_map(|it| it.lanes());
            lanes.all(|lane| lane.view().credential(name).is_some())
        });
    }
}
