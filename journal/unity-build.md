# Compiling each library as one unit

## Problem

A clean build took 504 s on two idle cores at commit 3e8c40c, and the sources grew by over a quarter
after that. I expected it to pass ten minutes, but did not time it. The libraries that instantiate large templates
and are on no hot path were already compiled at `-O1`.

## Decision

CMake's unity build compiles all sources of a library together. With it, `scripts/build` in a fresh
clone took 545 s on two cores, without a compiler cache, while CI kept the other 30 busy. Batches of 12
sources came first; their boundaries moved with each new file, so name clashes appeared at random.
`base` and `physics` are left out,
because their sources select an instruction set and must not share a compilation.

## Cost

- A name in an unnamed namespace must be unique in its library. The change renamed several, and one
  more clash needed the next commit.
- clang-tidy needs one entry per source in the compilation database, so it has its own preset, `lint`.
- GCC's `-Wsubobject-linkage` takes an included source for a header, and is off for these libraries.
- `libtickarena_python.so` compiles one source of each binding library again, so it no longer linked.
  Commit b9f44fb leaves those libraries out too.
