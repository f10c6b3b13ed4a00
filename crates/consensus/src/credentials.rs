//! How a follower shows validators that an admitted account stands behind it.

use std::collections::BTreeSet;

use chimera_types::{Identity, Secret};

use crate::context::Context;
use crate::followers::credential;
use crate::{Message, Output};

#[derive(Default)]
pub(crate) struct Credentials {
    shown_to: BTreeSet<Identity>,
}

impl Credentials {
    /// What must go before a message to `peers`, for those that may not know this follower.
    pub fn introduce_to(&mut self, cx: &Context, peers: &[Identity]) -> Vec<Output> {
        let (keys, network) = (&cx.config.accounts, &cx.config.network);
        if keys.is_empty() {
            return Vec::new();
        }
        let is_new = |peer: &Identity| cx.members.is_validator(peer) && self.shown_to.insert(*peer);
        let to: Vec<_> = peers.iter().copied().filter(is_new).collect();
        let introduce = |account: &Secret| {
            let signature = network.scheme().sign(account, &credential(network, &cx.me));
            let message = Message::Introduce { account: account.identity(), signature };
            Output::Send { to: to.clone(), message, durable: false }
        };
        // A validator keeps a key that it doesn't accept only once another has been, so the first ones go twice.
        keys.iter().chain(&keys[..keys.len() - 1]).filter(|_| !to.is_empty()).map(introduce).collect()
    }

    /// A peer may have lost them.
    pub fn show_again(&mut self, peer: &Identity) {
        self.shown_to.remove(peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{context, peer, secret};

    #[test]
    fn each_validator_is_shown_them_once_for_each_time_that_it_may_have_lost_them() {
        let (mut cx, mut credentials) = (context(9), Credentials::default());
        cx.config.accounts = vec![secret(12).clone(), secret(13).clone()];
        assert_eq!(credentials.introduce_to(&cx, &[peer(1), peer(10)]).len(), 3);
        assert!(credentials.introduce_to(&cx, &[peer(1), peer(10)]).is_empty());
        credentials.show_again(&peer(1));
        let outputs = credentials.introduce_to(&cx, &[peer(1), peer(10)]);
        assert!(matches!(&outputs[0], Output::Send { to, .. } if *to == [peer(1)]));
    }
}
