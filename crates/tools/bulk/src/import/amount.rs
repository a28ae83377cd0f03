//! Amounts as people and spreadsheets write them. One that can be read in two ways is refused.

use anyhow::{Context, Result, bail, ensure};

use super::currencies::is_currency_sign;

/// They group digits in some country, and are a decimal mark in none.
const GAPS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];
const MARKS: [char; 2] = ['.', ','];
const NOT_A_NUMBER: &str = "that is not a number of digits 0 to 9, with no sign and no unit";

#[derive(Debug, Clone, Copy, Default, clap::Args)]
pub(super) struct AmountFormat {
    /// The amounts are in major units, with this many decimals: with 2, 12.50 is 1250 minor units [default: they are whole minor units]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=19))]
    pub decimals: Option<u8>,
    /// The decimal mark, `.` or `,`. It is needed only for an amount such as 1,234, which could be read in two ways
    #[arg(long, value_name = "MARK", value_parser = parse_mark)]
    pub decimal_mark: Option<char>,
}

fn parse_mark(text: &str) -> Result<char> {
    text.parse().ok().filter(|mark| MARKS.contains(mark)).context("expected a point or a comma")
}

impl AmountFormat {
    /// In minor units. Nothing is ever rounded.
    pub fn parse(self, text: &str) -> Result<u64> {
        ensure!(
            !text.contains(is_currency_sign),
            "{NOT_A_NUMBER}; give each currency a file of its own, and only then remove its sign"
        );
        let (number, exponent) = match text.split_once(['e', 'E']) {
            Some((number, exponent)) => (number, Some(exponent.parse::<i8>().ok().context(NOT_A_NUMBER)?)),
            None => (text, None),
        };
        let mark = self.mark_in(number, exponent.is_some())?;
        let (whole, fraction) = mark.and_then(|mark| number.split_once(mark)).unwrap_or((number, ""));
        ensure!(is_grouped(whole) && (fraction.is_empty() || is_digits(fraction)), NOT_A_NUMBER);

        // The power of ten, in minor units, of the last digit.
        let scale =
            i64::from(self.decimals.unwrap_or(0)) + i64::from(exponent.unwrap_or(0)) - fraction.len() as i64;
        ensure!(
            scale <= 0 || exponent.is_none(),
            "a spreadsheet may have rounded it; save the column as plain numbers"
        );
        ensure!(
            scale >= 0 || self.decimals.is_some() || exponent.is_some(),
            "amounts are whole minor units, unless you give the currency's --decimals"
        );
        let mut digits = whole.bytes().chain(fraction.bytes()).filter(u8::is_ascii_digit);
        let value =
            digits.try_fold(0u128, |value, digit| value.checked_mul(10)?.checked_add((digit - b'0').into()));
        let power = scale.unsigned_abs().try_into().ok().and_then(|scale| 10u128.checked_pow(scale));
        let minor_units = match value.zip(power) {
            Some((value, power)) if scale >= 0 => value.checked_mul(power),
            Some((value, power)) if value.is_multiple_of(power) => Some(value / power),
            Some(_) => bail!("it has a fraction of a minor unit; check --decimals"),
            None => None,
        };
        let minor_units = minor_units.and_then(|value| value.try_into().ok());
        minor_units.with_context(|| format!("an amount is at most {} minor units", u64::MAX))
    }

    /// Whether its commas may group digits, or one may be its decimal mark.
    pub fn may_be_amount(self, text: &str) -> bool {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
        let as_decimal = Self { decimal_mark: self.decimal_mark.or(Some(',')), ..self };
        (is_grouped(whole) && is_digits(fraction)) || (!text.ends_with(',') && as_decimal.parse(text).is_ok())
    }

