import { readdirSync, readFileSync } from "node:fs";
import { URL } from "node:url";

const BLOCKLY_MEDIA_URL = new URL("../node_modules/blockly/media/", import.meta.url);

/** Blockly loads its images by name from a directory, which by default is on another host. */
const blocklyMedia = {
  name: "blockly-media",
  generateBundle() {
    for (const name of readdirSync(BLOCKLY_MEDIA_URL).filter((file) => !file.endsWith(".mp3"))) {
      const source = readFileSync(new URL(name, BLOCKLY_MEDIA_URL));
      this.emitFile({ type: "asset", fileName: `blockly/${name}`, source });
    }
  },
};

/** MicroPython's loader awaits these only in Node.js, and a worker's script cannot have them. */
const withoutNodeImports = {
  name: "without-node-imports",
  transform: (code, id) =>
    id.endsWith("micropython.mjs") ? code.replace(/await import\("\w+"\)/g, "undefined") : null,
};

export default {
  logLevel: "warn",
  base: "./",
  plugins: [blocklyMedia],
  worker: { plugins: () => [withoutNodeImports] },
  build: { target: "es2022", chunkSizeWarningLimit: 800, reportCompressedSize: false },
};
