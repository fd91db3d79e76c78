import { readWasmFile } from "#platform";
import { type ErrorCode, TickarenaError } from "./types.js";

/** The functions of src/client/binding without their `tickarena_` prefix. */
type Exports = Record<string, (...values: (number | bigint)[]) => number>;

type Value = number | bigint | string | Uint8Array;

/** The WASI error number with which the module's few system calls fail. */
const WASI_ERRNO_NOSYS = 52;

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
let compiledModule: Promise<WebAssembly.Module> | undefined;

/** One instance of the C++ core. Its memory is released with this object. */
export class WasmInstance {
  private heap = new Uint8Array();
  /** One allocation that holds the strings and byte arrays of every call. */
  private inputPointer = 0;
  private inputCapacity = 0;

  private constructor(
    /** For calls that pass only numbers. */
    readonly exports: Exports,
    private readonly memory: WebAssembly.Memory,
  ) {}

  static async create(): Promise<WasmInstance> {
    compiledModule ??= readWasmFile().then((bytes) => WebAssembly.compile(bytes));
    const module = await compiledModule.catch((error: unknown) => {
      compiledModule = undefined;
      throw error;
    });
    const systemCalls = Object.fromEntries(
      WebAssembly.Module.imports(module).map(({ name }) => [name, () => WASI_ERRNO_NOSYS]),
    );
    const reportEmptyEnvironment = (...pointers: number[]) => {
      const memory = new DataView((exports.memory as WebAssembly.Memory).buffer);
      pointers.forEach((pointer) => memory.setUint32(pointer, 0));
      return 0;
    };
    const { exports } = await WebAssembly.instantiate(module, {
      wasi_snapshot_preview1: { ...systemCalls, environ_sizes_get: reportEmptyEnvironment },
    });
    (exports as Exports)._initialize();
    const entries = Object.entries(exports).map(([name, value]) => [
      name.replace("tickarena_", ""),
      value,
    ]);
    return new WasmInstance(
      Object.fromEntries(entries) as Exports,
      exports.memory as WebAssembly.Memory,
    );
  }

  /** A string is passed as a NUL-terminated copy, and a byte array as a pointer and a size. */
  call(name: string, ...values: Value[]): number {
    const inputs = values.map((value) =>
      typeof value === "string" ? encoder.encode(`${value}\0`) : value,
    );
    let size = 0;
    for (const input of inputs) {
      size += typeof input === "object" ? input.length : 0;
    }
    let pointer = this.reserveInput(size);
    const parameters: (number | bigint)[] = [];
    inputs.forEach((input, index) => {
      if (typeof input !== "object") {
        parameters.push(input);
        return;
      }
      this.getHeap().set(input, pointer);
      parameters.push(pointer);
      if (input === values[index]) {
        parameters.push(input.length);
      }
      pointer += input.length;
    });
    return this.exports[name](...parameters);
  }

  /** Returns a pointer to a copy of `bytes`, which is valid for one call. */
  copyInput(bytes: Uint8Array): number {
    const pointer = this.reserveInput(bytes.length);
    this.getHeap().set(bytes, pointer);
    return pointer;
  }

  /** `size` is the result of the last call on `handle`. The bytes are valid until the next call. */
  getOutput(handle: number, size: number): Uint8Array {
    const pointer = this.exports.get_output(handle) >>> 0;
    return this.getHeap().subarray(pointer, pointer + size);
  }

  callForText(name: string, handle: number, ...values: Value[]): string {
    return decoder.decode(this.getOutput(handle, this.call(name, handle, ...values)));
  }

  callForNumbers(name: string, handle: number, ...values: number[]): Float64Array {
    const size = this.exports[name](handle, ...values);
    return new Float64Array(this.getOutput(handle, size).slice().buffer);
  }

  /** Calls a function that outputs nothing, or an error code, a line feed and a message. */
  callOrThrow(name: string, handle: number, ...values: Value[]): void {
    const [code, message] = this.callForText(name, handle, ...values).split("\n");
    if (code) {
      throw new TickarenaError(code as ErrorCode, message);
    }
  }

  private reserveInput(size: number): number {
    if (size > this.inputCapacity) {
      this.exports.free(this.inputPointer);
      this.inputCapacity = 2 * size;
      this.inputPointer = this.exports.malloc(this.inputCapacity) >>> 0;
    }
    return this.inputPointer;
  }

  private getHeap(): Uint8Array {
    // Growth of the memory detaches its previous buffer.
    if (this.heap.length === 0) {
      this.heap = new Uint8Array(this.memory.buffer);
    }
    return this.heap;
  }
}
