// The package has no types.
declare module "@micropython/micropython-webassembly-pyscript/micropython.mjs" {
  export function loadMicroPython(options: {
    url: string;
    pystack: number;
    stdout: (line: string) => void;
    stderr: (line: string) => void;
  }): Promise<{
    _module: { _stdoutBuffer: number[] };
    FS: { writeFile(path: string, text: string): void };
    registerJsModule(name: string, module: object): void;
    runPython(source: string): void;
    runPythonAsync(source: string): Promise<void>;
  }>;
}
