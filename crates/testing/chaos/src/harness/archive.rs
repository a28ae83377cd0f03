//! Reading the archive at the end of a scenario, as an auditor with no cluster would.

use anyhow::{Result, ensure};
use tokio::task::JoinSet;
use tollgate_archive::{Accepted, Archive, ArchiveLimits, Depth, Store};
use tollgate_payment::{Backend, SignedPayment, Verifier};

use super::Harness;
use crate::record::RecordEntry;

/// The signatures of a run near the peak would take one thread minutes.
const CHECKS_AT_ONCE: usize = 8;

impl Harness {
    /// Waits until every spool is empty, and then records what the archive holds, for the checker to compare.
    pub(super) async fn read_archive(&mut self) -> Result<()> {
        let undrained = async |harness: &Self| {
            let stats =
                harness.operator.all_stats().await.into_iter().find(|stats| stats.spool_records > 0)?;
            Some(format!("{} records wait for the archive at {}", stats.spool_records, stats.name))
        };
        self.wait_until(undrained).await?;

        let (ledger, record) = (self.cluster.ledger()?, &self.recording_client.record);
        let store = Store::directory(&self.cluster.archive_dir())?;
        let (mut checks, mut archived) = (JoinSet::new(), 0);
        for epoch in 0..=self.epoch {
            let archive = Archive::open(store.clone(), ledger.id, epoch, ArchiveLimits::default()).await?;
            let survey = archive.survey(Depth::Headers).await?;
            ensure!(!survey.has_gaps(), "the archive has gaps: {survey:?}");
            for stream in &survey.streams {
                let mut cursor = stream.origin;
                while let Some(segment) = archive.segment_at(&cursor).await? {
                    record.write_all(segment.payments.iter().map(|it| RecordEntry::Archived(it.id.into())));
                    (cursor, archived) = (segment.header.end, archived + segment.payments.len());
                    if checks.len() == CHECKS_AT_ONCE {
                        checks.join_next().await.expect("there are some")??;
                    }
                    checks.spawn_blocking(move || {
                        check_signatures(
                            &mut Verifier::new(ledger, Backend::fastest(), rand::random()),
                            &segment.payments,
                        )
                    });
                }
            }
        }
        checks.join_all().await.into_iter().collect::<Result<()>>()?;
        record.write(&RecordEntry::ArchiveRead);
        self.report.figure("archived", archived as f64);
        Ok(())
    }

    /// Records the part of a destroyed cluster's archive that is complete, which settles payments that got no answer.
    pub(super) async fn read_what_outlived(&mut self) -> Result<()> {
        let (ledger, store) = (self.cluster.ledger()?, Store::directory(&self.cluster.archive_dir())?);
        let archive = Archive::open(store, ledger.id, self.epoch, ArchiveLimits::default()).await?;
        let survey = archive.survey(Depth::Headers).await?;
        let (complete_until, mut outlived) = (survey.consistent_time(), 0);
        for stream in &survey.streams {
            let mut cursor = stream.origin;
            while cursor != stream.end
                && let Some(segment) = archive.segment_at(&cursor).await?
            {
                for payment in segment.payments.iter().filter(|it| it.timestamp <= complete_until) {
                    self.recording_client.record.write(&RecordEntry::Outlived(payment.id.into()));
                    outlived += 1;
                }
                cursor = segment.header.end;
            }
        }
        self.report.figure("outlived", f64::from(outlived));
        Ok(())
    }
}

/// Our clients sign deterministically, so bytes that have the right ID and valid signatures are those that were sent.
fn check_signatures(verifier: &mut Verifier, payments: &[Accepted]) -> Result<()> {
    let decode = |payment: &Accepted| SignedPayment::decode(payment.signed.clone());
    let decoded = payments.iter().map(decode).collect::<Result<Vec<_>, _>>()?;
    for ((payment, signed), verdict) in payments.iter().zip(&decoded).zip(verifier.verify(&decoded)) {
        ensure!(
            signed.id() == payment.id && verdict.is_ok(),
            "{} is not archived as it was sent",
            payment.id
        );
    }
    Ok(())
}
