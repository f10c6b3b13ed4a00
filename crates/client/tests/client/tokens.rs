//! A local read never goes back behind what its client has seen, or was handed.

use chimera_client::{Config, ReadTokens};
use chimera_ops::*;

use crate::behaviour::*;
use crate::forge::*;
use crate::gateway::{Gateway, TOKEN, error};

#[tokio::test]
async fn a_write_is_remembered_even_if_its_answer_has_no_token() {
    let terse = Gateway::start(|request| Some(Outcome { token: None, ..honest(request)? })).await;
    let config = once(&terse.url);
    send(&config, false, booking()).await.unwrap();
    send(&config, false, local_read()).await.unwrap();
    assert_eq!(terse.received()[1].after, [After::Token(token_at(40))]);
}

#[tokio::test]
async fn neither_the_callers_tokens_nor_the_clients_own_are_dropped_when_there_are_too_many() {
    for (reached, highest, is_behind) in [(39, 39, true), (45, 46, true), (45, 45, false)] {
        let replica = replica(reached, reached).await;
        let (config, heights) = (once(&replica.url), (0..64).map(|nth| if nth == 20 { highest } else { 1 + nth / 2 }));
        send(&config, false, booking()).await.unwrap();
        let read = Request { after: heights.map(token_at).map(After::Token).collect(), ..local_read() };
        assert_eq!(send(&config, false, read).await == Ok(error(ErrorCode::Behind)), is_behind, "{reached} {highest}");
    }
}

#[tokio::test]
async fn a_token_of_a_partition_that_was_added_counts_before_the_client_knows_of_it() {
    let ((forge, first, _), gateway) = (Forge::grown("grown"), Gateway::start(honest).await);
    let token = Token::new(&forge.network, [Place::new(HOTEL_RAIL, None, 40)]);
    let config = Config::new(first, vec![gateway.url.clone()], TOKEN.into());
    config.read_tokens.note(&token);
    send(&config, false, local_read()).await.unwrap();
    assert_eq!(gateway.received()[0].after, [After::Token(token)]);
}

#[tokio::test]
async fn no_gateway_chooses_the_text_of_a_token_that_others_are_sent() {
    let padded = Token(token_at(50).0.replace("-50", &format!("-{}50", "0".repeat(1_000))));
    let gateway =
        Gateway::start(move |request| Some(Outcome { token: Some(padded.clone()), ..honest(request)? })).await;
    let config = once(&gateway.url);
    for _ in 0..2 {
        send(&config, false, local_read()).await.unwrap();
    }
    assert_eq!(gateway.received()[1].after, [After::Token(token_at(50))]);
}

fn token_after(count: u8, height: u64) -> Token {
    token_with((count, 0), height)
}

fn token_with((count, plans): (u8, u8), height: u64) -> Token {
    let cuts = Cuts { count, plans: [plans; 8], is_short: false };
    Token::new(&FORGE.network, [Place { cuts, ..Place::new(HOTEL_RAIL, None, height) }])
}

#[tokio::test]
async fn a_client_reports_a_lost_write_once_and_still_demands_those_that_were_kept() {
    for streamed in BOTH_WAYS {
        let recovered = Gateway::start(|request| match request.after.contains(&After::Token(token_after(0, 40))) {
            true => Some(Outcome { token: Some(token_after(1, 30)), ..error(ErrorCode::CursorPruned) }),
            false => Some(error(ErrorCode::Behind)),
        })
        .await;
        let config = once(&recovered.url);
        config.read_tokens.note(&token_after(0, 40));
        for code in [ErrorCode::CursorPruned, ErrorCode::Behind, ErrorCode::Behind] {
            assert_eq!(send(&config, streamed, local_read()).await, Ok(error(code)));
        }
        assert_eq!(recovered.received()[2].after, [After::Token(token_after(1, 30))]);
    }
}

#[tokio::test]
async fn a_client_reports_once_that_a_recovery_was_itself_lost() {
    for count in [1, 2] {
        let [lost, kept] = [token_with((count, 7), 40), token_with((1, 3), 30)];
        let refusal = Outcome { token: Some(kept.clone()), ..error(ErrorCode::CursorPruned) };
        let recovered = Gateway::start(move |_| Some(refusal.clone())).await;
        let config = once(&recovered.url);
        config.read_tokens.note(&lost);
        for (nth, token) in [lost, kept].into_iter().enumerate() {
            send(&config, false, local_read()).await.unwrap();
            assert_eq!(recovered.received()[nth].after, [After::Token(token)]);
        }
    }
}

