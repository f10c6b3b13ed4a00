//! What a run leans toward. Left to chance, some paths would come once in a hundred runs or more.

use crate::adversary::Adversary;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Theme {
    /// Everything is drawn.
    Chance,
    /// Ledgers that share little, one of which goes deaf whenever a merge or a bundle is proposed.
    Ambush,
    /// The overlap is Byzantine, and ledgers go deaf.
    Breach,
    /// All adversaries are of this kind, and there are light validators.
    Gang(Adversary),
    /// A ledger's quorum is saboteurs, who forge blocks or else validator sets.
    Sabotage { sets: bool },
    /// A week passes, and there are snapshots.
    Age,
}

impl Theme {
    /// Any 16 seeds in a row have every theme.
    pub fn of(seed: u64) -> Theme {
        match seed % 16 {
            0 | 8 => Theme::Ambush,
            2 => Theme::Breach,
            4 => Theme::Gang(Adversary::Idler),
            5 => Theme::Gang(Adversary::Schemer),
            6 => Theme::Sabotage { sets: false },
            10 => Theme::Age,
            12 => Theme::Gang(Adversary::Flooder),
            14 => Theme::Sabotage { sets: true },
            _ => Theme::Chance,
        }
    }

    pub fn ambushes(self) -> bool {
        matches!(self, Theme::Ambush | Theme::Breach)
    }
}
