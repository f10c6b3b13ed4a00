//! Asks a network which of the wanted combinations it can book.
//!
//! It reads from each one's partition, which changes nothing. A gateway calls that read `invalid` if it would call the
//! bundle so, and the generator needs no rule of its own on how partitions come to be.

use anyhow::{Result, bail};
use chimera_client::Client;
use chimera_ops::{Consistency, ErrorCode, Operation, ReadPool, Request};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::routes::{Route, Routes, runtime};
use crate::workload::{Combination, Mix};

const READS_IN_FLIGHT: usize = 16;

pub fn mix(routes: &Routes, seed: u64) -> Result<Mix> {
    runtime()?.block_on(async {
        let client = routes.unmeasured_client(&Route::Gateways)?;
        client.fetch_directory().await?;
        let ledgers =
            client.network().ledgers().iter().map(|ledger| (ledger.name.clone(), ledger.set.validators.len()));
        let mut mix = Mix::new(ledgers.collect(), seed)?;
        let all = stream::iter(&mut mix.combinations).map(Ok);
        all.try_for_each_concurrent(READS_IN_FLIGHT, |combination| ask(&client, &mix.ledgers, combination)).await?;
        Ok(mix)
    })
}

async fn ask(client: &Client, ledgers: &[String], combination: &mut Combination) -> Result<()> {
    let (partition, ledger) = (combination.name.clone(), ledgers[combination.ledgers[0]].clone());
    let read = Operation::ReadPool(ReadPool { partition, ledger, pool: "any".into(), counts: true });
    let answer = client.send(Request { consistency: Some(Consistency::Local), ..read.into() }).await?;
    match answer.error {
        Some(error) if error.code != ErrorCode::Invalid => bail!("cannot read {}: {}", combination.name, error.message),
        error => combination.is_served = error.is_none(),
    }
    Ok(())
}
