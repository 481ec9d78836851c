# A restore took a copy of the authority for the record of directives, and undid a purge

- **Found by** a model that followed the hosting page. 0.3.0 has it.
- **How it showed.** A post was purged after the nightly copies, and the machine was lost. The restore asked nothing, and the text was served again.
- **Cause.** An authority counted as a live record if it had the note of this backup, and the page copies it just after the backup. It also counted if it had any directive that the backup lacked, which a later copy has too.
- **Fix.** The note names the folder that it was written in, by inode and time of creation. A record counts only where that still fits. Otherwise the restore asks. The authority that a real restore writes gets such a note too, since the first fix made every second restore ask, which a kept story showed.
- **Test.** `hosting::page::a_copy_of_the_authority_or_of_the_users_record_is_no_record_of_later_purges`.
- **Cost.** A restore from copies, or of a backup that 0.3.0 took, needs `--without-orders` more often.
- **Left.** An image of a disk keeps inodes. A copy of the user's own record still counts if it has a directive that the backup lacks. Another user's directives are seen only through the authority.
