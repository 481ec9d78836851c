fn clean(text: &str) -> Option<String> {
    let clean = crate::cleaner(text.as_bytes(), "image/svg+xml").expect("it is a drawing");
    clean(text.as_bytes()).map(|it| String::from_utf8(it).unwrap())
}

fn drawing(inside: &str) -> String {
    format!(r#"<svg xmlns="http://www.w3.org/2000/svg" width="9">{inside}</svg>"#)
}

#[test]
fn what_is_not_known_to_draw_is_dropped() {
    for (noted, drawn) in [
        (
            r#"<g content="Tidewell" fill="red"/>"#,
            r#"<g fill="red"/>"#,
        ),
        (
            r#"<g data-page="Tidewell" xmlns:a="Tidewell" a:href="Tidewell"/>"#,
            "<g/>",
        ),
        (
            "<mxfile><text>Tidewell</text></mxfile><desc>Tidewell</desc>",
            "",
        ),
        (r#"<text xmlns="urn:editor">Tidewell</text><g/>"#, "<g/>"),
        (
            r#"<script>Tidewell</script><g onload="Tidewell">Tidewell</g>"#,
            "<g></g>",
        ),
        ("<style>/* Tidewell */a{}</style>", "<style>/**/a{}</style>"),
        (
            r#"<g style="/* Tidewell */fill:red"/>"#,
            r#"<g style="/**/fill:red"/>"#,
        ),
    ] {
        assert_eq!(clean(&drawing(noted)), Some(drawing(drawn)));
    }
    assert_eq!(clean(r#"<svg content="Tidewell"/>"#).unwrap(), "<svg/>");
    let declared = r#"<!DOCTYPE svg [<!-- Tidewell --><!ENTITY a "Tidewell"><!ENTITY b 'red'>]>"#;
    let abbreviated = format!("{declared}{}", drawing(r#"<g fill="&b;"/>"#));
    assert_eq!(clean(&abbreviated), Some(drawing(r#"<g fill="red"/>"#)));
}

#[test]
fn what_is_drawn_stays_though_it_speaks_of_data() {
    for inside in [
        r#"<text id="data:bytes" y="20">data:image/png;base64, &amp; <![CDATA[a<b]]></text>"#,
        "<style>@font-face{src:url(data:application/font-woff;base64,/*==)}</style>",
        "<style>@font-face{src:url('data:application/octet-stream;base64,d09GRg')}</style>",
        r#"<g data-look="neo"/><style>[ data-look=neo]{content:"/* data: */"}</style>"#,
        r#"<foreignObject><p xmlns="http://www.w3.org/1999/xhtml">a<br/><font size="2">b</font></p></foreignObject>"#,
    ] {
        assert_eq!(clean(&drawing(inside)), Some(drawing(inside)));
    }
    let prefixed = r#"<s:svg xmlns:s="http://www.w3.org/2000/svg"><s:rect x="1"/></s:svg>"#;
    assert_eq!(clean(prefixed).unwrap(), prefixed);
}

#[test]
fn an_image_is_refused_however_its_address_is_written() {
    for inside in [
        r#"<image href=" D&#97;&#10;ta: image/png;base64,AA"/>"#,
        r#"<g fill="url( data:image/png,AA)"/>"#,
        r#"<image><set attributeName="href" to="data:image/png;base64,AA"/></image>"#,
        r"<style>a{background:U\72 l(d\61ta:image/png,AA)}</style>",
        "<style>a{background:image-set('da<![CDATA[ta:image/png]]>,AA')}</style>",
        r#"<foreignObject><img xmlns="http://www.w3.org/1999/xhtml" src="data:,AA"/></foreignObject>"#,
    ] {
        assert_eq!(clean(&drawing(inside)), None, "{inside}");
    }
    let image = drawing(r#"<image href="&a;ta:image/png,AA"/>"#);
    assert_eq!(
        clean(&format!(r#"<!DOCTYPE svg [<!ENTITY a "da">]>{image}"#)),
        None
    );
}

#[test]
fn what_is_dropped_leaves_its_place_if_a_style_counts_places() {
    let chart = |first| drawing(&format!("{first}<g/><style>g:nth-child(2){{}}</style>"));
    assert_eq!(
        clean(&chart("<desc>Tidewell</desc>")),
        Some(chart("<metadata/>"))
    );
}
