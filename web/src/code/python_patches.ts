// Changes two constants of micropython.wasm, for which its build has no option. The package's version
// is pinned. See journal/beginners-api.md.

/** Each replacement has the length of its original. */
const PATCHES = [
  {
    // A new dictionary gets its flags from memory, where _ordering.py sets that of an OrderedDict.
    functionName: "mp_map_init",
    // call 70 (padded); local.set 1; end; local.get 0; i32.const 1; i32.store
    original: [0x10, 0xc6, 0x80, 0x80, 0x80, 0, 0x21, 1, 0x0b, 0x20, 0, 0x41, 1, 0x36],
    // call 70 (padded); local.set 1; end; local.get 0; i32.const 32; i32.load8_u; i32.store
    replacement: [0x10, 0xc6, 0, 0x21, 1, 0x0b, 0x20, 0, 0x41, 32, 0x2d, 0, 0, 0x36],
  },
  {
    // The search for a float's digits starts at 15. With 16, it writes 8.2 as 8.199999999999999.
    functionName: "mp_format_float",
    // i32.const 16; local.get 5; i32.const 16; i32.lt_s; select
    original: [0x41, 16, 0x20, 5, 0x41, 16, 0x48, 0x1b],
    replacement: [0x41, 15, 0x20, 5, 0x41, 16, 0x48, 0x1b],
  },
];

/** Returns a patched copy of `wasmFile`. */
export function patchInterpreter(wasmFile: ArrayBuffer): ArrayBuffer {
  const bytes = new Uint8Array(wasmFile.slice(0));
  for (const { functionName, original, replacement } of PATCHES) {
    const offset = bytes.findIndex((_byte, start) =>
      original.every((byte, index) => bytes[start + index] === byte),
    );
    if (offset < 0) {
      throw new Error(`micropython.wasm does not contain the expected code of ${functionName}()`);
    }
    bytes.set(replacement, offset);
  }
  return bytes.buffer;
}
