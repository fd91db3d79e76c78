// Usage: node first_steps.js LINK
// Distances are in meters, and turns in degrees to the left. Wheel speeds are in m/s.
import { joinArena, Robot } from "tickarena";

const arena = await joinArena(process.argv[2], { name: "Ada", claimsRover: true });
const robot = new Robot(arena);
if (arena.getProperties().gravity.y) throw new Error("This example needs an arena without gravity");

for (let corner = 1; corner <= 4; corner++) {
  await robot.driveDistance(2);
  await robot.turnDegrees(90);
  console.log("Corner", corner, (await robot.getX()).toFixed(1), (await robot.getY()).toFixed(1));
}
arena.close();
