# A comment in the token key file was a signing key

- **Found by** an independent test of the operator's tools.
- **Symptom.** A comment of 32 bytes or more signed or verified tokens. Appending a key to the file of `up` invalidated every link.
- **Cause.** Every line was a key, and `up` wrote its key without a line end.
- **Fix.** Comments and a byte order mark are skipped. A line that could be either, such as a key behind `#`, is refused.
  `up` ends the file with a line end, also an existing one.
- **Failed attempt.** Skipping the mark invalidated the links that were signed with it, as an independent test of the fix
  showed. That form of the key now still verifies.
- **Tests.** `test_command_line.py`: the four tests of token keys.
- **Cost.** A key that looks like a comment must be replaced before the upgrade.

## The mark during a rotation

- **Found by** an independent test of the operator's tools.
- **Symptom.** Putting a new key in front of a marked file's key invalidated the old key's links.
- **Cause.** The mark was skipped only at the start of the file, and only the first key verified in its marked form.
- **Fix.** It is skipped at the start of any line, and every key verifies in both forms.
- **Test.** `Token.KeyWithAByteOrderMarkVerifiesOnAnyLine`.
- **Cost.** A second HMAC for each key that did not sign the token.
