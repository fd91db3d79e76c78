# `TICKARENA_URL` overrode an explicit cluster

- **Found by** an independent test of the operator's tools.
- **Symptom.** With the variable exported, `arena delete ID --data-directory trial` deleted that id in the other cluster.
- **Cause.** The parser filled `--url` from the environment, and a URL goes before the other options.
- **Fix.** The URL and its token are taken from the environment only without `--data-directory` and `--config`. Those two
  exclude each other. An empty value, as from an unset shell variable, is refused instead of selecting the default cluster.
- **Tests.** `test_command_line.py`: `test_explicit_cluster_overrides_the_environment`,
  `test_conflicting_or_empty_cluster_options_are_refused`.
- **Cost.** None known.
