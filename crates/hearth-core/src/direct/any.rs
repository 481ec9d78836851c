//! Any type's derived encoding, written in place.
//!
//! The library sorts a map's keys by giving each field a buffer of its own, which took a twentieth of a server's time.
//! Here the fields go straight into the output, and are moved only if they are out of order.

use std::fmt::Display;

use cid::serde::CID_SERDE_PRIVATE_IDENTIFIER;
use serde::Serialize;
use serde::ser::{self, Impossible};
use smallvec::SmallVec;

use super::{BYTES, MAP, NULL, TEXT, Writer};

const NEGATIVE: u8 = 0x20;
/// The most fields whose number fits in a map's first byte.
const MOST_FIELDS: usize = 23;

/// Appends `value` to `out`, and says whether it has. It leaves a rare shape, and every error, to the library.
pub(crate) fn write_any<T: Serialize>(out: &mut Vec<u8>, value: &T) -> bool {
    let start = out.len();
    let is_written = value.serialize(&mut Writer(out)).is_ok();
    if !is_written {
        out.truncate(start);
    }
    is_written
}

#[derive(Debug, thiserror::Error)]
#[error("a shape that is left to the library")]
pub(super) struct Rare;

impl ser::Error for Rare {
    fn custom<T: Display>(_: T) -> Self {
        Self
    }
}

type Written = Result<(), Rare>;

/// The bytes of a CID, for the library to write as a link.
struct Link<'a, T: ?Sized>(&'a T);

impl<T: Serialize + ?Sized> Serialize for Link<'_, T> {
    fn serialize<S: ser::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_newtype_struct(CID_SERDE_PRIVATE_IDENTIFIER, self.0)
    }
}

/// A map that is being written.
pub(super) struct Fields<'w, 'a> {
    writer: &'w mut Writer<'a>,
    /// Where its first byte is.
    head: usize,
    /// Where each key begins.
    starts: SmallVec<[usize; 12]>,
}

impl<'w, 'a> Fields<'w, 'a> {
    fn begin(writer: &'w mut Writer<'a>) -> Result<Self, Rare> {
        let (head, starts) = (writer.0.len(), SmallVec::new());
        writer.raw(&[MAP]);
        Ok(Self {
            writer,
            head,
            starts,
        })
    }

    fn key(&mut self, key: &str) {
        self.starts.push(self.writer.0.len());
        self.writer.text(key);
    }

    /// An encoded text begins with its length, so the order of the bytes is that which DAG-CBOR asks for.
    #[expect(clippy::indexing_slicing, reason = "the places are of the same bytes")]
    fn finish(self) -> Written {
        let (out, starts) = (&mut *self.writer.0, &self.starts);
        if starts.len() > MOST_FIELDS {
            return Err(Rare);
        }
        out[self.head] = MAP | starts.len() as u8;
        let end = out.len();
        let ends = starts.iter().skip(1).chain([&end]);
        let spans = starts.iter().zip(ends).map(|(&start, &end)| start..end);
        let mut spans = SmallVec::<[_; 12]>::from_iter(spans);
        if !spans.is_sorted_by_key(|it| &out[it.clone()]) {
            spans.sort_unstable_by_key(|it| &out[it.clone()]);
            spans.into_iter().for_each(|it| out.extend_from_within(it));
            out.copy_within(end.., self.head + 1);
            out.truncate(end);
        }
        Ok(())
    }
}

macro_rules! forward {
    ($($method:ident($kind:ty) => $to:ident,)*) => {$(
        fn $method(self, value: $kind) -> Written {
            self.$to(value.into())
        }
    )*};
}

impl<'w, 'a> ser::Serializer for &'w mut Writer<'a> {
    type Ok = ();
    type Error = Rare;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Impossible<(), Rare>;
    type SerializeMap = Fields<'w, 'a>;
    type SerializeStruct = Fields<'w, 'a>;
    type SerializeStructVariant = Fields<'w, 'a>;

