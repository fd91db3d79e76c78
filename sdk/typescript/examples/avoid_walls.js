// Usage: node avoid_walls.js LINK
// Drives 10 m, turning away from whatever the range sensor sees.
import { joinArena } from "tickarena";

const arena = await joinArena(process.argv[2], { claimsRover: true });
let distance = 0;
while (distance < 10) {
  const start = arena.getRover();
  const clearance = Math.min(...[-0.6, 0, 0.6].map((angle) => arena.measureRange(angle)));
  arena.drive(clearance > 1 ? { left: 2, right: 2 } : { left: -0.8, right: 0.8 });
  await arena.waitForTick(3);
  const end = arena.getRover();
  distance += Math.hypot(end.x - start.x, end.y - start.y);
}
console.log(`Drove ${distance.toFixed(1)} m`);
arena.close();
