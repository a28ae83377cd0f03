//! Hosts and addresses, as operators write them.

use std::net::{IpAddr, Ipv6Addr};

use rustls::pki_types::ServerName;
use socket2::{Domain, Socket, Type};

/// A DNS name or an IP address, in the form that a certificate holds. An IPv6 address may come in brackets.
pub fn bare_host(host: &str) -> Option<&str> {
    match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        Some(inside) => inside.parse::<Ipv6Addr>().is_ok().then_some(inside),
        None => ServerName::try_from(host).is_ok().then(|| host.trim_end_matches('.')),
    }
}

/// The bare host and the port of `host:port`. An IPv6 address needs its brackets here, since `::1:80` is one by itself.
pub fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':').filter(|(host, _)| host.parse::<Ipv6Addr>().is_err())?;
    Some((bare_host(host)?, port.parse().ok()?))
}

pub fn join(host: &str, port: u16) -> String {
    if host.parse::<Ipv6Addr>().is_ok() { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

pub fn is_wildcard(host: &str) -> bool {
    host.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified())
}

/// The wildcard on which this machine must listen to be reached as `host`. A DNS name may stand for addresses of
/// either family, so it gets a socket that takes both, where the system has those.
pub fn wildcard_for(host: &str) -> &'static str {
    let has_dual_stack = || Socket::new(Domain::IPV6, Type::STREAM, None)?.only_v6().map(|only| !only);
    let needs_ipv6 = match bare_host(host).and_then(|host| host.parse::<IpAddr>().ok()) {
        Some(ip) => ip.is_ipv6(),
        None => has_dual_stack().unwrap_or(false),
    };
    if needs_ipv6 { "::" } else { "0.0.0.0" }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_read_back_as_it_was_joined() {
        for (host, bare) in [
            ("::1", "::1"),
            ("[fd00::7]", "fd00::7"),
            ("10.0.0.7", "10.0.0.7"),
            ("Pay_1.test.", "Pay_1.test"),
        ] {
            assert_eq!(split(&join(host, 7400)), Some((bare, 7400)));
        }
    }

    #[test]
    fn what_no_client_could_dial_is_refused() {
        for host in
            ["", "a b", "a:7400", "https://a", "a/b", "me@a", "[a]", "fe80::1%eth0", "10.0.0", "bücher.test"]
        {
            assert_eq!(bare_host(host), None, "{host}");
        }
        for address in ["::1:7400", "[::1]", "a", "a:", ":7400", "a:70000", "a:7400/"] {
            assert_eq!(split(address), None, "{address}");
        }
    }
}
