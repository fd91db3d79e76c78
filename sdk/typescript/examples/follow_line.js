// Usage: node follow_line.js LINK
// Steers away from the side on which a floor sensor has left the line.
import { joinArena } from "tickarena";

const arena = await joinArena(process.argv[2], { name: "Ada", claimsRover: true });
const SPEED = 1.5;
while (arena.getScoreboard().phase !== "running") {
  await arena.waitForTick();
}
while (arena.getScoreboard().phase === "running") {
  const [left, , right] = arena.getFloorColors();
  const turn = (left ? 0.5 : 0) - (right ? 0.5 : 0);
  arena.drive({ left: SPEED - turn, right: SPEED + turn });
  await arena.waitForTick(3);
}
console.log("The round is over");
arena.close();
