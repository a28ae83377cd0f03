//! Reading the file of coins, as people and spreadsheets save it. A row that may hold money is never passed over.

use anyhow::{Context, Result, bail, ensure};
use csv::{Reader, ReaderBuilder, StringRecord};
use tollgate_payment::{Address, Amount, Output};

use super::amount::AmountFormat;
use super::currencies::OtherColumn;
use super::{MOST_ROWS_SHOWN, listed};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header or the first coin is looked for in this many rows.
const MOST_TITLE_ROWS: usize = 100;
/// The most that an amount can have, in groups of two digits.
const MOST_COMMAS: usize = 9;
/// Half of an address. A shorter cell was probably never meant as one.
const SHORTEST_MISTYPED_OWNER: usize = 32;
/// The names of the two columns. If a header has both names of one, the first counts, and the second must not contradict it.
const OWNER_NAMES: [&str; 2] = ["owner", "address"];
const AMOUNT_NAMES: [&str; 2] = ["amount", "balance"];
const NEEDS_A_HEADER: &str = "give the file a header that names the columns `owner` and `amount`";

/// What the file holds.
#[derive(Debug, Default)]
pub(super) struct CoinTable {
    pub outputs: Vec<Output>,
    /// The line of each output.
    pub lines: Vec<usize>,
    pub total: u64,
    /// How many rows have an amount of zero, and so make no coin.
    pub zero_rows: u64,
    pub others: Vec<OtherColumn>,
}

#[derive(Default)]
struct Layout {
    /// How many rows come before the first coin.
    skipped: usize,
    owner: usize,
    amount: usize,
    /// Further columns that the header names as the owner's or the amount's.
    second_owner: Option<usize>,
    second_amount: Option<usize>,
    /// Empty if there is none.
    header: StringRecord,
}

/// `has_total` says that the caller checks the total, which would show any amount that was misread.
pub(super) fn read(file: &[u8], format: AmountFormat, has_total: bool) -> Result<CoinTable> {
    ensure!(!file.starts_with(b"PK\x03\x04"), "the file is a workbook or an archive; save it as CSV");
    let (text, ..) = encoding_rs::UTF_8.decode(file);
    let (separator, layout) = find_layout(&text)?;
    let (mut table, mut bad_rows, mut errors) = (CoinTable::default(), 0, Vec::new());
    let (mut reader, mut row) = (reader(&text, separator), StringRecord::new());
    let mut lines = LineCounter { text: text.as_bytes(), offset: 0, line: 1 };
    let others = layout.header.iter().enumerate().filter(|it| ![layout.owner, layout.amount].contains(&it.0));
    table.others = others.map(|(position, name)| OtherColumn::new(position, name)).collect();
    while reader.read_record(&mut row)? {
        let position = row.position().expect("a reader sets it");
        if position.record() < layout.skipped as u64 || filled(&row).next().is_none() {
            continue;
        }
        let line = lines.of_row_at(position.byte() as usize);
        let written = &text[position.byte() as usize..reader.position().byte() as usize];
        match layout.parse(&row, format, (!has_total).then_some(written)) {
            Ok(None) => table.zero_rows += 1,
            Ok(Some(output)) => {
                let total = table.total.checked_add(output.amount.get());
                table.total =
                    total.with_context(|| format!("the amounts add up to more than {}", u64::MAX))?;
                table.outputs.push(output);
                table.lines.push(line);
                for column in &mut table.others {
                    column.note(row.get(column.position).unwrap_or_default().trim(), line);
                }
            }
            Err(error) => {
                bad_rows += 1;
                errors.extend((bad_rows <= MOST_ROWS_SHOWN).then(|| format!("line {line}: {error:#}")));
            }
        }
    }
    ensure!(bad_rows == 0, "{bad_rows} of the rows cannot be used:{}", listed(errors));
    ensure!(!table.outputs.is_empty(), "the file holds no coins");
    Ok(table)
}

