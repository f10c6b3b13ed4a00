//! A read is refused if a recovery has lost what its `after` names.

use chimera_inventory::Fate;
use chimera_ops::{After, Outcome, Place, Places, Token};
use chimera_types::{Header, Network, PartitionId, SetId};

use crate::errors;
use crate::view::ReadView;

/// All of a read's `after` that bears on its partition.
pub struct Cited {
    /// So many of the read's places, the first, are those of tokens.
    named: usize,
    certified: Box<[Certified]>,
}

/// What a certificate says that a set has decided.
enum Certified {
    Block(SetId, Header),
    /// So many transfers from another partition, by this time.
    Transfers(SetId, (PartitionId, u64), u64),
}

impl Cited {
    /// Puts the tokens' places first among `all` that `after` names.
    pub fn new(after: &[After], all: &mut Places, network: &Network, partition: PartitionId) -> Cited {
        let (mut places, mut certified) = (Places::new(), Vec::new());
        for after in after {
            let certificate = match after {
                After::Certificate(certificate) => certificate,
                After::Token(token) => {
                    places.extend(token.claimed_places(network).filter(|place| place.partition == partition));
                    continue;
                }
            };
            let Some(header) = certificate.proof.as_ref().map(|proof| &proof.header) else { continue };
            let (draft, mut sets) = (&header.draft, header.draft.sets());
            sets.retain(|set| certificate.scope().is_none_or(|ledger| ledger == set.ledger));
            if draft.partition == partition {
                certified.extend(sets.into_iter().map(|set| Certified::Block(set, header.clone())));
            } else if let Some(sent) = certificate.sent.iter().find(|sent| sent.to == partition) {
                let transfers = (draft.partition, sent.count);
                certified.extend(sets.into_iter().map(|set| Certified::Transfers(set, transfers, draft.time_ms)));
            }
        }
        places.sort_unstable();
        all.sort_unstable_by_key(|place| places.binary_search(place).is_err());
        Cited { named: places.len(), certified: certified.into() }
    }

    pub fn add_tokens(&mut self, places: &[Place], all: &mut Places) {
        all.insert_from_slice(0, places);
        self.named += places.len();
    }

    /// The places that name recoveries which the replica doesn't know of.
    pub fn unknown<'a>(&self, all: &'a [Place], view: ReadView) -> impl Iterator<Item = &'a Place> {
        all[..self.named]
            .iter()
            .filter(move |place| view.replica.app().fate_of(place, view.replica.sets()) == Fate::Unknown)
    }

    /// The answer if any of it is lost, or unknown to a replica that is up to date. Its token takes their place, since it
    /// covers all that was kept.
    pub fn refusal(&self, all: &[Place], view: ReadView) -> Option<Outcome> {
        let (app, sets) = (view.replica.app(), view.replica.sets());
        let is_lost = |certified: &Certified| match *certified {
            Certified::Block(set, ref header) => app.refuses_block(set, header, sets),
            Certified::Transfers(set, transfers, time_ms) => app.has_lost_transfer(set, transfers, time_ms),
        };
        let is_kept = |place| app.fate_of(place, sets) == Fate::Kept;
        (!all[..self.named].iter().all(is_kept) || self.certified.iter().any(is_lost)).then(|| {
            let chains = view.ledgers().iter().copied().map(Some).chain([None]);
            let token = Token::new(view.network, chains.map(|ledger| app.place_at(ledger, app.height(ledger))));
            Outcome { token: Some(token), ..Outcome::error(None, errors::lost_place()) }
        })
    }
}
