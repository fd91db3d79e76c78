# Six oversized scenes aborted a gateway with 512 MiB

**Found.** By an independent fault test. Each body had 4 MB of small nested objects, and the gateway took 750 MiB before it refused them.

**Cause.** It built a JSON tree of each whole body, on all background threads at once, before it checked the scene's size.

**Fix.** The scan that bounds the nesting also counts the values, up to the scene parser's own limit. Bodies over 64 KiB are parsed one at a time, smallest first, and
the request's tree is freed before the scene's is built.

**Failed attempt.** With only those changes, eleven bodies just below the limit still aborted it, and 17 took 1,350 MiB: each parse took 80 MiB of new memory. I blamed the
heap's four arenas, wrongly. jemalloc does not split a freed extent of over 64 times the size that it needs, and keeps it for a minute. With `lg_extent_max_active_fit`
raised, the 17 take 163 MiB.

**Cost.** A large scene waits for the large scenes of other requests. The heap setting applies to all roles; its effect on their speed was not measured.

**Test.** `UploadLimits.BodyWithTooManyValuesIsRefusedBeforeItIsParsed` and `UploadLimits.LargeScenesAreParsedOneAtATime`, and tests/regression/test_scene_memory.py.
