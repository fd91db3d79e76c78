import assert from "node:assert/strict";
import { test } from "node:test";
import { BODY_COLUMN_COUNT, BodyColumn, TICKS_PER_SECOND } from "tickarena";
import { build } from "vite";
import { getRepositoryPath } from "./cluster.js";

const TICK_PERIOD_MS = 1000 / TICKS_PER_SECOND;

const outDir = getRepositoryPath("build/playback");
const lib = { entry: getRepositoryPath("web/src/render/playback.ts"), formats: ["es"] };
await build({
  logLevel: "warn",
  build: {
    outDir,
    lib: { ...lib, fileName: "playback" },
    rollupOptions: { external: "tickarena" },
  },
});
const { Playback } = await import(`${outDir}/playback.js`);

/** Returns the drawn x of a body that moves 1 m per tick, in each frame after the first second. */
function drawFrames(batchTickCount, framesPerSecond) {
  const playback = new Playback();
  const frames = [];
  let tick = 0;
  for (let now = 100; now < 4000; now += 1000 / framesPerSecond) {
    for (; (tick + batchTickCount) * TICK_PERIOD_MS <= now; tick += batchTickCount) {
      for (let index = 1; index <= batchTickCount; ++index) {
        const table = new Float64Array(BODY_COLUMN_COUNT);
        table[BodyColumn.x] = tick + index;
        playback.addTick(tick + index, table, (tick + batchTickCount) * TICK_PERIOD_MS);
      }
    }
    frames.push({ now, x: playback.sampleTable(now)[BodyColumn.x] });
  }
  return frames.slice(framesPerSecond);
}

for (const batchTickCount of [1, 2, 4]) {
  for (const framesPerSecond of [60, 144]) {
    test(`batches of ${batchTickCount} ticks move evenly at ${framesPerSecond} Hz`, () => {
      const frames = drawFrames(batchTickCount, framesPerSecond);
      frames.slice(1).forEach(({ now, x }, index) => {
        const relativeSpeed = ((x - frames[index].x) * framesPerSecond) / TICKS_PER_SECOND;
        assert.ok(Math.abs(relativeSpeed - 1) < 0.1, `relativeSpeed=${relativeSpeed} at ${now} ms`);
        const delayTicks = now / TICK_PERIOD_MS - x;
        assert.ok(delayTicks < batchTickCount + 0.5, `delayTicks=${delayTicks} at ${now} ms`);
      });
    });
  }
}
