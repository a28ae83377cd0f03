//! Shards that may have gone back with all their witnesses, against an archive that has a later payment.
//!
//! One shard holds a coin, and another is the home of a payment that spends it. Each has a backup of its own. They go back only
//! once some store has the payment, since until then nothing could tell.
//!
//! The coin's shard may also have another node read the first store for it. That node may have mounted a clone of the store.
//! One that has the asker's probe was made after it, and so is as good as a reading at that time.

use crate::{Harm, Model};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    ReadsEveryStore,
    ReadsOtherStreams,
    /// A payment is later than the watermark at which its claim was granted.
    GrantCarriesWatermark,
    WatermarkWaits,
    /// A home in doubt kills no ticket.
    AbortWaits,
    /// A payment is no sign of loss if its coin is claimed for it.
    ClaimExplains,
    /// A reader answers only from a reading that began after the question came.
    ReadingFollowsProbe,
    /// A reader answers only if its store has the probe that the asker has just left.
    ReaderSeesProbe,
    /// An answer is for one question, and so for no later leader.
    AnswerNamesProbe,
}

#[derive(Clone, Copy, Debug)]
pub struct ColdStart {
    pub without: Option<Rule>,
}

const HOLDER: usize = 0;
const HOME: usize = 1;
const LATEST_TICK: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Claim,
    Commit,
    /// The coin's shard asks the home to abort, and acts on the reply.
    Resolve,
    SpendForRival,
    Upload {
        store: usize,
    },
    Tick(usize),
    BackUp(usize),
    /// It also stands for a new leader of a shard that is in doubt already.
    Restart(usize),
    GoBack(usize),
    Read {
        shard: usize,
        store: usize,
    },
    /// The coin's shard leaves a new probe in the first store, and asks the reader.
    Ask,
    ReaderReads {
        from_clone: bool,
    },
    HearReader,
}

