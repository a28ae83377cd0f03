//! How the witnesses are. A node asks them itself, since the directory may be waiting for the very ones that are down.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;
use tollgate_directory::{
    Alarm, AlarmKind, View, WitnessLifecycle, WitnessProcess, WitnessRecord, WitnessStatus, Witnesses,
};
use tollgate_topology::WitnessId;
use tollgate_witness::WitnessClient;
use tollgate_witness_rules::Standing;

/// How long a witness that failed last time may hold up the answer about the others. It is still heard if it is later.
const PATIENCE_WITH_THE_SILENT: Duration = Duration::from_millis(100);

pub struct WitnessProbe {
    pub client: WitnessClient,
    /// Why each witness failed, if it did when it was last asked.
    failures: Arc<Mutex<BTreeMap<WitnessId, String>>>,
}

impl WitnessProbe {
    pub fn new(client: WitnessClient) -> Self {
        Self { client, failures: Arc::default() }
    }

    /// Asks every witness that has not been removed.
    pub async fn survey(&self, witnesses: &Witnesses) -> Vec<WitnessStatus> {
        let status = async |WitnessRecord { id, profile, lifecycle }| {
            let (process, trouble) = match self.ask(id).await {
                Ok(process) => (Some(process), None),
                Err(trouble) => (None, Some(trouble)),
            };
            WitnessStatus { id, profile, lifecycle, up: process.is_some(), trouble, process }
        };
        join_all(witnesses.present().cloned().map(status)).await
    }

    async fn ask(&self, id: WitnessId) -> Result<WitnessProcess, String> {
        let (client, failures) = (self.client.clone(), self.failures.clone());
        let earlier = failures.lock().get(&id).cloned();
        let asking = tokio::spawn(async move {
            let answer = client.status(id).await.map_err(|error| error.to_string()).and_then(describe);
            match &answer {
                Ok(_) => failures.lock().remove(&id),
                Err(trouble) => failures.lock().insert(id, trouble.clone()),
            };
            answer
        });
        let answer = match earlier {
            Some(trouble) => timeout(PATIENCE_WITH_THE_SILENT, asking).await.map_err(|_| trouble)?,
            None => asking.await,
        };
        answer.map_err(|error| error.to_string())?
    }
}

fn describe(status: tollgate_witness::WitnessStatus) -> Result<WitnessProcess, String> {
    if status.standing == Standing::Retired {
        return Err("a restore has retired it".into());
    }
    Ok(WitnessProcess {
        build: status.build,
        formats: status.formats,
        incarnation: status.incarnation.to_string(),
        uptime_s: status.uptime_s,
        has_read_archive: status.standing == Standing::Checked,
        sync_us: status.sync_us,
        cpu_us: status.cpu_us,
        resident_bytes: status.resident_bytes,
        disk_written_bytes: status.disk_written_bytes,
        packets_sent: status.packets_sent,
    })
}

/// One alarm for each trio that has no quorum, and one for each witness that is down.
///
/// Others may have stood in for a trio's members. So it counts only if one of the `raised` alarms says that a group waits for its
/// witnesses, and the groups' `rosters`, if any are known, do not all have a majority up.
pub fn alarms(witnesses: &[WitnessStatus], raised: &[Alarm], rosters: &[&[WitnessId]]) -> Vec<Alarm> {
    let mut trios: BTreeMap<u32, Vec<&WitnessStatus>> = BTreeMap::new();
    for witness in witnesses {
        if let WitnessLifecycle::Active { trio } = witness.lifecycle {
            trios.entry(trio).or_default().push(witness);
        }
    }
    let is_stopped = |roster: &&[WitnessId]| {
        2 * witnesses.iter().filter(|it| !it.up && roster.contains(&it.id)).count() > roster.len()
    };
    let does_any_wait = raised.iter().any(|it| it.kind == AlarmKind::AwaitingWitnesses)
        && (rosters.is_empty() || rosters.iter().any(is_stopped));
    let no_quorum = |(trio, members): (u32, Vec<&WitnessStatus>)| {
        let down = Vec::from_iter(members.iter().filter(|it| !it.up).map(|it| &*it.profile.name));
        let message = format!(
            "trio {trio} has no quorum, so its groups commit nothing. Start {} with the disks that they had",
            down.join(", ")
        );
        (does_any_wait && 2 * down.len() > members.len()).then_some((AlarmKind::NoWitnessQuorum, message))
    };
    let down = |WitnessStatus { profile, trouble, .. }: &WitnessStatus| {
        let (name, zone, trouble) = (&profile.name, &profile.zone, trouble.as_ref()?);
        let message = format!(
            "{name}, a witness in zone {zone}, is down: {trouble}. Start it or replace it, and restart no other witness \
             meanwhile"
        );
        Some((AlarmKind::WitnessDown, message))
    };
    let troubles = trios.into_iter().filter_map(no_quorum).chain(witnesses.iter().filter_map(down));
    troubles.map(|(kind, message)| Alarm { kind, node: None, group: None, message }).collect()
}

/// One alarm for each trio that the loss of one zone would stop, although its shards' nodes could go on.
pub fn uneven_trios(view: &View) -> Vec<Alarm> {
    let alarm = |(trio, member): (u32, &WitnessRecord)| {
        let zone = &member.profile.zone;
        let message = format!(
            "trio {trio} has no quorum without zone {zone}. Add a witness in a zone where it has the fewest"
        );
        Alarm { kind: AlarmKind::UnderReplicated, node: None, group: None, message }
    };
    view.witnesses.uneven_trios(&view.nodes).into_iter().map(alarm).collect()
}
