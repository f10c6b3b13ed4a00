//! A read is refused if a recovery has lost what its `after` names.

use chimera_ops::{After, Outcome, Place, Token};
use chimera_types::{Header, Network, PartitionId, SetId};

use crate::errors;
use crate::view::ReadView;

/// What a token names, or a certificate says that a set has decided. Its epoch tells which recoveries came later.
pub enum Cited {
    /// A place that names no recoveries, as in a token of 0.2.0.
    Bare(Place),
    Block(SetId, Header),
    /// So many transfers from another partition.
    Transfers(SetId, PartitionId, u64),
}

impl Cited {
    /// All that bears on one partition.
    pub fn all(after: &[After], network: &Network, partition: PartitionId) -> Vec<Cited> {
        let mut all = Vec::new();
        for after in after {
            let certificate = match after {
                After::Certificate(certificate) => certificate,
                After::Token(token) => {
                    all.extend(token.claimed_places(network).filter(|place| place.cuts.is_none()).map(Cited::Bare));
                    continue;
                }
            };
            let Some(header) = certificate.proof.as_ref().map(|proof| &proof.header) else { continue };
            let (draft, mut sets) = (&header.draft, header.draft.sets());
            sets.retain(|set| certificate.scope().is_none_or(|ledger| ledger == set.ledger));
            if draft.partition == partition {
                all.extend(sets.into_iter().map(|set| Cited::Block(set, header.clone())));
            } else if let Some(sent) = certificate.sent.iter().find(|sent| sent.to == partition) {
                all.extend(sets.into_iter().map(|set| Cited::Transfers(set, draft.partition, sent.count)));
            }
        }
        all
    }
}

/// The answer if any of those is lost. Its token takes their place, since it covers all that was kept.
pub fn refusal(places: &[Place], cited: &[Cited], view: ReadView) -> Option<Outcome> {
    let (app, sets) = (view.replica.app(), view.replica.sets());
    let is_lost = |cited: &Cited| match *cited {
        Cited::Bare(place) => app.refuses_place(&place, sets),
        Cited::Block(set, ref header) => app.refuses_block(set, header, sets),
        Cited::Transfers(set, source, count) => app.has_lost_transfer(set, source, count),
    };
    // A certificate's place is bare too, but its block says more.
    (places.iter().any(|place| place.cuts.is_some() && app.refuses_place(place, sets)) || cited.iter().any(is_lost))
        .then(|| {
            let chains = view.ledgers().iter().copied().map(Some).chain([None]);
            let token = Token::new(view.network, chains.map(|ledger| app.place_at(ledger, app.height(ledger))));
            Outcome { token: Some(token), ..Outcome::error(None, errors::lost_place()) }
        })
}
