# A backup of accounts that were still catching up lacked texts, and said nothing

- **Found by** a model that restored 2,500 accounts, as a lead. 0.3.0 has it.
- **How it showed.** With 41 accounts: back up, post, lose and restore the accounts, back up at once, and restore that with the groups. 40 of 80 posts stayed blank. With no posts since the first backup, or a pause before the second, none did.
- **Cause.** Until a restored member has caught up, only the host's cache has their newer texts, and no backup of the host holds texts. The same goes for someone who has just come with their phrase.
- **Fix.** A backup first gives everyone on that list a try. The copy then counts those who are still on it, but for members who have moved away. If there are any, `hearth backup` keeps the file, fails, and does not count it in the metric.
- **Not chosen.** Refusing to write a file. One suspended group, or a host that is away, would then stop all backups of keys and queued edits.
- **Wrong guess.** That posts which are held back after a restore drop off the list of texts to offer. They do not.
- **Test.** `home_backups::a_backup_of_a_server_that_is_catching_up_has_the_posts_that_only_the_host_had_or_fails`.
- **Cost.** Such a backup takes as long as the catching up, which was 21 s for 1,001 accounts on a busy machine. After `restore --without-host`, each backup writes its file and fails until the host is heard.
- **Left.** If the host's disks are lost before the accounts have caught up, no copy of those texts exists.
