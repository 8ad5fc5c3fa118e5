//! Message bodies and their encoding.

use bytes::Bytes;
use pennon_core::{
    Result,
    encoding::{decode_value, encode_value},
    error,
};
use serde::{Deserialize, Serialize};

/// The concatenation of its parts, which are sent without a copy.
#[derive(Clone, Debug, Default)]
pub struct Body {
    pub parts: Vec<Bytes>,
}

impl Body {
    pub fn get_size(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }

    /// Copies the parts unless there is exactly one.
    pub fn into_bytes(mut self) -> Bytes {
        if self.parts.len() == 1 { self.parts.remove(0) } else { self.parts.concat().into() }
    }
}

impl From<Vec<Bytes>> for Body {
    fn from(parts: Vec<Bytes>) -> Self {
        Self { parts }
    }
}

impl From<Bytes> for Body {
    fn from(bytes: Bytes) -> Self {
        Self { parts: vec![bytes] }
    }
}

impl From<Vec<u8>> for Body {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

pub fn encode_message(message: &(impl Serialize + ?Sized)) -> Result<Body> {
    let bytes = encode_value(message);
    bytes.map(Body::from).map_err(|cause| error!(Internal, "cannot encode a message: {cause}"))
}

pub fn decode_message<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    let type_name = std::any::type_name::<T>();
    decode_value(bytes)
        .map_err(|cause| error!(InvalidInput, "malformed {type_name} message: {cause}"))
}
