// Usage: node drive_square.js LINK
// Wheel speeds are in m/s. A second has 60 ticks.
import { joinArena } from "tickarena";

const arena = await joinArena(process.argv[2], { name: "Ada", claimsRover: true });
if (arena.getProperties().gravity.y) throw new Error("This example needs an arena without gravity");

async function driveFor(left, right, durationTicks) {
  await arena.drive({ left, right, durationTicks });
  await arena.waitForSteps(durationTicks);
}

// A late command lets the rover coast, so it brakes, measures at rest, and corrects the error.
async function move(amount, leftFactor, rightFactor, measureChange) {
  for (let remaining = amount; Math.abs(remaining) > 0.02;) {
    const start = arena.getRover();
    const speed = Math.max(-1.6, Math.min(1.6, remaining)) / 0.55;
    await driveFor(leftFactor * speed, rightFactor * speed, 30);
    await driveFor(0, 0, 10);
    remaining -= measureChange(start, arena.getRover());
  }
}

async function driveForward(distance) {
  await move(distance, 1, 1, (start, { x, y }) => {
    return (x - start.x) * Math.cos(start.angle) + (y - start.y) * Math.sin(start.angle);
  });
}

async function turnLeft(angle) {
  // The wheels are 0.3 m from the center, and angles wrap around at ±π.
  await move(angle, -0.3, 0.3, (start, end) => {
    return Math.atan2(Math.sin(end.angle - start.angle), Math.cos(end.angle - start.angle));
  });
}

for (let corner = 1; corner <= 4; corner++) {
  await driveForward(2);
  await turnLeft(Math.PI / 2);
  const { x, y } = arena.getRover();
  console.log("Corner", corner, x.toFixed(1), y.toFixed(1));
}
arena.close();
