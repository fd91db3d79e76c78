import { build } from "vite";
import { getRepositoryPath } from "./cluster.js";

/**
 * Bundles the modules of web/src at `paths`, for tests without a browser. Returns a function that
 * creates an instance of their exports, with its own `window`.
 */
export async function bundleWebModules(paths) {
  const entry = getRepositoryPath("web/src/test_entry.js");
  const entryPlugin = {
    name: "test-entry",
    enforce: "pre",
    resolveId: (id) => (id === entry ? id : null),
    load: (id) =>
      id === entry ? paths.map((path) => `export * from "./${path}";`).join("") : null,
  };
  const [{ output }] = await build({
    logLevel: "warn",
    plugins: [entryPlugin],
    build: {
      write: false,
      minify: false,
      lib: { entry, formats: ["cjs"] },
      rollupOptions: { external: ["tickarena"] },
    },
  });
  const sdk = await import("tickarena");
  const runBundle = new Function("exports", "require", "window", output[0].code);
  return (window) => {
    const exports = {};
    runBundle(exports, () => sdk, window);
    return exports;
  };
}
