//! The steps that change several modules at once. They have no state of their own.
//!
//! Each file has a struct that borrows the modules which it names, so the compiler holds it to that list. They form no
//! cycle, so none can be entered again through another.
//!
//! Each calls only those above it.
//!
//! | Steps | Job |
//! |---|---|
//! | `traffic.rs` | checks and relays proposals and heartbeats |
//! | `voting.rs` | casts, logs and sends this validator's votes |
//! | `gathering.rs` | counts others' votes, and passes their quorums on |
//! | `learner.rs` | verifies quorums, and enters the views that they show |
//! | `egress.rs` | gives each recipient only what it may see of a message |
//! | `gossiping.rs` | sends statuses and subscriptions |
//! | `contacts.rs` | keeps in touch with peers, takes on followers, and turns from peers that fail |
//! | `submitting.rs` | gives the mempool its entries, and tells it who leads |
//! | `rejoining.rs` | stops a validator from voting while its log is in doubt, and lets it resume |
//! | `storing.rs` | moves the root up, and writes, compares, fetches and installs snapshots |
//! | `views.rs` | adopts new validator sets, and tells every module of a new ballot |
//! | `deciding.rs` | does all that follows from a quorum: polkas, decisions, views and handovers |
//! | `counting.rs` | takes in votes, and acts on what they add up to |
//! | `receiving.rs` | takes in proposals, heartbeats, statuses and fetched blocks, and has blocks executed |
//! | `leading.rs` | builds and proposes a leader's blocks, and sends its heartbeats |
//! | `replaying.rs` | replays the log at a start |

/// Declares a struct of borrowed modules, and a macro that builds it from anything that has those modules as fields: the
/// replica, a later step or a test's fixture. A method couldn't do that, since it would borrow all of its owner.
macro_rules! steps {
    (
        $(#[$attribute:meta])?
        $name:ident $(<$disk:ident>)?, built by $build:ident!;
        reads: $($read:ident),*;
        changes: $($changed:ident),*;
    ) => {
        $(#[$attribute])?
        pub(crate) struct $name<'a, $($disk)?> {
            $(pub $read: &'a module!($read),)*
            $(pub $changed: &'a mut module!($changed),)*
        }

        macro_rules! $build {
            ($owner:expr) => {
                $crate::steps::$build::$name {
                    $($read: &$crate::steps::field!($owner, $read),)*
                    $($changed: &mut $crate::steps::field!($owner, $changed),)*
                }
            };
        }
        pub(crate) use $build;
    };
    // For `deciding`, since a quorum concerns every module, and for the steps that pass quorums on to it.
    ($name:ident<D>, built by $build:ident!; changes everything;) => {
        steps! {
            #[allow(dead_code)]
            $name<D>, built by $build!;
            reads: ;
            changes: cx, outbox, app, aggregator, ancestry, chain, credentials, deferral, detector, executor, extracts, fetcher,
                followers, gossip, mempool, offers, overlay, pacemaker, parked, penalties, proposer, quota, reader,
                rejoin, schedule, storage, subscriptions, verdicts, voter;
        }
    };
}

/// The application is a trait object, which has to be borrowed through its pointer.
#[rustfmt::skip]
macro_rules! field {
    ($owner:expr, app) => { *$owner.app };
    ($owner:expr, $module:ident) => { $owner.$module };
}
pub(crate) use field;

/// The type of each module.
#[rustfmt::skip]
macro_rules! module {
    (app) => { dyn chimera_types::Application };
    (cx) => { $crate::context::Context };
    (outbox) => { $crate::outbox::Outbox };
    (aggregator) => { $crate::aggregator::Aggregator };
    (ancestry) => { $crate::sync::Ancestry };
    (chain) => { $crate::safety::chain::Chain };
    (credentials) => { $crate::credentials::Credentials };
    (deferral) => { $crate::deferral::Deferral };
    (detector) => { $crate::peers::FailureDetector };
    (executor) => { $crate::executor::Executor };
    (extracts) => { $crate::extracts::Extracts };
    (fetcher) => { $crate::sync::Fetcher };
    (followers) => { $crate::followers::Followers };
    (gossip) => { $crate::gossip::Gossip };
    (mempool) => { $crate::mempool::Mempool };
    (offers) => { $crate::offers::Offers };
    (overlay) => { $crate::overlay::Overlay };
    (pacemaker) => { $crate::pacemaker::Pacemaker };
    (parked) => { $crate::sync::ParkedFetches };
    (penalties) => { $crate::penalties::Penalties };
    (proposer) => { $crate::proposer::Proposer };
    (quota) => { $crate::quota::Quota };
    (reader) => { $crate::reader::Reader };
    (rejoin) => { $crate::rejoin::Rejoin };
    (schedule) => { $crate::schedule::Schedule };
    (storage) => { $crate::storage::Storage<D> };
    (subscriptions) => { $crate::gossip::Subscriptions };
    (verdicts) => { $crate::verdicts::Verdicts };
    (voter) => { $crate::safety::voter::Voter };
}

pub(crate) mod contacts;
pub(crate) mod counting;
pub(crate) mod deciding;
pub(crate) mod egress;
pub(crate) mod gathering;
pub(crate) mod gossiping;
pub(crate) mod leading;
pub(crate) mod learner;
pub(crate) mod receiving;
pub(crate) mod rejoining;
pub(crate) mod replaying;
pub(crate) mod storing;
pub(crate) mod submitting;
#[cfg(test)]
mod tests;
pub(crate) mod traffic;
pub(crate) mod views;
pub(crate) mod voting;
