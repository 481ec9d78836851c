# The first connection after an upgrade drops posts that could be read offline

- **Found by:** a model testing recent fixes. That of [upgraded-view-stays-wrong](upgraded-view-stays-wrong.md) brought it.
- **How it showed:** A server of 56c5a26 held 700 posts with their texts. It was upgraded, was online for 15 s, and went offline. It then had 50 texts.
- **Cause:** A view that an earlier release saved is loaded anew. That drops all its pages and bodies, and only the newest are fetched again unasked. The host still has the rest, and gives them to a read.
- **Not fixed.** No code was tried. To keep the bodies, the reload would have to fetch every page that was held and check each body against it, since a post may have been retracted or hidden meanwhile.
- **Not chosen:** To undo that fix, which would give wrong answers as fresh. To trust views of 56c5a26, which may have saved again what 0.1.0 got wrong.
- **Test:** the story `upgrade-empties-offline-view`, which is expected to fail. It marks a view as an earlier release's, so that it need not build one.
