import assert from "node:assert/strict";
import { test } from "node:test";
import { build } from "vite";
import { getRepositoryPath } from "./cluster.js";

const RANGE = { firstTick: 1, lastTick: 2 };

const outDir = getRepositoryPath("build/measurement_cache");
const lib = { entry: getRepositoryPath("web/src/measurement_cache.ts"), formats: ["es"] };
await build({ logLevel: "warn", build: { outDir, lib: { ...lib, fileName: "cache" } } });
const { MeasurementCache } = await import(`${outDir}/cache.js`);

const makeRows = (bodyIds) => [1, 2].flatMap((tick) => bodyIds.map((bodyId) => ({ tick, bodyId })));

/** Returns a cache, and the `bodyIds` of each pass that it has requested from its replay. */
function createCache() {
  const passes = [];
  const measure = async (bodyIds, { signal }) => {
    signal?.throwIfAborted();
    passes.push(bodyIds);
    return makeRows(bodyIds);
  };
  return { cache: new MeasurementCache({ measure }), passes };
}

test("an export during a plot uses the plot's pass for every selected body", async () => {
  const { cache, passes } = createCache();
  const results = await Promise.all([
    cache.measure([8], { ...RANGE, prefetchIds: [7, 8] }),
    cache.measure([7, 8], RANGE),
  ]);
  assert.deepEqual(results, [makeRows([8]), makeRows([7, 8])]);
  assert.deepEqual(passes, [[7, 8]]);
});

test("an aborted plot does not fail the export that waits for it", async () => {
  const { cache } = createCache();
  const plot = cache.measure([7], { ...RANGE, signal: AbortSignal.abort() });
  const rows = cache.measure([7], RANGE);
  await assert.rejects(plot, { name: "AbortError" });
  assert.deepEqual(await rows, makeRows([7]));
});
