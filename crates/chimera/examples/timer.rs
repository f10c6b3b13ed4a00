//! Times the Rust client for benchmarks/features, whose interfaces.py describes the lines.

use std::time::Instant;

use anyhow::{Context, Result};
use chimera_client::{Client, Config};
use chimera_ops::Request;
use serde_json::{Value, json};

const WINDOW: usize = 2_048;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let network = chimera_node::read_genesis(args.next().context("give a genesis and a gateway")?.as_ref())?;
    let anyone = Client::new(Config::new(network, args.collect(), String::new()))?;
    for line in std::io::stdin().lines() {
        let (token, ops): (String, Vec<Value>) = serde_json::from_str(&line?)?;
        let mut requests =
            ops.iter().map(|op| Request::parse(op.to_string().as_bytes())).collect::<Result<Vec<_>, _>>()?;
        let (client, mut outcomes, began) = (anyone.with_token(&token)?, vec![None; ops.len()], Instant::now());
        match ops.len() {
            1 => outcomes[0] = Some(client.send(requests.remove(0)).await?),
            _ => client.send_all(requests, WINDOW, |at, outcome| outcomes[at] = outcome.ok()).await,
        }
        println!("{}", json!([began.elapsed().as_secs_f64() * 1e3, outcomes]));
    }
    Ok(())
}
