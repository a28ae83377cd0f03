//! How witnesses form trios, how groups are spread over them, and when a witness may go.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_directory::WitnessLifecycle::{Leaving, Removed, Spare};
use tollgate_directory::*;
use tollgate_topology::{GroupId, NodeId};
use tollgate_witness_rules::DiskId;

use crate::model::{SimulatedCluster, genesis, profile};

/// Witnesses take the three zones in turn.
fn witness(number: usize) -> WitnessProfile {
    let (name, zone) = (format!("witness-{number}"), format!("zone-{}", (number - 1) % 3));
    WitnessProfile { peer_address: format!("{name}:7000"), name, zone }
}

fn witnessed(nodes: usize, replication: u8, witnesses: usize) -> Genesis {
    let founders = (1..=witnesses).map(|number| (witness(number), DiskId(number as u64))).collect();
    genesis(nodes, 3, replication).unwrap().with_witnesses(founders).unwrap()
}

fn cluster(nodes: usize, witnesses: usize) -> SimulatedCluster {
    SimulatedCluster::found(witnessed(nodes, 3, witnesses), 1_000_000)
}

fn add(model: &mut SimulatedCluster, profile: WitnessProfile, replaces: Option<usize>) -> CommandOutcome {
    model.command(DirectoryCommand::AddWitness { profile, replaces: replaces.map(|old| witness(old).name) })
}

fn remove(model: &mut SimulatedCluster, number: usize) -> CommandOutcome {
    model.command(DirectoryCommand::RemoveWitness(witness(number).name))
}

fn lifecycle(model: &SimulatedCluster, number: usize) -> WitnessLifecycle {
    model.view().witnesses.all[number - 1].lifecycle
}

/// The percentage of the IDs on each set of witnesses that some group uses.
fn shares(model: &SimulatedCluster) -> Vec<(Vec<u32>, u32)> {
    let mut shares: BTreeMap<Vec<u32>, f64> = BTreeMap::new();
    for group in model.groups.values() {
        *shares.entry(group.roster.unwrap().witnesses.iter().map(|id| id.0).collect()).or_default() +=
            group.share();
    }
    shares.into_iter().map(|(trio, share)| (trio, (share * 100.0).round() as u32)).collect()
}

#[test]
fn each_founding_node_needs_one_trio_and_the_trios_serve_as_many() {
    let genesis = witnessed(63, 3, 10);
    let (rosters, mut nodes_of) = (genesis.rosters(), BTreeMap::new());
    for node in &genesis.nodes {
        let trios = genesis.routes_on(node.id).map(|route| Vec::from_iter(rosters[&route.group].ids()));
        *nodes_of.entry(BTreeSet::from_iter(trios)).or_insert(0) += 1;
    }
    assert_eq!(Vec::from_iter(nodes_of.iter().map(|(trios, &nodes)| (trios.len(), nodes))), [(1, 21); 3]);
    assert!(rosters.values().flat_map(|it| &it.seats).all(|seat| seat.disk.0 == u64::from(seat.id.0)));
    assert_eq!(genesis.witnesses.all[9].lifecycle, Spare);
}

#[test]
fn another_trio_stands_in_after_a_spare_of_the_same_zone() {
    let stand_ins = witnessed(6, 3, 7).witnesses.stand_ins();
    let of =
        |number: usize| Vec::from_iter(stand_ins.of.values().nth(number - 1).unwrap().iter().map(|it| it.0));
    assert_eq!([of(1), of(2)], [[7, 4, 5, 6], [5, 7, 4, 6]]);
}

#[test]
fn five_replicas_get_five_witnesses() {
    assert!(witnessed(6, 5, 6).rosters().values().all(|roster| roster.seats.len() == 5));
}

