//! What an entry means, and whether a leader should queue it.

use chimera_ops::codec::Var;
use chimera_ops::limits::ACCOUNT_BATCH_WORK_MAX;
use chimera_ops::wire::{Body, Command};
use chimera_ops::{Author, Batch, SIGNATURE_WORK};
use chimera_types::{Admission, BLOCK_WORK_MAX, Entry, LedgerId, PartitionId, Rejection, Rules};

use crate::channels::peer_sets::{PeerHandover, after};
use crate::inventory::Inventory;
use crate::inventory::signatures::offer_claims;
use crate::local::opened::Opened;
use crate::policy::claims::PULL_LIFE_MS;
use crate::pools::change::UNKNOWN_POOL;
use crate::pools::numbers::numbers_exist;
use crate::records::format::Name;
use crate::state::side::Side;
use crate::state::track::Track;

/// A replica offers the entries that it carries again and again, and checking one costs a pairing.
const SCREENED_MAX: usize = 1_024;
/// Telling whether a move would be put off costs as much as the move, so only this many of a batch are looked at.
const TRIED_MOVES_MAX: usize = 16;

impl Inventory {
    /// Opens an entry, unless it is a batch, which encloses nothing and would be hashed for nothing.
    pub(crate) fn open_carried<'a>(&self, entry: &'a Entry) -> Option<Opened<'a>> {
        let is_batch = matches!(entry, Entry::Application(bytes) if bytes.first() == Some(&chimera_ops::BATCH_TAG));
        if is_batch { None } else { Opened::new(&self.network, self.partition, entry) }
    }

    /// Whether it is an import whose signature execution would skip.
    pub(crate) fn is_left_to_voters(&self, entry: &Opened) -> bool {
        let Opened::Import(import) = entry else { return false };
        self.side(import.ledger).is_some_and(|side| side.state.summary.peer_sets(import.source()).is_none())
    }

    /// Whether executing it would check no set that anybody may have made up.
    pub(crate) fn can_afford(&self, entry: &Opened) -> bool {
        self.is_left_to_voters(entry) || self.disputes.explain(entry)
    }
}

impl Inventory {
    pub(crate) fn screen(&mut self, entry: &Entry) -> Result<Admission, Rejection> {
        let opened = Opened::new(&self.network, self.partition, entry).ok_or(Rejection::Invalid)?;
        let (owner, author) = (opened.owner(), opened.author().map(Author::party));
        if matches!(entry, Entry::Opening(_)) {
            return Err(Rejection::Invalid);
        }
        let (work, may_be_replay) = match &opened {
            Opened::Batch(batch) => (self.screen_batch(batch)?, self.may_be_replay(batch, entry)),
            _ => (self.screen_carried(&opened, entry)?, false),
        };
        let Some(side) = owner.and_then(|ledger| self.side(ledger)) else {
            let books = |command: &Command| matches!(&command.body, Body::Book(bundle) if !bundle.gives_up);
            let is_settlement = author.is_some() && !self.commands.iter().any(books);
            return Ok(Admission {
                owner,
                author,
                work,
                essential: false,
                can_wait: false,
                may_be_replay,
                is_settlement,
            });
        };
        if self.awaits_room(&side.state, &opened) {
            return Err(Rejection::Early);
        }
        let essential = match &opened {
            Opened::Batch(batch) => batch.head.author.operator().is_some() && self.has_new_key(side),
            Opened::Import(_) => !opened.brings_units(),
            Opened::PeerHandover(PeerHandover { ledger, handover }) => handover.set.id.ledger == *ledger,
            _ => true,
        };
        let can_wait = match &opened {
            Opened::Import(import) => !import.only_acknowledges(),
            other => matches!(other, Opened::Reveal(_)),
        };
        Ok(Admission { owner, author, work, essential, can_wait, may_be_replay, is_settlement: false })
    }

    /// Whether the operator's batch just decoded is more than a replay, which anybody could send.
    fn has_new_key(&self, side: &Track<Side>) -> bool {
        let is_new = |command: &&Command| {
            let name = Name { account: Var(0), key: command.key.clone() };
            side.state.keys.find(&name, side.decided().keys.end).first.is_none()
                && command.body.pull().is_none()
                && !may_have_been_pruned(&side.state, &command.body)
        };
        // One that is put off leaves its key new.
        self.commands
            .iter()
            .filter(is_new)
            .take(TRIED_MOVES_MAX)
            .any(|command| !side.state.would_put_off(&command.body))
    }

