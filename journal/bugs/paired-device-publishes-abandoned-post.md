# A paired device published an abandoned post, and an import a thief's

- **Found by:** a model testing the clients and connectors. The carrier and the import were found by reading.
- **How it showed:** A post and its abandonment were queued offline in a new group. The paired device delivered them,
  and the post was saved. An import got a stolen device's post saved, though a later part of the same file revoked that
  device.
- **Cause:** [The first fix](new-group-publishes-abandoned-post.md) held an edit only if it was there before its
  abandonment, and a sync hands over withdrawals first. Carriers held nothing, and nothing was held for a revocation:
  both were only sent first. An export listed revocations in their place.
- **Fix:** The order remembers each pending abandonment and revocation, and holds whatever they take back, whenever that
  comes. A carrier does the same, and takes such a parcel out of its outbox. An export lists pending revocations first.
- **Test:** `nor_does_a_paired_device_publish_it` and `nor_one_whose_device_a_later_part_revokes`, which both failed
  before. Also `an_edit_waits_for_its_abandonment_or_its_keys_revocation_whichever_comes_first` and
  `a_parcel_is_not_sent_while_its_abandonment_has_no_verdict`.
- **Cost:** One round trip for such an edit, and up to two seconds at a carrier. A file that an earlier release wrote
  keeps its order.
