//! The transport: frames between identities, in UDP datagrams with parity.
//!
//! A connection is a TCP stream with mutual TLS 1.3. That proves both sides' keys and addresses, yields the datagrams'
//! keys, shows at once when a process has gone, and carries the frames wherever datagrams can't.
//!
//! A process has one [`Transport`], which accepts sockets and hands each to the [`Endpoint`] of the [`Trunk`] that it
//! names. An endpoint has its own connections and no thread: its owner calls [`Endpoint::send`] and
//! [`Endpoint::poll`], so a message crosses no thread on its way.
//!
//! Frames to one peer in one [`Lane`] arrive in order. Whenever some may have been lost, the sender gets [`Event::Down`].

mod cipher;
mod conditions;
mod connection;
mod datagrams;
mod endpoint;
mod knocks;
mod limits;
pub mod link;
mod listener;
mod mailbox;
mod outbox;
mod pass;
mod peer;
mod poller;
mod tls;
mod transport;
mod trunk;
mod wire;

pub use conditions::{Conditions, Process};
pub use endpoint::{Census, Endpoint, Event, Traffic};
pub use limits::*;
pub use listener::Listener;
pub use outbox::Lane;
pub use poller::Waker;
pub use transport::{Settings, Transport, VERSION};
pub use trunk::{Trunk, tag, untag};
