# Voters kept or sent data without a bound

Found by a model testing the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Refused names of 32 MiB filled every voter (`long_name_fills_voters`) | The command was logged, and the error that quoted it was kept | A cache node refuses a command of over 128 KiB |
| Each overwrite left its keys in memory for the retention (`dropped_table_keeps_deltas`) | Ticks truncated only the histories of live tables | They visit dropped tables too |
| By reading: a feed batch could exceed the size of a message (`batch_ends_after_its_target_size`) | Only its events were counted | It ends after 16 MiB |

**Cost.** A cursor in catalog format 4.
