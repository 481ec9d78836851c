# Seals that came back, or did not end

All but the first were found by a model testing the operator's tools. Each failed closed, and needed a waiver.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Seed 9139 of the random test: a seal waited for a banned moderator who was back. | They asked whether to report before their role and ban had returned, and had no view in which to see that change. | A member who knows that they are out reports unasked, and the rules take any known member's report. | `sealed::a_moderator_who_was_banned_reports_before_their_role_and_ban_are_back` |
| met-closing-reseals: a late member sealed the group again, for a ban that had been made again and lifted. | Only waived closings were remembered. | Met ones are too. A recall that finds one met is saved, so that an audit remembers the same. | `a_missing_closing_is_met_by_itself_or_by_a_new_edit_that_is_as_strict`, `a_closing_that_was_made_again_before_its_recall_seals_nothing_once_that_is_lifted` |
| revoked-device-prolongs-seal: the seal waited for a stranger whom a revoked phone had named. | The host looked at the run's author, and not its key. | A key that is known to be revoked adds nobody. | `a_revoked_device_adds_nobody_to_a_seal` |
| upgraded-moderator-never-reports: an owner upgraded after the loss, and the seal still waited. Her view showed none. | The earlier release had finished its return, and had saved its view without the seal. | The upgrade lists every group as unreported. Such a view is shown offline, and loaded anew once online. | `a_server_that_heard_of_a_loss_before_its_upgrade_has_yet_to_report_to_each_group`, `a_view_that_an_earlier_release_kept_reads_offline_and_is_loaded_anew` |
| unseal-all-gives-up: after an interrupted `unseal --all`, each further one failed. | It asked again for ended seals, until the shard had no room for the rejections, and stopped there. | It skips those, and goes on past a failure. | `ending_all_seals_skips_those_that_have_ended_and_goes_on_past_a_failure` |

**Cost.** In a new epoch, each former member whose server is connected sends one report.
