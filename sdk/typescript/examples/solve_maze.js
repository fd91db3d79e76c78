// Usage: node solve_maze.js LINK
// Drives from room to room, and prefers the neighbor that it has visited least.
import { joinArena } from "tickarena";

const arena = await joinArena(process.argv[2], { name: "Ada", claimsRover: true });
function driveTo(rover, { x, y }, speedMax) {
  const angle = Math.atan2(y - rover.y, x - rover.x) - rover.angle;
  const turn = Math.atan2(Math.sin(angle), Math.cos(angle));
  const speed = speedMax * Math.max(0, 1 - Math.abs(turn));
  arena.drive({ left: speed - turn, right: speed + turn });
}
const ROOM_WIDTH = 4;
const visitCounts = {};
const getVisitCount = ({ x, y }) => visitCounts[[x, y]] ?? 0;
const isWall = (body) => body?.kind === "static";
function selectNextRoom(room) {
  visitCounts[[room.x, room.y]] = getVisitCount(room) + 1;
  return [0, Math.PI / 2, -Math.PI / 2, Math.PI]
    .filter(
      (angle) =>
        !isWall(arena.getBody(arena.castRay(room, angle, 2.5, arena.getRover().id)?.bodyId)),
    )
    .map((angle) => ({
      x: Math.round(room.x + ROOM_WIDTH * Math.cos(angle)),
      y: Math.round(room.y + ROOM_WIDTH * Math.sin(angle)),
    }))
    .filter(({ x }) => x > -3)
    .sort((first, second) => getVisitCount(first) - getVisitCount(second))[0];
}
let target = { x: -5, y: 0 };
while (arena.getScoreboard().phase !== "running") {
  await arena.waitForTick();
}
while (arena.getScoreboard().phase === "running") {
  const rover = arena.getRover();
  if (Math.hypot(target.x - rover.x, target.y - rover.y) < 1) {
    target = selectNextRoom(target);
  }
  driveTo(rover, target, 5);
  await arena.waitForTick(4);
}
console.log("The round is over");
arena.close();
