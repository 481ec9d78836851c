//! Any `serde` value as DAG-CBOR, written in place.
//!
//! A map's keys must come in order. To sort them, `serde_ipld_dagcbor` gives each field a buffer of its
//! own, at every level. This writes the fields as they come, and then moves those that are out of
//! order. It makes the same bytes, and leaves the rare kinds of number to that library.

use std::ops::Range;

use cid::serde::CID_SERDE_PRIVATE_IDENTIFIER as LINK_NAME;
use serde::ser::{self, Error as _, Serialize};
use smallvec::SmallVec;

use super::{ARRAY, BYTES, MAP, NULL, TEXT, Writer};

type Error = serde::de::value::Error;
type Done = Result<(), Error>;

/// Appends the encoding of `value` to `out`.
pub(crate) fn write_value<T: Serialize>(out: &mut Vec<u8>, value: &T) -> Done {
    value.serialize(&mut Encoder {
        out,
        moved: Vec::new(),
        is_link: false,
    })
}

struct Encoder<'a> {
    out: &'a mut Vec<u8>,
    /// Holds a map's fields while they are put in order.
    moved: Vec<u8>,
    /// Whether the next bytes are a CID.
    is_link: bool,
}

/// An array that is being written.
struct Array<'e, 'a> {
    encoder: &'e mut Encoder<'a>,
    /// Where its head belongs, if its length was not known at the start.
    headless: Option<usize>,
    length: usize,
}

/// A map that is being written.
struct Map<'e, 'a> {
    encoder: &'e mut Encoder<'a>,
    /// Where its head belongs, if its length was not known at the start.
    headless: Option<usize>,
    /// Where each key and its value are.
    fields: SmallVec<[Range<usize>; 8]>,
}

impl<'a> Encoder<'a> {
    #[inline]
    fn writer(&mut self) -> Writer<'_> {
        Writer(self.out)
    }

    /// Writes the head of an array or a map, or says where it belongs.
    #[inline]
    fn begin(&mut self, major: u8, length: Option<usize>) -> Option<usize> {
        let Some(length) = length else {
            return Some(self.out.len());
        };
        self.writer().head(major, length as u64);
        None
    }

    fn insert_head(&mut self, at: usize, major: u8, length: usize) {
        let end = self.out.len();
        self.writer().head(major, length as u64);
        let head_bytes = self.out.len() - end;
        self.out[at..].rotate_right(head_bytes);
    }

    #[inline]
    fn array(&mut self, length: Option<usize>) -> Array<'_, 'a> {
        Array {
            headless: self.begin(ARRAY, length),
            length: 0,
            encoder: self,
        }
    }

    #[inline]
    fn map(&mut self, length: Option<usize>) -> Map<'_, 'a> {
        Map {
            headless: self.begin(MAP, length),
            fields: SmallVec::new(),
            encoder: self,
        }
    }

    /// Begins the map of one field that holds a variant's value.
    #[inline]
    fn variant(&mut self, name: &str) -> &mut Self {
        self.writer().head(MAP, 1).text(name);
        self
    }

    /// Puts fields that lie back to back in the order of their bytes, which is that of their keys.
    fn sort(&mut self, fields: &mut [Range<usize>]) {
        let Some(mut at) = fields.first().map(|it| it.start) else {
            return;
        };
        let out = &mut self.out[..];
        // The first byte is the key's length, and mostly decides.
        fields.sort_unstable_by_key(|it| (out[it.start], &out[it.clone()]));
        let mut rest = &*fields;
        while let [first, later @ ..] = rest
            && first.start == at
        {
            (at, rest) = (first.end, later);
        }
        let base = at;
        self.moved.clear();
        self.moved.extend_from_slice(&out[base..]);
        for field in rest {
            let bytes = &self.moved[field.start - base..field.end - base];
            out[at..at + bytes.len()].copy_from_slice(bytes);
            at += bytes.len();
        }
    }
}

macro_rules! unsigned {
    ($($method:ident($kind:ty)),*) => {$(
        #[inline]
        fn $method(self, value: $kind) -> Done {
            self.writer().number(value);
            Ok(())
        }
    )*};
}

macro_rules! by_the_library {
    ($($method:ident($kind:ty)),*) => {$(
        fn $method(self, value: $kind) -> Done {
            serde_ipld_dagcbor::to_writer(&mut *self.out, &value).map_err(Error::custom)
        }
    )*};
}

