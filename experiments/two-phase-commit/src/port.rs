//! Lets many transactions share one stream to a gateway.

use std::collections::HashMap;

use anyhow::{Result, anyhow, ensure};
use chimera_client::{Client, Error};
use chimera_ops::{Operation, Outcome};
use tokio::sync::{mpsc, oneshot};

const QUEUE_MAX: usize = 4_096;

type Reply = oneshot::Sender<Result<Outcome, Error>>;

#[derive(Clone)]
pub struct Port(mpsc::Sender<(Operation, Reply)>);

impl Port {
    /// Runs on the caller's runtime until every clone is dropped.
    pub fn open(client: Client) -> Port {
        let (sender, calls) = mpsc::channel(QUEUE_MAX);
        tokio::spawn(serve(client, calls));
        Port(sender)
    }

    /// A committed or refused outcome, whose certificate the client has verified.
    pub async fn certify(&self, op: Operation) -> Result<Outcome> {
        let (reply, outcome) = oneshot::channel();
        self.0.send((op, reply)).await.map_err(|_| anyhow!("the stream has ended"))?;
        let outcome = outcome.await??;
        ensure!(outcome.is_final(), "a step got no final answer: {outcome:?}");
        Ok(outcome)
    }
}

async fn serve(client: Client, mut calls: mpsc::Receiver<(Operation, Reply)>) {
    let (mut stream, mut waiting, mut serial) = (client.stream(), HashMap::new(), 0u64);
    loop {
        tokio::select! {
            // Calls first, so that those of one turn leave in one write.
            biased;
            call = calls.recv() => {
                let Some((op, reply)) = call else { return };
                serial += 1;
                if stream.submit(op.into(), serial).is_ok() {
                    waiting.insert(serial, reply);
                }
            }
            Some(attempt) = stream.next() => {
                if attempt.last && let Some(reply) = waiting.remove(&attempt.call.context) {
                    let _ = reply.send(attempt.conclusion());
                }
            }
        }
    }
}
