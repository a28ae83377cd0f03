//! A lane's dealings with the directory: it reports, keeps the view fresh, and forwards commands.

use std::{collections::BTreeMap, mem, time::Duration};

use tollgate_topology::{GroupId, NodeId, Now, Order, Route};

use crate::{
    Command, Envelope, Message, Origin, Outcome, Refusal, Standing, View, Vitals,
    message::{RequestId, Stamp, Update},
    view::Fact,
    vouch::Vouching,
};

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// The least time between two reports, however much changes.
const REPORT_GAP: Duration = Duration::from_millis(50);
/// After this long without an update, the next report goes to somebody else.
const ANSWER_WITHIN: Duration = Duration::from_millis(500);
const RESEND_EVERY: Duration = Duration::from_millis(500);
const COMMAND_WITHIN: Duration = Duration::from_secs(8);
const MAX_COMMANDS: usize = 1024;

/// What the lane must do for its agent.
#[derive(Debug, Clone, PartialEq)]
pub enum Event {
    Send(Envelope),
    /// For the group's replica, if it leads here.
    Order(Order),
    /// The end of the command with this tag.
    Outcome(u64, Outcome),
    /// An operator vouches for this start of the node, for this long.
    Vouch(Duration),
    /// News of a group, maybe the directory: for the validator's map, and for a replica that it has removed.
    Route(Route),
    /// [`Agent::view`] has changed.
    ViewChanged,
}

pub struct Agent {
    origin: Origin,
    view: View,
    /// Whom it takes for the directory's leader.
    leader: NodeId,
    stamp: Option<Stamp>,
    /// Reports sent since the last update.
    unanswered: usize,
    /// Whether `leader` was just named by somebody, and has not been tried yet.
    redirected: bool,
    reported_at: Now,
    report_at: Now,
    commands: BTreeMap<u64, Pending>,
    vouches: BTreeMap<u64, Vouching>,
    /// If so, the lane takes no vouch, and whoever gives one is told that.
    pub has_torn_write: bool,
    next_number: u64,
    events: Vec<Event>,
}

struct Pending {
    tag: u64,
    command: Command,
    send_at: Now,
    deadline: Now,
}

