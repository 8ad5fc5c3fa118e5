//! The encoding of log records, snapshots, archive blocks and messages, which two releases can share.
//!
//! It is CBOR (RFC 8949), in which a field's tag and a variant's tag are their indexes in the type.
//! A reader skips the fields that it does not know. So a type may change only in these ways:
//!
//! - A struct or a struct variant gains a last field, with `#[serde(default)]`.
//! - An enum gains a last variant. It may be sent only to a release that knows it.
//!
//! A `Duration`, a `Range` and a `u128` cannot be decoded unless they are [`packed`], and
//! `Some(None)` decodes as `None`. journal/tagged-formats.md has the reasons for this encoding.

mod decoder;

use std::{
    cell::{Cell, RefCell},
    fmt, io,
    ops::ControlFlow,
};

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{DeserializeOwned, DeserializeSeed, Error as _, MapAccess, SeqAccess, Visitor},
};
pub use serde_cbor_2::Error as EncodingError;
use serde_cbor_2::ser::{IoWrite, Write};

use self::decoder::Decoder;

type Result<T, E = EncodingError> = std::result::Result<T, E>;

/// The major types of CBOR are in the three high bits of an item's first byte.
const LIST_MAJOR_TYPE: u8 = 4 << 5;

fn write_value(writer: impl Write, value: &(impl Serialize + ?Sized)) -> Result<()> {
    value.serialize(&mut serde_cbor_2::Serializer::new(writer).packed_format().legacy_enums())
}

pub fn append_value(buffer: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) -> Result<()> {
    write_value(buffer, value)
}

pub fn encode_value(value: &(impl Serialize + ?Sized)) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(128);
    append_value(&mut bytes, value).map(|()| bytes)
}

/// The size of a value's encoding.
pub fn measure_value(value: &(impl Serialize + ?Sized)) -> Result<usize> {
    struct ByteCounter(usize);

    impl io::Write for ByteCounter {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    let mut counter = ByteCounter(0);
    write_value(IoWrite::new(&mut counter), value).map(|()| counter.0)
}

/// With `value_count` encoded values after it, this is the encoding of their list.
pub fn encode_list_header(value_count: usize) -> Vec<u8> {
    let mut header = encode_value(&value_count).expect("an integer can be encoded");
    header[0] |= LIST_MAJOR_TYPE;
    header
}

/// Decodes the first value, and returns the bytes after it.
pub fn take_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    let mut decoder = Decoder::new(bytes);
    let value = T::deserialize(&mut decoder).map_err(EncodingError::custom)?;
    Ok((value, decoder.input))
}

/// Refuses bytes after the value.
pub fn decode_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    match take_value(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(EncodingError::custom(format!("{} bytes follow the value", rest.len()))),
    }
}

thread_local! {
    static REFUSES_TRUSTED_FIELDS: Cell<bool> = const { Cell::new(false) };
}

/// Within `decode`, [`deserialize_trusted`] fails.
#[inline]
pub fn refuse_trusted_fields<T>(decode: impl FnOnce() -> T) -> T {
    struct Guard(bool);

    impl Drop for Guard {
        fn drop(&mut self) {
            REFUSES_TRUSTED_FIELDS.set(self.0);
        }
    }

    let _guard = Guard(REFUSES_TRUSTED_FIELDS.replace(true));
    decode()
}

/// For a field whose decoded size [`scan_items`] cannot bound, and which a client may therefore not send.
pub fn deserialize_trusted<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    if REFUSES_TRUSTED_FIELDS.get() {
        return Err(D::Error::custom("it has a field that only a node may send"));
    }
    T::deserialize(deserializer)
}

/// `#[serde(with = "packed")]` writes a field as one byte string of postcard, which has no tags. It
/// suits a long list of small items. The field's type can never change, and a client may not send it.
pub mod packed {
    use serde::{Serializer, ser::Error as _};
    use smallvec::SmallVec;

    use super::*;

