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

/// Fails if a row that is still to be minted may have been, under another spelling of the set's name.
pub(super) fn check_name(name: &str, rows: &ImportRows, lines: &[usize]) -> Result<()> {
    let is_new = rows.minted() == 0;
    if let Some(first) = rows.minted_only_elsewhere().min() {
        let refusal = |set: &str, other: &str| match is_new {
            true => format!(
                "rows of this file were minted in {set}. Give just that name, or for other coins a {other} one"
            ),
            false => format!(
                "rows of this file, such as line {}, were minted in {set}. Take them out, and if they are other coins, import them under a {other} name",
                lines[first]
            ),
        };
        let earlier = find_spelling(name.trim(), rows.other_sets())
            .with_context(|| refusal("another set", "shorter"))?;
        if let Some(earlier) = earlier {
            bail!(refusal(&format!("the set {earlier:?}"), "different"));
        }
    }
    ensure!(!is_new || name == name.trim(), "the set's name begins or ends with a space");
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

#[cfg(test)]
mod tests {
    use tollgate_payment::{Amount, Expiry, PublicKey};

    use super::*;
    use crate::set_name::set_reference;

    #[test]
    fn a_set_that_has_begun_mints_no_row_of_another_spelling() {
        let [north, south] = [1, 2].map(|who| Output::new(PublicKey([who; 32]), Amount::new(7).unwrap()));
        let check = |minted: &[(&str, Output)]| {
            let mut rows = ImportRows::new("opening", [north, south]).unwrap();
            minted.iter().for_each(|&(set, row)| rows.note_mint(set_reference(set), row, 0, Expiry(300)));
            check_name("opening", &rows, &[2, 3])
        };
        let said = check(&[("opening", north), ("Opening", south)]).unwrap_err().to_string();
        assert!(said.contains("line 3, were minted in the set \"Opening\""), "{said}");
        check(&[("opening", north), ("closing", south)]).unwrap();
        check(&[("opening", north), ("Opening", north)]).unwrap();
    }
}
