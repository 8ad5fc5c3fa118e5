//! Byte streams, and TCP sockets as the transport configures them.

use std::{
    io,
    net::SocketAddr,
    os::fd::{AsFd, BorrowedFd},
    sync::Arc,
    time::Duration,
};

use futures::future::BoxFuture;
use pennon_core::{Result, error};
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream, ToSocketAddrs},
};
use tokio_rustls::TlsConnector;

use super::TlsConfig;

/// The kernel lowers it to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
#[cfg(target_os = "linux")]
const RECEIVE_WINDOW_BYTES: libc::c_int = 512 << 10;
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub type BoxStream = Box<dyn Stream>;

/// Opens a stream to `host:port`.
pub trait Connector: Send + Sync + 'static {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxStream>>;
}

/// Called with each new socket, before its first byte.
pub type SocketObserver = Arc<dyn Fn(BorrowedFd<'_>) -> io::Result<()> + Send + Sync>;

#[derive(Clone, Default)]
pub struct TcpConnector {
    observer: Option<SocketObserver>,
    tls: Option<TlsConnector>,
}

impl TcpConnector {
    pub fn new(tls: Option<&TlsConfig>) -> Result<Self> {
        let tls = tls.map(TlsConfig::build_client_config).transpose()?.map(Into::into);
        Ok(Self { observer: None, tls })
    }

    pub fn with_observer(self, observer: Option<SocketObserver>) -> Self {
        Self { observer, ..self }
    }
}

impl Connector for TcpConnector {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxStream>> {
        Box::pin(async move {
            let stream = connect_socket(address).await?;
            self.observer.iter().try_for_each(|observe| observe(stream.as_fd()))?;
            let Some(tls) = &self.tls else { return Ok(Box::new(stream) as BoxStream) };
            let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
            let host = host.trim_matches(['[', ']']).to_owned();
            let server_name = ServerName::try_from(host).map_err(io::Error::other)?;
            Ok(Box::new(tls.connect(server_name, stream).await?))
        })
    }
}

/// Connects with the socket options of a caller.
pub async fn connect_socket(address: impl ToSocketAddrs) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    configure_socket(&stream)?;
    #[cfg(target_os = "linux")]
    grow_receive_buffer(&stream);
    Ok(stream)
}

/// Listens with a backlog for many clients that connect at once, and with `SO_REUSEADDR`.
pub fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().map_err(|cause| error!(Unavailable, "cannot listen on {address}: {cause}"))
}

/// A new connection takes 64 KiB before its caller reads, so a batch of replies would need several
/// wake-ups of the caller. Linux grows the buffer to fit `SO_RCVLOWAT`, and unlike `SO_RCVBUF`, that
/// neither stops later growth nor is capped by `net.core.rmem_max`.
#[cfg(target_os = "linux")]
fn grow_receive_buffer(stream: &TcpStream) {
    for size_bytes in [RECEIVE_WINDOW_BYTES, 1] {
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(stream);
        let (value, length) = ((&raw const size_bytes).cast(), size_of_val(&size_bytes) as _);
        // SAFETY: `value` points to an integer of `length` bytes, and the descriptor is open.
        unsafe { libc::setsockopt(descriptor, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length) };
    }
}

pub(super) fn configure_socket(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    {
        // Keeps a large reply in the send queue, where a small one can overtake it.
        socket.set_tcp_notsent_lowat(1 << 20)?;
        // Closes the socket of a remote side that has stopped reading or acknowledging.
        socket.set_tcp_user_timeout(Some(2 * KEEPALIVE_TIME))?;
    }
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))
}
