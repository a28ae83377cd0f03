//! What the holder of a certificate may do on a peer port.

use rcgen::ExtendedKeyUsagePurpose::{self, ClientAuth, ServerAuth};
use rustls::pki_types::ServerName;

/// The host name that is in every node's certificate, and in no other. Nodes verify this name instead of a real host
/// name, since a peer may be reached through proxies and translated addresses.
pub const ANY_NODE: &str = "node.tollgate.invalid";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Dials nodes and witnesses, and answers nodes.
    Node,
    /// Only answers, and only those who have dialled a witness.
    Witness,
    /// A command that holds the authority. It only dials, and it alone may retire a witness.
    Operator,
}

impl Role {
    /// The role that a certificate has if it bears this host name.
    pub(crate) fn of_host(host: &str) -> Option<Self> {
        [Self::Node, Self::Witness, Self::Operator]
            .into_iter()
            .find(|it| it.host().eq_ignore_ascii_case(host))
    }

    pub(crate) fn host(self) -> &'static str {
        match self {
            Self::Node => ANY_NODE,
            Self::Witness => "witness.tollgate.invalid",
            Self::Operator => "operator.tollgate.invalid",
        }
    }

    /// The name under which to dial a holder of this role.
    pub fn server_name(self) -> ServerName<'static> {
        ServerName::try_from(self.host()).expect("it is a host name")
    }

    pub(crate) fn key_uses(self) -> Vec<ExtendedKeyUsagePurpose> {
        match self {
            Self::Node => vec![ServerAuth, ClientAuth],
            Self::Witness => vec![ServerAuth],
            Self::Operator => vec![ClientAuth],
        }
    }
}
