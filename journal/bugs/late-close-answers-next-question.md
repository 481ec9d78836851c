# The closing of one question answered the next

- **Found by:** CI.
- **How it showed:** `browser::typing` failed by chance. Escape, Cancel and Escape again left a question with no words and no Discard button. A loop of that story on a crowded machine failed 3 times in 37.
- **Cause:** Chromium sends a dialog's `close` event with the next frame. A question that was asked before then took that event for its own answer, and its texts were cleared. Likewise the late event of a page's dialog called off the next dialog that the member had asked for.
- **Fix:** Questions and codes take turns, and each keeps its turn until its own `close` event. A page's dialog is closed by the press or the `cancel` event, and the late event is ignored. The loop then passed 71 times in 71.
- **Test:** `web/tests/typing.test.js`, the two stories that act "in the frame that ends the last one".
