// Usage: node push_ball.js LINK
// Gets behind the nearest ball and pushes it toward the other team's goal.
import { joinArena } from "tickarena";

const arena = await joinArena(process.argv[2], { name: "Ada", claimsRover: true });
function driveTo(rover, { x, y }, speedMax) {
  const angle = Math.atan2(y - rover.y, x - rover.x) - rover.angle;
  const turn = Math.atan2(Math.sin(angle), Math.cos(angle));
  const speed = speedMax * Math.max(0, 1 - Math.abs(turn));
  arena.drive({ left: speed - turn, right: speed + turn });
}
while (arena.getScoreboard().phase !== "running") {
  await arena.waitForTick();
}
const { players, taggedBodies } = arena.getScoreboard();
const { team } = players.find((player) => player.participantId === arena.participantId);
const { boundsMin, boundsMax } = arena.getProperties();
const goalX = team === "Red" ? boundsMax.x : boundsMin.x;
while (arena.getScoreboard().phase === "running") {
  const rover = arena.getRover();
  const getDistance = ({ x, y }) => Math.hypot(x - rover.x, y - rover.y);
  const balls = taggedBodies.flatMap(({ id }) => arena.getBody(id) ?? []);
  const [ball] = balls.sort((first, second) => getDistance(first) - getDistance(second));
  const goalAngle = Math.atan2(-ball.y, goalX - ball.x);
  const isBehindBall = Math.cos(Math.atan2(ball.y - rover.y, ball.x - rover.x) - goalAngle) > 0.9;
  const offset = isBehindBall ? 0 : 1.5;
  driveTo(
    rover,
    { x: ball.x - offset * Math.cos(goalAngle), y: ball.y - offset * Math.sin(goalAngle) },
    4,
  );
  await arena.waitForTick(4);
}
console.log("The round is over");
arena.close();
