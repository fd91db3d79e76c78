// Usage: node drive_square.js LINK
// Wheel speeds are in m/s. A second has 60 ticks.
import { joinArena } from "tickarena";

const arena = await joinArena(process.argv[2], { name: "Ada", claimsRover: true });
async function driveFor(left, right, durationTicks) {
  await arena.drive({ left, right, durationTicks });
  await arena.waitForTick(durationTicks);
}

async function turnLeft(angle) {
  const target = arena.getRover().angle + angle;
  for (let error = 1; Math.abs(error) > 0.02;) {
    error = Math.sin(target - arena.getRover().angle);
    await driveFor(-error, error, 3);
  }
}

for (let corner = 1; corner <= 4; corner++) {
  await driveFor(2, 2, 60);
  await turnLeft(Math.PI / 2);
  const { x, y } = arena.getRover();
  console.log("Corner", corner, x.toFixed(1), y.toFixed(1));
}
arena.close();
