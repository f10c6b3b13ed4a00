//! Which gateways' certificates a client trusts.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};

use crate::Error;

pub fn tls_config(ca_pem: Option<&[u8]>, needed: bool) -> Result<ClientConfig, Error> {
    let given = Vec::from_iter(ca_pem.into_iter().flat_map(|pem| CertificateDer::pem_slice_iter(pem).flatten()));
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match ca_pem {
        None if needed => rustls_native_certs::load_native_certs().certs,
        _ => given.clone(),
    });
    if needed && roots.is_empty() {
        return Err(Error::Config("HTTPS needs a certificate authority, and none was found".into()));
    }
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let versions = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()
        .map_err(|error| Error::Config(error.to_string()))?;
    if roots.is_empty() {
        return Ok(versions.with_root_certificates(roots).with_no_client_auth());
    }
    let usual = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build();
    let usual = usual.map_err(|error| Error::Config(error.to_string()))?;
    Ok(versions.dangerous().with_custom_certificate_verifier(Arc::new(Trust { usual, given })).with_no_client_auth())
}

/// `openssl req -x509` marks a self-signed certificate as an authority, and the usual verifier lets no authority be a server.
/// This one does if the user has given that very certificate, as curl does.
#[derive(Debug)]
struct Trust {
    usual: Arc<WebPkiServerVerifier>,
    given: Vec<CertificateDer<'static>>,
}

impl ServerCertVerifier for Trust {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        match self.usual.verify_server_cert(own, intermediates, name, ocsp, now) {
            // Its dates are checked before that mark is.
            Err(rustls::Error::InvalidCertificate(CertificateError::Other(cause)))
                if matches!(cause.0.downcast_ref(), Some(webpki::Error::CaUsedAsEndEntity)) =>
            {
                if !self.given.contains(own) {
                    let why =
                        "the gateway's certificate is self-signed or an authority's, and isn't among those to trust";
                    return Err(rustls::Error::General(why.into()));
                }
                verify_server_name(&own.try_into()?, name).map(|()| ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls12_signature(message, own, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls13_signature(message, own, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair, date_time_ymd};

    use super::*;

    #[test]
    fn a_self_signed_authority_serves_only_if_it_was_given_and_has_the_name_and_the_date() {
        let issue = || {
            let mut params = CertificateParams::new(["gateway".to_owned()]).unwrap();
            params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            (params.not_before, params.not_after) = (date_time_ymd(2000, 1, 1), date_time_ymd(2010, 1, 1));
            params.self_signed(&KeyPair::generate().unwrap()).unwrap().der().clone()
        };
        let (given, other, mut roots) = (issue(), issue(), RootCertStore::empty());
        roots.add(given.clone()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let usual = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build().unwrap();
        let trust = Trust { usual, given: vec![given.clone()] };
        let serves = |own, name: &str, year: u64| {
            let now = UnixTime::since_unix_epoch(Duration::from_secs((year - 1970) * 365 * 86_400));
            trust.verify_server_cert(own, &[], &name.try_into().unwrap(), &[], now).is_ok()
        };
        assert!(serves(&given, "gateway", 2005));
        for (own, name, year) in
            [(&other, "gateway", 2005), (&given, "other", 2005), (&given, "gateway", 1995), (&given, "gateway", 2015)]
        {
            assert!(!serves(own, name, year), "{name} {year}");
        }
    }
}
