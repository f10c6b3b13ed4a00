//! Prints the stall, and the traffic of both protocols.

use published_protocol::stall::{self, A, B};
use published_protocol::traffic::{self, Traffic};
use published_protocol::{published, stricter};

fn main() {
    let mut published = published::Network::new(stall::learners());
    let mut chimera = stricter::Network::new(stall::learners());
    let later = ["w", "v", "other"].map(stall::perfect);
    println!("| Ballot | Value | Published: A, B | Chimera: A, B |\n|---|---|---|---|");
    for (step, ballot) in stall::opening().iter().chain(&later).zip(1..) {
        published.run(step);
        chimera.run(step, &[A, B]);
        let (theirs, ours) = ([A, B].map(|l| published.decisions(l)), [A, B].map(|l| chimera.decisions(l)));
        println!("| {ballot} | {} | {theirs:?} | {ours:?} |", step.value);
    }

    println!("\n| Messages and bytes for a decision | 4 | 16 | 45 |\n|---|--:|--:|--:|");
    let row = |name: &str, measure: &dyn Fn(u16) -> Traffic| {
        let cells = [4, 16, 45].map(measure).map(|Traffic { messages, bytes }| format!("{messages} / {bytes}"));
        println!("| {name} | {} |", cells.join(" | "));
    };
    row("Published, relayed", &|n| traffic::published(n, true));
    row("Published, not relayed", &|n| traffic::published(n, false));
    for regions in [1, 5] {
        row(&format!("Chimera, {regions} region(s), one value"), &|n| traffic::chimera(n, regions, 1));
        row(&format!("Chimera, {regions} region(s), each of 200"), &|n| traffic::chimera(n, regions, 200));
    }
}
