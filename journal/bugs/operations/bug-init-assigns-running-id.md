# `init --add` assigned the id of a running node

- **Found by** an independent test of the operator's tools.
- **Symptom.** Two sequencers with one id replaced each other's links, and `wait` timed out.
- **Cause.** Ids came only from the output directory, which lacks nodes that were added with `certificate` or from another copy
  of it.
- **Fix.** Gateways and routers also return the ids in their cluster map, and the command skips those. It cannot know them if
  none answers.
- **Test.** `test_id_of_a_node_that_the_output_directory_lacks_is_skipped`.
- **Cost.** None known.
