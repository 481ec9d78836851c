# Open: a member who recovers their account is not given a hidden post

- **Found by** the [test of pairs](../pairs.md), with seed 1.
- **How it showed:** a post was hidden when its owner lost their devices and recovered. The host was then restored, and the text was nowhere.
- **Cause:** the host gives a hidden text to nobody, not even its owner, and a backup holds no texts.
- **Fix:** none has been tried.
- **Test:** none that is expected to fail. The test of pairs excuses just this case.
