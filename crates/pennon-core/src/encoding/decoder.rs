//! Decodes CBOR for serde. It reads what `serde_cbor_2` writes, with field indexes or with names.
//!
//! That library's decoder inlines each type's visitor once for every form of a length, which took most
//! of the build time. Here an item's header is read by one function that is not generic.
//! journal/tagged-formats.md has the figures.

use std::fmt::{self, Display};

use serde::de::{
    self, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

const MAX_DEPTH: u8 = 128;
const NULL: u8 = 0xf6;
/// Ends a list or a map of indefinite length.
const BREAK: u8 = 0xff;
/// The item count of such a list or map. A definite count is at most the size of the input.
const INDEFINITE_COUNT: usize = usize::MAX;

/// One word, so that a `Result` is hardly larger than its value.
#[derive(Debug)]
pub(super) struct DecodingError(Box<Box<str>>);

type Result<T> = std::result::Result<T, DecodingError>;

impl Display for DecodingError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for DecodingError {}

impl de::Error for DecodingError {
    #[cold]
    #[inline(never)]
    fn custom<T: Display>(message: T) -> Self {
        Self(Box::new(message.to_string().into()))
    }
}

/// A scalar, or the item count of a list or a map.
enum Header<'de> {
    Unsigned(u64),
    Negative(i64),
    Bytes(&'de [u8]),
    Text(&'de str),
    List(usize),
    Map(usize),
    Bool(bool),
    Null,
    Float(f64),
}

pub(super) struct Decoder<'de> {
    /// The bytes that have not been read.
    pub input: &'de [u8],
    depth: u8,
}

impl<'de> Decoder<'de> {
    pub fn new(input: &'de [u8]) -> Self {
        Self { input, depth: 0 }
    }

    #[inline]
    fn take_bytes(&mut self, size_bytes: u64) -> Result<&'de [u8]> {
        let bytes = self.input.split_off(..size_bytes.try_into().unwrap_or(usize::MAX));
        bytes.ok_or_else(|| DecodingError::custom("the input ends inside an item"))
    }

    #[inline]
    fn skip_byte_if(&mut self, byte: u8) -> bool {
        self.input.strip_prefix(&[byte]).map(|rest| self.input = rest).is_some()
    }

    fn read_header(&mut self) -> Result<Header<'de>> {
        let first_byte = self.take_bytes(1)?[0];
        let build_error =
            || DecodingError::custom(format!("unsupported CBOR item {first_byte:#x}"));
        let argument = match first_byte & 31 {
            value @ 0..24 => value.into(),
            size_code @ 24..28 => {
                let bytes = self.take_bytes(1 << (size_code - 24))?;
                bytes.iter().fold(0, |value, byte| value << 8 | u64::from(*byte))
            }
            _ if first_byte == 0x9f => return Ok(Header::List(INDEFINITE_COUNT)),
            _ if first_byte == 0xbf => return Ok(Header::Map(INDEFINITE_COUNT)),
            _ => return Err(build_error()),
        };
        Ok(match first_byte {
            0x00..0x20 => Header::Unsigned(argument),
            0x20..0x40 => Header::Negative(!i64::try_from(argument).map_err(|_| build_error())?),
            0x40..0x60 => Header::Bytes(self.take_bytes(argument)?),
            0x60..0x80 => {
                let text = str::from_utf8(self.take_bytes(argument)?);
                Header::Text(text.map_err(DecodingError::custom)?)
            }
            0x80..0xc0 if argument > self.input.len() as u64 => {
                return Err(DecodingError::custom("the input ends inside a list or a map"));
            }
            0x80..0xa0 => Header::List(argument as usize),
            0xa0..0xc0 => Header::Map(argument as usize),
            0xf4 | 0xf5 => Header::Bool(first_byte == 0xf5),
            NULL => Header::Null,
            0xf9 => Header::Float(half::f16::from_bits(argument as u16).into()),
            0xfa => Header::Float(f32::from_bits(argument as u32).into()),
            0xfb => Header::Float(f64::from_bits(argument)),
            _ => return Err(build_error()),
        })
    }

    /// Fails unless `read_items` reads all `item_count` items.
    #[inline]
    fn read_container<T>(
        &mut self,
        item_count: usize,
        read_items: impl FnOnce(&mut Items<'_, 'de>) -> Result<T>,
    ) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return Err(DecodingError::custom("the items are nested too deeply"));
        }
        self.depth += 1;
        let mut items = Items { decoder: self, item_count };
        let value = read_items(&mut items)?;
        if items.advance() {
            return Err(DecodingError::custom("a list or a map has more items than its type"));
        }
        self.depth -= 1;
        Ok(value)
    }
}

