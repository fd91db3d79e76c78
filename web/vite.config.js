import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { URL } from "node:url";
import { gzipSync } from "node:zlib";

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

/** The gateway sends these copies to browsers that accept gzip. */
const compressedAssets = {
  name: "compressed-assets",
  writeBundle({ dir }, bundle) {
    for (const name of Object.keys(bundle).filter((file) => file.startsWith("assets/"))) {
      writeFileSync(`${dir}/${name}.gz`, gzipSync(readFileSync(`${dir}/${name}`)));
    }
  },
};

export default {
  logLevel: "warn",
  base: "./",
  plugins: [blocklyMedia, compressedAssets],
  worker: { plugins: () => [withoutNodeImports] },
  build: { target: "es2022", chunkSizeWarningLimit: 800, reportCompressedSize: false },
};
