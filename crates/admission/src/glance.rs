//! What can be told of a request without parsing it. One pass from quote to quote allocates nothing.
//!
//! A glance only ever turns a request away. What passes is parsed and judged again, so nobody gains by fooling it.

use crate::Rank;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Glance<'a> {
    op: &'a [u8],
    pub key: Option<&'a str>,
    gives_up: bool,
    /// The same for requests that name the same ledgers or partition, and so go to the same partition.
    pub destination: u64,
}

impl<'a> Glance<'a> {
    /// `None` if the request has no `op`, or has escapes, which take a parser.
    pub fn at(json: &'a [u8]) -> Option<Glance<'a>> {
        if memchr::memchr(b'\\', json).is_some() {
            return None;
        }
        let (mut op, mut key, mut gives_up, mut destination) = (None, None, false, 0);
        let (mut quotes, mut field) = (quotes_in(json), &b""[..]);
        while let Some(start) = quotes.next() {
            let end = quotes.next()?;
            let text = &json[start + 1..end];
            match std::mem::take(&mut field) {
                b"op" => op = Some(text),
                b"key" => key = Some(str::from_utf8(text).ok()?),
                b"ledger" | b"partition" => destination |= bits_of(text),
                _ => {
                    let value =
                        json[end + 1..].trim_ascii_start().strip_prefix(b":").unwrap_or_default().trim_ascii_start();
                    gives_up |= text == b"give_up" && value.starts_with(b"true");
                    if value.starts_with(b"\"") {
                        field = text;
                    }
                }
            }
        }
        Some(Glance { op: op?, key, gives_up, destination })
    }

    /// Writes have keys, and reads have none.
    pub fn rank(&self) -> Rank {
        match (self.op, self.key) {
            (b"search" | b"check", _) => Rank::Search,
            (_, None) => Rank::Read,
            (b"book", _) if !self.gives_up => Rank::Booking,
            _ => Rank::Settlement,
        }
    }
}

/// Where the quotes are. They lie so close together that a search for each would spend its time starting.
fn quotes_in(json: &[u8]) -> impl Iterator<Item = usize> {
    const LOW_BITS: u64 = u64::from_le_bytes([0x7F; 8]);
    let (words, rest) = json.as_chunks::<8>();
    let mut last = [0; 8];
    last[..rest.len()].copy_from_slice(rest);
    let (mut read, mut found) = (0, 0_u64);
    std::iter::from_fn(move || {
        while found == 0 {
            let word = words.get(read).or((read == words.len()).then_some(&last))?;
            let others = u64::from_le_bytes(*word) ^ u64::from_le_bytes([b'"'; 8]);
            // The top bit of each byte that is zero.
            (read, found) = (read + 1, !(((others & LOW_BITS) + LOW_BITS) | others | LOW_BITS));
        }
        let position = 8 * (read - 1) + found.trailing_zeros() as usize / 8;
        found &= found - 1;
        Some(position)
    })
}

/// Three bits for a name, so that a set of names is the same in any order and with any repeats.
fn bits_of(name: &[u8]) -> u64 {
    let hash = name.iter().fold(0, |hash: u64, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x9E37_79B9_7F4A_7C15));
    [58, 52, 46].into_iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(json: &str) -> Glance<'_> {
        Glance::at(json.as_bytes()).unwrap()
    }

    #[test]
    fn fields_are_found_in_any_order_and_values_are_not_taken_for_fields() {
        let plain = at(r#"{"op":"book","key":"k","legs":[{"ledger":"rail"},{"ledger":"hotel"}]}"#);
        let odd = r#"{"legs": [{"ledger" : "hotel", "pools": ["key", "op"]}, {"ledger": "rail"}, {"ledger": "rail"}],
            "partition": null, "key": "k", "replaces": "op", "op": "book"}"#;
        assert_eq!((at(odd), plain.key, plain.rank()), (plain, Some("k"), Rank::Booking));
        assert_ne!(at(r#"{"op":"book","key":"k","legs":[{"ledger":"rail"}]}"#).destination, plain.destination);
        let others = [r#"{"op":"search"}"#, r#"{"op":"read_pool"}"#, r#"{"op":"confirm","key":"book"}"#];
        assert_eq!(others.map(|json| at(json).rank()), [Rank::Search, Rank::Read, Rank::Settlement]);
    }

    #[test]
    fn quotes_are_found_beside_any_byte_and_at_any_length() {
        for (other, length) in (0..=u8::MAX).flat_map(|other| (0..26).map(move |length| (other, length))) {
            let json = Vec::from_iter([b'"', other, other].into_iter().cycle().take(length));
            assert!(quotes_in(&json).eq(memchr::memchr_iter(b'"', &json)), "{json:?}");
        }
    }

    #[test]
    fn what_is_unclear_is_left_to_the_parser() {
        for json in
            [&br#"{"op":"book","key":"a\"b"}"#[..], br#"{"op":"book"#, b"{}", b"{\"op\":\"x\",\"key\":\"\xff\"}"]
        {
            assert_eq!(Glance::at(json), None);
        }
    }
}
