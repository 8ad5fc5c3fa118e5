//! The listener, and the control routes.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use http::header::AUTHORIZATION;
use http::{Method, StatusCode};
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use pennon_core::{Result, ensure, error};
use s3s::service::S3ServiceBuilder;
use s3s::{HttpError, HttpRequest, HttpResponse};
use subtle::ConstantTimeEq;
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::{JoinHandle, JoinSet};

use crate::control::{BEHAVIOR_PATH, COUNTERS_PATH, CREDENTIALS_PATH};
use crate::credentials::Credentials;
use crate::members::{MEMBER_PATH, decode_json};
use crate::objects::Objects;
use crate::s3::Bucket;
use crate::simulation::{Simulation, convert_error};
use crate::{Behavior, Counters, StoreSimConfig};

const LISTEN_BACKLOG: u32 = 4096;
const MAX_CONTROL_BODY_BYTES: usize = 4096;

struct Server {
    config: StoreSimConfig,
    objects: Arc<Objects>,
    bucket: Bucket,
    simulation: Simulation,
}

/// A simulator in this process. Dropping it stops it.
pub struct StoreSim {
    server: Arc<Server>,
    listener_task: JoinHandle<()>,
}

impl StoreSim {
    /// Port 0 in `config.address` selects a free port.
    pub async fn start(mut config: StoreSimConfig) -> Result<Self> {
        config.behavior.validate()?;
        ensure!(
            !config.secret_access_key.is_empty(),
            InvalidInput,
            "the store simulator needs a secret_access_key"
        );
        ensure!(
            config.members.is_empty() || config.members.contains(&config.address),
            InvalidInput,
            "members {:?} must contain address {}",
            config.members,
            config.address
        );
        let data_dir = config.data_dir.clone();
        let objects = tokio::task::spawn_blocking(move || Objects::open(&data_dir)).await;
        let objects =
            Arc::new(objects.unwrap_or_else(|cause| Err(cause.into())).map_err(|cause| {
                error!(InvalidInput, "cannot open data_dir {}: {cause}", config.data_dir.display())
            })?);
        let listener = bind_listener(&mut config).map_err(|cause| {
            error!(InvalidInput, "cannot listen on {}: {cause}", config.address)
        })?;
        let bucket = Bucket::new(&config, objects.clone());
        let is_misplaced = |key: &str| bucket.members.find_other_owner(key.as_bytes()).is_some();
        if let Some(key) = objects.find_key(is_misplaced) {
            return Err(error!(
                InvalidInput,
                "data_dir {} was written with other members: its object {key} belongs to another one",
                config.data_dir.display()
            ));
        }
        let mut builder = S3ServiceBuilder::new(bucket.clone());
        builder.set_auth(Credentials::new(&config));
        let simulation = Simulation::new(builder.build(), config.behavior);
        let server = Arc::new(Server { config, objects, bucket, simulation });
        Ok(Self {
            listener_task: tokio::spawn(server.clone().accept_connections(listener)),
            server,
        })
    }

    /// Starts on a free loopback port, with the default bucket and a random secret key.
    pub async fn start_for_test(data_dir: &Path, behavior: Behavior) -> Result<Self> {
        Self::start(StoreSimConfig {
            address: ([127, 0, 0, 1], 0).into(),
            data_dir: data_dir.into(),
            secret_access_key: format!("{:032x}", rand::random::<u128>()),
            behavior,
            ..Default::default()
        })
        .await
    }

    /// The configuration, with the bound address.
    pub fn get_config(&self) -> &StoreSimConfig {
        &self.server.config
    }

    pub fn get_endpoint(&self) -> String {
        format!("http://{}", self.server.config.address)
    }

    pub fn set_behavior(&self, behavior: Behavior) -> Result<()> {
        self.server.simulation.set_behavior(behavior)
    }

    pub fn get_counters(&self) -> Counters {
        self.server.get_counters()
    }

