//! Whether a file agrees with what the ledger has minted already. A mint cannot be undone, so a conflict is refused.

use anyhow::{Context, Result, bail, ensure};
use tollgate_payment::{Address, Asset, AssetInfo, Output};

use super::amount::AmountFormat;
use super::listed;
use super::table::CoinTable;
use crate::once::ImportRows;
use crate::set_name::find_spelling;

/// Fails if the set has a coin that the file lacks. `lines` gives the line of each row.
pub(super) fn check_rows(rows: &ImportRows, lines: &[usize], format: AmountFormat) -> Result<()> {
    let describe = |&Output { owner, amount, .. }: &Output| {
        let now = match rows.unminted_of(owner) {
            Some((position, new)) => format!("line {} says {}", lines[position], format.show(new.get())),
            None => "no row has it".into(),
        };
        format!("{} was minted {}, and {now}", Address(owner), format.show(amount.get()))
    };
    ensure!(
        rows.missing().len() == 0,
        "the file lacks {} of the coins that were minted in this set:{}
A mint cannot be undone. Put those rows back, and then add a row for what is short, or redeem what is over.
If this file holds other coins, give it another --set.",
        rows.missing().len(),
        listed(rows.missing().map(describe))
    );
    Ok(())
}

/// Fails if the set is new, and some of its rows were minted under another spelling of its name.
pub(super) fn check_name(name: &str, rows: &ImportRows) -> Result<()> {
    if rows.minted() > 0 {
        return Ok(());
    }
    let earlier = find_spelling(name.trim(), rows.other_sets()).context(
        "rows of this file were minted in another set. Give just that name, or for other coins a shorter one",
    )?;
    if let Some(earlier) = earlier {
        bail!(
            "rows of this file were minted in the set {earlier:?}. Give just that name, or for other coins a different one"
        );
    }
    ensure!(name == name.trim(), "the set's name begins or ends with a space");
    Ok(())
}

/// Fails if the file or its decimals seem to be of another asset.
pub(super) fn check_asset(
    table: &CoinTable,
    asset: Asset,
    format: AmountFormat,
    registered: &[AssetInfo],
) -> Result<()> {
    let codes = Vec::from_iter(registered.iter().map(|it| it.asset));
    table.others.iter().try_for_each(|column| column.check(asset, &codes).map(drop))?;
    if let Some(AssetInfo { decimals, .. }) =
        registered.iter().find(|it| it.asset == asset && !asset.is_founding())
    {
        ensure!(
            format.decimals.is_none_or(|it| it == *decimals),
            "{asset} has {decimals} decimals; correct --decimals, or leave it out for minor units"
        );
    }
    Ok(())
}
