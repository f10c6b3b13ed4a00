//! Peers that break the rules. Each test ends by showing that a good peer is still served.

mod common;

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use chimera_net::*;
use common::*;
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ClientConnection, DigitallySignedStruct, Error, SignatureScheme, StreamOwned};

/// A second implementation of the dialer, which also pins the wire format.
type Raw = StreamOwned<ClientConnection, TcpStream>;

#[derive(Debug)]
struct Trusting;

type Checked = Result<HandshakeSignatureValid, Error>;

impl ServerCertVerifier for Trusting {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Checked {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Checked {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

fn preamble(partition: u16) -> Vec<u8> {
    let padded = tag(chimera_types::PartitionId::listed(partition), &[0; 16]);
    [&b"CHIMERA\x05"[..], &NETWORK.0, &[0], &padded[..16]].concat()
}

fn header(length: usize) -> Vec<u8> {
    [&(length as u32).to_le_bytes()[..], &[0; 17]].concat()
}

fn frame(payload: &[u8]) -> Vec<u8> {
    [&header(payload.len()), payload].concat()
}

/// Shows key `claimed`, signs with key `held`, and sends a greeting.
fn connect_as(host: &mut Host, claimed: u8, held: u8, alpn: Vec<Vec<u8>>) -> Raw {
    let private = [&b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"[..], &[held; 32]].concat();
    let public = [&b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00"[..], &secret(claimed).identity().0].concat();
    let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(private)).unwrap();
    let key = AlwaysResolvesClientRawPublicKeys::new(Arc::new(CertifiedKey::new(vec![public.into()], signer)));
    let mut config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Trusting))
        .with_client_cert_resolver(Arc::new(key));
    config.alpn_protocols = alpn;
    let session = ClientConnection::new(Arc::new(config), host.address.ip().into()).unwrap();
    let mut raw = StreamOwned::new(session, socket(host, &preamble(0)));
    raw.conn.writer().write_all(&frame(b"123456780.2.0")).unwrap();
    run_until([host], |_| match raw.conn.complete_io(&mut raw.sock) {
        Err(error) if error.kind() != ErrorKind::WouldBlock => true,
        _ => !raw.conn.is_handshaking() && !raw.conn.wants_write(),
    });
    raw
}

fn connect(host: &mut Host, key: u8) -> Raw {
    connect_as(host, key, key, vec![preamble(0)])
}

fn socket(host: &Host, first: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(host.address).unwrap();
    socket.write_all(first).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket.set_nodelay(true).unwrap();
    socket
}

fn is_closed(mut socket: &TcpStream) -> bool {
    socket.read(&mut [0; 4096]).map_or_else(|error| error.kind() != ErrorKind::WouldBlock, |count| count == 0)
}

fn still_serves(host: &mut Host) {
    let mut good = Host::new(200);
    good.know(host);
    deliver(&mut good, host, "ping");
    deliver(host, &mut good, "pong");
}

#[test]
fn garbage_ends_a_connection_at_every_stage() {
    let mut host = Host::new(1);
    let mut other_version = preamble(0);
    other_version[7] = 1;
    for first in [vec![b'x'; 100], other_version, preamble(9), [preamble(0), vec![0xff; 100]].concat()] {
        let socket = socket(&host, &first);
        run_until([&mut host], |_| is_closed(&socket));
    }
    assert_eq!(host.events, []);

    let mut raw = connect(&mut host, 2);
    raw.write_all(&frame(b"sound")).unwrap();
    run_until([&mut host], |[host]| host.frames_from(secret(2).identity()) == ["sound"]);
    raw.sock.write_all(b"\x17\x03\x03\x00\x20 this was never encrypted at all").unwrap();
    run_until([&mut host], |[host]| host.saw_down(secret(2).identity()) && is_closed(&raw.sock));
    still_serves(&mut host);
}

#[test]
fn a_session_needs_the_private_key_and_the_right_partition() {
    let mut host = Host::new(1);
    for (held, alpn) in [(3, vec![preamble(0)]), (2, vec![preamble(1)]), (2, vec![])] {
        let mut raw = connect_as(&mut host, 2, held, alpn);
        let _ = raw.write_all(&frame(b"forged"));
        run_until([&mut host], |_| is_closed(&raw.sock));
    }
    assert_eq!(host.events, []);
    still_serves(&mut host);
}

#[test]
fn oversized_frames_end_the_connection() {
    let mut host = Host::new(1);
    host.endpoint.know(secret(2).identity(), Vec::new());
    for (key, length) in [(2, FRAME_BYTES_MAX + 1), (3, u32::MAX as usize), (4, UNKNOWN_PEER_BYTES_MAX + 1)] {
        let mut raw = connect(&mut host, key);
        raw.write_all(&header(length)).unwrap();
        run_until([&mut host], |[host]| host.saw_down(secret(key).identity()) && is_closed(&raw.sock));
    }
    still_serves(&mut host);
}

#[test]
fn a_frame_counts_as_arriving_from_its_first_bytes_to_its_last() {
    let mut host = Host::new(2);
    let (mut raw, bytes) = (connect(&mut host, 1), frame(&[7; 1_000]));
    raw.write_all(&bytes[..500]).unwrap();
    run_until([&mut host], |[host]| host.endpoint.arriving() == [secret(1).identity()].into());
    raw.write_all(&bytes[500..]).unwrap();
    run_until([&mut host], |[host]| !host.events.is_empty());
    assert!(host.endpoint.arriving().is_empty());
}

#[test]
fn an_unknown_peers_large_frame_arrives_only_once_it_is_known() {
    let (mut unknown_peer, mut host) = (Host::new(1), Host::new(2));
    unknown_peer.know(&host);
    unknown_peer.send(&host, "let me in");
    unknown_peer.send(&host, vec![1; UNKNOWN_PEER_BYTES_MAX + 1]);
    run_until([&mut unknown_peer, &mut host], |[_, host]| !host.events.is_empty());
    run_for([&mut unknown_peer, &mut host], Duration::from_millis(100));
    assert_eq!(host.events.len(), 1);
    host.endpoint.know(unknown_peer.identity, Vec::new());
    run_until([&mut unknown_peer, &mut host], |[unknown_peer, host]| {
        host.frames_from(unknown_peer.identity).len() == 2
    });
}

#[test]
fn a_flood_gets_a_bounded_share_of_each_turn_and_is_pushed_back() {
    let mut host = Host::new(1);
    let (member, unknown_peer) = (secret(2).identity(), secret(3).identity());
    host.endpoint.know(member, Vec::new());
    let mut floods = [connect(&mut host, 2), connect(&mut host, 3)];
    let (burst, start) = (frame(b"flood").repeat(2_000), Instant::now());
    let (mut pushed_back, mut from_unknown_peer) = ([false; 2], 0);
    run_until([&mut host], |[host]| {
        assert!(host.frames_from(member).len() <= FRAMES_PER_TURN_MAX);
        from_unknown_peer += host.frames_from(unknown_peer).len() as u32;
        host.events.clear();
        for (raw, pushed_back) in floods.iter_mut().zip(&mut pushed_back) {
            if !raw.conn.wants_write() {
                raw.conn.writer().write_all(&burst).unwrap();
            }
            *pushed_back |= raw.conn.write_tls(&mut raw.sock).is_err_and(|e| e.kind() == ErrorKind::WouldBlock);
        }
        pushed_back == [true; 2]
    });
    assert!(UNKNOWN_PEER_FRAME_GAP * from_unknown_peer.saturating_sub(1) <= start.elapsed());
    still_serves(&mut host);
}

#[test]
fn a_peer_that_never_reads_is_disconnected() {
    let mut host = Host::new(1);
    host.endpoint.know(secret(2).identity(), Vec::new());
    for (key, limit) in [(2, SEND_QUEUE_BYTES_MAX), (3, UNKNOWN_PEER_BYTES_MAX)] {
        let (mut raw, deaf) = (connect(&mut host, key), secret(key).identity());
        raw.write_all(&frame(b"talk to me")).unwrap();
        run_until([&mut host], |[host]| !host.frames_from(deaf).is_empty());
        let (block, mut sent) = (Bytes::from(vec![0; 100_000]), 0);
        run_until([&mut host], |[host]| {
            host.endpoint.send(deaf, block.clone());
            sent += block.len();
            host.saw_down(deaf)
        });
        let kernel_buffers = 64 << 20;
        assert!(sent < limit + kernel_buffers && host.endpoint.connection_count() == 0);
    }
    still_serves(&mut host);
}

#[test]
fn unknown_peers_have_few_slots_and_cannot_push_out_a_known_peer() {
    let (mut member, mut host) = acquainted(Host::new(1), Host::new(2));
    deliver(&mut member, &mut host, "one");
    let unknown_peers: Vec<_> = (0..UNKNOWN_PEERS_MAX as u8 + 8).map(|key| connect(&mut host, 10 + key)).collect();
    run_until([&mut host], |_| unknown_peers[..8].iter().all(|raw| is_closed(&raw.sock)));
    assert_eq!(host.endpoint.connection_count(), UNKNOWN_PEERS_MAX + 1);
    deliver(&mut member, &mut host, "two");
    assert!(!host.saw_down(member.identity));
    still_serves(&mut host);
}

#[test]
fn silent_sockets_are_capped_and_time_out() {
    let mut host = Host::new(1);
    let mut silent = vec![socket(&host, b""), socket(&host, b"CHIM")];
    for _ in 0..HANDSHAKES_MAX + 20 {
        silent.push(socket(&host, &preamble(0)));
        host.turn();
        assert!(host.endpoint.connection_count() <= HANDSHAKES_MAX);
    }
    still_serves(&mut host);
    run_until([&mut host], |_| silent.iter().all(is_closed));
}

#[test]
fn only_a_known_peer_can_tell_that_an_opened_partition_has_a_trunk() {
    let trunk = |ledgers: &[u8]| Trunk::Own(chimera_types::PartitionId::opened(ledgers, 0).unwrap());
    let [mut host, mut good] = [1, 2].map(|number| Host::on(trunk(&[0, 1]), settings(number), true));
    host.know(&good);
    for ledgers in [[0, 1], [0, 2]] {
        let mut stranger = Host::on(trunk(&ledgers), settings(3), false);
        stranger.know(&host);
        stranger.send(&host, "are you there");
        run_until([&mut host, &mut stranger], |[host, stranger]| {
            stranger.saw_down(host.identity) || !host.events.is_empty()
        });
        assert_eq!(host.events, []);
    }

    // A known key is public, so naming one must draw no byte either.
    let mut socket = TcpStream::connect(host.address).unwrap();
    let name = [&b"CHIMERA\x05"[..], &NETWORK.0, &[0, 2, 0, 1], &[0; 13]].concat();
    socket
        .write_all(&[&name[..], &good.identity.0, &[0; 16], b"TLS would answer this with an alert"].concat())
        .unwrap();
    socket.set_nonblocking(true).unwrap();
    run_until([&mut host], |_| match socket.read(&mut [0]) {
        Ok(1) => panic!("it has answered"),
        read => !read.is_err_and(|error| error.kind() == ErrorKind::WouldBlock),
    });

    good.know(&host);
    deliver(&mut good, &mut host, "hello");
}
