# A post from a fast clock stayed below the newest one, with its replaced text

- **Found by** a model testing the clients (`fast-clock-post-lingers`).
- **How it showed.** In its author's own web app, a post that had left the window was drawn at the end as just saved, in its first version, for as long as that device's clock had been ahead.
- **Cause.** A saved edit lingers for 5 s after the time in its id, and any time in the future passed that test.
- **Fix.** The time must be within 5 s of now, either way.
- **Test.** `clocks::a_post_from_a_fast_clock_does_not_linger_below_the_newest`.
- **Cost.** None. Such a post can still be drawn there for the 10 s in which the true time passes its own.
