//! Either party draws statements, and the feeds of both must add up to them, on every replica.

use chimera_inventory::Audience;
use chimera_ops::{Author, DrawStatement, FeedCursor, Leaf, Operation, Outcome, Reckoning, Turnover};
use chimera_types::{Draft, LedgerId, PartitionId};

use crate::books::Entered;
use crate::cast::ACCOUNTS;
use crate::world::{Seat, World};
use crate::{Path, Verdict, ensure};

impl World {
    pub fn order_a_statement(&mut self, ledger: LedgerId, partition: PartitionId) {
        let (name, is_own) = (self.dice.pick(&ACCOUNTS).to_string(), self.dice.percent(50));
        let (key, partition) = (self.clients.next_key(), self.network.partition_name(partition).into());
        let (ledger, account) = (self.network.ledger(ledger).name.clone(), (!is_own).then(|| name.clone()));
        let order = self.order(Operation::Statement(DrawStatement { key, partition, ledger, account }));
        if is_own {
            order.author = Author::Account(name);
        }
    }

    pub fn enter_statement(&mut self, draw: &DrawStatement, leaf: &Leaf, draft: &Draft) -> Entered {
        let stated = leaf.stated.as_ref().ok_or_else(|| format!("{leaf:?} states nothing"))?;
        let (ledger, account) = (self.network.ledger(stated.ledger).name.clone(), stated.account.clone());
        let asked = draw.account.clone().map_or(leaf.author.clone(), Author::Account);
        ensure!(ledger == draw.ledger && asked == Author::Account(account.clone()), "P8: {draw:?} got {stated:?}");
        let statement = Some(Turnover { ledger, account, count: stated.total.count, hash: stated.total.hash }.into());
        let outcome =
            Outcome { height: Some(draft.height), time_ms: Some(draft.time_ms), statement, ..Outcome::default() };
        self.books
            .statements
            .entry((draft.partition, stated.ledger, stated.account.clone()))
            .or_default()
            .push(outcome);
        Ok(None)
    }

    /// Each that the replica has reached follows from the one before, unless changes since that may have been pruned.
    pub fn check_statements(&mut self, seat: Seat) -> Verdict {
        let app = self.processes[seat.process].hosts[&seat.partition].replica.app();
        let here = self.books.statements.iter().filter(|((partition, ..), _)| *partition == seat.partition);
        for ((_, ledger, account), all) in here {
            let parties = [
                (Author::Account(account.clone()), Audience::Account(account)),
                (Author::Operator(*ledger), Audience::Ledger(*ledger)),
            ];
            for (_, audience) in parties.into_iter().filter(|(author, _)| app.covers(author)) {
                let first = app.feed(audience, FeedCursor::START, 1_000);
                let pages =
                    std::iter::successors(Some(first), |page| page.more.then(|| app.feed(audience, page.next, 1_000)));
                let changes = Vec::from_iter(pages.flat_map(|page| page.changes));
                for (statement, earlier) in all.iter().zip([None].into_iter().chain(all.iter().map(Some))) {
                    let is_pruned = app.pruned_ms().is_some() && app.pruned_ms() >= earlier.and_then(|own| own.time_ms);
                    if is_pruned || statement.height > Some(app.height(None)) {
                        continue;
                    }
                    let reckoning = Reckoning::new(statement, earlier).map_err(|problem| problem.to_string())?;
                    let mut reckoning = reckoning.of_own_feed(matches!(audience, Audience::Account(_)));
                    changes.iter().for_each(|change| reckoning.add(change));
                    let (verdict, height) = (reckoning.finish(), statement.height);
                    ensure!(
                        verdict.is_ok(),
                        "P4: at {height:?}, the feed of {audience:?} on {seat:?} gives {verdict:?}"
                    );
                    if statement.statement.as_ref().is_some_and(|own| own.count > 0) {
                        self.coverage.reach(Path::StatementAddedUp);
                    }
                }
            }
        }
        Ok(())
    }
}
