# A sign-up that failed used up its invite

- **Found by:** a model testing servers that several members share.
- **How it showed:** After a full disk, the invite stayed spent until the server restarted.
- **Cause:** The place was taken before the keys were written, and only a start gave it back.
- **Fix:** A failure gives it back at once.
- **Test:** `joining.test.js`: "a sign-up that fails leaves its invite unused".
- **Cost:** None.
