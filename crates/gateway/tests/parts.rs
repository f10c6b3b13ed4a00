//! The parts that need no node.

use chimera_gateway::lines::{Line, Lines};

#[test]
fn lines_are_the_same_however_the_input_is_cut() {
    let input = b"one\n\n \r\nfar too long\n12345\n123456\nlast\n";
    for size in 1..=input.len() {
        let (mut lines, mut seen) = (Lines::new(5), Vec::new());
        for chunk in input.chunks(size) {
            lines.feed(chunk, |line| match line {
                Line::Whole(bytes) => seen.push(String::from_utf8(bytes.to_vec()).unwrap()),
                Line::TooLong => seen.push("!".into()),
            });
        }
        assert_eq!(seen, ["one", "!", "12345", "!", "last"], "in chunks of {size}");
    }
}
