//! A gateway that ends TLS itself.

use std::time::Duration;

use chimera_client::{Connections, Error};
use chimera_gateway::Tls;
use chimera_node::{Existing, PRIVATE, write_file};
use rcgen::{CertificateParams, KeyPair, date_time_ymd};

use crate::cluster::*;

/// A certificate that is valid until this year, and its key.
fn issue(last_year: i32) -> [String; 2] {
    let (mut params, key) = (CertificateParams::new(["127.0.0.1".to_owned()]).unwrap(), KeyPair::generate().unwrap());
    params.not_after = date_time_ymd(last_year, 1, 1);
    [params.self_signed(&key).unwrap().pem(), key.serialize_pem()]
}

fn write(cluster: &Cluster, name: &str, pem: &str) {
    write_file(&cluster.dir.path().join(name), pem.as_bytes(), PRIVATE, Existing::Replace).unwrap();
}

fn start_with([certificate, key]: &[String; 2]) -> Cluster {
    let mut cluster = Cluster::start();
    write(&cluster, "chain.pem", certificate);
    write(&cluster, "key.pem", key);
    let tls = Tls { certificate: cluster.dir.path().join("chain.pem"), key: cluster.dir.path().join("key.pem") };
    cluster.start_gateway("secure", |config| config.api.tls = Some(tls));
    cluster
}

fn run<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

/// Over a new connection that trusts only this certificate.
fn get(cluster: &Cluster, trusted: &str, token: &str, path: &str) -> Result<String, Error> {
    let (url, wait) = (format!("https://{}", cluster.address("secure")), Duration::from_secs(60));
    let body = run(async { Connections::new(Some(trusted.as_bytes()), true)?.get(&url, path, token, wait).await })?;
    Ok(String::from_utf8_lossy(&body).into())
}

#[test]
fn a_renewed_certificate_is_served_once_its_key_is_there_too() {
    let (old, new) = (issue(2200), issue(2300));
    let cluster = start_with(&old);
    write(&cluster, "chain.pem", &new[0]);
    std::thread::sleep(Duration::from_secs(2));
    get(&cluster, &old[0], "", "/healthz").unwrap();
    write(&cluster, "key.pem", &new[1]);
    eventually("the new certificate is served", || get(&cluster, &new[0], "", "/healthz").is_ok());
    assert!(get(&cluster, &old[0], "", "/healthz").is_err());
}

#[test]
fn a_gateway_is_not_ready_while_its_certificate_has_expired() {
    let (valid, expired) = (issue(2200), issue(2001));
    let cluster = start_with(&valid);
    // A load balancer's probe checks no certificate. This one keeps its first connection instead.
    let (runtime, url) = (tokio::runtime::Runtime::new().unwrap(), format!("https://{}", cluster.address("secure")));
    let probe = Connections::new(Some(valid[0].as_bytes()), true).unwrap();
    let readiness = || runtime.block_on(probe.get(&url, "/readyz", "", Duration::from_secs(60)));
    eventually("it is ready", || readiness().is_ok());
    for ([certificate, key], is_valid) in [(&expired, false), (&valid, true)] {
        write(&cluster, "chain.pem", certificate);
        write(&cluster, "key.pem", key);
        eventually("its readiness follows", || match readiness() {
            Err(Error::Rejected { status: 503, message }) => !is_valid && message.contains("certificate has expired"),
            other => is_valid && other.is_ok(),
        });
    }
}

#[test]
fn the_metrics_need_a_token() {
    let pair = issue(2200);
    let cluster = start_with(&pair);
    assert!(matches!(get(&cluster, &pair[0], "", "/metrics"), Err(Error::Rejected { status: 401, .. })));
    assert!(get(&cluster, &pair[0], ACCOUNT, "/metrics").unwrap().contains("chimera_api_outcomes"));
}

#[test]
fn http2_takes_as_long_a_head_as_http1() {
    let cluster = Cluster::start();
    let status = run(async {
        let socket = tokio::net::TcpStream::connect(cluster.address("gateway")).await.unwrap();
        let (mut client, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        let request = hyper::Request::get("http://test/healthz").header("cookie", "a".repeat(60_000));
        client.send_request(request.body(()).unwrap(), true).unwrap().0.await.unwrap().status()
    });
    assert_eq!(status, 200);
}
