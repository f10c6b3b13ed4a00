//! Whether a validator may stop, and whether its key may go.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use chimera_gateway::status::{LedgerStatus, OwnSeat, Status, few};
use chimera_types::{Addition, Card, Epoch, Identity, LedgerId, SetId, Sets, ValidatorSet};
use futures_util::future::join_all;

use super::served::{Ledgers, Served};
use super::{approvals, successors};
use crate::commands::output::printable;
use crate::commands::target::Connection;

/// Whom a question is about.
#[derive(Clone, Copy)]
pub enum Leaver<'a> {
    Stopping(&'a str),
    /// With the proposals that the user has shown.
    Retiring(&'a Card, &'a [Addition]),
}

/// Which ledgers it is about.
#[derive(Clone, Copy)]
pub enum Scope<'a> {
    /// Those that the user has named.
    Only(&'a [LedgerId]),
    /// All, and the command has every one's charter.
    Known,
    /// All, including any that the command hasn't heard of.
    All,
}

#[derive(Clone, Copy)]
pub struct Inquiry<'a> {
    pub connection: &'a Connection,
    pub status: &'a Status,
    pub leaver: Leaver<'a>,
    pub scope: Scope<'a>,
}

/// The validator's last place in a ledger.
struct Seat {
    ledger: LedgerId,
    card: Card,
    is_present: bool,
}

fn whom_to_ask(ledger: &str) -> String {
    format!("ask the gateway of {ledger}'s operator, or one of its validators, with --ledger {ledger}")
}

/// A ledger's objection if it has no quorum without the validator. One that has left may hold the only copy of the data
/// until a quorum of its successors has caught up.
fn lacks_quorum(ledger: &LedgerStatus, leaving: Option<&str>) -> Option<String> {
    let own = ledger.validators.iter().find(|validator| Some(&*validator.name) == leaving && validator.reachable);
    let left = ledger.reachable_weight.unwrap_or(0).saturating_sub(own.map_or(0, |own| own.weight.into()));
    let absent = ledger.validators.iter().filter_map(|v| Some(format!("; {} {}", v.name, v.absence?.words())));
    let (LedgerStatus { name, weight, quorum, .. }, why) = (ledger, printable(&absent.collect::<String>()));
    (left < *quorum).then(|| format!("{name} would be left with weight {left} of {weight}, and needs {quorum}{why}"))
}

