# A lost revocation was made again without end

**Found by** a model testing revocations after a restore.

**How it showed.** While a group stayed lost, a personal server signed a new revocation for it every two seconds.

**Cause.** `revocations_made` left out lost edits along with refused ones, so another was always owed.

**Fix.** A lost revocation counts as on its way, since it returns with its group. Revoking again reports it.

**Test.** `keys::revoking::a_lost_revocation_is_not_made_again`.
