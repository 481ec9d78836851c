//! SVG: its own elements and attributes, without its metadata, comments and editors' additions.

use quick_xml::events::{BytesStart, Event};
use quick_xml::name::QName;
use quick_xml::{Reader, Writer};

/// Whether a text's first element is `svg`.
pub(super) fn is_drawing(text: &str) -> bool {
    let mut reader = Reader::from_str(text);
    loop {
        match reader.read_event() {
            Ok(Event::Start(root)) => return root.local_name().as_ref() == "svg",
            Ok(Event::Text(text)) if !text.trim_ascii().is_empty() => return false,
            Ok(Event::Empty(_) | Event::Eof) | Err(_) => return false,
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
            Ok(Event::Start(_)) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}

/// One with a file inside it is refused, unless that is a font.
pub(super) fn clean(bytes: &[u8]) -> Option<Vec<u8>> {
    let (mut reader, mut writer) = (Reader::from_reader(bytes), Writer::new(Vec::new()));
    let (mut depth, mut has_ended) = (0, false);
    // A drawing may give its own elements a prefix.
    let mut own = None;
    while !has_ended {
        let event = reader.read_event().ok()?;
        let mut is_drawn = |name: QName| {
            let prefix = name.prefix().map(|it| it.as_ref().to_owned());
            let is_own = *own.get_or_insert_with(|| prefix.clone()) == prefix || prefix.is_none();
            is_own && name.local_name().as_ref() != "metadata"
        };
        let event = match event {
            Event::Start(element) if is_drawn(element.name()) => {
                depth += 1;
                Event::Start(drawn(&element)?)
            }
            Event::Start(element) => {
                reader.read_to_end(element.name()).ok()?;
                continue;
            }
            Event::Empty(element) if is_drawn(element.name()) => Event::Empty(drawn(&element)?),
            Event::End(_) => {
                depth -= 1;
                has_ended = depth == 0;
                event
            }
            Event::Eof => return None,
            Event::Empty(_) | Event::Comment(_) | Event::PI(_) => continue,
            event => event,
        };
        writer.write_event(event).ok()?;
    }
    let clean = writer.into_inner();
    let lower = String::from_utf8_lossy(&clean).to_ascii_lowercase();
    let is_file = |after: &str| !after.starts_with([' ', '<']) && !after.starts_with("font/");
    (!lower.split("data:").skip(1).any(is_file)).then_some(clean)
}

/// An element without the attributes of other vocabularies.
fn drawn(element: &BytesStart) -> Option<BytesStart<'static>> {
    let mut text = element.name().as_ref().to_owned();
    for attribute in element.attributes().with_checks(false) {
        let attribute = attribute.ok()?;
        let (key, value) = (attribute.key, &*attribute.value);
        let prefix = key.prefix().map(|it| it.into_inner());
        if matches!(prefix, None | Some("xml" | "xmlns")) || key.as_ref().ends_with(":href") {
            let quote = if value.contains('"') { "'" } else { "\"" };
            text.extend([" ", key.as_ref(), "=", quote, value, quote]);
        }
    }
    Some(BytesStart::from_content(
        text,
        element.name().as_ref().len(),
    ))
}
