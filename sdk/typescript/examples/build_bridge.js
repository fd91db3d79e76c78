// Usage: node build_bridge.js TEACHER_LINK
// Hangs hinged planks between two posts. Best seen in an arena with gravity.
import { joinArena } from "tickarena";

const PLANK_COUNT = 8;
const arena = await joinArena(process.argv[2]);

async function getId(command) {
  const outcome = await command;
  if (outcome.status !== "applied") throw new Error(JSON.stringify(outcome));
  return outcome.id;
}

await arena.setPaused(true);
let previousId;
for (let index = 0; index <= PLANK_COUNT + 1; ++index) {
  const kind = index === 0 || index > PLANK_COUNT ? "static" : "dynamic";
  const plank = { shape: "box", width: 0.9, height: 0.2, x: index - 4.5, y: 3 };
  const id = await getId(arena.spawnBody({ ...plank, kind }));
  if (previousId) {
    const anchors = { anchorA: { x: 0.5, y: 0 }, anchorB: { x: -0.5, y: 0 } };
    await getId(arena.createJoint({ kind: "revolute", bodyA: previousId, bodyB: id, ...anchors }));
  }
  previousId = id;
}
await arena.setPaused(false);
console.log(`Built a bridge of ${PLANK_COUNT} planks`);
arena.close();
