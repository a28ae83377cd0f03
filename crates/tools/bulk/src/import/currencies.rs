//! Noticing that a file's rows are in several currencies, or in another than the import's. A mint cannot be undone.
//!
//! Any column may say so, by its name or by what it holds. The founding asset has no code, so a column may call it anything
//! that no registered asset is called, as long as it keeps to one name.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use iso_currency::Currency;
use tollgate_payment::Asset;

/// A column is judged by so many different cells. One of currencies that has more is refused in any case.
const MOST_CELLS: usize = 64;
const PARTS_OF_NAMES: [&str; 3] = ["asset", "currenc", "ccy"];
const WHOLE_NAMES: [&str; 2] = ["cur", "curr"];

/// A column beside the owner's and the amount's.
#[derive(Debug)]
pub(super) struct OtherColumn {
    pub position: usize,
    name: String,
    /// What the coins' rows have there, each with its first line.
    cells: BTreeMap<String, usize>,
}

impl OtherColumn {
    pub fn new(position: usize, name: &str) -> Self {
        Self { position, name: name.trim().into(), cells: BTreeMap::new() }
    }

    pub fn note(&mut self, cell: &str, line: usize) {
        if self.cells.len() < MOST_CELLS && !self.cells.contains_key(cell) {
            self.cells.insert(cell.into(), line);
        }
    }

    /// Fails unless every row may be in `asset`. An empty cell names the founding asset. Returns what else the column calls that.
    pub fn check(&self, asset: Asset, registered: &[Asset]) -> Result<Option<&str>> {
        if !self.names_currencies(&[registered, &[asset]].concat()) {
            return Ok(None);
        }
        let mut cells = Vec::from_iter(self.cells.iter().map(|(cell, line)| (*line, cell.as_str())));
        cells.sort_unstable();
        let is_other = |cell: &str| match asset.is_founding() {
            true => registered.iter().any(|it| means(cell, *it)),
            false => !means(cell, asset),
        };
        if let Some(&other) = cells.iter().find(|it| is_other(it.1)) {
            bail!(self.refusal(&in_words(other)));
        }
        cells.retain(|it| asset.is_founding() && !it.1.is_empty());
        if let [first, rest @ ..] = &cells[..]
            && let Some(second) = rest.iter().find(|it| !it.1.eq_ignore_ascii_case(first.1))
        {
            bail!(self.refusal(&format!("{}, and {}", in_words(*first), in_words(*second))));
        }
        Ok(cells.first().map(|it| it.1))
    }

    fn names_currencies(&self, assets: &[Asset]) -> bool {
        let name = self.name.to_lowercase();
        let is_currency = |cell: &&String| {
            Currency::from_code(cell).is_some()
                || is_sign(cell)
                || assets.iter().any(|it| it.code() == cell.as_bytes())
        };
        let filled = || self.cells.keys().filter(|it| !it.is_empty());
        PARTS_OF_NAMES.iter().any(|it| name.contains(it))
            || WHOLE_NAMES.contains(&name.trim_end_matches('.'))
            || 2 * filled().filter(is_currency).count() >= filled().count().max(1)
    }

    fn refusal(&self, rows: &str) -> String {
        let column = match &*self.name {
            "" => format!("column {}", self.position + 1),
            name => format!("the column {name:?}"),
        };
        format!(
            "by {column}, {rows}. An import mints one asset, which --asset names, so give each a file of its own. \
             If that column does not name the amounts' currency, remove it"
        )
    }
}

fn in_words((line, cell): (usize, &str)) -> String {
    match cell {
        "" => format!("line {line} is in the founding asset, having no code"),
        _ => format!("line {line} is in {cell:.70?}"),
    }
}

pub(super) fn is_currency_sign(it: char) -> bool {
    matches!(it, '$' | '¢'..='¥' | '\u{20a0}'..='\u{20cf}')
}

/// Such as `€` or `US$`.
fn is_sign(cell: &str) -> bool {
    let before = cell.strip_suffix(is_currency_sign);
    before.is_some_and(|it| it.len() <= 2 && it.bytes().all(|letter| letter.is_ascii_uppercase()))
}

/// Whether the cell has the asset's code, or else the name, sign or number that ISO 4217 gives that code.
fn means(cell: &str, asset: Asset) -> bool {
    let code = asset.to_string();
    let iso = Currency::from_code(&code)
        .map(|it| [it.name().to_owned(), it.symbol().to_string(), format!("{:03}", it.numeric())]);
    !cell.is_empty() && iso.iter().flatten().chain([&code]).any(|it| it.eq_ignore_ascii_case(cell))
}

#[cfg(test)]
mod tests {
    use super::super::{amount::AmountFormat, table};

    /// The ledger has `EUR` and `PTS`.
    fn check(name: &str, cells: [&str; 2], asset: &str) -> anyhow::Result<()> {
        let text = format!("owner,{name},amount\nKEY,{},5\nKEY,{},7", cells[0], cells[1]);
        let text = text.replace("KEY", &"ab".repeat(32));
        let registered = ["", "EUR", "PTS"].map(|it| it.parse().unwrap());
        let table = table::read(text.as_bytes(), AmountFormat::default(), false).unwrap();
        table.others.iter().try_for_each(|it| it.check(asset.parse().unwrap(), &registered).map(drop))
    }

    #[test]
    fn a_file_that_may_mix_currencies_is_refused_by_its_column() {
        let cases = [
            ("currency", ["USD", "JPY"], "", r#""currency", line 2 is in "USD", and line 3 is in "JPY""#),
            ("ccy", ["usd", "jpy"], "", r#""ccy", line 2"#),
            ("Currency Code", ["840", "392"], "", r#""Currency Code", line 2"#),
            ("assetId", ["BTC", "ETH"], "", r#""assetId", line 2"#),
            ("Curr.", ["dollars", "yen"], "", r#""Curr.", line 2"#),
            ("Währung", ["USD", "Yen"], "", r#""Währung", line 2"#),
            ("", ["$", "¥"], "", "column 2, line 2"),
            ("unit", ["PTS", "PTS"], "", r#"line 2 is in "PTS""#),
            ("currency", ["Euro", "Euro"], "", r#"line 2 is in "Euro""#),
            ("sign", ["", "€"], "", r#"line 3 is in "€""#),
            ("Moneda", ["EUR", "USD"], "EUR", r#"line 3 is in "USD""#),
            ("ccy", ["EUR", ""], "EUR", "line 3 is in the founding asset"),
        ];
        for (name, cells, asset, cause) in cases {
            let error = check(name, cells, asset).unwrap_err().to_string();
            assert!(error.contains(cause), "{name}: {error}");
        }
    }

    #[test]
    fn a_file_of_one_currency_is_taken_whatever_else_it_holds() {
        let cases = [
            ("ccy", ["USD", "usd"], ""),
            ("asset", ["", "USD"], ""),
            ("Currency Code", ["eur", "978"], "EUR"),
            ("currency", ["Euro", "€"], "EUR"),
            ("country", ["USA", "JPN"], "EUR"),
            ("name", ["Bob", "all"], ""),
            ("current account", ["yes", "no"], ""),
            ("note", ["", ""], "EUR"),
        ];
        for (name, cells, asset) in cases {
            check(name, cells, asset).unwrap_or_else(|error| panic!("{name}: {error}"));
        }
    }
}
