// Changes three functions of micropython.wasm, for which its build has no option. The package's
// version is pinned. See journal/beginners-api.md.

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
  {
    // repr() escapes all but ASCII. With these three, it copies each character above U+00A0.
    functionName: "uni_print_quoted",
    // loop; local.get 1; call 128 (padded)
    original: [0x03, 0x40, 0x20, 1, 0x10, 0x80, 0x81, 0x80, 0x80, 0, 0x21, 2, 0x20, 1, 0x10, 0x81],
    // loop; local.get 1; local.tee 5, which keeps the character's address; call 128 (padded)
    replacement: [0x03, 0x40, 0x20, 1, 0x22, 5, 0x10, 0x80, 0x81, 0, 0x21, 2, 0x20, 1, 0x10, 0x81],
  },
  {
    functionName: "uni_print_quoted",
    // i32.const 0xff, the last character to get \x, which becomes 0xa0
    original: [0x41, 0xff, 1, 0x4b, 0x0d, 0, 0x20, 3, 0x20, 2, 0x36, 2, 0x40],
    replacement: [0x41, 0xa0, 1, 0x4b, 0x0d, 0, 0x20, 3, 0x20, 2, 0x36, 2, 0x40],
  },
  {
    functionName: "uni_print_quoted",
    // if (character <= 0xffff) mp_printf(print, "\\u%04x", character)
    original: [
      0x41, 0xff, 0xff, 3, 0x4b, 0x0d, 0, 0x20, 3, 0x20, 2, 0x36, 2, 0x50, 0x20, 0, 0x41, 0xc8,
      0x88, 0x84, 0x80, 0, 0x20, 3, 0x41, 0xd0, 0, 0x6a, 0x10, 0xfe, 0x80, 0x80, 0x80, 0, 0x1a,
    ],
    // if (character <= 0xdffff) print->print_strn(print->data, address, next_address - address); nop
    replacement: [
      0x41, 0xff, 0xff, 0x37, 0x4b, 0x0d, 0, 0x20, 0, 0x28, 2, 0, 0x20, 5, 0x20, 1, 0x20, 5, 0x6b,
      0x20, 0, 0x28, 2, 4, 0x11, 1, 0, 1, 1, 1, 1, 1, 1, 1, 1,
    ],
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
