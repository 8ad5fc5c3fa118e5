//! A certificate and a list of authorities that follow their files.
//!
//! A handshake reads the files if the last read is a second old. Open connections are not affected.

use std::{
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use pennon_core::Result;
use rustls::{
    DigitallySignedStruct, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);

struct LoadedValue<T> {
    value: Arc<T>,
    loaded_at: Instant,
    is_failing: bool,
}

/// Keeps its last value while `load` fails, as it does between the writes of a certificate and its key.
pub(super) struct Reloading<T> {
    load: Box<dyn Fn() -> Result<Arc<T>> + Send + Sync>,
    current: Mutex<LoadedValue<T>>,
}

impl<T> Reloading<T> {
    pub fn new(load: impl Fn() -> Result<Arc<T>> + Send + Sync + 'static) -> Result<Arc<Self>> {
        let current = LoadedValue { value: load()?, loaded_at: Instant::now(), is_failing: false };
        Ok(Arc::new(Self { load: Box::new(load), current: Mutex::new(current) }))
    }

    fn get_value(&self) -> Arc<T> {
        let mut current = self.current.lock();
        if current.loaded_at.elapsed() >= RELOAD_INTERVAL {
            current.loaded_at = Instant::now();
            // The handshakes of other threads do not wait for the disk.
            let result = parking_lot::MutexGuard::unlocked(&mut current, &self.load);
            let was_failing = std::mem::replace(&mut current.is_failing, result.is_err());
            match result {
                Ok(value) => current.value = value,
                Err(error) => {
                    metrics::counter!("pennon_tls_reload_failures_total").increment(1);
                    if !was_failing {
                        tracing::warn!(%error, "cannot reload the TLS files; keeping the last ones");
                    }
                }
            }
        }
        current.value.clone()
    }
}

impl<T> fmt::Debug for Reloading<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Reloading").finish_non_exhaustive()
    }
}

impl ResolvesServerCert for Reloading<CertifiedKey> {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get_value())
    }
}

impl ServerCertVerifier for Reloading<WebPkiServerVerifier> {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.get_value().verify_server_cert(
            end_entity,
            intermediates,
            server_name,
            ocsp_response,
            now,
        )
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.get_value().verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.get_value().verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.get_value().supported_verify_schemes()
    }
}
