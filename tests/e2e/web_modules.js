// Runs modules of the web app without a browser.
import * as sdk from "tickarena";
import { getRepositoryPath } from "./cluster.js";

/** Returns the modules of web/src at `paths` as one script, for loadBundle(). */
export async function bundleWebModules(paths) {
  const { build } = await import("vite");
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
      rollupOptions: { external: ["tickarena", /^@micropython/] },
    },
  });
  return output[0].code;
}

/** Returns a new instance of the exports, whose `window` and `self` are `scope`. */
export function loadBundle(bundle, scope, packages = {}) {
  const exports = {};
  const runBundle = new Function("exports", "require", "window", "self", bundle);
  runBundle(exports, (name) => packages[name] ?? sdk, scope, scope);
  return exports;
}