impl<'de> Deserializer<'de> for &mut Decoder<'de> {
    type Error = DecodingError;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.read_header()? {
            Header::Unsigned(value) => visitor.visit_u64(value),
            Header::Negative(value) => visitor.visit_i64(value),
            Header::Bytes(bytes) => visitor.visit_borrowed_bytes(bytes),
            Header::Text(text) => visitor.visit_borrowed_str(text),
            Header::List(count) => self.read_container(count, |items| visitor.visit_seq(items)),
            Header::Map(count) => self.read_container(count, |items| visitor.visit_map(items)),
            Header::Bool(value) => visitor.visit_bool(value),
            Header::Null => visitor.visit_unit(),
            Header::Float(value) => visitor.visit_f64(value),
        }
    }

    /// Most tags are one byte.
    #[inline]
    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let [index @ 0..24, rest @ ..] = self.input else { return self.deserialize_any(visitor) };
        self.input = rest;
        visitor.visit_u64((*index).into())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.skip_byte_if(NULL) { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    /// A variant is its tag alone, a list of its tag and its values, or a map from its tag to its value.
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        let input = self.input;
        let (item_count, is_flat) = match self.read_header()? {
            Header::List(count) => (count, true),
            Header::Map(1) => (2, false),
            _ => {
                self.input = input;
                (1, true)
            }
        };
        self.read_container(item_count, |items| visitor.visit_enum(Variant { items, is_flat }))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf
        unit unit_struct seq tuple tuple_struct map struct ignored_any
    }
}

/// The remaining items of a list, or entries of a map.
struct Items<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    item_count: usize,
}

impl<'de> Items<'_, 'de> {
    /// Whether another item follows, which the caller then reads.
    #[inline]
    fn advance(&mut self) -> bool {
        match self.item_count {
            0 => return false,
            INDEFINITE_COUNT if self.decoder.skip_byte_if(BREAK) => self.item_count = 0,
            INDEFINITE_COUNT => return true,
            _ => {
                self.item_count -= 1;
                return true;
            }
        }
        false
    }

    fn expect_item(&mut self) -> Result<&mut Decoder<'de>> {
        match self.advance() {
            true => Ok(self.decoder),
            false => Err(DecodingError::custom("a variant lacks its tag or its value")),
        }
    }

    fn get_size_hint(&self) -> Option<usize> {
        (self.item_count != INDEFINITE_COUNT).then_some(self.item_count)
    }
}

impl<'de> SeqAccess<'de> for Items<'_, 'de> {
    type Error = DecodingError;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        if self.advance() { seed.deserialize(&mut *self.decoder).map(Some) } else { Ok(None) }
    }

    fn size_hint(&self) -> Option<usize> {
        self.get_size_hint()
    }
}

impl<'de> MapAccess<'de> for Items<'_, 'de> {
    type Error = DecodingError;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value> {
        seed.deserialize(&mut *self.decoder)
    }

    fn size_hint(&self) -> Option<usize> {
        self.get_size_hint()
    }
}

struct Variant<'b, 'a, 'de> {
    items: &'b mut Items<'a, 'de>,
    /// Whether the values of a tuple variant follow its tag, and are not a list of their own.
    is_flat: bool,
}