fn reader(text: &str, separator: u8) -> Reader<&[u8]> {
    ReaderBuilder::new().has_headers(false).flexible(true).delimiter(separator).from_reader(text.as_bytes())
}

/// The cells that are not blank, each with its column.
fn filled(row: &StringRecord) -> impl Iterator<Item = (usize, &str)> {
    row.iter().map(str::trim).enumerate().filter(|(_, cell)| !cell.is_empty())
}

fn is_owner(cell: &str) -> bool {
    Address::parse_or_key(cell).is_ok()
}

fn names_the_owner(row: &StringRecord) -> bool {
    filled(row).any(|(_, cell)| OWNER_NAMES.iter().any(|name| cell.eq_ignore_ascii_case(name)))
}

fn holds_an_owner(text: &str) -> bool {
    text.split(|it: char| !it.is_ascii_alphanumeric()).any(is_owner)
}

/// Takes the separator under which a header or a coin comes first.
fn find_layout(text: &str) -> Result<(u8, Layout)> {
    let start = |separator| {
        for (number, row) in
            reader(text, separator).into_records().flatten().take(MOST_TITLE_ROWS).enumerate()
        {
            if row.iter().any(holds_an_owner) {
                return Layout::of_coin(&row).map(|layout| (number, separator, Ok(layout)));
            }
            if let Some(layout) = Layout::of_header(&row, number).transpose() {
                return Some((number, separator, layout));
            }
        }
        None
    };
    match SEPARATORS.into_iter().filter_map(start).min_by_key(|(number, ..)| *number) {
        Some((_, separator, layout)) => Ok((separator, layout?)),
        None => Ok((b',', Layout { amount: 1, ..Layout::default() })),
    }
}

impl Layout {
    /// Without a header nothing is skipped, since a title cannot be told from a coin whose owner is mistyped.
    fn of_coin(row: &StringRecord) -> Option<Self> {
        let (owner, _) = filled(row).find(|(_, cell)| is_owner(cell))?;
        let (amount, _) = filled(row).find(|(column, _)| *column != owner)?;
        Some(Self { owner, amount, ..Self::default() })
    }

    fn of_header(row: &StringRecord, number: usize) -> Result<Option<Self>> {
        let columns = |names: [&str; 2]| {
            let mut columns = Vec::new();
            for name in names {
                let mut named = filled(row).filter(|(_, cell)| cell.eq_ignore_ascii_case(name));
                columns.extend(named.next().map(|(column, _)| column));
                ensure!(named.next().is_none(), "the header has several columns named `{name}`");
            }
            Ok(columns.first().map(|&first| (first, columns.get(1).copied())))
        };
        let Some((owner, second_owner)) = columns(OWNER_NAMES)? else { return Ok(None) };
        let Some((amount, second_amount)) = columns(AMOUNT_NAMES)? else { return Ok(None) };
        Ok(Some(Self {
            skipped: number + 1,
            owner,
            amount,
            second_owner,
            second_amount,
            header: row.clone(),
        }))
    }

    /// `None` if the amount is zero. `written` is the row as the file has it, if it must be searched for a split number.
    fn parse(
        &self,
        row: &StringRecord,
        format: AmountFormat,
        written: Option<&str>,
    ) -> Result<Option<Output>> {
        for (column, cell) in filled(row).filter(|(column, _)| ![self.owner, self.amount].contains(column)) {
            ensure!(!self.header.is_empty(), "it has more than an owner and an amount; {NEEDS_A_HEADER}");
            ensure!(
                row.len() <= self.header.len() && filled(&self.header).any(|(named, _)| named >= column),
                "it has more fields than the header; a field that holds the separator needs quotes"
            );
            ensure!(
                !(cell.contains(['\n', '\r']) && holds_an_owner(cell)),
                "a quote is not closed, so one field holds the rows below it"
            );
        }
        let [owner, amount] =
            [self.owner, self.amount].map(|column| row.get(column).unwrap_or_default().trim());
        let Address(owner) = match Address::parse_or_key(owner) {
            Ok(address) => address,
            Err(_) if self.header.is_empty() && names_the_owner(row) => {
                bail!("that is not an address: {owner:?}; {NEEDS_A_HEADER}, above every coin")
            }
            Err(_) if owner.len() < SHORTEST_MISTYPED_OWNER => {
                bail!("that is not an address: {owner:?}; remove any row of totals, units or notes")
            }
            Err(error) => bail!("{error} (the owner is \"{:.70}\")", owner.escape_debug().to_string()),
        };
        let amount = format
            .parse(amount)
            .with_context(|| format!("the amount \"{:.70}\"", amount.escape_debug().to_string()))?;
        self.ensure_agreement(row, (self.owner, self.second_owner), Address::parse_or_key)?;
        self.ensure_agreement(row, (self.amount, self.second_amount), |cell| format.parse(cell))?;
        if let Some(number) = written.and_then(|it| self.split_number(row, it, format)) {
            bail!(
                "{number:?} may be one number or several; quote it if it is one, or else give --expect-total"
            );
        }
        Ok(Amount::new(amount).map(|amount| Output::new(owner, amount)))
    }