    fn screen_carried(&mut self, opened: &Opened, entry: &Entry) -> Result<u64, Rejection> {
        let side = opened.owner().and_then(|ledger| self.side(ledger)).ok_or(Rejection::Invalid)?;
        if side.state.summary.set.id.is_unknown() {
            return Err(Rejection::Early);
        }
        // Only decided state makes an entry stale: the block that has it may still be dropped.
        if !opened.is_news(&side.decided().summary) {
            return Err(Rejection::Stale);
        }
        let latest = &side.state.summary;
        if !(opened.is_news(latest) && opened.is_ready(&self.network, latest) && self.can_afford(opened)) {
            return Err(Rejection::Early);
        }
        if opened.work() > BLOCK_WORK_MAX {
            return Err(Rejection::Invalid);
        }
        if let Opened::Import(import) = opened
            && self.is_left_to_voters(opened)
        {
            let unchecked =
                import.unchecked(&latest.set, side.state.domain(import.source())).ok_or(Rejection::Invalid)?;
            return self.sources.screen(self.network.scheme(), &unchecked).map(|()| opened.work());
        }
        let hash = entry.hash();
        // An invitation can cease to be acceptable.
        let is_known = self.screened.contains(&hash) && !matches!(opened, Opened::Invitation(_));
        if !(is_known || is_proven(opened, &side.state)) {
            return Err(Rejection::Invalid);
        }
        if self.screened.len() >= SCREENED_MAX {
            self.screened.clear();
        }
        self.screened.insert(hash);
        Ok(opened.work())
    }

    /// Spares checking the signature of a batch that this very process has just signed, and whose offers it has checked.
    pub fn note_own_batch(&mut self, bytes: &[u8]) {
        if let Some(batch) = Batch::open(&self.network, self.partition, bytes) {
            self.signatures.remember(batch.claim());
        }
    }

    fn screen_batch(&mut self, batch: &Batch) -> Result<u64, Rejection> {
        let head = &batch.head;
        if !self.is_authorized(batch) {
            return Err(if self.awaits_author(batch) { Rejection::UnknownAuthor } else { Rejection::Invalid });
        }
        if batch.owner.is_none() {
            if head.era.0 < self.era() || self.book.decided().summary.predates_era(batch.date_ms) {
                return Err(Rejection::Stale);
            } else if head.era.0 != self.book.state.summary.era {
                return Err(Rejection::Early);
            }
        }
        let work = batch.decode(&self.network, self.partition, &mut self.commands);
        let offers = offer_claims((&self.network, self.partition), batch, &self.commands);
        let work =
            work.filter(|_| self.signatures.check(self.network.scheme(), batch, offers)).ok_or(Rejection::Invalid)?;
        let own_business = head.author.operator().and(batch.owner);
        if let Some(ledger) = own_business {
            if self.names_weak_key() {
                return Err(Rejection::Invalid);
            }
            if self.commands.iter().any(|command| self.congested_for(ledger, &command.body).is_some()) {
                return Err(Rejection::Early);
            }
        }
        if own_business.is_none() && self.commands.len() > 1 && work > SIGNATURE_WORK + ACCOUNT_BATCH_WORK_MAX {
            return Err(Rejection::Invalid);
        }
        if self.commands.iter().all(|command| self.is_outdated_pull(&command.body)) && !self.commands.is_empty() {
            return Err(Rejection::Stale);
        }
        if !self.has_numbered_pools() {
            return Err(if self.numbers_pruned_pool() { Rejection::Stale } else { Rejection::Early });
        }
        Ok(BLOCK_WORK_MAX.min(work + self.extra_work(&head.author, own_business)))
    }

    /// The partition whose channel an operator's operation must wait for, because it has too much unacknowledged or isn't open.
    pub fn congested_for(&self, ledger: LedgerId, body: &Body) -> Option<PartitionId> {
        let side = &self.side(ledger)?.state;
        let mut busy = side.summary.channels.unacknowledged().map(|(&peer, channel)| (side.resolve(peer), channel));
        let congested = busy
            .find(|&(peer, channel)| channel.holds_up(body, peer, peer == side.base) && side.may_concern(body, peer));
        congested.map(|(peer, _)| peer).or_else(|| side.unreached_by(body))
    }

