# An SVG that embedded no image was refused

- **Found by:** a model testing everyday use.
- **How it showed:** A drawing with the label "data:bytes", or with a font under WOFF's older media type, was refused as a file that may hold a position.
- **Cause:** The cleaner searched the whole text for `data:`. That also missed an image whose address was written with an escape.
- **Fix:** It looks where a browser reads an address: in links, in animations and in the tokens of CSS, after their escapes. A font is known by its media type or its first bytes.
- **Tests:** `what_is_drawn_stays_though_it_speaks_of_data` and `an_image_is_refused_however_its_address_is_written`.
- **Cost:** None.
