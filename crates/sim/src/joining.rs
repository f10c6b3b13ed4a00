//! In seeds from [`JOINING_SEEDS`] on, the genesis lacks the last ledger, which joins in the midst of the run.
//!
//! It comes with a partition for every choice of the others. If any ledger is Byzantine, it is the newcomer.

use std::sync::Arc;

use chimera_ops::{Approve, Approved, Operation, Proposal, Reason};
use chimera_types::{Addition, Ledger, LedgerId, Network};

use crate::cast::Weights;
use crate::process::new_disks;
use crate::world::{SECOND, World};
use crate::{Verdict, ensure};

pub const JOINING_SEEDS: u64 = 1 << 32;

pub struct Newcomer {
    pub ledger: Ledger,
    pub weights: Weights,
}

impl World {
    /// Every addition meets a storm, in which validators and keys change while its channels open.
    pub fn admit_the_newcomer(&mut self, Newcomer { ledger, weights }: Newcomer) -> Verdict {
        let id = ledger.set.id.ledger;
        let grown = self.agree_on(Vec::new(), Some(ledger))?;
        self.cast.weights.push(weights);
        self.take_on(grown)?;
        for partners in [vec![0], vec![1], vec![0, 1]] {
            let ledgers: Vec<_> = partners.into_iter().chain([id]).collect();
            if self.dice.percent(25) {
                self.abandon_a_proposal(ledgers.clone())?;
            }
            let grown = self.agree_on(ledgers, None)?;
            if self.dice.percent(30) {
                self.churn()?;
            }
            self.take_on(grown)?;
        }
        Ok(())
    }

    fn propose(&self, ledgers: Vec<LedgerId>, newcomer: Option<Ledger>) -> Addition {
        let present = |ledger| match self.cast.is_sound(ledger) {
            true => self.chains.latest_set(ledger).clone(),
            false => self.network.newest_set(ledger).clone(),
        };
        self.network.propose(ledgers, newcomer, self.cast.ledgers().map(present).collect())
    }

    /// The first ledger approves an addition that no other does, and so is left with a channel to nowhere.
    fn abandon_a_proposal(&mut self, ledgers: Vec<LedgerId>) -> Verdict {
        let others = self.cast.ledgers().filter(|ledger| ledgers != [0, *ledger]).skip(1).take(1);
        let addition = self.propose([0].into_iter().chain(others).collect(), None);
        let key = self.order_approval(&addition, 0);
        self.demand("the abandoned proposal is answered", |world| world.is_answered(&key))
    }

    fn order_approval(&mut self, addition: &Addition, ledger: LedgerId) -> String {
        let key = self.clients.next_key();
        self.order(Operation::Approve(Approve::of(&self.network, addition, ledger, key.clone(), true)));
        key
    }

    pub fn is_answered(&self, key: &str) -> Verdict {
        ensure!(self.clients.orders[key].answered, "{key} waits");
        Ok(())
    }

    /// Proposes until no ledger's validators have changed meanwhile. A Byzantine ledger can approve without asking its chain.
    fn agree_on(&mut self, ledgers: Vec<LedgerId>, newcomer: Option<Ledger>) -> Result<Arc<Network>, String> {
        'proposals: loop {
            let mut proposal = Proposal::new(self.propose(ledgers.clone(), newcomer.clone()));
            for ledger in self.cast.ledgers() {
                let key = self.order_approval(&proposal.addition, ledger);
                if !self.cast.is_sound(ledger) {
                    continue;
                }
                self.demand("an addition is approved", |world| world.is_answered(&key))?;
                let (outcome, mut handovers) = self.clients.approvals[&key].clone();
                if outcome.reason == Some(Reason::ValidatorsChanged) {
                    continue 'proposals;
                }
                handovers.retain(|handover| handover.set.id > self.network.newest_set(ledger).id);
                proposal.approvals.insert(self.network.ledger(ledger).name.clone(), Approved { handovers, outcome });
            }
            return Ok(proposal.check(&self.network)?.0);
        }
    }

    fn take_on(&mut self, network: Arc<Network>) -> Verdict {
        let partition = network.partitions().next_back().unwrap();
        self.trace(|| format!("{} is added", network.partition_name(partition)));
        (self.network, self.cast.network) = (network.clone(), network.clone());
        self.chains.add(&self.cast, partition);
        self.rules.add_ledgers(&network);
        let grow = |disks: &mut Vec<_>, validates| disks.extend(new_disks(&network, validates).pop());
        for (id, disks, _) in &mut self.storm.backups {
            grow(disks, self.processes[*id].validator.is_some());
        }
        for process in &mut self.processes {
            grow(&mut process.disks, process.validator.is_some());
            process.handovers.push(Arc::default());
            let began_with_it =
                |ledger: &&_| network.first_set(partition, **ledger).weight_of(&process.secret.identity()) > 0;
            process.joined.extend(network.ledgers_of(partition).iter().filter(began_with_it));
            process.hosts.values_mut().for_each(|host| host.replica.app_mut().learn_of(network.clone()));
        }
        for id in self.dice.shuffled(0..self.processes.len()) {
            self.start(id)?;
            self.open_wanted(id)?;
            self.seats()
                .filter(|seat| seat.process == id)
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|seat| self.wake(seat, self.now));
        }
        network.ledgers_of(partition).iter().for_each(|&ledger| self.order_stock_in(ledger, partition));
        self.rage(3 * SECOND)?;
        self.heal()
    }
}
