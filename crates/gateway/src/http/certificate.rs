//! The API's certificate, which follows its files.
//!
//! Tools renew a certificate by replacing two files, one after the other. So the last pair that fitted is served until another does.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::TlsAcceptor;

use crate::config::Tls;
use crate::shared::Health;

const REREAD_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug)]
struct Served(RwLock<Arc<CertifiedKey>>);

impl ResolvesServerCert for Served {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().clone())
    }
}

/// The contents of the two files.
#[derive(PartialEq)]
struct Pem {
    chain: Vec<u8>,
    key: Vec<u8>,
}

impl Pem {
    fn read(tls: &Tls) -> Result<Pem> {
        let chain = std::fs::read(&tls.certificate);
        let chain = chain.with_context(|| format!("reading the certificate {}", tls.certificate.display()))?;
        let read_key = || {
            // A group may read it, which is how certificate tools share a key with services.
            let is_private = std::fs::metadata(&tls.key)?.permissions().mode() & 0o007 == 0;
            ensure!(is_private, "any user may read it; run chmod o= on it");
            Ok(std::fs::read(&tls.key)?)
        };
        Ok(Pem { chain, key: read_key().with_context(|| format!("reading {}", tls.key.display()))? })
    }

    /// Tells `health` how long the certificate is valid, if it can be served.
    fn take_up(&self, tls: &Tls, health: &Health) -> Result<Arc<CertifiedKey>> {
        let of_chain = || format!("{} has no certificate that can be read", tls.certificate.display());
        let chain: Vec<_> =
            CertificateDer::pem_slice_iter(&self.chain).collect::<Result<_, _>>().with_context(of_chain)?;
        let own = x509_parser::parse_x509_certificate(chain.first().with_context(of_chain)?).with_context(of_chain)?.1;
        let valid_s = own.validity.not_before.timestamp()..own.validity.not_after.timestamp();
        let key = PrivateKeyDer::from_pem_slice(&self.key).with_context(|| format!("reading {}", tls.key.display()))?;
        let pair = CertifiedKey::from_der(chain, key, &default_provider());
        let pair = pair.context("the API's certificate and key do not fit")?;
        *health.certificate_valid_s.lock() = Some(valid_s);
        Ok(pair.into())
    }
}

/// Also starts a thread that takes up renewals, for as long as the acceptor lives.
pub fn acceptor(tls: &Tls, health: &Arc<Health>) -> Result<TlsAcceptor> {
    let first = Pem::read(tls)?;
    let served = Arc::new(Served(first.take_up(tls, health)?.into()));
    let (tls, health, renewed, mut last) = (tls.clone(), health.clone(), Arc::downgrade(&served), Ok(first));
    let follow = move || {
        while let Some(served) = renewed.upgrade() {
            let now = Pem::read(&tls).map_err(|error| format!("{error:#}"));
            if now != last {
                match now
                    .as_ref()
                    .map_err(|error| anyhow::anyhow!("{error}"))
                    .and_then(|pem| pem.take_up(&tls, &health))
                {
                    Ok(pair) => {
                        *served.0.write() = pair;
                        tracing::info!("serving the API's renewed certificate");
                    }
                    Err(error) => tracing::warn!("still serving the API's earlier certificate: {error:#}"),
                }
                last = now;
            }
            drop(served);
            std::thread::sleep(REREAD_INTERVAL);
        }
    };
    std::thread::Builder::new().name("certificate".into()).spawn(follow)?;
    let mut config = rustls::ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(served);
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(TlsAcceptor::from(Arc::new(config)))
}
