// Usage: node drive_square.js LINK
// Wheel speeds are in m/s. A second has 60 ticks.
import { joinArena } from "tickarena";

const arena = await joinArena(process.argv[2], { name: "Ada", claimsRover: true });
if (arena.getProperties().gravity.y) throw new Error("This example needs an arena without gravity");

async function driveFor(left, right, durationTicks) {
  await arena.drive({ left, right, durationTicks });
  await arena.waitForSteps(durationTicks);
}

async function turnLeft(angle) {
  for (let remainingAngle = angle; Math.abs(remainingAngle) > 0.02;) {
    const startAngle = arena.getRover().angle;
    const speed = Math.max(-1, Math.min(1, remainingAngle));
    await driveFor(-speed, speed, 3);
    // Angles wrap around at ±π.
    const change = arena.getRover().angle - startAngle;
    remainingAngle -= Math.atan2(Math.sin(change), Math.cos(change));
  }
}

for (let corner = 1; corner <= 4; corner++) {
  await driveFor(2, 2, 60);
  await turnLeft(Math.PI / 2);
  const { x, y } = arena.getRover();
  console.log("Corner", corner, x.toFixed(1), y.toFixed(1));
}
arena.close();
