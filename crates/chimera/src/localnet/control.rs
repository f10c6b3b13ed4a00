//! The supervisor's end of the control connection: one line of JSON in, and one out.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chimera_localnet::{CONTROL_LINE_BYTES_MAX, Envelope, Reply, Request};
use chimera_types::{Card, Hash};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

const CONNECTIONS_MAX: usize = 64;
const REQUEST_WAIT_MAX: Duration = Duration::from_secs(5);

pub type Call = (Request, oneshot::Sender<Result<Option<Card>>>);

/// Listens on a free loopback port for as long as the receiver lives.
pub async fn listen(token: &str) -> Result<(SocketAddr, mpsc::Receiver<Call>)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let address = listener.local_addr()?;
    let (calls, receiver) = mpsc::channel(CONNECTIONS_MAX);
    let token = digest(token);
    tokio::spawn(async move {
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                () = calls.closed() => return,
                Some(_) = connections.join_next() => {}
                Ok((stream, _)) = listener.accept(), if connections.len() < CONNECTIONS_MAX => {
                    connections.spawn(serve(stream, token, calls.clone()));
                }
            }
        }
    });
    Ok((address, receiver))
}

/// Comparing digests tells a guesser nothing through its timing.
fn digest(token: &str) -> Hash {
    Hash::of("chimera/1/control", token)
}

async fn serve(mut stream: TcpStream, token: Hash, calls: mpsc::Sender<Call>) -> Result<()> {
    let reply: Reply = answer(&mut stream, token, calls).await.map_err(|error| format!("{error:#}"));
    Ok(stream.write_all((serde_json::to_string(&reply)? + "\n").as_bytes()).await?)
}

async fn answer(stream: &mut TcpStream, token: Hash, calls: mpsc::Sender<Call>) -> Result<Option<Card>> {
    let (mut reader, mut line) = (BufReader::new(stream.take(CONTROL_LINE_BYTES_MAX)), String::new());
    tokio::time::timeout(REQUEST_WAIT_MAX, reader.read_line(&mut line)).await??;
    let envelope: Envelope = serde_json::from_str(&line)?;
    ensure!(digest(&envelope.token) == token, "the token is not this localnet's");
    let (reply, replied) = oneshot::channel();
    calls.send((envelope.request, reply)).await.ok().context("the localnet is stopping")?;
    replied.await.context("the localnet is stopping")?
}