    /// The decimal mark, as given or as the number shows it.
    fn mark_in(self, number: &str, has_exponent: bool) -> Result<Option<char>> {
        let Some(at) = number.rfind(MARKS).filter(|_| self.decimal_mark.is_none()) else {
            return Ok(self.decimal_mark);
        };
        let (before, mark) = (&number[..at], char::from(number.as_bytes()[at]));
        ensure!(
            has_exponent || !is_digits(before) || !is_grouped(number),
            "the `{mark}` may mark thousands or decimals; give the --decimal-mark"
        );
        Ok((!before.contains(mark)).then_some(mark))
    }

    /// Writes minor units as the file would.
    pub fn show(self, minor_units: u64) -> String {
        let Some(decimals @ 1..) = self.decimals else { return minor_units.to_string() };
        let (unit, width) = (10u64.pow(decimals.into()), decimals.into());
        format!("{}.{:0width$}", minor_units / unit, minor_units % unit)
    }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether it is digits, perhaps in groups with one kind of separator, as in 1,234,567 or India's 12,34,567.
fn is_grouped(whole: &str) -> bool {
    let Some(separator) = whole.chars().find(|it| MARKS.contains(it) || GAPS.contains(it)) else {
        return is_digits(whole);
    };
    let groups = Vec::from_iter(whole.split(separator));
    let [first, middle @ .., last] = &groups[..] else { return false };
    groups.iter().all(|group| is_digits(group))
        && (first.len() <= 3 && !first.starts_with('0'))
        && middle.iter().all(|group| matches!(group.len(), 2 | 3))
        && last.len() == 3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_amount_with_one_reading_is_read_exactly() {
        let cases = [
            ("1234", None, None, 1234),
            ("007", None, None, 7),
            ("18446744073709551615", None, None, u64::MAX),
            ("1,234,567", None, None, 1_234_567),
            ("12,34,567", None, None, 1_234_567),
            ("1'234", None, None, 1234),
            ("1.234", None, Some(','), 1234),
            ("1.234567E+06", None, None, 1_234_567),
            ("1.000000e+02", None, None, 100),
            ("12.0", Some(0), None, 12),
            ("12", Some(2), None, 1200),
            ("0.29", Some(2), None, 29),
            ("12,5", Some(2), None, 1250),
            ("12.5000", Some(2), None, 1250),
            ("1,234.50", Some(2), None, 123_450),
            ("1.234,50", Some(2), None, 123_450),
            ("1\u{a0}234,5", Some(2), None, 123_450),
            ("0.125", Some(3), None, 125),
            ("1.500", Some(3), Some('.'), 1500),
            ("1.500", Some(3), Some(','), 1_500_000),
        ];
        for (text, decimals, decimal_mark, expected) in cases {
            assert_eq!(AmountFormat { decimals, decimal_mark }.parse(text).unwrap(), expected, "{text}");
        }
    }

    #[test]
    fn any_other_is_refused_with_its_cause() {
        let cases = [
            ("1,230", Some(2), "--decimal-mark"),
            ("1.000", Some(0), "--decimal-mark"),
            ("¥500", None, "give each currency a file of its own"),
            ("100.00", None, "--decimals"),
            ("0.125", Some(2), "fraction of a minor unit"),
            ("1.25E+01", None, "fraction of a minor unit"),
            ("1.23457E+11", None, "rounded"),
            ("18446744073709551616", None, "at most"),
            ("184467440737095517", Some(2), "at most"),
        ];
        let no_numbers =
            ["", "-5", "+5", "(5)", "5 EUR", "$5", "NaN", "１２", "1,2,3", "12 5", "1.234,567.8"];
        for (text, decimals, cause) in
            cases.into_iter().chain(no_numbers.map(|it| (it, Some(2), NOT_A_NUMBER)))
        {
            let error = AmountFormat { decimals, decimal_mark: None }.parse(text).unwrap_err().to_string();
            assert!(error.contains(cause), "{text}: {error}");
        }
        assert!(AmountFormat { decimals: Some(2), decimal_mark: Some('.') }.parse("12,50").is_err());
    }
}
