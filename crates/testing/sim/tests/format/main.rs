//! The golden bytes of the messages of this build's formats. Each must still be read as what it meant, and be written the same.
//! `scripts/record-format` records those of the newest.

use std::fmt::Debug;
use std::fs;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_directory::{
    AlarmKind, CommandReply, DirectoryCommand, DirectoryMessage, Doubts, Fact, Genesis, Restored, View,
};
use tollgate_lane::LaneMessage;
use tollgate_payment::{Asset, OrderTally};
use tollgate_sim::{Sample, Scenario, sample_messages};
use tollgate_topology::{FORMAT, GroupId};
use tollgate_witness_rules::{MarkReply, MarkRequest};

fn path(format: u16) -> String {
    format!("{}/tests/format/{format}.txt", env!("CARGO_MANIFEST_DIR"))
}

fn meaning(kind: &str, bytes: &[u8]) -> String {
    fn read<T: BorshDeserialize + BorshSerialize + Debug>(bytes: &[u8]) -> String {
        match borsh::from_slice::<T>(bytes) {
            Ok(message) if borsh::to_vec(&message).unwrap() == bytes => format!("{message:?}"),
            other => format!("something else: {other:?}"),
        }
    }
    match kind {
        "LaneMessage" => read::<LaneMessage>(bytes),
        "MarkRequest" => read::<MarkRequest>(bytes),
        "MarkReply" => read::<MarkReply>(bytes),
        "AlarmKind" => read::<AlarmKind>(bytes),
        "DirectoryCommand" => read::<DirectoryCommand>(bytes),
        "Fact" => read::<Fact>(bytes),
        "Genesis" => read::<Genesis>(bytes),
        "View" => read::<View>(bytes),
        _ => panic!("no message is a {kind}"),
    }
}

#[test]
fn the_messages_of_this_format_keep_their_bytes() {
    check(FORMAT);
}

#[test]
fn the_messages_of_earlier_formats_keep_their_bytes() {
    (25..FORMAT).for_each(check);
}

fn check(format: u16) {
    let golden = fs::read_to_string(path(format)).expect("a new format needs scripts/record-format");
    assert!(golden.lines().count() > 50);
    for line in golden.lines() {
        let [kind, bytes, meant] = Vec::from_iter(line.splitn(3, ' '))[..] else { panic!("{line}") };
        let means = meaning(kind, &hex::decode(bytes).unwrap());
        assert_eq!(means, meant, "a message has changed: see \"Formats\" in CONTRIBUTING.md");
    }
}

fn sample(kind: &'static str, message: impl BorshSerialize) -> Sample {
    Sample { kind, bytes: borsh::to_vec(&message).unwrap() }
}

fn genesis_in(sample: &Sample) -> Option<Genesis> {
    let Ok(LaneMessage::Directory { message, .. }) = borsh::from_slice(&sample.bytes) else { return None };
    let DirectoryMessage::Outcome(_, Ok(CommandReply::Joined(joined))) = *message else { return None };
    Some(joined.genesis)
}

/// No simulated cluster has been restored.
fn samples_of_doubts(genesis: Genesis) -> [Sample; 6] {
    let euro: Asset = "EUR".parse().unwrap();
    let doubts = Doubts { freezes: [euro].into(), issuers: [Asset::FOUNDING].into() };
    let restored = |orders| Restored {
        losses: Default::default(),
        drill: None,
        rotations: Vec::new(),
        orders,
        doubts: doubts.clone(),
    };
    let [without_orders, with_orders] =
        [OrderTally::default(), OrderTally { orders: 2, frozen: 1, lost: [2].into(), ..Default::default() }]
            .map(|it| Genesis { restored: Some(restored(it)), first_rotation: None, ..genesis.clone() });
    [
        sample("AlarmKind", AlarmKind::RestoreUnconfirmed),
        sample("DirectoryCommand", DirectoryCommand::Confirm(euro)),
        sample("Fact", Fact::Doubts(doubts)),
        sample("View", without_orders.view()),
        sample("View", with_orders.view()),
        sample("Genesis", with_orders),
    ]
}

#[test]
#[ignore = "it rewrites the golden bytes"]
fn record() {
    let mut samples = sample_messages(|| {
        (0..12).for_each(|seed| _ = Scenario::Storm.run(seed));
        _ = Scenario::Teams.run(0);
    });
    // The sampler passes over a message that has no name but its own.
    samples.push(sample("LaneMessage", LaneMessage::DiskSlow(GroupId::shard(0, 0))));
    samples.extend(samples_of_doubts(samples.iter().find_map(genesis_in).expect("a node has joined")));
    let line =
        |it: &Sample| format!("{} {} {}\n", it.kind, hex::encode(&it.bytes), meaning(it.kind, &it.bytes));
    fs::write(path(FORMAT), String::from_iter(samples.iter().map(line))).unwrap();
}