#[derive(Clone, Copy, PartialEq, Hash)]
struct Reading {
    has_payment: bool,
    answers_question: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct World {
    shards: [Shard; 2],
    backups: [Shard; 2],
    /// The stores that each shard has yet to read.
    unread: [[bool; 2]; 2],
    grant: Option<u8>,
    /// The payment's timestamp, in each store that has it.
    stores: [Option<u8>; 2],
    is_asking: bool,
    reading: Option<Reading>,
    has_gone_back: bool,
    has_refused: bool,
    is_rival_acked: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Shard {
    watermark: u8,
    knows: Knowledge,
}

/// What a shard knows of the payment.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
enum Knowledge {
    #[default]
    Nothing,
    Claimed,
    Accepted(u8),
    /// Its ticket is dead, or a rival has its coin.
    Failed,
}

impl ColdStart {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn serves(&self, world: &World, shard: usize) -> bool {
        let unread = world.unread[shard];
        if self.has(Rule::ReadsEveryStore) { unread == [false; 2] } else { unread != [true; 2] }
    }

    fn shows_loss(&self, shard: usize, Shard { watermark, knows }: Shard, timestamp: u8) -> bool {
        let is_read = timestamp > watermark && self.has(Rule::ReadsOtherStreams);
        match knows {
            Knowledge::Accepted(_) => false,
            Knowledge::Claimed => is_read && !self.has(Rule::ClaimExplains),
            Knowledge::Nothing | Knowledge::Failed => is_read || shard == HOME,
        }
    }

    fn compare(&self, world: &mut World, shard: usize, store: usize, payment: Option<u8>) {
        let refuses = payment.is_some_and(|it| self.shows_loss(shard, world.shards[shard], it));
        world.unread[shard][store] = refuses;
        world.has_refused |= refuses;
    }

    fn doubt(&self, world: &mut World, shard: usize) {
        world.unread[shard] = [true; 2];
        world.is_asking &= shard != HOLDER || !self.has(Rule::AnswerNamesProbe);
    }

    fn take(&self, mut world: World, step: Step) -> Option<World> {
        let (serves, [holder, home]) = ([HOLDER, HOME].map(|it| self.serves(&world, it)), world.shards);
        let is_free = serves[HOLDER] && holder.knows == Knowledge::Nothing;
        match step {
            Step::Claim if is_free => {
                world.shards[HOLDER].knows = Knowledge::Claimed;
                world.grant = Some(if self.has(Rule::GrantCarriesWatermark) { holder.watermark } else { 0 });
            }
            Step::Commit if serves[HOME] && home.knows == Knowledge::Nothing => {
                let watermark = home.watermark.max(world.grant?) + 1;
                world.shards[HOME] = Shard { watermark, knows: Knowledge::Accepted(watermark) };
            }
            Step::Resolve if holder.knows == Knowledge::Claimed => match home.knows {
                Knowledge::Accepted(_) => world.shards[HOLDER].knows = home.knows,
                _ if serves[HOME] || !self.has(Rule::AbortWaits) => {
                    world.shards[HOME].knows = Knowledge::Failed;
                    world.shards[HOLDER].knows = Knowledge::Nothing;
                }
                _ => return None,
            },
            Step::SpendForRival if is_free => {
                (world.shards[HOLDER].knows, world.is_rival_acked) = (Knowledge::Failed, true)
            }
            Step::Upload { store } if let Knowledge::Accepted(timestamp) = home.knows => {
                world.stores[store].get_or_insert(timestamp);
            }
            Step::Tick(shard) if serves[shard] || !self.has(Rule::WatermarkWaits) => {
                world.shards[shard].watermark += u8::from(world.shards[shard].watermark < LATEST_TICK)
            }
            Step::BackUp(shard) => world.backups[shard] = world.shards[shard],
            Step::Restart(shard) => self.doubt(&mut world, shard),
            Step::GoBack(shard) if world.stores != [None; 2] => {
                (world.shards[shard], world.has_gone_back) = (world.backups[shard], true);
                self.doubt(&mut world, shard);
            }
            Step::Read { shard, store } if world.unread[shard][store] => {
                let payment = world.stores[store];
                self.compare(&mut world, shard, store, payment);
            }
            Step::Ask if world.unread[HOLDER][0] => {
                world.is_asking = true;
                world.reading.iter_mut().for_each(|it| it.answers_question = false);
            }
            Step::ReaderReads { from_clone } => {
                let has_payment = !from_clone && world.stores[0].is_some();
                let answers_question = world.is_asking && !(from_clone && self.has(Rule::ReaderSeesProbe));
                world.reading = Some(Reading { has_payment, answers_question });
            }
            Step::HearReader if world.is_asking && world.unread[HOLDER][0] => {
                let is_taken = |it: &Reading| it.answers_question || !self.has(Rule::ReadingFollowsProbe);
                let reading = world.reading.take().filter(is_taken)?;
                let payment = world.stores[0].filter(|_| reading.has_payment);
                self.compare(&mut world, HOLDER, 0, payment);
                world.is_asking = false;
            }
            _ => return None,
        }
        Some(world)
    }
}

impl Model for ColdStart {
    type State = World;
    type Step = Step;

    fn first(&self) -> World {
        World::default()
    }

    fn steps(&self, world: &World, out: &mut Vec<(Step, World)>) {
        let mut steps = vec![Step::Claim, Step::Commit, Step::Resolve, Step::SpendForRival];
        steps.extend([0, 1].map(|store| Step::Upload { store }));
        steps.extend([Step::Ask, Step::HearReader]);
        steps.extend([false, true].map(|from_clone| Step::ReaderReads { from_clone }));
        for shard in [HOLDER, HOME] {
            steps.extend([Step::Tick, Step::BackUp, Step::Restart, Step::GoBack].map(|step| step(shard)));
            steps.extend([0, 1].map(|store| Step::Read { shard, store }));
        }
        out.extend(steps.into_iter().filter_map(|step| Some((step, self.take(*world, step)?))));
    }

    fn harm(&self, world: &World) -> Option<Harm> {
        let is_spent_twice = world.is_rival_acked && world.stores != [None; 2];
        let refuses_wrongly = world.has_refused && !world.has_gone_back;
        is_spent_twice.then_some(Harm::TwoHistories).or(refuses_wrongly.then_some(Harm::Waits))
    }
}
