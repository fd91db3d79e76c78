import { readWasmFile } from "#platform";

/** The functions of src/binding without their `tickarena_` prefix. */
type Exports = Record<string, (...values: (number | bigint)[]) => number>;

type Value = number | bigint | string | Uint8Array;

/** The WASI error number with which the module's few system calls fail. */
const WASI_ERRNO_NOSYS = 52;

const encoder = new TextEncoder();
const decoder = new TextDecoder();
let compiledModule: Promise<WebAssembly.Module> | undefined;

/** One instance of the C++ core. Its memory is released with this object. */
export class WasmInstance {
  private constructor(
    private readonly exports: Exports,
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
    const parameters: (number | bigint)[] = [];
    const pointers: number[] = [];
    for (const value of values) {
      if (typeof value === "number" || typeof value === "bigint") {
        parameters.push(value);
        continue;
      }
      const bytes = typeof value === "string" ? encoder.encode(`${value}\0`) : value;
      const pointer = this.exports.malloc(bytes.length + 1);
      this.getBytes(pointer, bytes.length).set(bytes);
      pointers.push(pointer);
      parameters.push(...(bytes === value ? [pointer, bytes.length] : [pointer]));
    }
    const result = this.exports[name](...parameters);
    pointers.forEach((pointer) => this.exports.free(pointer));
    return result;
  }

  /** Calls a function that outputs bytes. The result is valid until the next call. */
  callForBytes(name: string, handle: number, ...values: Value[]): Uint8Array {
    const size = this.call(name, handle, ...values);
    return this.getBytes(this.call("get_output", handle), size);
  }

  callForText(name: string, handle: number, ...values: Value[]): string {
    return decoder.decode(this.callForBytes(name, handle, ...values));
  }

  callForNumbers(name: string, handle: number, ...values: Value[]): Float64Array {
    return new Float64Array(this.callForBytes(name, handle, ...values).slice().buffer);
  }

  private getBytes(pointer: number, size: number): Uint8Array {
    return new Uint8Array(this.memory.buffer, pointer >>> 0, size);
  }
}
