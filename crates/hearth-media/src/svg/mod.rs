//! SVG: the elements and attributes that are known to draw, with the HTML of their labels.

mod css;
mod entities;
#[cfg(test)]
mod tests;
mod vocabulary;

use std::collections::HashSet;

use quick_xml::escape::{partial_escape, unescape};
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::{NamespaceResolver, ResolveResult};
use quick_xml::{NsReader, Reader};

use self::vocabulary::{NAMESPACES, Role, XLINK};

/// Whether a text's first element is `svg`.
pub(super) fn is_drawing(text: &str) -> bool {
    let mut reader = Reader::from_str(text);
    loop {
        match reader.read_event() {
            Ok(Event::Start(root) | Event::Empty(root)) => {
                return root.local_name().as_ref() == "svg";
            }
            Ok(Event::Text(text)) if !text.trim_ascii().is_empty() => return false,
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}

/// Whether more of a document follows its first element, as in a page that begins with a logo.
pub(super) fn has_sequel(text: &str) -> bool {
    let (mut reader, mut has_ended) = (Reader::from_str(text), false);
    loop {
        match reader.read_event() {
            Ok(Event::Eof) => return false,
            Ok(Event::Comment(_) | Event::PI(_)) => {}
            Ok(Event::Text(text)) if text.trim_ascii().is_empty() => {}
            _ if has_ended => return true,
            Ok(Event::Start(root)) if reader.read_to_end(root.name()).is_ok() => has_ended = true,
            Ok(Event::Empty(_)) => has_ended = true,
            Ok(Event::Start(_)) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}

/// One with a file inside it is refused, unless that is a font.
pub(super) fn clean(bytes: &[u8]) -> Option<Vec<u8>> {
    let text = entities::expanded(str::from_utf8(bytes).ok()?)?;
    // A style sheet may come after the elements that it selects, so the first copy only finds those.
    let mut styled = HashSet::new();
    copy(&text, &mut styled)?;
    copy(&text, &mut styled).map(String::into_bytes)
}

/// Copies the drawing, with the `styled` attributes. It adds to those the ones that its styles read.
fn copy(text: &str, styled: &mut HashSet<String>) -> Option<String> {
    let (mut reader, mut clean) = (NsReader::from_str(text), String::new());
    let (mut open, mut sheet) = (Vec::new(), String::new());
    while clean.is_empty() || !open.is_empty() {
        let event = reader.read_event().ok()?;
        match (&event, open.last().copied()) {
            (Event::Start(element) | Event::Empty(element), _) => {
                let is_empty = matches!(event, Event::Empty(_));
                let (namespace, name) = reader.resolver().resolve_element(element.name());
                match Role::of(namespace, name.into_inner())? {
                    Role::Undrawn => {
                        if !open.is_empty() && styled.contains(css::POSITION) {
                            clean += "<metadata/>";
                        }
                        if !is_empty {
                            reader.read_to_end(element.name()).ok()?;
                        }
                    }
                    role => {
                        let tag = drawn(element, reader.resolver(), styled)?;
                        clean.extend(["<", &tag, if is_empty { "/>" } else { ">" }]);
                        open.extend((!is_empty).then_some(role));
                    }
                }
            }
            (Event::End(name), _) => {
                if open.pop()? == Role::Sheet {
                    clean += &partial_escape(css::clean(&std::mem::take(&mut sheet), styled)?);
                }
                clean.extend(["</", name, ">"]);
            }
            (Event::Text(_) | Event::CData(_), Some(Role::Sheet)) => sheet += &event,
            (Event::GeneralRef(name), Some(Role::Sheet)) => {
                sheet += &unescape(&["&", name, ";"].concat()).ok()?;
            }
            (Event::Text(text), Some(Role::Label)) => clean += text,
            (Event::CData(text), Some(Role::Label)) => clean.extend(["<![CDATA[", text, "]]>"]),
            (Event::GeneralRef(name), Some(Role::Label)) => clean.extend(["&", name, ";"]),
            (Event::Text(text), Some(_)) if text.trim_ascii().is_empty() => clean += text,
            (Event::Eof, _) => return None,
            _ => {}
        }
    }
    Some(clean)
}

/// An element's name, and those of its attributes that can change how it looks.
fn drawn(
    element: &BytesStart,
    namespaces: &NamespaceResolver,
    styled: &mut HashSet<String>,
) -> Option<String> {
    let mut tag = element.name().as_ref().to_owned();
    for attribute in element.attributes().with_checks(false) {
        let attribute = attribute.ok()?;
        let (key, mut value) = (attribute.key.into_inner(), attribute.value);
        let (namespace, name) = namespaces.resolve_attribute(attribute.key);
        let is_drawn = match (namespace, name.into_inner()) {
            _ if attribute.key.as_namespace_binding().is_some() => NAMESPACES.contains(&&*value),
            (ResolveResult::Unbound, name) => vocabulary::draws(name) || styled.contains(name),
            (ResolveResult::Bound(it), "href" | "title") => it.0 == XLINK,
            _ => matches!(key, "xlink:href" | "xml:space" | "xml:lang"),
        };
        if !is_drawn {
            continue;
        }
        let plain = unescape(&value).ok()?.into_owned();
        match name.into_inner() {
            "href" if css::is_other_file(&plain) => return None,
            // An animation can set an address.
            "from" | "to" | "by" | "values" if plain.split(';').any(css::is_data) => return None,
            "href" | "title" | "id" | "class" | "unicode" => {}
            "style" => {
                let clean = css::clean(&plain, styled)?;
                if clean != plain {
                    value = partial_escape(clean).replace('"', "&quot;").into();
                }
            }
            _ => _ = css::clean(&plain, styled)?,
        }
        let quote = if value.contains('"') { "'" } else { "\"" };
        tag.extend([" ", key, "=", quote, &value, quote]);
    }
    Some(tag)
}
