# Two fuzzers did not check the memory that a server holds

**Found by.** A review of the tests against docs/testing.md.

**Symptom.** `http_server` and `websocket_stream` would have passed a server that buffers a stream without limit.

**Cause.** Only the targets of the HTTP parser measured memory, and no input reaches the fuzzer's limit of 300 MB.

**Fix.** Both targets send each input once more, and compare the allocated memory with a bound after each write. New seeds repeat
a request, a trailer, a message and a fragment over hundreds of reads.

**Failed attempt.** As a target's first run, the check failed on a correct server, probably on a library's first allocations.

**Test.** Two planted bugs passed the earlier assertions and failed this one on the seeds: no limit on a trailer, and a message
limit that ignores earlier fragments. The unchanged servers passed 27,337 and 21,766 inputs.

**Cost.** One more simulated connection per input.