#[test]
fn spares_in_three_zones_become_a_trio_and_take_half_of_the_ids() {
    let mut model = cluster(6, 3);
    for number in [4, 5, 7] {
        add(&mut model, witness(number), None).unwrap();
    }
    model.run(10);
    assert_eq!(shares(&model), [(vec![1, 2, 3], 100)]);

    add(&mut model, witness(6), None).unwrap();
    model.run(10);
    assert_eq!(shares(&model), [(vec![1, 2, 3], 50), (vec![4, 5, 7], 50)]);
}

#[test]
fn most_nodes_still_need_one_trio_after_the_cluster_has_grown() {
    let mut model = cluster(6, 9);
    model.grow_to(30, 3);
    model.settle();
    model.run(5);
    assert!(shares(&model).iter().all(|(_, share)| (30..=37).contains(share)), "{:?}", shares(&model));
    let uses_several = |node: &u32| {
        let held = model.shards().filter(|shard| shard.voters().contains(&NodeId(*node)));
        BTreeSet::from_iter(held.flat_map(|shard| shard.roster.unwrap().witnesses.iter())).len() > 3
    };
    assert!((1..=30).filter(uses_several).count() <= 6);

    let changes = |model: &SimulatedCluster| model.shards().map(|it| it.roster.unwrap().number).sum::<u64>();
    let before = changes(&model);
    model.run(60);
    assert_eq!(changes(&model), before);
}

#[test]
fn a_removal_takes_a_spare_then_dissolves_a_trio_and_then_is_refused() {
    let mut model = cluster(6, 7);
    model.unreliability = 0.05;
    remove(&mut model, 1).unwrap();
    model.run(15);
    assert_eq!(shares(&model), [(vec![2, 3, 7], 50), (vec![4, 5, 6], 50)]);

    for number in [2, 3, 7] {
        remove(&mut model, number).unwrap();
    }
    model.run(15);
    assert_eq!(shares(&model), [(vec![4, 5, 6], 100)]);
    assert_eq!(Vec::from_iter(model.view().revoked_names()), [1, 2, 3, 7].map(|it| witness(it).name));
    assert_eq!(remove(&mut model, 4), Err(WitnessError::Needed(3).into()));
    assert_eq!(remove(&mut model, 1), Ok(CommandReply::Done));
    assert_eq!(lifecycle(&model, 1), Removed);
}

#[test]
fn a_witness_stays_until_every_range_has_a_chosen_mark_elsewhere() {
    let mut model = cluster(3, 3);
    let group = model.shards().last().unwrap().route.group;
    model.groups.get_mut(&group).unwrap().roster.as_mut().unwrap().is_marked = false;
    add(&mut model, witness(4), Some(1)).unwrap();
    model.run(15);
    assert_eq!((shares(&model), lifecycle(&model, 1)), (vec![(vec![2, 3, 4], 100)], Leaving));

    // It has split, and nobody has heard of the new shard.
    let shard = model.groups.get_mut(&group).unwrap();
    shard.roster.as_mut().unwrap().is_marked = true;
    shard.route.range.last -= 1 << 16;
    model.run(15);
    assert_eq!(lifecycle(&model, 1), Leaving);
}

#[test]
fn a_group_gets_new_witnesses_only_once_its_nodes_have_saved_their_addresses() {
    let mut model = cluster(3, 3);
    model.not_saving.insert(NodeId(2));
    add(&mut model, witness(4), Some(1)).unwrap();
    model.run(15);
    assert_eq!((shares(&model), lifecycle(&model, 1)), (vec![(vec![1, 2, 3], 100)], Leaving));

    model.not_saving.clear();
    model.stop(model.groups[&GroupId::DIRECTORY].route.leader.unwrap().0);
    model.run(15);
    assert_eq!((shares(&model), lifecycle(&model, 1)), (vec![(vec![2, 3, 4], 100)], Removed));
    assert_eq!(add(&mut model, witness(4), Some(1)), Ok(CommandReply::Done));
    assert_eq!(model.view().witnesses.all.len(), 4);
}

