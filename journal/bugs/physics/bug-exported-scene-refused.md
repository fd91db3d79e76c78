# "Save this state as a scene" returned documents that create no arena

**Found by.** An independent test of the world, and an independent browser test.

**How it showed.** An open door exceeded the range of limits, a rule named the tag of a removed body, and a start lay under a teacher's wall.
A rectangular zone came back as vertices, the spawn lock was lost, and a football restarted from where it had been saved.

**Cause.** The export wrote the state as it was, and never called the compiler.

**Fix.** It builds a scene, offers each body and joint to an engine, and omits the starts and rules that the compiler's own checks refuse. It then compiles its document.

**Test.** `SceneExport.*`.

**Cost.** An export takes one compilation more. A hinge's limit that is over 3 rad from its present angle is cut to 3 rad.