    forward! {
        serialize_i8(i8) => serialize_i64,
        serialize_i16(i16) => serialize_i64,
        serialize_i32(i32) => serialize_i64,
        serialize_u8(u8) => serialize_u64,
        serialize_u16(u16) => serialize_u64,
        serialize_u32(u32) => serialize_u64,
        serialize_f32(f32) => serialize_f64,
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_bool(self, value: bool) -> Written {
        self.flag(value);
        Ok(())
    }

    fn serialize_u64(self, value: u64) -> Written {
        self.number(value);
        Ok(())
    }

    fn serialize_i64(self, value: i64) -> Written {
        match u64::try_from(value) {
            Ok(value) => self.number(value),
            Err(_) => self.head(NEGATIVE, (!value).cast_unsigned()),
        };
        Ok(())
    }

    fn serialize_f64(self, _: f64) -> Written {
        Err(Rare)
    }

    fn serialize_char(self, _: char) -> Written {
        Err(Rare)
    }

    fn serialize_str(self, value: &str) -> Written {
        self.text(value);
        Ok(())
    }

    fn serialize_bytes(self, value: &[u8]) -> Written {
        self.head(BYTES, value.len() as u64).raw(value);
        Ok(())
    }

    fn serialize_none(self) -> Written {
        self.raw(&[NULL]);
        Ok(())
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Written {
        value.serialize(self)
    }

    fn serialize_unit(self) -> Written {
        self.serialize_none()
    }

    fn serialize_unit_struct(self, _: &str) -> Written {
        self.serialize_none()
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Written {
        self.serialize_str(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &str, value: &T) -> Written {
        if name != CID_SERDE_PRIVATE_IDENTIFIER {
            return value.serialize(self);
        }
        serde_ipld_dagcbor::to_writer(&mut *self.0, &Link(value)).map_err(|_| Rare)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        _: u32,
        variant: &str,
        value: &T,
    ) -> Written {
        value.serialize(self.head(MAP, 1).text(variant))
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Self, Rare> {
        Ok(self.array(length.ok_or(Rare)?))
    }

    fn serialize_tuple(self, length: usize) -> Result<Self, Rare> {
        Ok(self.array(length))
    }

    fn serialize_tuple_struct(self, _: &str, length: usize) -> Result<Self, Rare> {
        Ok(self.array(length))
    }

    fn serialize_tuple_variant(
        self,
        _: &str,
        _: u32,
        _: &str,
        _: usize,
    ) -> Result<Impossible<(), Rare>, Rare> {
        Err(Rare)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Fields<'w, 'a>, Rare> {
        Fields::begin(self)
    }

    fn serialize_struct(self, _: &str, _: usize) -> Result<Fields<'w, 'a>, Rare> {
        Fields::begin(self)
    }

    fn serialize_struct_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        _: usize,
    ) -> Result<Fields<'w, 'a>, Rare> {
        Fields::begin(self.head(MAP, 1).text(variant))
    }
}

macro_rules! list {
    ($($kind:ident => $method:ident,)*) => {$(
        impl ser::$kind for &mut Writer<'_> {
            type Ok = ();
            type Error = Rare;

            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Written {
                value.serialize(&mut **self)
            }

            fn end(self) -> Written {
                Ok(())
            }
        }
    )*};
}
list! {
    SerializeSeq => serialize_element,
    SerializeTuple => serialize_element,
    SerializeTupleStruct => serialize_field,
}

macro_rules! record {
    ($($kind:ident),*) => {$(
        impl ser::$kind for Fields<'_, '_> {
            type Ok = ();
            type Error = Rare;

            fn serialize_field<T: Serialize + ?Sized>(&mut self, key: &str, value: &T) -> Written {
                self.key(key);
                value.serialize(&mut *self.writer)
            }

            fn end(self) -> Written {
                self.finish()
            }
        }
    )*};
}
record!(SerializeStruct, SerializeStructVariant);

impl ser::SerializeMap for Fields<'_, '_> {
    type Ok = ();
    type Error = Rare;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Written {
        let start = self.writer.0.len();
        self.starts.push(start);
        key.serialize(&mut *self.writer)?;
        let is_text = self.writer.0.get(start).is_some_and(|it| it & 0xe0 == TEXT);
        is_text.then_some(()).ok_or(Rare)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Written {
        value.serialize(&mut *self.writer)
    }

    fn end(self) -> Written {
        self.finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use ipld_core::ipld::Ipld;
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::Cid;

    /// Any value of the data model, but for floats.
    #[derive(Clone, Debug, Serialize)]
    enum Shape {
        Unit,
        Signed(i64),
        Unsigned(Option<u64>),
        Bytes(crate::Blob),
        Link(Cid),
        List(Vec<Self>),
        Map(BTreeMap<String, Self>),
        Record {
            zebra: Box<Self>,
            #[serde(skip_serializing_if = "Option::is_none")]
            b: Option<String>,
            ant: (bool, u8),
        },
    }

    fn shape() -> impl Strategy<Value = Shape> {
        let bytes = || vec(any::<u8>(), 0..300);
        let leaf = prop_oneof![
            Just(Shape::Unit),
            (any::<i64>(), 0..64).prop_map(|(it, by)| Shape::Signed(it >> by)),
            (any::<Option<u64>>(), 0..64)
                .prop_map(|(it, by)| Shape::Unsigned(it.map(|it| it >> by))),
            bytes().prop_map(|it| Shape::Bytes(it.into())),
            bytes().prop_map(|it| Shape::Link(Cid::of(&it))),
        ];
        leaf.prop_recursive(4, 200, 20, |inner| {
            prop_oneof![
                vec(inner.clone(), 0..30).prop_map(Shape::List),
                btree_map(".{0,30}", inner.clone(), 0..=MOST_FIELDS).prop_map(Shape::Map),
                (inner, any::<(Option<String>, (bool, u8))>()).prop_map(|(zebra, (b, ant))| {
                    let zebra = zebra.into();
                    Shape::Record { zebra, b, ant }
                }),
            ]
        })
    }

    proptest! {
        #[test]
        fn any_shape_has_the_librarys_bytes(shape in shape()) {
            let mut out = vec![7];
            prop_assert!(write_any(&mut out, &shape));
            prop_assert_eq!(&out[1..], serde_ipld_dagcbor::to_vec(&shape).unwrap());
        }
    }

    #[test]
    fn a_rare_shape_leaves_nothing_behind() {
        let wide = BTreeMap::from_iter((0..=MOST_FIELDS).map(|it| (it.to_string(), it)));
        let mut out = vec![7];
        assert!(!write_any(&mut out, &(1, wide)));
        assert!(!write_any(&mut out, &BTreeMap::from([(1, 1)])));
        assert!(!write_any(&mut out, &(1, Ipld::Float(0.5))));
        assert_eq!(out, [7]);
    }
}
