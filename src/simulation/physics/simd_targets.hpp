#pragma once

// Include this before any Highway header. The kernels keep vectors in structs, which the sizeless
// SVE and RVV types forbid; SSSE3 lacks the signed widening multiplication.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)

// See kLaneStride.
#define HWY_WANT_AVX3_DL
// This inline function depends on the set of targets, which the frozen engines have without
// AVX3_DL. At -O0 the linker would keep one of the two definitions.
#define GetIndex GetIndexWithAvx3Dl  // NOLINT(readability-identifier-naming)

#if defined(__wasm__) && !defined(HWY_COMPILE_ONLY_STATIC)
#define HWY_COMPILE_ONLY_STATIC
#endif