    /// Fails if the second column can be read too, and says something else.
    fn ensure_agreement<T: PartialEq, E>(
        &self,
        row: &StringRecord,
        (first, second): (usize, Option<usize>),
        read: impl Fn(&str) -> Result<T, E>,
    ) -> Result<()> {
        let value = |column| read(row.get(column)?.trim()).ok();
        match second.filter(|&second| value(second).is_some() && value(second) != value(first)) {
            Some(second) => bail!(
                "the columns `{}` and `{}` differ; rename the one that is not meant",
                &self.header[first],
                &self.header[second]
            ),
            None => Ok(()),
        }
    }

    /// Cells that may be one number with commas in it, in which case the amount was misread. A row may leave out its last
    /// fields, so their count does not tell. The owner is in its column, so nothing before it was split.
    fn split_number(&self, row: &StringRecord, written: &str, format: AmountFormat) -> Option<String> {
        let cells = Vec::from_iter(row);
        let runs_from = |first| (first + 1..cells.len()).take(MOST_COMMAS).map(move |last| first..=last);
        let joined = (self.owner + 1..=self.amount).flat_map(runs_from).map(|run| cells[run].join(","));
        joined.into_iter().find(|it| written.contains(it) && format.may_be_amount(it.trim()))
    }
}

/// Counts lines as an editor does. The reader's own count is wrong after a blank line or a carriage return.
struct LineCounter<'a> {
    text: &'a [u8],
    offset: usize,
    line: usize,
}