#[test]
fn no_newcomer_shares_a_name_or_machine_with_a_witness() {
    let mut model = cluster(3, 4);
    remove(&mut model, 4).unwrap();
    model.run(10);
    let taken = |name: &str| CommandError::from(WitnessError::Taken(name.into()));
    let shared =
        |one: &str, other: &str| CommandError::from(WitnessError::SharedMachine(one.into(), other.into()));
    for (profile, replaces, refusal) in [
        (witness(4), None, taken("witness-4")),
        (witness(1), Some(1), taken("witness-1")),
        (WitnessProfile { name: "node-1".into(), ..witness(5) }, None, taken("node-1")),
        (
            WitnessProfile { peer_address: "NODE-2:1".into(), ..witness(5) },
            None,
            shared("witness-5", "node-2"),
        ),
        (
            WitnessProfile { zone: "Zone-1".into(), ..witness(5) },
            None,
            CommandError::ZoneSpelling("zone-1".into()),
        ),
        (witness(5), Some(9), WitnessError::Unknown("witness-9".into()).into()),
    ] {
        assert_eq!(add(&mut model, profile, replaces), Err(refusal));
    }
    assert_eq!(
        model.join(NodeProfile { name: "witness-1".into(), ..profile(4, 0) }),
        Err(taken("witness-1"))
    );
    let beside = NodeProfile { peer_address: "witness-1:1".into(), ..profile(4, 0) };
    assert_eq!(model.join(beside), Err(shared("node-4", "witness-1")));
}

#[test]
fn spellings_of_one_machine_are_equal() {
    for (one, other) in
        [("[fd00:0::1]:1", "[FD00::1]:2"), ("127.3.4.5:1", "[::1]:1"), ("[::1]:1", "localhost:1")]
    {
        assert_eq!(machine_of(one), machine_of(other));
    }
    assert_ne!(machine_of("10.0.0.1:1"), machine_of("10.0.0.2:1"));
}

#[test]
fn no_removal_or_replacement_gives_one_zone_a_quorum() {
    let mut model = cluster(3, 4);
    let refusal = Err(WitnessError::TooFewZones { size: 3, per_zone: 1 }.into());
    assert_eq!(remove(&mut model, 2), refusal);
    assert_eq!(add(&mut model, witness(7), Some(2)), refusal);
    assert_eq!(add(&mut model, witness(4), Some(2)), refusal);

    add(&mut model, WitnessProfile { zone: "zone-3".into(), ..witness(5) }, None).unwrap();
    remove(&mut model, 2).unwrap();
    model.run(15);
    assert_eq!(shares(&model), [(vec![1, 3, 5], 100)]);
}

#[test]
fn a_trio_is_dissolved_if_its_only_spare_would_give_one_zone_a_quorum() {
    let mut model = cluster(6, 7);
    remove(&mut model, 2).unwrap();
    model.run(15);
    assert_eq!(shares(&model), [(vec![4, 5, 6], 100)]);
}

/// 1.0.0 made such trios.
#[test]
fn a_spare_evens_out_a_trio_of_which_one_zone_has_a_quorum() {
    let mut genesis = witnessed(3, 3, 4);
    let all = &mut genesis.witnesses.all;
    (all[1].lifecycle, all[3].lifecycle) = (Spare, all[1].lifecycle);
    let mut model = SimulatedCluster::found(genesis, 1_000_000);
    model.run(15);
    assert_eq!((shares(&model), lifecycle(&model, 4)), (vec![(vec![1, 2, 3], 100)], Spare));
}

#[test]
fn a_new_witness_evens_out_a_trio_before_it_forms_another() {
    let mut genesis = witnessed(3, 3, 5);
    genesis.witnesses.all[2].profile.zone = witness(1).zone;
    let mut model = SimulatedCluster::found(genesis, 1_000_000);
    add(&mut model, witness(6), None).unwrap();
    model.run(15);
    assert_eq!(shares(&model), [(vec![1, 2, 6], 100)]);
}