impl Inquiry<'_> {
    fn card_in(&self, set: &ValidatorSet) -> Option<Card> {
        let is_meant = |card: &&Card| match self.leaver {
            Leaver::Stopping(name) => card.name == name,
            Leaver::Retiring(old, _) => card.identity == old.identity,
        };
        set.validators.iter().map(|validator| &validator.card).find(is_meant).cloned()
    }

    /// Those of each ledger that has or had the validator. Whatever can't be seen from here is an objection too.
    pub async fn objections(&self) -> Result<Vec<String>> {
        let network = &self.connection.network;
        let ids = match self.scope {
            Scope::Only(ids) => ids.to_vec(),
            Scope::Known | Scope::All => network.ledger_ids().collect(),
        };
        let fuller = join_all(ids.iter().map(|&id| self.connection.fuller_status(id, self.status))).await;
        let (mut objections, mut seats, mut unsearched, mut doubts) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (&id, fuller) in ids.iter().zip(&fuller) {
            let (name, status) = (&network.ledger(id).name, fuller.as_ref().unwrap_or(self.status));
            let seen = status.ledgers.iter().find(|seen| seen.name == *name);
            let Some((seen, sets)) = seen.zip(self.connection.sets_with(id, self.status).await?) else {
                let doubt = format!("this node doesn't follow {name}; {}", whom_to_ask(name));
                let has_begun_with_it =
                    network.partitions_of(id).any(|at| self.card_in(network.first_set(at, id)).is_some());
                match has_begun_with_it || seen.is_some_and(|seen| self.card_in(&seen.set).is_some()) {
                    true => objections.push(doubt),
                    false => doubts.push((id, doubt)),
                }
                continue;
            };
            let of_ledger = |epoch| Inquiry { status, ..*self }.of_ledger(seen, &sets, epoch);
            // A set that is forgotten here may have had it. Fetching those is slow, so it is done only if that matters.
            let earlier = (sets.first(id).id.epoch..=sets.latest(id).id.epoch).rev();
            let mut earlier =
                earlier.map(|epoch| (epoch, sets.get(SetId { ledger: id, epoch }).map(|set| self.card_in(&set))));
            let mut last =
                earlier.find(|(_, card)| !matches!(card, Some(None))).map(|(epoch, card)| (epoch, card.flatten()));
            if let Some((epoch, None)) = last {
                if of_ledger(epoch).is_empty() {
                    unsearched.push(seen.set.id);
                } else if let Some(found) = self.search(seen.set.id).await {
                    last = found.map(|(epoch, card)| (epoch, Some(card)));
                }
            }
            if let Some((epoch, card)) = last {
                let is_blind = matches!(self.leaver, Leaver::Stopping(_)) && !status.sees_all_of(network, id);
                let latest = sets.latest(id);
                if !(is_blind && epoch < latest.id.epoch && successors::have_taken_over(network, latest, epoch)?) {
                    objections.extend(of_ledger(epoch));
                }
                seats.extend(card.map(|card| Seat { ledger: id, card, is_present: epoch >= seen.epoch }));
            } else if 3 * seen.reachable_weight.unwrap_or(0) <= seen.weight || seen.hidden.is_none() {
                // No correct member vouches that this is still the ledger's set, or only a shared partition shows it.
                let doubt = format!("this node can't tell whether {name} has taken it on; ask its own API");
                doubts.push((id, doubt));
            }
        }
        for set in unsearched {
            if seats.is_empty() && objections.is_empty() {
                let found = self.search(set).await.flatten();
                seats.extend(found.map(|(_, card)| Seat { ledger: set.ledger, card, is_present: false }));
            }
        }
        if objections.is_empty() {
            objections = self.of_other_ledgers(&seats, doubts)?;
        }
        // A process doesn't run what it hasn't installed, but any other may.
        if objections.is_empty() && self.own_seat(&seats).is_none() && approvals::may_be_running(self.status) {
            objections.push("the ledgers have approved an addition that this node has not installed".into());
        }
        let ledgers = if matches!(self.scope, Scope::Only(_)) { "no ledger that is named" } else { "no ledger" };
        let whom = match self.leaver {
            Leaver::Stopping(name) => format!("a validator named {name:?}"),
            Leaver::Retiring(..) => "that key".into(),
        };
        ensure!(!seats.is_empty() || !objections.is_empty(), "{ledgers} has ever had {whom}");
        Ok(objections)
    }

    /// Those of the `doubts` about single ledgers that the validator's own word doesn't dispel, and any about unknown ones.
    fn of_other_ledgers(&self, seats: &[Seat], mut doubts: Vec<(LedgerId, String)>) -> Result<Vec<String>> {
        let (network, mut objections) = (&self.connection.network, Vec::new());
        let needs_its_word = match self.scope {
            Scope::Only(_) => false,
            Scope::Known => !doubts.is_empty(),
            Scope::All => true,
        };
        // A name may have had other keys, whose processes are gone.
        let has_left_all = seats.iter().all(|seat| !seat.is_present);
        let mut processes = BTreeMap::<Identity, Vec<_>>::new();
        for Seat { ledger, card, .. } in seats.iter().filter(|seat| needs_its_word && (seat.is_present || has_left_all))
        {
            processes.entry(card.identity).or_default().push((*ledger, card));
        }
        let mut words = Vec::new();
        for (identity, cards) in processes {
            let word = match self.own_seat(seats).filter(|own| own.identity == identity) {
                Some(own) => Some(Served::by_own_api(network, own)),
                None => Served::by_call(network, &cards)?,
            };
            // A stop is of a name, and a retirement of one key.
            let word = word.map(|Served { by_key, configured }| match self.leaver {
                Leaver::Stopping(_) => Ledgers {
                    known: &by_key.known | &configured.known,
                    unknown: by_key.unknown.max(configured.unknown),
                },
                Leaver::Retiring(..) => by_key,
            });
            objections.extend(match &word {
                Some(Ledgers { unknown: 0, .. }) => None,
                Some(Ledgers { unknown, .. }) => Some(format!(
                    "this command lacks the charter or addition of {unknown} of its ledgers; install those beside the genesis"
                )),
                None if matches!(self.scope, Scope::Known) => None,
                None => Some(format!(
                    "it doesn't answer at {}, and no other node knows all of its ledgers; start it, or name them with --ledger",
                    printable(&cards[0].1.address)
                )),
            });
            words.push(word);
        }
        let may_serve = |ledger, word: &Option<Ledgers>| word.as_ref().is_none_or(|word| word.known.contains(&ledger));
        doubts.retain(|&(ledger, _)| words.is_empty() || words.iter().any(|word| may_serve(ledger, word)));
        let mut open = Vec::new();
        for (ledger, doubt) in doubts {
            // A config may name a ledger that has yet to take the validator on.
            let is_named = matches!(self.leaver, Leaver::Stopping(_)) && words.iter().any(Option::is_some);
            let has_it = |set: &_| self.card_in(set).is_some();
            if !(is_named && successors::have_never_had(network, ledger, has_it)?) {
                open.push(doubt);
            }
        }
        objections.extend(few(open, "ledgers"));
        Ok(objections)
    }

    /// The last epoch in which it served a ledger, if any, and its card then. There is no answer unless the node has every
    /// set up to `latest`.
    async fn search(&self, latest: SetId) -> Option<Option<(Epoch, Card)>> {
        let (network, ledger) = (&self.connection.network, latest.ledger);
        let follows = |&at: &_| self.status.partitions.iter().any(|seen| seen.name == network.partition_name(at));
        // An added partition begins later than those before it.
        let partition = network.partitions_of(ledger).find(follows)?;
        let (mut reached, mut last) = (None, None);
        let mut note = |set: &ValidatorSet| {
            if set.id.ledger == ledger {
                reached = Some(set.id);
                last = self.card_in(set).map(|card| (set.id.epoch, card)).or(last.take());
            }
        };
        note(network.first_set(partition, ledger));
        self.connection.client.read_history(partition, |handover| note(&handover.set)).await.ok()?;
        (reached >= Some(latest)).then_some(last)
    }

    /// That of the node which answered, if it is the validator that would stop.
    fn own_seat(&self, seats: &[Seat]) -> Option<&OwnSeat> {
        let own = self.status.validator.as_ref().filter(|_| matches!(self.leaver, Leaver::Stopping(_)));
        own.filter(|own| seats.iter().any(|seat| seat.card.identity == own.identity))
    }

    /// One ledger's objections, if the validator last served it in the set of `last_epoch`.
    fn of_ledger(&self, ledger: &LedgerStatus, sets: &Sets, last_epoch: Epoch) -> Vec<String> {
        let (name, id) = (&ledger.name, ledger.set.id.ledger);
        let mut objections = match self.leaver {
            Leaver::Stopping(validator) => lacks_quorum(ledger, Some(validator)).into_iter().collect(),
            Leaver::Retiring(old, proposals) => self.against_retiring(ledger, (old, last_epoch), proposals),
        };
        for handover in self.status.handovers.iter().filter(|late| late.ledger == *name) {
            objections.push(format!("{} has yet to hand over to {name}'s newest set", handover.partition));
        }
        if sets.latest(id).id != ledger.set.id {
            objections.push(format!("{name} has changed its validators just now"));
        }
        let unseen = self.status.unseen_partitions(&self.connection.network, id);
        if !unseen.is_empty() {
            let unseen = printable(&few(unseen, "partitions").join(", "));
            objections.push(format!("this node has no word of {unseen}; {}", whom_to_ask(name)));
        }
        objections
    }

    fn against_retiring(
        &self,
        ledger: &LedgerStatus,
        (old, last_epoch): (&Card, Epoch),
        proposals: &[Addition],
    ) -> Vec<String> {
        let (name, network, status) = (&ledger.name, &self.connection.network, self.status);
        if let weight @ 1.. = ledger.set.weight_of(&old.identity) {
            return vec![format!("it has weight {weight} in {name}")];
        }
        let successor = ledger.missing.contains(&old.name).then(|| format!("its new key doesn't vote in {name} yet"));
        let shortfall = lacks_quorum(ledger, None).or_else(|| match &ledger.testimony {
            None => Some(format!("no quorum of {name} has said what it holds")),
            Some(said) if !said.has_handovers => Some(format!(
                "too few of {name}'s validators have all its old handovers; {} have yet to copy them",
                printable(&said.lacking_handovers.join(", "))
            )),
            Some(_) => None,
        });
        let mut objections: Vec<_> = successor.into_iter().chain(shortfall).collect();
        for late in status.unrecorded_handovers.iter().filter(|late| late.ledger == *name && late.epoch <= last_epoch) {
            if network.combination_named(&late.from).is_some() {
                objections.push(format!("{} has yet to record {name}'s new set in {}", late.to, late.from));
            }
        }
        for late in status.unshared_sets.iter().filter(|late| late.ledger == *name && late.epoch <= last_epoch) {
            objections.push(format!(
                "the partners in {} may know only set {} of {name}, and need its old validators to find the new ones",
                late.partition, late.epoch
            ));
        }
        objections.extend(approvals::objection(network, status, ledger, (old, last_epoch), proposals));
        objections
    }
}