impl<'de> EnumAccess<'de> for Variant<'_, '_, 'de> {
    type Error = DecodingError;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self)> {
        Ok((seed.deserialize(self.items.expect_item()?)?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, '_, 'de> {
    type Error = DecodingError;

    fn unit_variant(self) -> Result<()> {
        self.items.next_element::<()>().map(drop)
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self.items.expect_item()?)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        match self.is_flat {
            true => visitor.visit_seq(self.items),
            false => self.items.expect_item()?.deserialize_any(visitor),
        }
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Result<V::Value> {
        self.items.expect_item()?.deserialize_any(visitor)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use bytes::Bytes;
    use proptest::{collection, prelude::*};
    use serde::{Deserialize, Serialize, Serializer, de::IgnoredAny};

    use crate::encoding::{decode_value, encode_value};

    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    enum Value {
        Unit,
        Empty(()),
        Scalars(u64, i64, bool, f64, f32),
        Optional(Option<u32>),
        Fields { text: String, bytes: Bytes },
        List(Vec<Value>),
        IndefiniteList(#[serde(serialize_with = "serialize_without_length")] Vec<Value>),
        Map(BTreeMap<u16, Value>),
    }

    fn serialize_without_length<S: Serializer>(values: &[Value], it: S) -> Result<S::Ok, S::Error> {
        it.collect_seq(values.iter().filter(|_| true))
    }

    fn generate_value() -> impl Strategy<Value = Value> {
        let scalars = (any::<(u64, i64, bool, f64, i8)>(), 0..64u32).prop_map(|(it, shift)| {
            Value::Scalars(it.0 >> shift, it.1 >> shift, it.2, it.3, f32::from(it.4) / 4.0)
        });
        let fields = any::<(String, Vec<u8>)>()
            .prop_map(|(text, bytes)| Value::Fields { text, bytes: bytes.into() });
        let optional = any::<Option<u32>>().prop_map(Value::Optional);
        let leaf =
            prop_oneof![Just(Value::Unit), Just(Value::Empty(())), scalars, fields, optional];
        leaf.prop_recursive(3, 60, 30, |value| {
            prop_oneof![
                collection::vec(value.clone(), 0..30).prop_map(Value::List),
                collection::vec(value.clone(), 0..3).prop_map(Value::IndefiniteList),
                collection::btree_map(any::<u16>(), value, 0..3).prop_map(Value::Map),
            ]
        })
    }

    proptest! {
        #[test]
        fn value_is_decoded_with_indexes_or_names_and_only_whole(value in generate_value()) {
            for bytes in [encode_value(&value).unwrap(), serde_cbor_2::to_vec(&value).unwrap()] {
                prop_assert_eq!(&decode_value::<Value>(&bytes).unwrap(), &value);
                prop_assert!(decode_value::<IgnoredAny>(&bytes).is_ok());
                prop_assert!(decode_value::<Value>(&bytes[..bytes.len() - 1]).is_err());
                prop_assert!(decode_value::<Value>(&[&bytes[..], &[0]].concat()).is_err());
            }
        }

        #[test]
        fn damaged_value_is_refused_or_read_as_the_library_reads_it(
            value in generate_value(),
            index in any::<prop::sample::Index>(),
            byte: u8,
        ) {
            let mut bytes = encode_value(&value).unwrap();
            *index.get_mut(&mut bytes) = byte;
            if let Ok(value) = decode_value::<Value>(&bytes) {
                let expected_value: Value = serde_cbor_2::from_slice(&bytes).unwrap();
                // A NaN differs from itself.
                prop_assert_eq!(format!("{value:?}"), format!("{expected_value:?}"));
            }
        }
    }

    #[test]
    fn deep_nesting_and_false_lengths_are_refused() {
        assert!(decode_value::<IgnoredAny>(&[[0x81; 100].as_slice(), &[0]].concat()).is_ok());
        assert!(decode_value::<IgnoredAny>(&vec![0x81; 1_000_000]).is_err());
        for first_byte in [0x5b, 0x7b, 0x9b, 0xbb] {
            let bytes = [[first_byte].as_slice(), &[0xff; 9]].concat();
            assert!(decode_value::<IgnoredAny>(&bytes).is_err());
        }
    }
}
