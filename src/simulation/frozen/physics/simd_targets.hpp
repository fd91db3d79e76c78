#pragma once

// Include this before any Highway header. The kernels keep vectors in structs, which the sizeless
// SVE and RVV types forbid; SSSE3 lacks the signed widening multiplication.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)

#if defined(__wasm__) && !defined(HWY_COMPILE_ONLY_STATIC)
#define HWY_COMPILE_ONLY_STATIC
#endif
