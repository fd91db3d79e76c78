# Log lines went into the restart marker

- **Found by** trying bugs that other projects have reported.
- **Symptom.** A node that was started with standard error closed wrote its log into its restart marker.
- **Cause.** The marker was the first file opened, and got descriptor 2.
- **Fix.** The program first opens `/dev/null`, read-only, on each closed standard descriptor.
- **Test.** `test_command_line.py`: `test_closed_standard_streams_are_not_reused_for_files`.
- **Cost.** None known.