    /// Closes every connection, and returns once the port and the data directory are free.
    pub async fn stop(self) {
        let directory_lock = self.server.objects.watch_directory_lock();
        drop(self);
        while directory_lock.strong_count() > 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

impl Drop for StoreSim {
    fn drop(&mut self) {
        self.listener_task.abort();
    }
}

fn bind_listener(config: &mut StoreSimConfig) -> std::io::Result<TcpListener> {
    let socket = if config.address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit the option.
    socket.set_nodelay(true)?;
    socket.bind(config.address)?;
    config.address = socket.local_addr()?;
    socket.listen(LISTEN_BACKLOG)
}

impl Server {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            while connections.try_join_next().is_some() {}
            match listener.accept().await {
                Ok((stream, _)) => {
                    let server = self.clone();
                    connections.spawn(async move {
                        let service =
                            service_fn(|request: http::Request<hyper::body::Incoming>| {
                                server.route_request(request.map(s3s::Body::from))
                            });
                        let builder = hyper::server::conn::http1::Builder::new();
                        builder.serve_connection(TokioIo::new(stream), service).await
                    });
                }
                Err(cause) => {
                    tracing::warn!(%cause, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            }
        }
    }

    async fn route_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_control = [BEHAVIOR_PATH, COUNTERS_PATH, CREDENTIALS_PATH, MEMBER_PATH]
            .contains(&request.uri().path());
        if let Some(owner) =
            self.bucket.members.find_request_owner(request.uri()).filter(|_| !is_control)
        {
            let response = self.bucket.members.forward_request(owner, request).await;
            return response.or_else(convert_error);
        }
        if !is_control {
            return self.simulation.serve_request(request).await;
        }
        let (status, body) = match self.serve_control_request(request).await {
            Ok(body) => (StatusCode::OK, body),
            Err((status, message)) => (status, message.into()),
        };
        let mut response = HttpResponse::new(body);
        *response.status_mut() = status;
        Ok(response)
    }

    async fn serve_control_request(
        &self,
        mut request: HttpRequest,
    ) -> Result<s3s::Body, (StatusCode, String)> {
        let token = request
            .headers()
            .get(AUTHORIZATION)
            .and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
        if !token.is_some_and(|token| token.ct_eq(self.config.secret_access_key.as_bytes()).into())
        {
            return Err((
                StatusCode::UNAUTHORIZED,
                "the bearer token must be the secret_access_key".into(),
            ));
        }
        if request.uri().path() == MEMBER_PATH {
            let answer =
                async { self.bucket.answer_member(decode_json(request.into_body()).await?).await };
            return answer.await.map_err(|error| {
                (
                    error.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR),
                    error.to_string(),
                )
            });
        }
        if request.uri().path() == CREDENTIALS_PATH {
            let behavior = self.simulation.get_behavior();
            if rand::random_bool(behavior.credential_error_rate) {
                return Err((
                    StatusCode::INTERNAL_SERVER_ERROR,
                    "injected by the simulator".into(),
                ));
            }
            let lifetime = Duration::from_secs(behavior.credential_lifetime_s.into());
            return Ok(Credentials::new(&self.config).issue_temporary(lifetime).into());
        }
        let result: Result<String, s3s::StdError> = async {
            if request.uri().path() == COUNTERS_PATH {
                return Ok(serde_json::to_string(&self.get_counters())?);
            }
            if request.method() == Method::PUT {
                let body = request.body_mut().store_all_limited(MAX_CONTROL_BODY_BYTES).await?;
                self.simulation.set_behavior(serde_json::from_slice(&body)?)?;
            }
            Ok(serde_json::to_string(&self.simulation.get_behavior())?)
        }
        .await;
        result.map(Into::into).map_err(|cause| (StatusCode::BAD_REQUEST, cause.to_string()))
    }

    fn get_counters(&self) -> Counters {
        let (object_count, stored_bytes) = self.objects.get_usage();
        let deleted_object_count =
            self.objects.deleted_object_count.load(std::sync::atomic::Ordering::Relaxed);
        Counters {
            deleted_object_count,
            object_count,
            stored_bytes,
            ..self.simulation.get_counters()
        }
    }
}
