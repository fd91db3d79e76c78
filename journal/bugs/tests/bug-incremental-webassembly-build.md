# An incremental WebAssembly build encoded wrong command types

**Found by** one build of 0.4.0, and never reproduced.

**Cause.** Unknown. No missing dependency was found; a header may have changed during the compilation, which leaves a wrong object with a newer time.

**Fix.** `scripts/package` and `npm pack` delete `build/wasm` first (80f0701c).

**Cost.** One compilation of the module per package.

**Test.** None shows the fault. `tests/sdk_install/run` drives a rover with the packed module.
