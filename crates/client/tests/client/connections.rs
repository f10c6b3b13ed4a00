//! How calls share requests and connections, also behind balancers and proxies.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use chimera_client::{Client, Config};
use chimera_ops::{ErrorCode, Feed, Operation, Outcome, Request, Status};
use tokio::net::{TcpListener, TcpStream};

use crate::behaviour::{BOTH_WAYS, Sender, booking, config, honest, once, send};
use crate::forge::{Forge, Record};
use crate::gateway::{Gateway, TOKEN, error};

/// Gives the first connection to one gateway and all others to the next, as a balancer does whose probe then fails.
async fn balancer(first: &Gateway, later: &Gateway) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let [mut target, later] = [first, later].map(|gateway| gateway.url.replace("http://", ""));
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(std::mem::replace(&mut target, later.clone())).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    url
}

fn follow(cursor: Option<&str>) -> Request {
    let (partition, cursor) = ("hotel+rail".into(), cursor.map(Into::into));
    Operation::Feed(Feed { partition, ledger: None, follow: true, cursor, limit: None }).into()
}

#[tokio::test]
async fn a_kept_connection_ties_no_client_to_a_failing_gateway() {
    for failure in [Outcome::default(), error(ErrorCode::Behind), error(ErrorCode::PartitionUnavailable)] {
        let (cut_off, healthy) = (Gateway::start(move |_| Some(failure.clone())).await, Gateway::start(honest).await);
        for streamed in BOTH_WAYS {
            let mut client = Sender::new(&once(&balancer(&cut_off, &healthy).await), streamed).unwrap();
            assert_ne!(client.send(booking()).await.unwrap().status, Status::Committed);
            assert_eq!(client.send(booking()).await.unwrap().status, Status::Committed);
        }
    }
}

#[tokio::test]
async fn calls_that_keep_failing_do_not_each_use_up_a_port() {
    let dark = Gateway::start(|_| Some(error(ErrorCode::PartitionUnavailable))).await;
    let (listener, accepted) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(AtomicU64::new(0)));
    let client = Client::new(once(&format!("http://{}", listener.local_addr().unwrap()))).unwrap();
    let (count, address, start) = (accepted.clone(), dark.url.replace("http://", ""), std::time::Instant::now());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            count.fetch_add(1, Relaxed);
            let mut far = TcpStream::connect(&address).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    for _ in 0..200 {
        assert_eq!(client.send(booking()).await, Ok(error(ErrorCode::PartitionUnavailable)));
    }
    assert!(accepted.load(Relaxed) < 10 + 5 * start.elapsed().as_secs(), "{accepted:?}");
}

#[tokio::test]
async fn an_overloaded_gateway_gets_no_new_connections() {
    let (busy, other) = (Gateway::start(|_| Some(error(ErrorCode::Overloaded))).await, Gateway::start(honest).await);
    let client = Client::new(once(&balancer(&busy, &other).await)).unwrap();
    for _ in 0..2 {
        assert_eq!(client.send(booking()).await, Ok(error(ErrorCode::Overloaded)));
    }
}

#[tokio::test]
async fn a_followed_feed_shares_no_request_with_a_booking() {
    let gateway = Gateway::start(honest).await;
    let client = Client::new(config(&[&gateway.url])).unwrap();
    tokio::try_join!(client.send(booking()), client.send(follow(None))).unwrap();
    assert_eq!(gateway.streams(), 0);
    tokio::try_join!(client.send(follow(None)), client.send(follow(None))).unwrap();
    assert_eq!(gateway.streams(), 1);
}

#[tokio::test]
async fn a_feed_that_is_followed_from_now_keeps_its_place_over_attempts() {
    let feed = |waits: Outcome| {
        Gateway::start(move |request| match &request.op {
            Operation::Feed(Feed { follow: true, .. }) => Some(waits.clone()),
            _ => honest(request).map(|page| Outcome { next: Some("7.0.0.0".into()), ..page }),
        })
    };
    for streamed in BOTH_WAYS {
        let (failing, healthy) = (feed(error(ErrorCode::Behind)).await, feed(honest(&follow(None)).unwrap()).await);
        send(&config(&[&failing.url, &healthy.url]), streamed, follow(Some(Feed::NOW))).await.unwrap();
        assert_eq!(healthy.received(), [follow(Some("7.0.0.0"))]);
    }
}

#[tokio::test]
async fn a_gateway_that_lacks_an_addition_is_passed_over_but_a_wrong_name_is_final() {
    let (forge, first, _) = Forge::grown("grown");
    let lacking =
        Gateway::start(move |request| Some(Outcome::error(None, request.op.partition(&first).unwrap_err()))).await;
    let (network, booked) = (forge.network.clone(), forge.certify(&Record::bundle("order-81")));
    let installed = Gateway::start(move |_| Some(booked.clone())).await;
    let config = Config::new(network, vec![lacking.url, installed.url], TOKEN.into());
    let misspelt = Request::parse(br#"{"op":"cancel","key":"k","partition":"hotel+rale","booking":"b"}"#).unwrap();
    for streamed in BOTH_WAYS {
        assert_eq!(send(&config, streamed, booking()).await.unwrap().status, Status::Committed);
        assert_eq!(send(&config, streamed, misspelt.clone()).await.unwrap().error.unwrap().code, ErrorCode::Invalid);
    }
}
