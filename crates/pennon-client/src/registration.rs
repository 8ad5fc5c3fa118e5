//! Adopts an existing Lance table. It takes as long as the check of its keys, so it uses the REST
//! route, which has no deadline, and is never sent twice.

use std::time::Duration;

use pennon_core::{Error, ErrorKind, Result, TableId, error};
use serde_json::{Value, json};
use url::Url;

use crate::{
    Client, Table,
    bootstrap::{build_http_client, convert_http_error},
};

const REGISTRATION_TIMEOUT: Duration = Duration::from_secs(3600);

impl Client {
    /// `location` is a key prefix in the cluster's bucket, or its `s3://` URI. `primary_key` declares
    /// a column as the key. It needs admin permission on the root namespace.
    pub async fn register_table(
        &self,
        identifier: &str,
        location: &str,
        primary_key: Option<&str>,
    ) -> Result<Table> {
        let (options, node_url) = (&self.router.options, self.select_url(&[]).await?);
        let build_url_error = || error!(Internal, "a node has the invalid URL {node_url:?}");
        let mut url = Url::parse(&node_url).map_err(|_| build_url_error())?;
        (url.path_segments_mut().map_err(|()| build_url_error())?.pop_if_empty())
            .extend(["v1", "table", identifier, "register"]);
        let request = build_http_client(options, url.scheme() == "https", REGISTRATION_TIMEOUT)?
            .post(url)
            .query(&[("primary_key", primary_key)])
            .header("x-api-key", &options.api_key)
            .json(&json!({"id": Vec::from_iter(identifier.split('$')), "location": location}));
        let response = request.send().await.map_err(|cause| match cause.is_connect() {
            true => convert_http_error(cause),
            false => error!(OutcomeUnknown, "{}; repeat the call", convert_http_error(cause)),
        })?;
        let table_id = (response.headers().get("x-pennon-table-id"))
            .and_then(|value| value.to_str().ok()?.parse().ok())
            .filter(|_| response.status().is_success());
        if let Some(table_id) = table_id {
            return Ok(self.get_table(TableId(table_id)));
        }
        let (status, body) =
            (response.status(), response.json::<Value>().await.unwrap_or_default());
        let kind =
            serde_json::from_value(body["kind"].clone()).unwrap_or(ErrorKind::OutcomeUnknown);
        Err(Error::new(kind, body["message"].as_str().unwrap_or(status.as_str())))
    }
}
