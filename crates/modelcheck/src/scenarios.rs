//! The scenarios. Four validators with one Byzantine is the least that has quorums with different correct members.
//! Where only a replica's gates are in question, one validator stands for a whole ledger.

use chimera_types::Kind;

use crate::Promise::{
    CutsOnlyUndecided, FullStands, ImportsAreTrue, NoFork, OneLine, OverlapStands, TrueOpenings, VerdictStands,
};
use crate::Scenario;

pub type Entry = (&'static str, fn() -> Scenario);

pub const QUICK: &[Entry] = &[
    ("locks", locks),
    ("burial", burial),
    ("byzantine-partner", byzantine_partner),
    ("overlap", overlap),
    ("overlap-mirrored", overlap_mirrored),
    ("breached-margin", breached_margin),
    ("verdict", verdict),
    ("merge", merge),
    ("second-merge", second_merge),
    ("handover", handover),
    ("joint-handover", joint_handover),
    ("false-import", false_import),
    ("false-import-of-a-partner", false_import_of_a_partner),
    ("false-import-that-a-partner-decides", false_import_that_a_partner_decides),
    ("lost-disk", lost_disk),
    ("recovery", recovery),
    ("recovery-with-one-witness", recovery_with_one_witness),
    ("recovery-with-a-liar", recovery_with_a_liar),
    ("refuted-block", refuted_block),
    ("block-refuted-by-a-polka", block_refuted_by_a_polka),
    ("joint-recovery", joint_recovery),
    ("recovery-amid-handover", recovery_amid_handover),
    ("leap", leap),
    ("recovery-in-place-of-a-leap", recovery_in_place_of_a_leap),
    ("leap-short-of-a-handover", leap_short_of_a_handover),
    ("opening", opening),
    ("late-opening", late_opening),
    ("rival-openings", rival_openings),
    ("false-opening", false_opening),
    ("retired-opening", retired_opening),
    ("lost-side", lost_side),
    ("lost-side-taken-for-new", lost_side_taken_for_new),
    ("recovered-side", recovered_side),
];

pub const LARGE: &[Entry] = &[
    ("locks-large", locks_large),
    ("overlap-large", overlap_large),
    ("merge-large", merge_large),
    ("handover-large", handover_large),
    ("lost-disk-large", lost_disk_large),
];

fn base_chain() -> Scenario {
    Scenario::default().set("A0", "p q r x").byzantine("x").keeps(&[NoFork])
}

/// X has two children, and Z is its rival.
fn small_tree() -> Scenario {
    base_chain().block("X", "A:origin").block("X2", "A:X").block("Y", "A:X").block("Z", "A:origin")
}

fn locks() -> Scenario {
    small_tree().ballot(0, 0, "A0", "X X2 Y").ballot(1, 0, "A0", "X Y").ballot(2, 0, "A0", "Y Z").reaches("A:X A:Y")
}

fn burial() -> Scenario {
    small_tree()
        .ballot(0, 0, "A0", "Z")
        .ballot(1, 0, "A0", "X")
        .ballot(2, 0, "A0", "X Z")
        .ballot(3, 0, "A0", "Z")
        .reaches("A:Z")
}

fn locks_large() -> Scenario {
    (0..3).fold(small_tree(), |scenario, term| scenario.ballot(term, 0, "A0", "X X2 Y Z")).reaches("A:X A:Y")
}

/// Two rival joint blocks, and each ledger's solo blocks beside and on top of the first.
fn outage(scenario: Scenario) -> Scenario {
    scenario
        .block("J", "A:origin B:origin")
        .block("K", "A:origin B:origin")
        .block("a", "A:origin")
        .block("b", "B:origin")
        .block("Ja", "A:J")
        .block("Jb", "B:J")
}

fn byzantine_partner() -> Scenario {
    outage(base_chain().set("B0", "y").byzantine("x y"))
        .block("M", "A:a B:Jb")
        .ballot(0, 0, "A0 B0", "J K")
        .ballot(0, 1, "A0", "a Ja")
        .ballot(0, 1, "B0", "b")
        .ballot(1, 0, "A0 B0", "K M")
        .reaches("A:a A:M")
}

/// Quorums of the two ledgers have at least one of p, q and r in common.
fn connected() -> Scenario {
    outage(Scenario::default().set("A0", "p q r x").set("B0", "p q r y").byzantine("x y")).keeps(&[
        NoFork,
        FullStands,
        OverlapStands,
    ])
}

fn overlap() -> Scenario {
    connected().ballot(0, 0, "A0 B0", "J K").ballot(0, 1, "A0", "J").ballot(0, 1, "B0", "b Jb").reaches("A:J B:b")
}

fn overlap_mirrored() -> Scenario {
    connected()
        .ballot(0, 0, "A0 B0", "J")
        .ballot(0, 1, "A0", "a")
        .ballot(0, 1, "B0", "Jb")
        .ballot(1, 0, "A0 B0", "K")
        .reaches("A:a B:Jb")
}

fn overlap_large() -> Scenario {
    connected()
        .ballot(0, 0, "A0 B0", "J K")
        .ballot(0, 1, "A0", "a J")
        .ballot(0, 1, "B0", "b Jb")
        .ballot(1, 0, "A0 B0", "J K")
        .reaches("A:J B:b")
}

/// The one Byzantine validator is the whole margin.
fn breached_margin() -> Scenario {
    outage(Scenario::default().set("A0", "a p q x").set("B0", "b p q x").byzantine("x"))
        .ballot(0, 0, "A0 B0", "J")
        .ballot(0, 1, "A0", "Ja")
        .ballot(0, 1, "B0", "b Jb")
        .keeps(&[NoFork, FullStands])
        .breaks(&[OverlapStands])
}

fn disjoint() -> Scenario {
    Scenario::default().set("A0", "a").set("B0", "b")
}

/// Blocks that record J as committed, and children that could slip them past the voters.
fn verdict() -> Scenario {
    outage(disjoint())
        .block("P", "A:J")
        .settling("J")
        .block("P2", "A:P")
        .block("Q", "A:J B:J")
        .settling("J")
        .block("Q2", "A:Q B:Q")
        .ballot(0, 0, "A0 B0", "J Q Q2")
        .ballot(0, 1, "A0", "P P2")
        .ballot(0, 1, "B0", "b Jb")
        .keeps(&[NoFork, FullStands, VerdictStands])
        .reaches("A:P2 B:Jb")
        .reaches("A:J B:b")
}

/// A holds J and the merge M says that B doesn't, so M's child C undoes J. B may yet drop M and decide J.
fn merging(scenario: Scenario) -> Scenario {
    outage(scenario)
        .block("M", "A:J B:b")
        .block("C", "A:M B:M")
        .settling("M")
        .block("C2", "A:C B:C")
        .block("Ma", "A:M")
        .block("Ca", "A:C")
        .keeps(&[NoFork, FullStands, VerdictStands])
}

fn merge() -> Scenario {
    merging(disjoint())
        .ballot(0, 0, "A0 B0", "J")
        .ballot(1, 0, "A0 B0", "M C C2")
        .ballot(1, 1, "A0", "Ma Ca")
        .ballot(1, 1, "B0", "Jb")
        .reaches("A:C2 B:C2")
        .reaches("A:Ma B:Jb")
}

fn merge_large() -> Scenario {
    merging(Scenario::default().set("A0", "a").set("B0", "p q r x").byzantine("x"))
        .ballot(0, 0, "A0 B0", "J")
        .ballot(1, 0, "A0 B0", "M C C2")
        .ballot(1, 1, "A0", "Ca")
        .ballot(1, 1, "B0", "Jb")
        .reaches("A:C2 B:C2")
}

/// Only A keeps the first merge, and a second one finds J on both chains after all.
fn second_merge() -> Scenario {
    merging(disjoint())
        .block("M2", "A:Ma B:Jb")
        .block("D", "A:M2 B:M2")
        .settling("M2")
        .ballot(1, 0, "A0 B0", "M C")
        .ballot(1, 1, "A0", "Ma")
        .ballot(1, 1, "B0", "Jb")
        .ballot(2, 0, "A0 B0", "M2 D")
        .reaches("A:Ma B:Jb A:D B:D")
}

/// Rival handovers G and H to one set, their children, and a block that keeps the old set.
fn handing_over(new_set: &'static str) -> Scenario {
    base_chain()
        .set("A1", new_set)
        .block("G", "A:origin")
        .handing_over_to("A1")
        .block("H", "A:origin")
        .handing_over_to("A1")
        .block("G2", "A:G")
        .block("H2", "A:H")
        .block("H3", "A:H")
        .block("Z", "A:origin")
        .reaches("A:H2")
}

fn handover() -> Scenario {
    handing_over("n").ballot(0, 0, "A0", "G H H2").ballot(1, 0, "A0", "H Z").ballot(0, 0, "A1", "G2 H2 H3")
}

fn handover_large() -> Scenario {
    handing_over("p q n x")
        .ballot(0, 0, "A0", "G H H2")
        .ballot(1, 0, "A0", "G H Z")
        .ballot(0, 0, "A1", "G2 H2 H3")
        .ballot(1, 0, "A1", "G2 H2 H3")
}

/// B's handover changes the joint ballot, but not its rank for A.
fn joint_handover() -> Scenario {
    outage(base_chain().set("B0", "b").set("B1", "n"))
        .block("H", "A:origin B:origin")
        .handing_over_to("B1")
        .block("H2", "A:H B:H")
        .block("M", "A:J B:H")
        .ballot(0, 0, "A0 B0", "H J")
        .ballot(0, 0, "A0 B1", "H2 M")
        .ballot(0, 1, "A0", "a")
        .ballot(0, 1, "B0", "b")
        .keeps(&[NoFork, FullStands])
        .reaches("A:H2 B:H2")
        .reaches("A:a B:H")
}

/// r loses its disk while x is Byzantine. Its nonce is in N, on top of X, and in O, beside it.
fn wiping() -> Scenario {
    small_tree()
        .wiping("r")
        .block("N", "A:X")
        .with_marker()
        .block("O", "A:origin")
        .with_marker()
        .block("N2", "A:N")
        .reaches("A:N A:N2")
}

fn lost_disk() -> Scenario {
    wiping().ballot(0, 0, "A0", "X Y N").ballot(1, 0, "A0", "O N2 Z")
}

fn lost_disk_large() -> Scenario {
    wiping().ballot(0, 0, "A0", "X Y N").ballot(1, 0, "A0", "O N Y").ballot(2, 0, "A0", "N2 O Z")
}

/// A recovery could follow the origin, X or its rival Z. Votes from before the loss can arrive at any time.
fn recovering(wiped: &'static str, witnesses: &'static str) -> Scenario {
    let sets = Scenario::default().set("A0", "p q r s").set("A1", "p q r s").wiping(wiped);
    let blocks = sets.block("X", "A:origin").block("Y", "A:X").block("Z", "A:origin");
    let with_plan = |scenario: Scenario, (name, parent)| scenario.block(name, parent).handing_over_to("A1");
    [("R", "A:origin"), ("RX", "A:X"), ("RZ", "A:Z")]
        .into_iter()
        .fold(blocks, with_plan)
        .block("N", "A:RX")
        .ballot(0, 0, "A0", "X Y")
        .ballot(1, 0, "A0", "Z")
        .recovering("A0", "R RX RZ", witnesses)
        .ballot(0, 0, "A1", "N")
}

/// Every quorum has a witness.
fn recovery() -> Scenario {
    recovering("r s", "p q").keeps(&[NoFork]).reaches("A:RZ").reaches("A:X A:N")
}

/// The plan then says that decided blocks may be lost.
fn recovery_with_one_witness() -> Scenario {
    recovering("q r s", "p").breaks(&[NoFork])
}

fn recovery_with_a_liar() -> Scenario {
    recovering("r s", "p q").byzantine("q").breaks(&[NoFork])
}

/// R drops X on the strength of a quorum for its rival Z, which may be older or newer.
fn refuting(proof: Kind) -> Scenario {
    let sets = Scenario::default().set("A0", "p q r s").set("A1", "p q r s").wiping("r s");
    sets.block("X", "A:origin")
        .block("Z", "A:origin")
        .block("R", "A:origin")
        .handing_over_to("A1")
        .ballot(0, 0, "A0", "Z")
        .ballot(1, 0, "A0", "X")
        .ballot(2, 0, "A0", "Z")
        .recovering("A0", "R", "p q")
        .cutting("R", "X", proof)
}

/// Z is lost although every quorum has a witness, so such a plan counts on none.
fn refuted_block() -> Scenario {
    refuting(Kind::TwoA).keeps(&[CutsOnlyUndecided]).breaks(&[NoFork]).reaches("A:Z A:R")
}

fn block_refuted_by_a_polka() -> Scenario {
    refuting(Kind::OneB).breaks(&[CutsOnlyUndecided])
}

/// H hands over, and may have been decided and built on before the loss. Z is its rival.
fn recovery_amid_handover() -> Scenario {
    let sets = Scenario::default().set("A0", "p q r s").set("A1", "p q r s").wiping("r s");
    let with_handover = |scenario: Scenario, (name, parent)| scenario.block(name, parent).handing_over_to("A1");
    [("H", "A:origin"), ("R", "A:origin"), ("RZ", "A:Z")]
        .into_iter()
        .fold(sets.block("Z", "A:origin"), with_handover)
        .block("N", "A:H")
        .block("M", "A:H")
        .ballot(0, 0, "A0", "H")
        .ballot(1, 0, "A0", "Z")
        .recovering("A0", "H R RZ", "p q")
        .ballot(0, 0, "A1", "N M")
        .keeps(&[NoFork])
        .reaches("A:N")
        .reaches("A:RZ")
}

/// H hands over, N follows it, and too many disks are lost for any witness. What is left ends at X, or at the origin.
fn losing_a_handover() -> Scenario {
    let sets = Scenario::default().set("A0", "q").set("A1", "p q r s").set("A2", "p q r s").wiping("q r s");
    let blocks = sets.block("X", "A:origin").block("H", "A:X").handing_over_to("A1").block("N", "A:H");
    let with_leap = |scenario: Scenario, (name, parent)| scenario.block(name, parent).leaping("H", "A2");
    [("L", "A:origin"), ("LX", "A:X")].into_iter().fold(blocks, with_leap).ballot(0, 0, "A0", "X H")
}

/// Blocks are lost, but everybody follows the same sets, and the ledger goes on as one.
fn leap() -> Scenario {
    losing_a_handover()
        .block("M", "A:L")
        .block("MX", "A:LX")
        .ballot(0, 0, "A1", "N")
        .recovering("A1", "L LX", "")
        .ballot(0, 0, "A2", "M MX")
        .keeps(&[OneLine])
        .breaks(&[NoFork])
        .reaches("A:N A:MX")
}

/// The old set ends its epoch a second time.
fn recovery_in_place_of_a_leap() -> Scenario {
    losing_a_handover().block("R", "A:X").handing_over_to("A1").recovering("A0", "R", "").breaks(&[OneLine])
}

/// Nobody can prove the next handover, G, so the plan can't tell.
fn leap_short_of_a_handover() -> Scenario {
    let later = losing_a_handover().block("G", "A:H").handing_over_to("A2").ballot(0, 0, "A1", "G");
    later.recovering("A1", "LX", "").breaks(&[OneLine])
}

/// The leader hides a false import under a sound child, and tries again in the next term.
fn false_import() -> Scenario {
    base_chain()
        .block("F", "A:origin")
        .with_false_import()
        .block("F2", "A:F")
        .block("X", "A:origin")
        .ballot(0, 0, "A0", "F F2")
        .ballot(1, 0, "A0", "F2 X")
        .keeps(&[NoFork, ImportsAreTrue])
        .reaches("A:X")
}

/// B is beyond its bound, and its quorums on a joint block with a false import must not vouch for that to A.
fn false_import_of_a_partner() -> Scenario {
    Scenario::default()
        .set("A0", "a")
        .set("B0", "y")
        .byzantine("y")
        .block("F", "A:origin B:origin")
        .with_false_import()
        .block("F2", "A:F B:F")
        .block("Fa", "A:F")
        .block("Xa", "A:origin")
        .ballot(0, 0, "A0 B0", "F F2")
        .ballot(0, 1, "A0", "Fa Xa")
        .keeps(&[ImportsAreTrue])
        .reaches("A:Xa")
}

/// B is correct, and doesn't check A's imports. Its votes must not vouch for them to A, nor to the validator that serves both.
fn false_import_that_a_partner_decides() -> Scenario {
    Scenario::default()
        .set("A0", "s")
        .set("B0", "s b c d")
        .block("F", "A:origin B:origin")
        .with_false_import()
        .block("F2", "A:F B:F")
        .block("Fa", "A:F")
        .block("Fb", "B:F")
        .block("Xa", "A:origin")
        .ballot(0, 0, "A0 B0", "F F2")
        .ballot(0, 1, "B0", "Fb")
        .ballot(0, 1, "A0", "Fa Xa")
        .ballot(1, 0, "A0 B0", "F2")
        .keeps(&[NoFork, ImportsAreTrue])
        .reaches("A:Xa B:Fb")
}

/// A recovers alone, beside or on top of a bundle's block, while B goes on.
fn joint_recovery() -> Scenario {
    Scenario::default()
        .set("A0", "p q r s")
        .set("A1", "p q r s")
        .set("B0", "b")
        .wiping("r s")
        .block("J", "A:origin B:origin")
        .block("Jb", "B:J")
        .block("R", "A:origin")
        .handing_over_to("A1")
        .block("RJ", "A:J")
        .handing_over_to("A1")
        .ballot(0, 0, "A0 B0", "J")
        .ballot(0, 1, "B0", "Jb")
        .recovering("A0", "R RJ", "p q")
        .keeps(&[NoFork, FullStands])
        .reaches("A:RJ B:Jb")
}

/// Either side may go solo before it has heard of the other's opening, or after it has voted for a first bundle.
fn opening() -> Scenario {
    overlap().opened_by("A0 B0")
}

/// A replaces its validators before B opens, in its second epoch. So B's side begins with a merge, and C carries its set.
fn late_opening() -> Scenario {
    disjoint()
        .set("A1", "m")
        .set("B1", "n")
        .opened_by("A0 B1")
        .block("J", "A:origin B:origin1")
        .block("H", "A:origin")
        .handing_over_to("A1")
        .block("M", "A:H B:origin1")
        .block("C", "A:M B:M")
        .settling("M")
        .ballot(0, 0, "A0 B1", "J")
        .ballot(0, 1, "A0", "H")
        .ballot(1, 0, "A1 B1", "M C")
        .keeps(&[NoFork, FullStands])
        .reaches("A:C B:C")
        .reaches("A:J B:J")
}

/// B opens its side twice, in different epochs, and shows each of A's validators whichever it likes.
fn rival_openings() -> Scenario {
    outage(base_chain().set("B0", "y").set("B1", "z").byzantine("x y z").opened_by("A0 B0 B1"))
        .block("L", "A:origin B:origin1")
        .ballot(0, 0, "A0 B0", "J")
        .ballot(0, 0, "A0 B1", "L")
        .ballot(0, 1, "A0", "a Ja")
        .ballot(1, 0, "A0 B1", "L")
        .reaches("A:Ja")
        .reaches("A:L")
        .reaches("A:a")
}

/// F gives B's side other keys, and G gives them to A's. Their children could slip them past the voters.
fn false_opening() -> Scenario {
    outage(disjoint().opened_by("A0 B0"))
        .block("F", "A:origin B:origin")
        .with_false_opening()
        .block("F2", "A:F B:F")
        .block("G", "A:origin")
        .with_false_opening()
        .block("G2", "A:G")
        .ballot(0, 0, "A0 B0", "J F F2")
        .ballot(0, 1, "A0", "a G G2")
        .keeps(&[TrueOpenings])
        .reaches("A:J B:J")
        .reaches("A:a")
}

/// B's retired keys sign an opening.
fn retired_opening() -> Scenario {
    outage(disjoint().set("B1", "n").byzantine("b").opened_by("A0 B0 B1").having_heard_of("B1"))
        .block("L", "A:origin B:origin1")
        .ballot(0, 0, "A0 B0", "J")
        .ballot(0, 0, "A0 B1", "L")
        .ballot(0, 1, "A0", "a Ja")
        .keeps(&[TrueOpenings])
        .reaches("A:L")
        .reaches("A:a")
}

/// r loses its folder of a side whose partner never opens. Its nonce is in N.
fn lost_side() -> Scenario {
    let sides = base_chain().set("B0", "b").opened_by("A0").wiping("r");
    let blocks = sides.block("X", "A:origin").block("Z", "A:origin").block("N", "A:X").with_marker().block("N2", "A:N");
    blocks.ballot(0, 1, "A0", "X Z N").ballot(0, 2, "A0", "Z N2").reaches("A:N A:N2")
}

/// This is why a disk records the sides that it has voted in, and those that had opened before it.
fn lost_side_taken_for_new() -> Scenario {
    lost_side().voting_at_once().keeps(&[]).breaks(&[NoFork])
}

/// The recovery may be the side's first block.
fn recovered_side() -> Scenario {
    joint_recovery().opened_by("A0 B0").reaches("A:R")
}
