//! A witness that has read no store, and so has yet to learn which nodes are removed.

use super::*;

/// Its only store is not mounted.
async fn unaware_site() -> Site {
    let mut site = Site::new(0).await;
    site.stores.push(site.folder.path().join("unmounted"));
    site.incarnation = Some(Incarnation(5));
    site
}

fn node_named(site: &Site, name: &str) -> Node {
    site.node_as(site.identity_of(name), "w", CLUSTER)
}

/// A witness takes a channel's requests in order.
async fn flush(node: &Node) {
    until(async || node.client.status(ID).await.is_ok()).await;
}

/// Ends the hearing, with two nodes that know "removed" to be so.
async fn tell_of_the_removal(site: &Site) -> [Node; 2] {
    let nodes = ["a", "b"].map(|name| node_named(site, name));
    for node in &nodes {
        node.client.revoke(["removed".into()].into());
        _ = node.client.status(ID).await;
    }
    nodes
}

/// Returns a witness that is reverted into its hearing, and has been shown a reply that it has forgotten.
async fn revert_and_remind(site: &mut Site, name: &str) -> WitnessServer {
    let (witness, mut node) = (site.start().await, node_named(site, name));
    node.ask(None).await;
    witness.stop().await;
    site.is_unaware = true;
    let reverted = site.start().await;
    flush(&node).await;
    reverted
}

#[tokio::test]
async fn only_a_sound_nodes_word_of_a_rotation_counts() {
    let mut site = unaware_site().await;
    site.is_unaware = true;
    let _witness = site.start().await;
    for (name, number) in [("removed", 9), ("sound", 2)] {
        let node = node_named(&site, name);
        node.client.note_archived(number.into());
        flush(&node).await;
    }
    let [mut node, _] = tell_of_the_removal(&site).await;
    node.ask(None).await;
    assert_eq!(last_rotation(&site.authority, CLUSTER, &site.address.to_string()).await.unwrap(), 2);
}

#[tokio::test]
async fn a_removed_node_cannot_stop_it() {
    let mut site = unaware_site().await;
    let witness = revert_and_remind(&mut site, "removed").await;
    let [mut node, _] = tell_of_the_removal(&site).await;
    tokio::select! {
        _ = node.ask(None) => {}
        failure = witness.failure() => panic!("{failure:#}"),
    }
}

#[tokio::test]
async fn a_sound_node_stops_it_before_it_answers_for_any_mark() {
    let mut site = unaware_site().await;
    let witness = revert_and_remind(&mut site, "sound").await;
    let [mut node, _] = tell_of_the_removal(&site).await;
    tokio::select! {
        reply = node.ask(None) => panic!("a reverted witness answers {reply:?}"),
        failure = witness.failure() => assert!(format!("{failure:#}").contains("reverted"), "{failure:#}"),
    }
}

#[tokio::test]
async fn a_removed_node_cannot_shut_out_the_last_release() {
    let (mut site, format) = (unaware_site().await, tollgate_topology::FORMAT);
    create_disk(&site.data_dir(), CLUSTER, "w", FIRST_DISK.0, format - 1).unwrap();
    site.is_unaware = true;
    let (before, _witness) = (std::fs::read(site.marks_file()).unwrap(), site.start().await);
    let node = node_named(&site, "removed");
    until(async || node.client.require_format(ID, format).await.is_ok()).await;
    assert!(std::fs::read(site.marks_file()).unwrap() == before, "it has rewritten its marks");
}

/// Nodes send a spare no marks.
#[tokio::test]
async fn sound_nodes_can_raise_the_format_of_a_spare() {
    let (mut site, format) = (unaware_site().await, tollgate_topology::FORMAT);
    create_disk(&site.data_dir(), CLUSTER, "w", FIRST_DISK.0, format - 1).unwrap();
    site.is_unaware = true;
    let (before, _witness) = (std::fs::read(site.marks_file()).unwrap(), site.start().await);
    let nodes = ["a", "b", "c"].map(|name| node_named(&site, name));
    let raise = async || {
        for node in &nodes {
            until(async || node.client.require_format(ID, format).await.is_ok()).await;
        }
        std::fs::read(site.marks_file()).unwrap() != before
    };
    assert!(raise().await, "it keeps the old format");
}
