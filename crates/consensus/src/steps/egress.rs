//! The last stop of every message, so that no new way of sending blocks can overlook those who may not see them.

use std::collections::BTreeMap;

use chimera_types::{Disk, Hash, Identity};

use crate::extracts::has_contents;
use crate::{Message, Output, disclosure};

steps! {
    Egress<D>, built by egress!;
    reads: cx, chain, followers;
    changes: app, credentials, extracts, storage;
}

impl<D: Disk> Egress<'_, D> {
    /// Gives each recipient what it may see of a message, after this follower's credentials if it needs them.
    pub fn filter(&mut self, unfiltered: Vec<Output>) -> Vec<Output> {
        let (cx, mut outputs) = (self.cx, Vec::with_capacity(unfiltered.len()));
        for mut output in unfiltered {
            if let Output::Send { to, message, durable } = &mut output {
                outputs.extend(self.credentials.precede(cx, message, to));
                for peer in to.extract_if(.., |peer| disclosure::tells_of_blocks(message) && !self.takes_part(peer)) {
                    let part = disclosure::up_to(message, disclosure::last_height_of(&peer, cx.sets()));
                    outputs.extend(part.map(|message| Output::Send { to: vec![peer], message, durable: *durable }));
                }
                outputs.extend(self.extract_for_followers(to, message));
                if to.is_empty() {
                    continue;
                }
            }
            outputs.push(output);
        }
        outputs.extend(self.executed_for_followers());
        self.extracts.long.expire(cx.now.monotonic);
        // Last of all, since a follower's offer of a snapshot is made only here.
        self.enclose_disputed_sets(outputs)
    }

    /// Adds the sets that are disputed here, and for each follower those that it alone disputes.
    fn enclose_disputed_sets(&self, plain: Vec<Output>) -> Vec<Output> {
        let mut outputs = Vec::with_capacity(plain.len());
        for mut output in plain {
            if let Output::Send { to, message, durable } = &mut output {
                self.cx.members.enclose_disputed_sets(message);
                to.retain(|peer| {
                    let Some(ledgers) = self.followers.disputes_of(peer) else { return true };
                    let mut message = message.clone();
                    message.for_each_quorum(|quorum| self.cx.sets().enclose(quorum, |id| ledgers.contains(&id.ledger)));
                    outputs.push(Output::Send { to: vec![*peer], message, durable: *durable });
                    false
                });
                if to.is_empty() {
                    continue;
                }
            }
            outputs.push(output);
        }
        outputs
    }

    fn is_member(&self, peer: &Identity) -> bool {
        self.cx.members.everyone().committee.index_of(peer).is_some()
    }

    /// Whether `peer` is in one of the latest sets, or may follow.
    pub fn takes_part(&self, peer: &Identity) -> bool {
        self.is_member(peer) || self.followers.party_of(self.app, peer).is_some()
    }

    fn is_shown_extracts(&mut self, peer: &Identity) -> bool {
        !self.is_member(peer) && !self.followers.is_archive(self.app, peer) && self.app.views().is_some()
    }

    /// Takes the followers out of those whom a message is for, and returns what they get in its place.
    fn extract_for_followers(&mut self, to: &mut Vec<Identity>, message: &Message) -> Vec<Output> {
        if self.cx.mirrors && has_contents(message) {
            to.clear();
        }
        let (followers, mut audiences) = (self.followers, BTreeMap::<_, Vec<_>>::new());
        for peer in to.extract_if(.., |peer| has_contents(message) && self.is_shown_extracts(peer)) {
            audiences.entry(followers.keys_of(&peer)).or_default().push(peer);
        }
        let Some(views) = self.app.views() else { return Vec::new() };
        let mut sources = self.storage.sources(self.cx, views, self.chain.tree());
        let convert = |audience: (_, Vec<_>)| {
            let message = self.extracts.convert(&mut sources, &audience, message, self.cx.now.monotonic)?;
            Some(Output::Send { to: audience.1, message, durable: false })
        };
        audiences.into_iter().filter_map(convert).collect()
    }

    /// The proposals that followers have been waiting for, as far as they are executed now.
    fn executed_for_followers(&mut self) -> Vec<Output> {
        let Some(views) = self.app.views().filter(|_| self.extracts.has_waiting()) else { return Vec::new() };
        let ready = self
            .extracts
            .take_executed(&self.storage.sources(self.cx, views, self.chain.tree()), self.cx.now.monotonic);
        ready.into_iter().map(|(to, message)| Output::Send { to, message, durable: false }).collect()
    }

    fn is_served_as_follower(&mut self, peer: &Identity) -> bool {
        !self.cx.mirrors && self.is_shown_extracts(peer) && self.takes_part(peer)
    }

    pub fn answer_fetch_slice(&mut self, from: &Identity, block: &Hash, offset: u64) -> Option<Message> {
        let (follows, keys) = (self.is_served_as_follower(from), self.followers.keys_of(from));
        let views = self.app.views().filter(|_| follows)?;
        self.extracts.long.slice(views, (block, &keys), offset, self.cx.now.monotonic)
    }

    /// A follower gets only pieces of its own share.
    pub fn answer_fetch_piece(&mut self, from: &Identity, piece: &Hash) -> Option<Message> {
        let follows = self.is_served_as_follower(from);
        match self.app.views().filter(|_| follows) {
            Some(views) => {
                self.storage.sources(self.cx, views, self.chain.tree()).piece(piece, &self.followers.keys_of(from))
            }
            None => self.storage.answer_fetch_piece(self.cx, piece),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::followers::credential;
    use crate::steps::contacts::contacts;
    use crate::testing::{B, Modules, NETWORK, Stub, Withholder, handover_to, joint_ballot, peer, quorum, secret, set};
    use crate::{Manifest, Proposal};

    #[test]
    fn a_followers_offer_of_a_snapshot_has_the_disputed_sets_that_signed_it() {
        let ((mut modules, [block]), signing) = (Modules::with_blocks(0), set(B, 1, 4..8));
        modules.app.withholder = Some(Withholder(Hash::ZERO));
        let (follower, key) = (peer(9), secret(Stub::OPERATOR_KEYS.start));
        let signature = NETWORK.scheme().sign(key, &credential(&NETWORK, &follower));
        modules.followers.on_introduction(&modules.cx, &*modules.app, (follower, key.identity(), &signature), |_| None);
        let members = &mut modules.cx.members;
        assert!(members.adopt(&handover_to(signing.clone())) && members.add_rival(&handover_to(set(B, 1, 4..7))));

        let mut header = modules.chain.tree().get(&block).unwrap().block.header.clone();
        let mut quorum = quorum(Manifest { header: header.clone(), pieces: Vec::new() }.statement(), 0..8);
        header.draft.links[1].set = signing.id;
        let manifest = Arc::new(Manifest { header, pieces: Vec::new() });
        quorum.statement = manifest.statement();
        modules.with_storage(|storage, around| {
            storage.on_snapshot_written(around, manifest.clone());
            storage.on_snapshot_quorum(around.cx, &quorum);
            storage.compare_snapshot(around);
        });
        let sent = Output::Send { to: vec![follower], message: Message::Snapshot { manifest, quorum }, durable: false };
        let outputs = egress!(modules).filter(vec![sent]);
        let [Output::Send { message: Message::Export { quorum, .. }, .. }] = &outputs[..] else { panic!("no offer") };
        assert_eq!(quorum.enclosed, [signing]);
    }

    #[test]
    fn blocks_reach_members_and_no_unknown_peer() {
        let (mut modules, [block]) = Modules::with_blocks(0);
        let message = modules.storage.answer_fetch(&modules.cx, modules.chain.tree(), 0, Some(block));
        let sent = Output::Send { to: vec![peer(1), peer(9)], message, durable: false };
        let has_blocks = |output| match output {
            Output::Send { to, message: Message::Blocks { blocks, .. }, .. } if !blocks.is_empty() => to,
            _ => Vec::new(),
        };
        assert_eq!(egress!(modules).filter(vec![sent]).into_iter().flat_map(has_blocks).collect::<Vec<_>>(), [peer(1)]);
    }

    #[test]
    fn a_followers_keys_end_with_its_connection_and_so_does_what_waits_for_it() {
        let ((mut modules, []), (other, [block])) = (Modules::with_blocks(0), Modules::with_blocks(0));
        modules.app.withholder = Some(Withholder(Hash::ZERO));
        let (follower, [kept, dropped]) = (peer(9), [0, 1].map(|at| secret(Stub::OPERATOR_KEYS.start + at)));
        let introduce = |modules: &mut Modules, key: &chimera_types::Secret| {
            let signature = NETWORK.scheme().sign(key, &credential(&NETWORK, &follower));
            contacts!(modules).on_introduction(follower, &[(key.identity(), signature)]);
        };
        [kept, dropped].into_iter().for_each(|key| introduce(&mut modules, key));
        let proposal = Proposal {
            ballot: joint_ballot(0),
            block: other.chain.tree().get(&block).unwrap().block.clone(),
            route: Default::default(),
            more: false,
            signature: chimera_types::Signature([0; 64]),
            quorums: Vec::new(),
        };
        let message = Message::Proposal(proposal.into());
        egress!(modules).filter(vec![Output::Send { to: vec![follower], message, durable: false }]);
        assert!(modules.extracts.has_waiting());

        contacts!(modules).on_broken(follower);
        introduce(&mut modules, kept);
        assert_eq!(modules.followers.keys_of(&follower), [kept.identity()]);
        assert!(!modules.extracts.has_waiting());
    }
}
