// Usage: node push_rovers.js LINK
// Attacks the nearest rover in the ring, and backs away from the white edge.
import { joinArena } from "tickarena";

const arena = await joinArena(process.argv[2], { name: "Ada", claimsRover: true });
function driveTo(rover, { x, y }, speedMax) {
  const angle = Math.atan2(y - rover.y, x - rover.x) - rover.angle;
  const turn = Math.atan2(Math.sin(angle), Math.cos(angle));
  const speed = speedMax * Math.max(0, 1 - Math.abs(turn));
  arena.drive({ left: speed - turn, right: speed + turn });
}
const EDGE_COLOR = "#f5f5f5";
while (arena.getScoreboard().phase !== "running") {
  await arena.waitForTick();
}
while (arena.getScoreboard().phase === "running") {
  const rover = arena.getRover();
  const getDistance = ({ x, y }) => Math.hypot(x - rover.x, y - rover.y);
  const [opponent] = arena
    .getBodies()
    .filter(({ kind, id, x, y }) => kind === "rover" && id !== rover.id && Math.hypot(x, y) < 8)
    .sort((first, second) => getDistance(first) - getDistance(second));
  const [front] = arena.getFloorColors();
  if (front === null || (front === EDGE_COLOR && !opponent)) {
    arena.drive({ left: -2, right: -2 });
  } else {
    driveTo(rover, opponent ?? { x: 0, y: 0 }, 3);
  }
  await arena.waitForTick(4);
}
console.log("The round is over");
arena.close();
