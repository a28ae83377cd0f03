//! The list of coin IDs that an import writes.

use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tollgate_client::{Client, PaymentState};
use tollgate_durable::{Draft, Readers};
use tollgate_payment::{CoinId, Output};

use crate::once::ImportRows;

const HEADER: &str = "owner,amount,coin";

/// A list that is yet to be written. It replaces only an earlier list of the same set on the same ledger.
pub(super) struct CoinList<'a> {
    pub path: &'a Path,
    /// The path follows from the input's name, so another set's list is moved out of its way.
    pub is_default: bool,
    pub client: &'a Client,
}

impl CoinList<'_> {
    /// Fails now if the list could not be written later.
    pub async fn begin(&self, rows: &ImportRows) -> Result<Draft<'_>> {
        self.list_in_the_way(rows).await?;
        Ok(Draft::new(self.path, Readers::Anyone)?)
    }

    pub async fn finish(&self, draft: Draft<'_>, rows: ImportRows) -> Result<()> {
        if let Some(coin) = self.list_in_the_way(&rows).await? {
            let aside = self.path.with_extension(format!("{:.16}.csv", coin.payment));
            std::fs::rename(self.path, &aside)?;
            eprintln!("The IDs of another import were moved to {}.", aside.display());
        }
        let mut list = BufWriter::new(draft.file());
        writeln!(list, "{HEADER}")?;
        for row in rows.into_coins() {
            let (Output { owner, amount, .. }, coin) = row?;
            writeln!(list, "{owner},{amount},{coin}")?;
        }
        { list }.flush()?;
        Ok(draft.replace()?)
    }

    /// The first coin of a list that must be moved.
    async fn list_in_the_way(&self, rows: &ImportRows) -> Result<Option<CoinId>> {
        ensure!(!self.path.symlink_metadata().is_ok_and(|it| !it.is_file()), "it is not a plain file");
        let head = tollgate_durable::head(self.path)?;
        if head.is_empty() {
            return Ok(None);
        }
        let (output, coin) =
            first_coin(&head).context("it holds something else; choose another --coins-out")?;
        let is_ours = rows.is_first_coin(output, coin)
            && !matches!(
                self.client.status(coin.payment).await?,
                PaymentState::NotFound | PaymentState::Expired
            );
        ensure!(is_ours || self.is_default, "it lists another set or ledger; choose another --coins-out");
        Ok((!is_ours).then_some(coin))
    }
}

fn first_coin(list: &str) -> Option<(Output, CoinId)> {
    let [HEADER, row, ..] = Vec::from_iter(list.lines())[..] else { return None };
    let [owner, amount, coin] = Vec::from_iter(row.split(','))[..] else { return None };
    Some((Output::new(owner.parse().ok()?, amount.parse().ok()?), coin.parse().ok()?))
}
