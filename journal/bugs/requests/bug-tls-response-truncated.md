# A TLS response lost its end for a slow reader

- **Found by** an independent test of the clients.
- **Symptom.** With `Connection: close`, a client that paused for 8 s missed the last 12 to 29 KB.
- **Cause.** A closed stream was released after 5 s, with the ciphertext that the kernel had not taken yet.
- **Fix.** That timeout repeats, for a minute at most, while such output remains.
- **Test.** `StreamTest.CloseDeliversAcceptedBytesToAPeerThatPauses`.
- **Cost.** A blocked TLS stream holds one of the 256 places for closing streams for up to a minute.
