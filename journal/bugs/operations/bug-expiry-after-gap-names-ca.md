# An expiry after a CA's gap named the wrong file

- **Found by** an independent review of the fix in bug-renewal-after-gap-reported-expired.md. It is older than that fix.
- **Symptom.** A CA's late renewal became valid, and the node's own certificate then expired without a reload in between. `status`
  named `cluster.ca_file`.
- **Cause.** When the chain no longer verifies, the node reported the first expiry that it had computed at the load.
- **Fix.** An expired certificate of the node itself is reported first.
- **Test.** `test_expiry_of_the_node_certificate_after_a_gap_names_its_file`, which failed before.
- **Cost.** If the CA and the node's certificate have both expired, the message names the latter, not the earlier one.
