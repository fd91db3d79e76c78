import { joinArena, TICKS_PER_SECOND } from "tickarena";
import { PILE_SCENE, stirPile } from "./pile.js";

const STUDENT_COUNT = 10;
const BATCH_SIZE = 20;
export const SCENES = { playground: { kind: "demo" }, pile: PILE_SCENE };

/** Returns a function that runs an action, and stores its duration in seconds in `durations`. */
export const createTimer = (durations) => async (name, action) => {
  const startTime = performance.now();
  const result = await action();
  durations[name] = Math.round(performance.now() - startTime) / 1000;
  return result;
};

export async function repeatInBatches(count, action) {
  for (let index = 0; index < count; index += BATCH_SIZE) {
    await Promise.all(Array.from({ length: Math.min(BATCH_SIZE, count - index) }, action));
  }
}

/** Drives rovers in a new arena of `SCENES[name]`. Returns its links and the verified range. */
export async function recordArena(cluster, name, tickCount) {
  const links = await cluster.createArena(SCENES[name], name);
  const teacher = await joinArena(links.teacher);
  await (name === "pile" ? stirPile(teacher) : teacher.waitForTick(200));
  const firstTick = teacher.tickInfo.tick;
  teacher.close();
  const driveRover = async (index) => {
    const arena = await joinArena(links.student);
    while (arena.tickInfo.tick < firstTick + tickCount + TICKS_PER_SECOND) {
      arena.drive({ left: 2 + Math.sin(index + arena.tickInfo.tick / 90), right: 2 });
      await arena.waitForTick(6);
    }
    arena.close();
  };
  await Promise.all(Array.from({ length: STUDENT_COUNT }, (_, index) => driveRover(index)));
  return { links, range: { firstTick, lastTick: firstTick + tickCount - 1 } };
}
