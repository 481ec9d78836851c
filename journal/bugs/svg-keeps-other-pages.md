# An SVG kept its editor's other pages

- **Found by:** a model testing retraction and privacy.
- **How it showed:** draw.io puts its whole file in the attribute `content`. Other members got that, with the pages that were not drawn.
- **Cause:** The cleaner dropped what it knew to be foreign, and took every name without a prefix for SVG's own. It also kept scripts, stray text, comments in styles and the document type, and did not touch a drawing with no children.
- **Fix:** It keeps a list of the elements and attributes that draw, with the HTML of labels and any attribute that a style reads. Entities are written out. HTML that it does not know is refused, since a browser might show it.
- **Test:** `what_is_not_known_to_draw_is_dropped`.
- **What was guessed wrong:** That dropping what is not drawn changes nothing. A model testing the fix found a chart whose colours went by `:nth-child`. An empty element now keeps the place in such a drawing.
- **Cost:** An interactive drawing loses its scripts.
- **Left:** Shapes and labels that are hidden, covered or off the page stay. Only a renderer could tell that no style or animation ever shows them.
