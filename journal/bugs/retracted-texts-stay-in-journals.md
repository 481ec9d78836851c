# Retracted texts stayed in the nodes' journals

- **Found by:** models testing the nodes, in three ways.
- **How it showed:** A post that waited for a seal was retracted, and its text stayed for 25 s. A revision of a retracted post stayed for as long as the seal, since its author kept sending it.
  And a replica whose log hung took 200,000 texts, and kept the retracted ones among them for up to a minute.
- **Cause:** A waiting text went only with its own edit's verdict. A replica that could not apply learned of verdicts only by asking about each text in turn, 4,096 a second.
- **Fix:** A text with no verdict goes once its owner has retracted its post, and the node remembers the last 8,192 such posts or more, so that it does not take the text again (`bodies/retracted.rs`).
  A replica takes no texts while it is being copied, or while it lags and has not been confirmed for 25 s. A lender may be sent the only copy, so it takes texts while fewer than 64 wait.
  A stalled replica already read what the others had withdrawn. It now asks about those posts' waiting texts first. So does one that is applying, once it has not been confirmed for 20 s.
- **A wrong guess:** To refuse texts as soon as a replica lags looked simpler. But a follower lags by a second in any storm, and each refused text must be handed over or mended later, so lateness would make work.
- **Tests:** `the_text_of_a_post_that_waits_goes_with_its_owners_retraction_and_nobody_elses`, `the_text_of_a_revision_that_waits_is_not_kept_once_its_post_is_retracted` and `a_node_whose_log_hangs_erases_the_texts_that_it_has_and_takes_no_more`.
  No test in CI has the 200,000 texts that show the order of asking, nor a replica that applies and is far behind.
- **Cost:** A replica that is far behind copies the texts of that time later, and has another read its missing entries once more. After a restart, a retracted post's text that is sent again is in the journal for about a second, once.
