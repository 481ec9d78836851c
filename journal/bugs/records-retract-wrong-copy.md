# "My records" offered a Retract that left the live post

- **Found by** a model reading the web app's code, as a lead. It then repeated on real processes.
- **How it showed.** A post and its revision were rejected, and the post was sent again. The revision's row had a Retract button, which named the rejected post, and so would leave the one that was saved.
- **Cause.** The button was left out only on the row of the rejected post itself.
- **Fix.** It is left out on every version of a post that was sent again. Retracting the one that stands erases them all.
- **Test.** `the_web_app_offers_to_retract_only_the_sending_of_a_post_that_stands`.
- **Cost.** One more look-up for each listed edit that names a post other than itself.
