# Compiling each library as one unit

Written from commits aebd5c0, 2884989 and b9f44fb, which hold no timed runs.

## Problem

A clean build had outgrown ten minutes on two cores. The libraries that instantiate large templates
and are on no hot path were already compiled at `-O1`.

## Decision

CMake's unity build compiles all sources of a library together. The description of the option
`TICKARENA_UNITY_BUILD` puts the gain at half of the build time. `base` and `physics` are left out,
because their sources select an instruction set and must not share a compilation.

## Cost

- A name in an unnamed namespace must be unique in its library. The change renamed several, and one
  more clash needed the next commit.
- clang-tidy needs one entry per source in the compilation database, so it has its own preset, `lint`.
- GCC's `-Wsubobject-linkage` takes an included source for a header, and is off for these libraries.
- `libtickarena_python.so` compiles one source of each binding library again, so it no longer linked.
  Commit b9f44fb leaves those libraries out too.
