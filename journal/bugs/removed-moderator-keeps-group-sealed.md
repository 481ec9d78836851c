# A dismissed moderator kept a group sealed for minutes

**Found by** a model testing the fix that has a seal doubt moderators.

**How it showed.** A moderator queued a ban, and was back before the owner who had removed him. With everyone online, the seal then waited for his report for up to ten minutes.

**Cause.** His server kept back its report until the doubted ban had a verdict. After his removal the ban only went on waiting for another reason, and nothing ended the server's rest.

**Fix.** Any answer that ends a doubt starts a round at once. A busy host ends none.

**Test.** `a_report_that_was_kept_back_is_due_once_the_seal_no_longer_doubts_the_edit`.

**Cost.** None.
