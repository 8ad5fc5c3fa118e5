//! TLS settings, shared by the transport and the HTTP listeners.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use pennon_core::{Error, Result, ensure, error};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::WebPkiServerVerifier,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{
        CertificateDer, PrivateKeyDer,
        pem::{self, PemObject},
    },
    sign::CertifiedKey,
};
use rustls_platform_verifier::BuilderVerifierExt;
use serde::{Deserialize, Serialize};

use crate::tls_reload::Reloading;

/// Paths of PEM files. A listener needs the certificate and its key; a client needs neither.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TlsConfig {
    /// The certificate chain, valid for the host of each advertised address.
    pub certificate_file: Option<PathBuf>,
    pub private_key_file: Option<PathBuf>,
    /// The authorities that sign the certificates of other nodes. `None` selects the system's.
    pub ca_file: Option<PathBuf>,
}

impl TlsConfig {
    pub fn build_server_config(&self) -> Result<Arc<ServerConfig>> {
        let config = self.clone();
        let resolver = Reloading::new(move || config.load_certified_key())?;
        let builder = ServerConfig::builder_with_provider(build_provider())
            .with_safe_default_protocol_versions()
            .map_err(convert_tls_error)?;
        Ok(Arc::new(builder.with_no_client_auth().with_cert_resolver(resolver)))
    }

    /// Fails if the key is not the certificate's.
    fn load_certified_key(&self) -> Result<Arc<CertifiedKey>> {
        let (Some(certificate_file), Some(key_file)) =
            (&self.certificate_file, &self.private_key_file)
        else {
            return Err(error!(
                InvalidInput,
                "a TLS listener needs tls.certificate_file and tls.private_key_file"
            ));
        };
        let key = read_pem_file(key_file)
            .and_then(|text| PrivateKeyDer::from_pem_slice(&text))
            .map_err(|cause| convert_pem_error("tls.private_key_file", cause))?;
        let certificates = read_certificates("tls.certificate_file", certificate_file)?;
        CertifiedKey::from_der(certificates, key, &build_provider())
            .map(Arc::new)
            .map_err(convert_tls_error)
    }

    pub fn build_client_config(&self) -> Result<Arc<ClientConfig>> {
        let builder = ClientConfig::builder_with_provider(build_provider())
            .with_safe_default_protocol_versions()
            .map_err(convert_tls_error)?;
        let builder = match &self.ca_file {
            None => builder.with_platform_verifier().map_err(convert_tls_error)?,
            Some(ca_file) => {
                let ca_file = ca_file.clone();
                let verifier = Reloading::new(move || load_verifier(&ca_file))?;
                builder.dangerous().with_custom_certificate_verifier(verifier)
            }
        };
        Ok(Arc::new(builder.with_no_client_auth()))
    }
}

fn load_verifier(ca_file: &Path) -> Result<Arc<WebPkiServerVerifier>> {
    let mut roots = RootCertStore::empty();
    for certificate in read_certificates("ca_file", ca_file)? {
        roots.add(certificate).map_err(convert_tls_error)?;
    }
    WebPkiServerVerifier::builder_with_provider(roots.into(), build_provider())
        .build()
        .map_err(|cause| error!(InvalidInput, "invalid ca_file: {cause}"))
}

/// Refuses a listener that other machines would reach in clear text. `key` names its setting.
pub fn check_listener_encryption(
    key: &str,
    address: SocketAddr,
    tls: Option<&TlsConfig>,
    allow_plaintext: bool,
) -> Result<()> {
    ensure!(
        address.ip().to_canonical().is_loopback() || tls.is_some() || allow_plaintext,
        InvalidInput,
        "{key} {address} is not a loopback address, so it needs TLS: set tls.certificate_file and tls.private_key_file, or set allow_plaintext on a trusted network"
    );
    Ok(())
}

fn build_provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    // Prefers the fastest cipher: encryption is most of what TLS adds to a fetch.
    let fastest_suite = aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| *suite != fastest_suite);
    Arc::new(provider)
}

/// Removes a UTF-8 byte order mark from every line, since a chain may be concatenated files.
fn read_pem_file(path: &Path) -> Result<Vec<u8>, pem::Error> {
    let text = std::fs::read(path).map_err(pem::Error::Io)?;
    let lines = text.split_inclusive(|&byte| byte == b'\n');
    Ok(lines
        .flat_map(|line| line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line))
        .copied()
        .collect())
}

fn read_certificates(key: &str, path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = read_pem_file(path)
        .and_then(|text| CertificateDer::pem_slice_iter(&text).collect())
        .map_err(|cause| convert_pem_error(key, cause))?;
    ensure!(!certificates.is_empty(), InvalidInput, "{key} holds no PEM certificate");
    Ok(certificates)
}

/// Names the setting `key` only. Its value may be PEM text, and the parser quotes lines of the file.
fn convert_pem_error(key: &str, cause: pem::Error) -> Error {
    match cause {
        pem::Error::Io(cause) => {
            error!(InvalidInput, "cannot read the file that {key} names: {cause}")
        }
        _ => error!(
            InvalidInput,
            "{key} names a file with no valid PEM section of the expected type"
        ),
    }
}

fn convert_tls_error(cause: rustls::Error) -> Error {
    error!(InvalidInput, "invalid TLS configuration: {cause}")
}
