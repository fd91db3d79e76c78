# The command line succeeded without writing its output

- **Found by** trying bugs that other projects have reported.
- **Symptom.** With standard output on a full disk, commands exited with 0, or aborted.
- **Cause.** Nothing checked the final flush, and nothing caught the exception of a failed `fmt::print`.
- **Fix.** Both now give exit code 1 and a message.
- **Test.** `test_command_line.py`: `test_unwritable_output_fails_the_command`.
- **Cost.** None known.