impl Agent {
    pub fn new(origin: Origin, view: View, now: Now) -> Self {
        Self {
            origin,
            leader: view.directory.serving_node().unwrap_or(origin.node),
            view,
            stamp: None,
            unanswered: 0,
            redirected: false,
            reported_at: now,
            report_at: now,
            commands: BTreeMap::new(),
            vouches: BTreeMap::new(),
            has_torn_write: false,
            next_number: 0,
            events: Vec::new(),
        }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// Asks for an early report, because a replica's range, members or leader have changed.
    pub fn hurry(&mut self) {
        self.report_at = self.report_at.min(self.reported_at + REPORT_GAP);
    }

    /// Ends in one [`Event::Outcome`]. The command takes effect at most once, however often it is resent.
    pub fn command(&mut self, now: Now, tag: u64, command: Command) {
        if self.commands.len() + self.vouches.len() == MAX_COMMANDS {
            return self.events.push(Event::Outcome(tag, Err(Refusal::Unavailable)));
        }
        self.next_number += 1;
        if let Command::Vouch { node, seconds } = command {
            let id = RequestId { origin: self.origin, number: self.next_number };
            let all = self.view.nodes.iter().filter(|it| !it.standing.is_retired()).map(|it| it.id);
            let nodes = node.map_or_else(|| all.collect(), |node| vec![node]);
            self.vouches.insert(id.number, Vouching::new(now, id, tag, nodes, seconds));
            return;
        }
        self.commands
            .insert(self.next_number, Pending { tag, command, send_at: now, deadline: now + COMMAND_WITHIN });
    }

    pub fn receive(&mut self, now: Now, from: NodeId, message: Message) {
        match message {
            Message::Report { origin, .. } | Message::Request { id: RequestId { origin, .. }, .. } => {
                self.events.push(Event::Send((
                    from,
                    origin.lane,
                    Message::Redirect(self.view.directory.clone()),
                )));
            }
            Message::Update(update) if update.to == self.origin.incarnation => self.update(now, from, update),
            Message::Outcome(id, outcome) if id.origin == self.origin => {
                let pending = self.commands.remove(&id.number);
                self.events.extend(pending.map(|pending| Event::Outcome(pending.tag, outcome)));
            }
            Message::Order(order) => self.events.push(Event::Order(order)),
            Message::Redirect(route) => self.follow(&route),
            Message::Vouch { id, to, seconds } => {
                let has_torn_write = self.has_torn_write;
                let is_taken = to == Some(self.origin.incarnation) && !has_torn_write;
                self.events.extend(is_taken.then_some(Event::Vouch(Duration::from_secs(seconds.into()))));
                let reply = Message::VouchReply { id, from: self.origin, is_taken, has_torn_write };
                self.events.push(Event::Send((from, id.origin.lane, reply)));
            }
            Message::VouchReply { id, from, is_taken, has_torn_write } if id.origin == self.origin => {
                if let Some(vouching) = self.vouches.get_mut(&id.number) {
                    if has_torn_write {
                        vouching.leave_out(from.node)
                    } else {
                        vouching.hear(now, from, is_taken)
                    }
                }
            }
            Message::Update(_) | Message::Outcome(..) | Message::VouchReply { .. } => {}
        }
    }

    /// Sends what is due. It calls `vitals` only if a report is.
    pub fn tick(&mut self, now: Now, vitals: impl FnOnce() -> Vitals) {
        if now >= self.report_at {
            self.report(now, vitals());
        }
        self.vouches.retain(|_, vouching| vouching.tick(now, &mut self.events));
        for (_, pending) in self.commands.extract_if(.., |_, pending| now >= pending.deadline) {
            self.events.push(Event::Outcome(pending.tag, Err(Refusal::Unavailable)));
        }
        for (&number, pending) in self.commands.iter_mut().filter(|(_, pending)| now >= pending.send_at) {
            pending.send_at = now + RESEND_EVERY;
            let Some(stamp) = self.stamp else { continue };
            let id = RequestId { origin: self.origin, number };
            let request = Message::Request { id, stamp, command: pending.command.clone() };
            self.events.push(Event::Send((self.leader, GroupId::DIRECTORY.lane_key(), request)));
        }
    }

    /// When [`Agent::tick`] next has something to do.
    pub fn deadline(&self) -> Now {
        let vouches = self.vouches.values().map(|vouching| vouching.send_at);
        self.commands.values().map(|pending| pending.send_at).chain(vouches).fold(self.report_at, Now::min)
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        mem::take(&mut self.events)
    }

    fn report(&mut self, now: Now, vitals: Vitals) {
        let local = vitals.replicas.iter().find(|replica| replica.route.group == GroupId::DIRECTORY);
        if let Some(replica) = local {
            self.follow(&replica.route);
        }
        let overdue = self.unanswered > 0 && now >= self.reported_at + ANSWER_WITHIN;
        if !mem::take(&mut self.redirected) && overdue {
            self.leader = self.next_guess(&vitals);
        }
        self.unanswered += 1;
        (self.reported_at, self.report_at) = (now, now + ANSWER_WITHIN);
        let report =
            Message::Report { origin: self.origin, stamp: self.stamp, since: self.view.version, vitals };
        self.events.push(Event::Send((self.leader, GroupId::DIRECTORY.lane_key(), report)));
    }

    /// The directory's members in turn, and after each round one other node, in case they have all moved.
    fn next_guess(&self, vitals: &Vitals) -> NodeId {
        let members: Vec<NodeId> = self.view.directory.membership.nodes().collect();
        let (round, turn) = (self.unanswered / (members.len() + 1), self.unanswered % (members.len() + 1));
        members.get(turn).copied().unwrap_or_else(|| {
            let active = self.view.nodes.iter().filter(|node| node.standing == Standing::Active);
            let newcomers = self.view.newcomers(vitals.replicas.iter().map(|replica| &replica.route));
            let others = active.map(|node| node.id).chain(newcomers);
            let others: Vec<NodeId> = others.filter(|id| !members.contains(id)).collect();
            let pick = (self.origin.node.0 as usize + round).checked_rem(others.len());
            pick.map_or(self.leader, |position| others[position])
        })
    }

    /// Turns to the leader that `route` names, if it is news.
    fn follow(&mut self, route: &Route) {
        if route.group != GroupId::DIRECTORY || !self.view.directory.merge(route) {
            return;
        }
        self.events.extend([Event::Route(self.view.directory.clone()), Event::ViewChanged]);
        if let Some(leader) = self.view.directory.serving_node() {
            (self.leader, self.redirected) = (leader, true);
            self.hurry();
        }
    }

    fn update(&mut self, now: Now, from: NodeId, update: Update) {
        if self.unanswered > 0 && self.report_at == self.reported_at + ANSWER_WITHIN {
            self.report_at = self.reported_at + REPORT_EVERY;
        }
        (self.leader, self.stamp, self.unanswered) = (from, Some(update.stamp), 0);
        if update.report_again {
            self.hurry();
            self.commands.values_mut().for_each(|pending| pending.send_at = now);
        }
        if (update.since..update.version).contains(&self.view.version) {
            self.view.version = update.version;
            for fact in update.facts {
                if let Fact::Route(route) = &fact {
                    self.events.push(Event::Route(route.clone()));
                }
                self.view.learn(fact);
            }
            self.events.push(Event::ViewChanged);
        }
    }
}
