// Usage: node avoid_walls.js LINK
// Drives 10 m, turning away from whatever the range sensor sees.
import { joinArena } from "tickarena";

const arena = await joinArena(process.argv[2], { name: "Ada", claimsRover: true });
arena.enableSensors({ angles: [-0.6, 0, 0.6], rangeMax: 2 });
let reading = await arena.waitForReading();
let distance = 0;
while (distance < 10) {
  const { x, y, ranges } = reading;
  const clearance = Math.min(...ranges.map((ray) => ray.distance));
  arena.drive(clearance > 1 ? { left: 2, right: 2 } : { left: -0.8, right: 0.8 });
  reading = await arena.waitForReading(3);
  distance += Math.hypot(reading.x - x, reading.y - y);
}
console.log(`Drove ${distance.toFixed(1)} m`);
arena.close();
