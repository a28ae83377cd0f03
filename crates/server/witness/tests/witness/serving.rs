use std::fs;

use super::*;

#[tokio::test]
async fn a_restart_keeps_the_disk_and_its_marks_and_the_node_finds_it_again() {
    let site = Site::new(0).await;
    let (witness, mut node) = (site.start().await, site.node());
    let size = site.marks_file().metadata().unwrap().len();
    for count in 1..=200 {
        assert_eq!(count_in(&node.ask(Some(mark(count))).await), Some(count));
    }
    let before = node.ask(Some(mark(3))).await;
    assert_eq!((count_in(&before), before.from.id, before.from.disk), (Some(200), ID, FIRST_DISK));
    assert_eq!(node.client.status(ID).await.unwrap().syncs, 200);
    assert_eq!(site.marks_file().metadata().unwrap().len(), size);

    witness.stop().await;
    assert!(node.client.status(ID).await.is_err());
    let _witness = site.start().await;
    let after = node.ask(None).await;
    assert_eq!((count_in(&after), after.from.disk), (Some(200), FIRST_DISK));
    assert_ne!(after.from.incarnation, before.from.incarnation);
}

#[tokio::test]
async fn an_empty_or_damaged_disk_becomes_another_disk() {
    for is_damaged in [false, true] {
        let site = Site::new(0).await;
        let (witness, mut node) = (site.start().await, site.node());
        node.ask(Some(mark(1))).await;
        witness.stop().await;
        if is_damaged {
            let mut bytes = fs::read(site.marks_file()).unwrap();
            bytes[5000] ^= 1;
            fs::write(site.marks_file(), bytes).unwrap();
        } else {
            fs::remove_dir_all(site.data_dir()).unwrap();
        }
        let _witness = site.start().await;
        let reply = node.ask(None).await;
        assert!(reply.from.disk != FIRST_DISK && count_in(&reply).is_none(), "{reply:?}");
        assert_eq!(site.data_dir().join("marks.damaged").exists(), is_damaged);
    }
}

#[tokio::test]
async fn a_disk_serves_one_process_of_one_witness_of_one_cluster() {
    let site = Site::new(0).await;
    let refusal = async |name, cluster| {
        format!("{:#}", site.start_as(name, cluster, (site.address.ip(), 0).into()).await.err().unwrap())
    };
    assert!(refusal("other", CLUSTER).await.contains("it is the disk of w"));
    assert!(refusal("w", ClusterId { epoch: 1, ..CLUSTER }).await.contains("it is the disk of w in epoch 0"));
    let _witness = site.start().await;
    assert!(refusal("w", CLUSTER).await.contains("another process"));
}

#[tokio::test]
async fn no_mark_passes_to_another_witness_or_from_another_cluster() {
    let site = Site::new(0).await;
    let _witness = site.start().await;
    for (name, epoch, reason) in [("other", 0, "w answers at its address"), ("w", 1, "not of epoch 1")] {
        let node = site.node_expecting(name, ClusterId { epoch, ..CLUSTER });
        node.client.send(ID, request(1, Some(mark(1))));
        until(async || node.client.status(ID).await.unwrap_err().to_string().contains(reason)).await;
    }
    assert_eq!(count_in(&site.node().ask(None).await), None);
}

#[tokio::test]
async fn only_the_latest_requests_wait_for_a_witness_that_is_down() {
    let site = Site::new(0).await;
    let mut node = site.node();
    (1..=10_000).for_each(|count| node.client.send(ID, request(count, Some(mark(count)))));
    let _witness = site.start().await;
    until(async || node.client.status(ID).await.is_ok()).await;
    assert!(count_in(&node.replies.try_recv().unwrap()) > Some(9_900));
}

#[tokio::test]
async fn only_an_operator_retires_a_witness_and_that_lasts() {
    let site = Site::new(0).await;
    let (witness, mut node, address) = (site.start().await, site.node(), site.address.to_string());
    node.ask(Some(mark(1))).await;
    assert!(retire(&Authority::generate().unwrap(), CLUSTER, &address).await.is_err());
    let (identity, from, role) =
        (site.node_identity(), Ipv4Addr::UNSPECIFIED.into(), tollgate_pki::Role::Witness);
    let reader = tollgate_mesh::Channel::dial(&identity, from, &address, role, CLUSTER).await.unwrap();
    let order_to_retire = (2u8, true);
    reader.channel.ask(&tollgate_mesh::Messages::of(&order_to_retire));
    assert_eq!(reader.run(LONG, |()| Ok(())).await.kind(), std::io::ErrorKind::UnexpectedEof);
    let (status, marks) = read_marks(&site.authority, CLUSTER, &address).await.unwrap();
    assert!(status.standing != Standing::Retired && marks == [(GROUP, mark(1))]);

    let (status, last) = retire(&site.authority, CLUSTER, &address).await.unwrap();
    assert_eq!((status.standing, last), (Standing::Retired, marks));
    witness.stop().await;
    let _witness = site.start().await;
    let reply = node.ask(Some(mark(2))).await;
    assert_eq!((reply.standing, count_in(&reply)), (Standing::Retired, Some(1)));
}

#[tokio::test]
async fn a_node_that_has_run_on_stops_a_witness_that_was_reverted_with_its_memory() {
    let mut site = Site::new(0).await;
    site.incarnation = Some(Incarnation(5));
    let (witness, mut node) = (site.start().await, site.node());
    let snapshot = std::fs::read(site.marks_file()).unwrap();
    node.ask(Some(mark(1))).await;
    witness.stop().await;
    std::fs::write(site.marks_file(), snapshot).unwrap();

    let reverted = site.start().await;
    tokio::select! {
        reply = node.ask(None) => panic!("the same start has lost its mark, and answers {reply:?}"),
        failure = reverted.failure() => assert!(format!("{failure:#}").contains("reverted"), "{failure:#}"),
    }
    site.incarnation = None;
    let _restarted = site.start().await;
    assert_ne!(node.ask(None).await.from.incarnation, Incarnation(5));
}
