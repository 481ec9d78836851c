# A command's results could cover a group twice, and its attestations give a wrong time

Both were found by a model that was reading the code. Neither was seen on real processes.

- **The sum.** A group that a command had only read could leave memory between two of its runs. The next run listed it again, so this replica summed its rows twice and would have been outvoted. A group now stays in memory while a hidden command has touched it, which changes no sum under any rules.
  The test is `a_group_that_a_command_has_read_stays_in_memory_and_so_is_listed_once`.
- **The time.** The attestations that go with verdicts gave every entry the time of its command's first. But a run's author is a witness to the time, so a command can set it back between two runs. After a loss, a returning timeout would have lasted from the wrong time. Each entry now has its own.
  The test is `each_entry_of_a_command_is_attested_with_its_own_time`.