    /// Whether the batch just decoded has something that the programs of these rules can't read.
    pub(crate) fn needs_newer_rules(&self, rules: Rules) -> bool {
        !self.commands.iter().all(|command| command.body.is_known_to(rules))
            || (self.commands.date_ms.is_some() && !rules.dates_batches())
    }

    /// Whether the batch just decoded would give authority to a key for which anybody can sign.
    pub(crate) fn names_weak_key(&self) -> bool {
        self.commands.iter().any(|command| command.body.names_weak_key())
    }

    /// Whether its signer may speak for its author.
    pub(crate) fn is_authorized(&self, batch: &Batch) -> bool {
        match (&batch.head.author, batch.owner.and_then(|ledger| self.side(ledger))) {
            // A pull is one ledger's business, and so is who may send it.
            (Author::Account(name), Some(side)) => side.state.summary.admits(name, &batch.head.signer),
            (author, _) => self.sides_allow(|side| &side.state.summary, author, &batch.head.signer),
        }
    }

    /// Whether it is an account's joint batch, and the only sides that don't admit its key have yet to hear of the account.
    fn awaits_author(&self, batch: &Batch) -> bool {
        let (Author::Account(name), None) = (&batch.head.author, batch.owner) else { return false };
        let mut sides = self.sides.iter().map(|side| &side.state.summary);
        self.partition.is_opened()
            && sides.all(|side| !side.authority.accounts.contains_key(name) || side.admits(name, &batch.head.signer))
    }

    /// Whether the batch just decoded gives by number a pool that a decided block has pruned.
    fn numbers_pruned_pool(&mut self) -> bool {
        let was_pruned = |ledger, pool| {
            let side = self.sides.iter().find(|side| side.state.ledger == ledger);
            side.is_some_and(|side| side.state.pools.was_pruned(side.decided().pools, pool))
        };
        !numbers_exist(&mut self.commands, |ledger, pool| !was_pruned(ledger, pool))
    }

    /// Whether the sides have every pool that the batch just decoded gives by number.
    pub(crate) fn has_numbered_pools(&mut self) -> bool {
        let side = |ledger| self.sides.iter().find(|side| side.state.ledger == ledger);
        numbers_exist(&mut self.commands, |ledger, pool| side(ledger).is_some_and(|side| side.state.pools.has(pool)))
    }
}

/// For a carried entry whose proof execution checks too.
fn is_proven(entry: &Opened, side: &Side) -> bool {
    match entry {
        Opened::Import(import) => side.summary.peer_sets(import.source()).is_some_and(|sets| import.is_proven(sets)),
        Opened::PeerHandover(PeerHandover { handover, .. }) => {
            side.summary.peer_sets(handover.header.draft.partition).is_some_and(|sets| after(sets, handover).is_some())
        }
        Opened::Handover(handover) => side.is_next_handover(handover),
        Opened::Evidence(_, accusation) => accusation.verify(&side.network),
        Opened::Invitation(invitation) => side.accepts_invitation(invitation),
        Opened::Recovery(_) => false,
        Opened::Batch(_) | Opened::Reveal(_) | Opened::Page(_) | Opened::Marker => true,
    }
}

/// An operation on retired pools alone loses its key, and moves nothing. A page of them is still on the way to the next.
fn may_have_been_pruned(side: &Side, body: &Body) -> bool {
    let pools = if matches!(body, Body::MoveAll(_)) { Vec::new() } else { side.named_pools(body) };
    !pools.is_empty() && pools.iter().all(|&pool| pool != UNKNOWN_POOL && side.pools.retired_ms(pool).is_some())
}

impl Inventory {
    /// Whether it is a pull that no later block can serve.
    pub(crate) fn is_outdated_pull(&self, body: &Body) -> bool {
        let Some(pull) = body.pull() else { return false };
        let until_ms = pull.seniority.since_ms.saturating_add(PULL_LIFE_MS);
        self.side(pull.ledger).is_some_and(|side| until_ms <= side.decided().time_ms)
    }
}
