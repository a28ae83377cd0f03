//! Showing a payment's reference to a person.

/// Text is escaped for a terminal. Other bytes, such as the hash that an import uses, are `hex:` and their digits.
pub fn show_reference(reference: &[u8]) -> String {
    match str::from_utf8(reference) {
        Ok(text) => text.escape_debug().to_string(),
        Err(_) => format!("hex:{}", hex::encode(reference)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_stays_text_and_other_bytes_lose_nothing() {
        let references: [&[u8]; 4] = [b"", "Zoë 42".as_bytes(), b"a\nb", b"G\xff\x1b"];
        assert_eq!(references.map(show_reference), ["", "Zoë 42", "a\\nb", "hex:47ff1b"]);
    }
}