    pub fn serialize<S: Serializer>(
        value: &impl Serialize,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let bytes = postcard::to_extend(value, SmallVec::<[u8; 128]>::new());
        serializer.serialize_bytes(&bytes.map_err(S::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        postcard::from_bytes(deserialize_trusted(deserializer)?).map_err(D::Error::custom)
    }
}

/// A [`packed`] value that is not a field.
#[derive(Serialize, Deserialize)]
#[serde(transparent, bound(serialize = "T: Serialize", deserialize = "T: DeserializeOwned"))]
pub struct Packed<T>(#[serde(with = "packed")] pub T);

/// A part of an encoded value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item<'a> {
    Bytes(&'a [u8]),
    /// Also the tag of a field or of a variant.
    Unsigned(u64),
    /// A list or a map, whose items follow, or any other scalar.
    Other,
}

/// Passes each item of an encoded value to `visit_item`, in order and without allocating, until it
/// breaks. Returns what it broke with. A malformed item also ends the scan.
pub fn scan_items<'a, T>(
    bytes: &'a [u8],
    mut visit_item: impl FnMut(Item<'a>) -> ControlFlow<T>,
) -> Option<T> {
    let mut result = None;
    let should_stop = RefCell::new(|item| {
        result = visit_item(item).break_value();
        result.is_some()
    });
    let _ = Scanner(&should_stop).deserialize(&mut Decoder::new(bytes));
    result
}

struct Scanner<'a, F>(&'a RefCell<F>);

impl<'de, F: FnMut(Item<'de>) -> bool> Scanner<'_, F> {
    fn report_item<E: serde::de::Error>(&self, item: Item<'de>) -> Result<(), E> {
        if self.0.borrow_mut()(item) { Err(E::custom("the scan has stopped")) } else { Ok(()) }
    }
}

impl<'de, F: FnMut(Item<'de>) -> bool> DeserializeSeed<'de> for Scanner<'_, F> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! visit_other_scalars {
    ($($method:ident($($type:ty)?)),*) => {$(
        fn $method<E: serde::de::Error>(self $(, _: $type)?) -> Result<(), E> {
            self.report_item(Item::Other)
        }
    )*};
}

impl<'de, F: FnMut(Item<'de>) -> bool> Visitor<'de> for Scanner<'_, F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any item")
    }

    visit_other_scalars!(
        visit_unit(),
        visit_bool(bool),
        visit_i64(i64),
        visit_i128(i128),
        visit_f64(f64),
        visit_str(&str),
        visit_bytes(&[u8])
    );

    fn visit_u64<E: serde::de::Error>(self, value: u64) -> Result<(), E> {
        self.report_item(Item::Unsigned(value))
    }

    fn visit_borrowed_bytes<E: serde::de::Error>(self, bytes: &'de [u8]) -> Result<(), E> {
        self.report_item(Item::Bytes(bytes))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        self.report_item(Item::Other)?;
        while items.next_element_seed(Scanner(self.0))?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        self.report_item(Item::Other)?;
        while items.next_entry_seed(Scanner(self.0), Scanner(self.0))?.is_some() {}
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{ops::Range, time::Duration};

    use bytes::Bytes;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum OldRecord {
        Write { version: u64 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum NewRecord {
        Write {
            version: u64,
            #[serde(default)]
            names: Vec<String>,
        },
        Purge,
    }

    #[test]
    fn releases_read_each_others_values_unless_the_variant_is_unknown() {
        let new_bytes = encode_value(&[NewRecord::Write { version: 7, names: vec!["a".into()] }]);
        let old_records: [OldRecord; 1] = decode_value(&new_bytes.unwrap()).unwrap();
        assert_eq!(old_records, [OldRecord::Write { version: 7 }]);

        let new_records: [NewRecord; 1] =
            decode_value(&encode_value(&old_records).unwrap()).unwrap();
        assert_eq!(new_records, [NewRecord::Write { version: 7, names: Vec::new() }]);

        assert!(decode_value::<OldRecord>(&encode_value(&NewRecord::Purge).unwrap()).is_err());
    }

    #[test]
    fn packed_value_round_trips() {
        let value = (u128::MAX, Duration::from_nanos(1_000_000_007), 3..9u32);
        let bytes = encode_value(&Packed(value.clone())).unwrap();
        assert_eq!(decode_value::<Packed<(u128, Duration, Range<u32>)>>(&bytes).unwrap().0, value);
    }

    #[test]
    fn header_and_values_form_a_list_of_the_measured_size() {
        for value_count in [0, 1, 23, 24, 256, 70_000] {
            let values = Vec::from_iter(0..value_count);
            let mut bytes = encode_list_header(value_count);
            values.iter().for_each(|value| append_value(&mut bytes, value).unwrap());
            assert_eq!(decode_value::<Vec<usize>>(&bytes).unwrap(), values);
            assert_eq!(measure_value(&values).unwrap(), bytes.len());
        }
    }

    #[test]
    fn scan_visits_items_in_order_until_it_breaks() {
        let bytes =
            encode_value(&(-1, ["a"], OldRecord::Write { version: 7 }, Bytes::from("b"), 9));
        let (bytes, mut items) = (bytes.unwrap(), Vec::new());
        let found_bytes = scan_items(&bytes, |item| match item {
            Item::Bytes(bytes) => ControlFlow::Break(bytes),
            _ => {
                items.push(item);
                ControlFlow::Continue(())
            }
        });
        assert_eq!(found_bytes, Some(&b"b"[..]));
        items.retain(|item| *item != Item::Other);
        assert_eq!(items, [0, 0, 7].map(Item::Unsigned));
    }
}
