// Usage: node drive_to_point.js LINK
import { joinArena } from "tickarena";

const arena = await joinArena(process.argv[2], { name: "Ada", claimsRover: true });
const target = { x: 3, y: 2 };
let gain = 1;
for (;;) {
  const { tick } = arena.tickInfo;
  const { x, y, angle } = arena.getRover();
  const distance = Math.hypot(target.x - x, target.y - y);
  if (distance < 0.2) break;
  const bearing = Math.atan2(target.y - y, target.x - x) - angle;
  const speed = Math.min(3, 2 * distance) * Math.max(0, Math.cos(bearing));
  const turn = Math.atan2(Math.sin(bearing), Math.cos(bearing));
  await arena.drive({ left: gain * (speed - turn), right: gain * (speed + turn) });
  await arena.waitForSteps(2);
  // Corrections that arrive late overshoot, so a long delay needs smaller ones.
  gain = Math.min(1, 8 / (arena.tickInfo.tick - tick));
}
const { tick } = await arena.drive({ left: 0, right: 0 });
console.log(`Arrived at tick ${tick}`);
arena.close();
