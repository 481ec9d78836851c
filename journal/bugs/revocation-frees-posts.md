# Revoking the device that queued a ban freed the posts behind it

- **Found by:** a model testing the fix of `rejected-ban-frees-posts`.
- **How it showed:** Offline, an owner banned someone on a laptop, posted on a phone, and revoked the laptop. The ban was rejected as `key_revoked`, and that member read the post.
- **Cause:** The order treated an edit whose key is being revoked like one that is abandoned. Nothing waited for it, so nothing rested on it.
- **Fix:** Texts wait for the verdict on a ban, removal or change to private unless it is abandoned itself. `key_revoked` then stops them like any other failure. The host gives that verdict before it looks at the chain, so a thief's edit cannot hold them for long.
- **Tests:** `failed_closings::a_post_is_not_sent_behind_a_ban_whose_device_is_revoked`, and the one after it.
- **Cost:** If a thief's ban has reached the owner's device as pending, the posts behind it must be sent again. They wait one more round trip, and no carrier is given them meanwhile.
- **Not chosen:** To refuse the posts at the revocation. The lost device may have got its ban saved.
