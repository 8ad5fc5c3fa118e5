//! JSON bodies. Every field must be known to the route, and occur once.

use std::{collections::BTreeSet, fmt};

use axum::extract::{FromRequest, Request};
use pennon_core::{Error, Result, ensure, error};
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeOwned, MapAccess, SeqAccess, Visitor},
};
use serde_json::{Map, Value};

use super::{
    Service, call::Call, error::ApiError, parameters::TABLE_ID, repeats::qualify_body_error,
};

const MAX_JSON_BYTES: usize = 8 << 20;
/// Bounds on the memory of a parsed value in a list that has doubled, and of an object's first node.
const VALUE_BYTES: usize = 72;
const OBJECT_BYTES: usize = 704;
/// These hold 64-bit integers, which JavaScript can send only as strings. A path passes through lists.
const INTEGER_PATHS: [&[&str]; 7] = [
    &["row_ids"],
    &["fragment_ids"],
    &["version"],
    &["entries", "version"],
    &["operations", "create_table_version", "version"],
    &["transaction", "read_version"],
    &["transaction", "removed_fragment_ids"],
];
/// Every request of the specification has these fields, and they do not change its result.
const IGNORED_FIELDS: [&str; 2] = ["context", "identity"];

/// A call with a JSON body. An empty body, and `null`, count as `{}`.
pub(super) struct JsonCall<T>(pub Call, pub T);

/// The body of a route that has no fields of its own.
#[derive(Deserialize)]
pub(super) struct EmptyRequest {}

impl<T: DeserializeOwned> FromRequest<Service> for JsonCall<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, service: &Service) -> Result<Self, ApiError> {
        let (mut parts, body) = request.into_parts();
        let mut call = Call::parse_head(&mut parts, service).await?;
        let mut body = call.read_body(body, MAX_JSON_BYTES).await?;
        if let Err(error) = body.reserve_parsed_bytes(estimate_parsed_bytes(&body.bytes)).await {
            return Err(qualify_body_error(&call, &body.bytes, error).await.into());
        }
        let mut fields = parse_fields(&body.bytes)?;
        let id = serde_json::from_value(fields.remove("id").unwrap_or_default());
        call.check_identifier(
            id.map_err(|cause| error!(InvalidInput, "id is malformed: {cause}"))?,
        )?;
        check_repeated_parameters(&call, &fields)?;
        match fields.remove(TABLE_ID) {
            None | Some(Value::Null) => {}
            Some(Value::String(text)) => call.expect_table_id(&text)?,
            Some(value) => call.expect_table_id(&value.to_string())?,
        }
        fields.retain(|name, _| !IGNORED_FIELDS.contains(&name.as_str()));
        let request = convert_fields(fields)?;
        call.body_reservation = Some(body.reservation);
        Ok(Self(call, request))
    }
}

/// An upper bound on the text, its tree of values and the request together.
fn estimate_parsed_bytes(text: &[u8]) -> usize {
    let estimate_bytes = |byte: &u8| match byte {
        b',' | b':' | b'[' => VALUE_BYTES,
        b'{' => OBJECT_BYTES,
        _ => 3,
    };
    text.iter().map(estimate_bytes).sum()
}

fn build_body_error(cause: impl fmt::Display) -> Error {
    error!(InvalidInput, "the JSON body is not valid for this route: {cause}")
}

/// Any JSON value in which no object has a field twice. A `Value` would keep only the last.
struct UniqueFields;

impl<'de> Deserialize<'de> for UniqueFields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

macro_rules! accept_scalars {
    ($($method:ident($($value:ty)?)),*) => {$(
        fn $method<E>(self $(, _: $value)?) -> Result<Self, E> {
            Ok(self)
        }
    )*};
}

impl<'de> Visitor<'de> for UniqueFields {
    type Value = Self;

    accept_scalars! { visit_unit(), visit_bool(bool), visit_str(&str) }
    accept_scalars! { visit_i64(i64), visit_u64(u64), visit_f64(f64) }

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self, A::Error> {
        while elements.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self, A::Error> {
        let mut names = BTreeSet::new();
        while let Some((name, Self)) = entries.next_entry::<String, Self>()? {
            if let Some(name) = names.replace(name) {
                return Err(de::Error::custom(format!("duplicate field `{name}`")));
            }
        }
        Ok(self)
    }
}

fn parse_fields(text: &[u8]) -> Result<Map<String, Value>> {
    let text = if text.is_empty() { b"{}" } else { text };
    serde_json::from_slice::<UniqueFields>(text).map_err(build_body_error)?;
    match serde_json::from_slice(text).map_err(build_body_error)? {
        Value::Object(fields) => Ok(fields),
        Value::Null => Ok(Map::new()),
        _ => Err(build_body_error("it is not an object")),
    }
}

/// Lance clients send some parameters both in the query and in the body.
fn check_repeated_parameters(call: &Call, fields: &Map<String, Value>) -> Result<()> {
    for (name, value) in fields.iter().filter(|(_, value)| !value.is_null()) {
        if let Some(parameter) = call.iter_parameter_values(name).next() {
            ensure!(
                value.to_string().trim_matches('"').eq_ignore_ascii_case(parameter),
                InvalidInput,
                "{name} has different values in the query and in the body"
            );
        }
    }
    Ok(())
}

fn convert_decimal_strings(value: &mut Value, path: &[&str]) {
    match (&mut *value, path) {
        (Value::Array(values), _) => {
            values.iter_mut().for_each(|it| convert_decimal_strings(it, path))
        }
        (Value::Object(fields), [name, rest @ ..]) => {
            fields.get_mut(*name).into_iter().for_each(|it| convert_decimal_strings(it, rest))
        }
        (Value::String(text), []) => {
            if let Ok(integer) = text.parse::<u64>() {
                *value = integer.into();
            }
        }
        _ => {}
    }
}

fn convert_fields<T: DeserializeOwned>(fields: Map<String, Value>) -> Result<T> {
    let mut body = Value::Object(fields);
    INTEGER_PATHS.iter().for_each(|path| convert_decimal_strings(&mut body, path));
    let mut unknown_field = None;
    let request = serde_ignored::deserialize(body, |path| {
        unknown_field.get_or_insert_with(|| path.to_string());
    });
    ensure!(
        unknown_field.is_none(),
        InvalidInput,
        "the JSON body has the unknown field `{}`",
        unknown_field.unwrap_or_default()
    );
    request.map_err(build_body_error)
}
