//! Names that differ, but that nobody can tell apart in a sheet.
//!
//! A name that was pasted from a web page, or that a word processor has corrected, would make a second pool of the same rooms.
//! Such a name is never rewritten, since either spelling may be the one on sale. It is compared by its *look*.

use std::borrow::Cow;

use unicode_normalization::char::decompose_compatible;

/// The name without invisible characters, and with one form of each letter, space, dash and quote mark. The look of a name's
/// beginning is the beginning of its look.
pub fn look(name: &str) -> Cow<'_, str> {
    let is_plain_word = |word: &str| !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_graphic());
    if name.split(' ').all(is_plain_word) {
        return name.into();
    }
    let mut plain = String::new();
    for character in name.chars() {
        decompose_compatible(character, |part| plain.extend(plain_form(part)));
    }
    Vec::from_iter(plain.split_whitespace()).join(" ").into()
}

fn plain_form(character: char) -> Option<char> {
    match character {
        '\u{2010}'..='\u{2015}' | '\u{2212}' => Some('-'),
        '\u{2018}'..='\u{201b}' | '\u{2bc}' => Some('\''),
        '\u{201c}'..='\u{201f}' => Some('"'),
        // Soft hyphens, joiners, marks of direction, variation selectors and the byte-order mark.
        '\u{ad}' | '\u{34f}' | '\u{61c}' | '\u{180b}'..='\u{180f}' | '\u{200b}'..='\u{200f}' => None,
        '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{206f}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}' => None,
        _ => Some(character).filter(|_| character.is_whitespace() || !character.is_control()),
    }
}

/// Why a row can't have `name`, when `holder` has another with the same look.
pub fn lookalike_problem(name: &str, holder: &str, other: &str) -> String {
    let [name, other] = [name, other].map(str::escape_default);
    format!(
        "the pool \"{name}\" looks like {holder} \"{other}\", but has another kind of space or sign, or an invisible one; \
         spell both alike, or if two pools are meant, write this one as a JSON string, with json in a column pool_encoding"
    )
}
