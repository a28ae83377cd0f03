//! Commands that come faster than the directory can commit them.

use std::time::Duration;

use super::Attack;
use super::script::AttackScript;
use crate::world::World;

#[test]
fn nodes_that_keep_asking_to_join_a_slow_directory_are_let_in() {
    let mut world = World::new(0, |rng| Attack::LostHellos.mix(rng));
    let mut script = AttackScript::set(&mut world);
    (0..3).for_each(|server| script.world.delay_syncs(server, Duration::from_millis(400)));
    (3..9).for_each(|_| script.world.add_server("0".into()));
    let outside =
        |script: &AttackScript| Vec::from_iter((3..9).filter(|&it| script.world.servers[it].node.is_none()));
    let ask = |script: &mut AttackScript| outside(script).into_iter().for_each(|it| script.world.join(it));

    script.silence_directory();
    for _ in 0..8 {
        ask(&mut script);
        script.wait(Duration::from_secs(1));
    }
    script.world.cuts.clear();
    script.repeat("every join", ask, |script| outside(script).is_empty());
}
