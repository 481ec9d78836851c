# Open: a revoked device's feed gets one last frame of later entries

- **Found by** a model checking its record of revocations under load.
- **How it showed.** A key was revoked in another group. Five seconds later a private group saved 20 posts together with the same revocation, and the device's feed got all 20 entries, though no text.
- **Cause,** by reading. `Follower::step` meets the exclusion before it asks whether the key is revoked, and `last_frame` sends everything up to an exclusion.
- **Not tried,** since it was found too late. A key that was revoked elsewhere should get no last frame. One that is revoked in this very group needs that frame to see why its feed ends.
- **Test.** The story of the same name.