impl LineCounter<'_> {
    /// `offset` may lie among the line ends before the row.
    fn of_row_at(&mut self, offset: usize) -> usize {
        loop {
            match self.text[self.offset..] {
                [b'\r', b'\n', ..] => {}
                [b'\r' | b'\n', ..] => self.line += 1,
                _ if self.offset >= offset => return self.line,
                _ => {}
            }
            self.offset += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_text(text: &str) -> Result<CoinTable> {
        read(text.replace("KEY", &"ab".repeat(32)).as_bytes(), AmountFormat::default(), false)
    }

    fn five_and_seven() -> [Output; 2] {
        ["5", "7"].map(|amount| Output::new("ab".repeat(32).parse().unwrap(), amount.parse().unwrap()))
    }

    #[test]
    fn every_bad_row_is_named_with_its_fault() {
        let expected = r#"4 of the rows cannot be used:
  line 4: that is not an address: "abc"; remove any row of totals, units or notes
  line 5: the amount "-1": that is not a number of digits 0 to 9, with no sign and no unit
  line 6: the amount "1.5": amounts are whole minor units, unless you give the currency's --decimals
  line 7: the amount "": that is not a number of digits 0 to 9, with no sign and no unit"#;
        for line_end in ["\n", "\r\n", "\r"] {
            let text = ["owner,amount", "KEY,5", "", "abc,5", "KEY,-1", "KEY,1.5", "KEY"].join(line_end);
            assert_eq!(read_text(&text).unwrap_err().to_string(), expected);
        }
    }

    #[test]
    fn the_rows_do_not_depend_on_how_they_are_written() {
        let texts = [
            "KEY,5\nKEY,7",
            &format!("{},5\nKEY,7", Address(five_and_seven()[0].owner)),
            "\u{feff}Owner,Amount\r\n\"KEY\", 5\r\n\r\nKEY,7\r\n",
            "owner,amount\rKEY,5\rKEY,7\r",
            "owner,amount,year,balance\nKEY,5,2027,5\nKEY,7,2027,",
            "owner,amount,branch\nKEY,\"5\",\"101\"\nKEY,7,\"101\"",
            "owner;amount;branch\nKEY;5;101\nKEY;7;101",
            "amount,branch,owner\n5,234,KEY\n7,234,KEY",
            "sep=;\nAddress;Balance\nKEY;5\nKEY;7",
            "5\tKEY\n7\tKEY",
            "owner,amount,\nKEY,5,\n,,\n   \nKEY,0,\nKEY,7,,\n,,\n",
            ",amount,address,owner\n0,5,\"1 High St,\nLeeds\",KEY\n1,7,,KEY",
            "Opening balances; north, 2027\n\nowner;amount\nKEY;5\nKEY;7",
        ];
        for text in texts {
            assert_eq!(read_text(text).unwrap().outputs, five_and_seven(), "{text}");
        }
        let text = "\u{feff}name\towner\tamount\nZoë\tKEY\t5\n\tKEY\t7".replace("KEY", &"ab".repeat(32));
        let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        let latin1 = Vec::from_iter(text.chars().skip(1).map(|it| it as u8));
        for file in [utf16, latin1] {
            assert_eq!(read(&file, AmountFormat::default(), false).unwrap().outputs, five_and_seven());
        }
    }

    #[test]
    fn a_file_that_could_be_misread_is_refused() {
        let cases = [
            ("KEY,18446744073709551615\nKEY,1", "add up to more"),
            (&format!("{},5", "00".repeat(32)), "line 1: anybody can sign"),
            ("toll1pmistyped,5\nKEY,7", "line 1: that is not an address"),
            ("KEY,5\nowner,amount\nKEY,7", "line 2: that is not an address"),
            ("KEY;5\nowner,amount\nKEY,7", "line 2: that is not an address"),
            ("owner,amount\nKEY,5\nTotal,5", "\"Total\"; remove any row of totals"),
            ("17,KEY,5", NEEDS_A_HEADER),
            ("owner,debit,credit\nKEY,5,7", NEEDS_A_HEADER),
            ("owner,amount,Amount\nKEY,5,7", "several columns named `amount`"),
            ("owner,amount\nKEY,1,234", "needs quotes"),
            ("owner,amount,\nKEY,1,234", "needs quotes"),
            ("owner,amount,note\nKEY,1,234,", "needs quotes"),
            ("owner,amount,note\nKEY,5,\"oops\nKEY,7,", "line 2: a quote is not closed"),
            ("Customer no,Address\n100234,KEY", NEEDS_A_HEADER),
            (&format!("Owner,Address,Balance\n{},KEY,5", "cd".repeat(32)), "`Owner` and `Address` differ"),
            ("owner,amount,balance\nKEY,5,7", "line 2: the columns `amount` and `balance` differ"),
            ("owner,amount,note\nKEY,1,234", "line 2: \"1,234\" may be one number"),
            ("owner,limit,amount,note\nKEY,1,000,50", "line 2: \"1,000\" may be one number"),
            ("owner,amount,note\nKEY,1,234.50", "may be one number"),
            ("owner,amount,note,branch\nKEY,1,00,000", "may be one number"),
            ("owner,amount\nKEY,0", "no coins"),
            ("PK\x03\x04", "save it as CSV"),
        ];
        for (text, cause) in cases {
            let error = read_text(text).unwrap_err().to_string();
            assert!(error.contains(cause), "{text}: {error}");
        }
    }
}
