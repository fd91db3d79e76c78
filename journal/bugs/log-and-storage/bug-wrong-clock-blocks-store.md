# A sequencer with a wrong clock could not use the object store

**Found by** an independent fault test: with one clock 20 minutes ahead, 8 of 24 evicted arenas stayed unavailable.

**Cause.** S3 refuses a signature whose time is 15 minutes off, and libcurl 7.88 signs only with the local time.

**Fix.** The client signs requests itself. After `RequestTimeTooSkewed`, it takes its offset from the reply's `Date` and repeats the request once.

**Cost.** A signer of 60 lines, which was tested against MinIO only, and libcurl 7.84 or later.

**Test.** `test_sequencers_with_wrong_clocks_read_evicted_arenas`, which was an expected failure.
