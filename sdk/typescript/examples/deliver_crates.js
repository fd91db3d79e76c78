// Usage: node deliver_crates.js LINK
// Grips the nearest crate and brings it to the depot.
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
while (arena.getScoreboard().phase === "running") {
  const { players, taggedBodies } = arena.getScoreboard();
  const rover = arena.getRover();
  const getDistance = ({ x, y }) => Math.hypot(x - rover.x, y - rover.y);
  const crates = taggedBodies.flatMap(({ id }) => arena.getBody(id) ?? []);
  const [crate] = crates.sort((first, second) => getDistance(first) - getDistance(second));
  if (players.find((player) => player.participantId === arena.participantId).heldBodyId) {
    driveTo(rover, { x: 0, y: 0 }, 3);
  } else {
    driveTo(rover, crate, 2);
    if (getDistance(crate) < 1) {
      await arena.setGripper(true);
    }
  }
  await arena.waitForTick(4);
}
console.log("The round is over");
arena.close();
