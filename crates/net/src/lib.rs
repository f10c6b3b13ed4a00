//! The transport: frames between identities, over TCP with mutual TLS 1.3.
//!
//! A process has one [`Transport`], which accepts sockets and hands each to the [`Endpoint`] of the partition that it
//! names. An endpoint has its own connections and no thread: its owner calls [`Endpoint::send`] and
//! [`Endpoint::poll`], so a message crosses no thread on its way.
//!
//! Frames to one peer arrive in order. Whenever some may have been lost, the sender gets [`Event::Down`].

mod acceptor;
mod conditions;
mod connection;
mod endpoint;
mod limits;
mod mailbox;
mod peer;
mod poller;
mod tls;
mod transport;
mod wire;

pub use acceptor::Acceptor;
pub use conditions::{Conditions, Process};
pub use endpoint::{Census, Endpoint, Event, Traffic};
pub use limits::*;
pub use poller::Waker;
pub use transport::{Settings, Transport, VERSION};