impl<'e, 'a> ser::Serializer for &'e mut Encoder<'a> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Array<'e, 'a>;
    type SerializeTuple = Array<'e, 'a>;
    type SerializeTupleStruct = Array<'e, 'a>;
    type SerializeTupleVariant = Array<'e, 'a>;
    type SerializeMap = Map<'e, 'a>;
    type SerializeStruct = Map<'e, 'a>;
    type SerializeStructVariant = Map<'e, 'a>;

    unsigned! { serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64) }
    by_the_library! { serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64) }
    by_the_library! { serialize_i128(i128), serialize_u128(u128), serialize_char(char) }
    by_the_library! { serialize_f32(f32), serialize_f64(f64) }

    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline]
    fn serialize_bool(self, value: bool) -> Done {
        self.writer().flag(value);
        Ok(())
    }

    #[inline]
    fn serialize_str(self, text: &str) -> Done {
        self.writer().text(text);
        Ok(())
    }

    #[inline]
    fn serialize_bytes(self, bytes: &[u8]) -> Done {
        let length = bytes.len() as u64;
        match std::mem::take(&mut self.is_link) {
            // Tag 42, and a zero before the CID.
            true => (self.writer().raw(b"\xd8\x2a").head(BYTES, length + 1)).raw(&[0]),
            false => self.writer().head(BYTES, length),
        };
        self.out.extend_from_slice(bytes);
        Ok(())
    }

    #[inline]
    fn serialize_none(self) -> Done {
        self.serialize_unit()
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        value.serialize(self)
    }

    #[inline]
    fn serialize_unit(self) -> Done {
        self.out.push(NULL);
        Ok(())
    }

    fn serialize_unit_struct(self, _: &str) -> Done {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Done {
        self.serialize_str(variant)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &str, value: &T) -> Done {
        self.is_link = name == LINK_NAME;
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        _: u32,
        variant: &str,
        value: &T,
    ) -> Done {
        value.serialize(self.variant(variant))
    }

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Result<Array<'e, 'a>, Error> {
        Ok(self.array(length))
    }

    #[inline]
    fn serialize_tuple(self, length: usize) -> Result<Array<'e, 'a>, Error> {
        Ok(self.array(Some(length)))
    }

    #[inline]
    fn serialize_tuple_struct(self, _: &str, length: usize) -> Result<Array<'e, 'a>, Error> {
        Ok(self.array(Some(length)))
    }

    #[inline]
    fn serialize_tuple_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        length: usize,
    ) -> Result<Array<'e, 'a>, Error> {
        Ok(self.variant(variant).array(Some(length)))
    }

    /// A map's own word on its length is not taken.
    fn serialize_map(self, _: Option<usize>) -> Result<Map<'e, 'a>, Error> {
        Ok(self.map(None))
    }

    #[inline]
    fn serialize_struct(self, _: &str, length: usize) -> Result<Map<'e, 'a>, Error> {
        Ok(self.map(Some(length)))
    }

    #[inline]
    fn serialize_struct_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        length: usize,
    ) -> Result<Map<'e, 'a>, Error> {
        Ok(self.variant(variant).map(Some(length)))
    }
}

macro_rules! arrays {
    ($($kind:ident::$method:ident),*) => {$(
        impl ser::$kind for Array<'_, '_> {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
                self.length += 1;
                value.serialize(&mut *self.encoder)
            }

            #[inline]
            fn end(self) -> Done {
                if let Some(at) = self.headless {
                    self.encoder.insert_head(at, ARRAY, self.length);
                }
                Ok(())
            }
        }
    )*};
}

arrays! { SerializeSeq::serialize_element, SerializeTuple::serialize_element }
arrays! { SerializeTupleStruct::serialize_field, SerializeTupleVariant::serialize_field }

impl ser::SerializeMap for Map<'_, '_> {
    type Ok = ();
    type Error = Error;

    #[inline]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Done {
        let start = self.encoder.out.len();
        self.fields.push(start..start);
        key.serialize(&mut *self.encoder)?;
        match self.encoder.out.get(start) {
            Some(first) if first & 0xe0 == TEXT => Ok(()),
            _ => Err(Error::custom("a map's keys must be text")),
        }
    }

    #[inline]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        value.serialize(&mut *self.encoder)?;
        let field = self.fields.last_mut().expect("a key comes first");
        field.end = self.encoder.out.len();
        Ok(())
    }

    fn end(mut self) -> Done {
        self.encoder.sort(&mut self.fields);
        if let Some(at) = self.headless {
            self.encoder.insert_head(at, MAP, self.fields.len());
        }
        Ok(())
    }
}

macro_rules! structs {
    ($($kind:ident),*) => {$(
        impl ser::$kind for Map<'_, '_> {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn serialize_field<T: Serialize + ?Sized>(&mut self, key: &str, value: &T) -> Done {
                ser::SerializeMap::serialize_entry(self, key, value)
            }

            #[inline]
            fn end(self) -> Done {
                ser::SerializeMap::end(self)
            }
        }
    )*};
}

structs! { SerializeStruct, SerializeStructVariant }