#[tokio::test]
async fn a_client_reports_the_loss_of_an_old_releases_token_once() {
    let refusal = Outcome { token: Some(token_after(1, 30)), ..error(ErrorCode::CursorPruned) };
    let recovered = Gateway::start(move |_| Some(refusal.clone())).await;
    let config = once(&recovered.url);
    config.read_tokens.note(&token_at(40));
    for (nth, token) in [token_at(40), token_after(1, 30)].into_iter().enumerate() {
        send(&config, false, local_read()).await.unwrap();
        assert_eq!(recovered.received()[nth].after, [After::Token(token)]);
    }
}

#[tokio::test]
async fn too_many_certificates_do_not_become_a_token_that_a_recovered_chain_would_refuse() {
    let gateway = Gateway::start(honest).await;
    let config = once(&gateway.url);
    let booked = send(&config, false, booking()).await.unwrap();
    let certificate: After = serde_json::from_value(serde_json::json!(booked.certificate)).unwrap();
    send(&config, false, Request { after: vec![certificate.clone(); 64], ..local_read() }).await.unwrap();
    assert_eq!(gateway.received()[1].after, [certificate, After::Token(token_at(40))]);
}

#[test]
fn no_number_of_claimed_recoveries_swells_a_clients_token_or_displaces_its_highest_write() {
    let tokens = ReadTokens::new(FORGE.network.clone());
    (0..=u8::MAX).for_each(|cuts| tokens.note(&token_after(cuts, if cuts == 7 { 40 } else { 1 })));
    let places = tokens.latest(HOTEL_RAIL).unwrap().places(&FORGE.network).unwrap();
    assert!(places.len() == 3 && places.iter().any(|place| place.height == 40), "{places:?}");
}

#[tokio::test]
async fn a_token_with_hundreds_of_places_is_understood_and_no_read_carries_them_all() {
    let long = (2..=300).fold(token_at(1), |token, height| token.and(Place::new(HOTEL_RAIL, None, height)));
    let gateway = Gateway::start(move |request| Some(Outcome { token: Some(long.clone()), ..honest(request)? })).await;
    let config = once(&gateway.url);
    for _ in 0..2 {
        send(&config, false, local_read()).await.unwrap();
    }
    assert_eq!(gateway.received()[1].after, [After::Token(token_at(300))]);
}

fn local_lookup() -> Request {
    Request {
        op: Operation::ReadBooking(ReadBooking { booking: "k".into(), ..ReadBooking::default() }),
        ..local_read()
    }
}

#[tokio::test]
async fn a_read_of_all_partitions_that_its_tokens_hinder_becomes_latest_and_forgets_none() {
    for (streamed, code) in BOTH_WAYS.into_iter().zip([ErrorCode::Behind, ErrorCode::Unauthorized]) {
        let gateway = Gateway::start(move |request| match request.op.spans_partitions() && !request.after.is_empty() {
            true => Some(error(code)),
            false => Some(Outcome {
                token: Some(token_at(50)).filter(|_| !request.op.spans_partitions()),
                ..honest(request)?
            }),
        })
        .await;
        let config = Config { patience: std::time::Duration::from_secs(5), ..once(&gateway.url) };
        for read in [local_read(), local_lookup(), local_read()] {
            assert_eq!(send(&config, streamed, read).await.unwrap().status, Status::Ok);
        }
        let received = gateway.received();
        assert_eq!(received[2].consistency, Some(Consistency::Latest));
        assert_eq!(received[3].after, [After::Token(token_at(50))]);
    }
}

#[tokio::test]
async fn a_lost_block_is_not_cited_again_through_another_partitions_token() {
    let both = token_at(40).and(Place::new(chimera_types::PartitionId::MIN, None, 7));
    let recovered = Gateway::start(move |request| {
        Some(match request.places(&FORGE.network).unwrap().iter().any(|place| place.height == 40) {
            true => Outcome { token: Some(token_after(1, 30)), ..error(ErrorCode::CursorPruned) },
            false => Outcome { token: Some(both.clone()).filter(|_| request.after.is_empty()), ..honest(request)? },
        })
    })
    .await;
    let config = once(&recovered.url);
    for status in [Status::Ok, Status::Error, Status::Ok] {
        assert_eq!(send(&config, false, local_lookup()).await.unwrap().status, status);
    }
}

#[tokio::test]
async fn an_answer_may_name_the_partition_of_a_partner_whose_charter_the_client_lacks() {
    let with_ferry = chimera_types::PartitionId::opened(&[HOTEL, 99], 0).unwrap();
    let place = Place::new(with_ferry, Some(HOTEL), 7);
    let gateway =
        Gateway::start(move |request| Some(Outcome { token: Some(token_at(50).and(place)), ..honest(request)? })).await;
    let config = once(&gateway.url);
    send(&config, false, local_read()).await.unwrap();
    let kept = config.read_tokens.latest(with_ferry).unwrap();
    assert!(kept.claimed_places(&FORGE.network).any(|one| one == place));
}
