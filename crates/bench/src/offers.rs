//! Plays the suppliers' pricing services, which sign an offer for every leg just before it is sent.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use chimera_ops::{Operation, Outcome, Quote, Request};
use chimera_types::{Hash, Network, Secret};

use crate::routes::Routes;
use crate::source::{Lane, Source, Tag};

pub fn attach(lane: Lane, routes: &Routes, secret: &Arc<Secret>) -> Result<Lane> {
    let account = routes.origins[lane.origin].account().context("--offers needs gateways that say whose they are")?;
    let offered = |source| {
        let (network, account, secret) = (routes.network().clone(), account.into(), secret.clone());
        Box::new(Offered { source, network, account, secret }) as Box<dyn Source>
    };
    Ok(Lane { sources: lane.sources.into_iter().map(offered).collect(), ..lane })
}

struct Offered {
    source: Box<dyn Source>,
    network: Arc<Network>,
    account: String,
    secret: Arc<Secret>,
}

impl Source for Offered {
    fn due(&self) -> Option<Duration> {
        self.source.due()
    }

    /// A leg that can't be signed goes without, and its refusal shows in the report.
    fn take(&mut self) -> (Request, Tag) {
        let (mut request, tag) = self.source.take();
        if let (Ok(partition), Operation::Book(book)) = (request.op.partition(&self.network), &mut request.op) {
            for (leg, number) in book.legs.iter_mut().zip(0..).filter(|(leg, _)| leg.keep.is_none()) {
                let quote = Quote {
                    partition: self.network.partition_name(partition).into(),
                    account: self.account.clone(),
                    key: book.key.clone(),
                    leg: number,
                    option: leg.clone(),
                    hold_ms: book.hold_ms,
                    terms: Hash::of("fare", &(&book.key, number)),
                    expires_ms: 1 << 50,
                    ..Quote::default()
                };
                leg.offer = quote.sign(&self.network, &self.secret).ok().map(Box::new);
            }
        }
        (request, tag)
    }

    fn committed(&mut self, op: &Operation, at: Duration) {
        self.source.committed(op, at);
    }

    fn refused(&mut self, op: &Operation) {
        self.source.refused(op);
    }

    fn was_pulled(&self, booked: &Outcome) -> Option<bool> {
        self.source.was_pulled(booked)
    }
}
