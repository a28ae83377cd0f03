//! Whether a file agrees with what the ledger has minted already. A mint cannot be undone, so a conflict is refused.

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};
use rayon::prelude::*;
use tollgate_payment::{Address, Output};

use super::amount::AmountFormat;
use super::listed;
use crate::once::{ImportRows, SetReference, set_reference};

/// The case of this many letters of a name is tried in every way.
const FREE_LETTERS: usize = 18;

/// Fails if the set has a coin that the file lacks. `lines` gives the line of each row.
pub(super) fn check_rows(rows: &ImportRows, lines: &[usize], format: AmountFormat) -> Result<()> {
    let describe = |&Output { owner, amount }: &Output| {
        let now = match rows.unminted_of(owner) {
            Some((position, new)) => format!("line {} says {}", lines[position], format.show(new.get())),
            None => "no row has it".into(),
        };
        format!("{} was minted {}, and {now}", Address(owner), format.show(amount.get()))
    };
    ensure!(
        rows.missing().is_empty(),
        "the file lacks {} of the coins that were minted in this set:{}
A mint cannot be undone. Put those rows back, and then add a row for what is short, or redeem what is over.
If this file holds other coins, give it another --set.",
        rows.missing().len(),
        listed(rows.missing().iter().map(describe))
    );
    Ok(())
}

/// Fails if the set is new, and some of its rows were minted under another spelling of its name.
pub(super) fn check_name(name: &str, rows: &ImportRows) -> Result<()> {
    if rows.minted() > 0 {
        return Ok(());
    }
    if let Some(earlier) = find_spelling(name.trim(), rows.other_sets()) {
        bail!(
            "rows of this file were minted in the set {earlier:?}. Give just that name, or for other coins a different one"
        );
    }
    ensure!(name == name.trim(), "the set's name begins or ends with a space");
    Ok(())
}

/// The ledger has only the hashes of names, so spellings are tried. In a long name, the letters that begin no word are
/// the last to be varied. Those left over stay as they are, or are all in one case.
fn find_spelling(name: &str, sets: &HashSet<SetReference>) -> Option<String> {
    if sets.is_empty() {
        return None;
    }
    let letters = Vec::from_iter(name.chars());
    let has_case = |at: usize| letters[at].is_lowercase() || letters[at].is_uppercase();
    let mut free = Vec::from_iter((0..letters.len()).filter(|&at| has_case(at)));
    free.sort_by_key(|&at| at > 0 && has_case(at - 1));
    free.truncate(FREE_LETTERS);
    let bits = Vec::from_iter((0..letters.len()).map(|at| free.iter().position(|&it| it == at)));
    let spell = |choice: usize| {
        let (rest, mut spelling) = ([None, Some(false), Some(true)][choice >> free.len()], String::new());
        for (letter, bit) in letters.iter().zip(&bits) {
            match bit.map(|bit| choice >> bit & 1 == 1).or(rest) {
                Some(true) => spelling.extend(letter.to_uppercase()),
                Some(false) => spelling.extend(letter.to_lowercase()),
                None => spelling.push(*letter),
            }
        }
        spelling
    };
    (0..3usize << free.len())
        .into_par_iter()
        .map(spell)
        .find_any(|spelling| sets.contains(&set_reference(spelling)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_found_from_its_hash_and_another_spelling() {
        let long = "Opening Balances of North America and South Asia, 2027";
        for earlier in ["oPeNiNg", "Zürich-Q1", long, &long.to_uppercase(), &long.to_lowercase()] {
            let sets = HashSet::from([set_reference(earlier)]);
            assert_eq!(find_spelling(&earlier.to_lowercase(), &sets).as_deref(), Some(earlier));
            assert_eq!(find_spelling("closing", &sets), None);
        }
    }
}
