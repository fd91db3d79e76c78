import avoidWalls from "../../../sdk/typescript/examples/avoid_walls.js?raw";
import buildBridge from "../../../sdk/typescript/examples/build_bridge.js?raw";
import driveSquare from "../../../sdk/typescript/examples/drive_square.js?raw";
import driveToPoint from "../../../sdk/typescript/examples/drive_to_point.js?raw";
import deliverCrates from "../../../sdk/typescript/examples/deliver_crates.js?raw";
import followLine from "../../../sdk/typescript/examples/follow_line.js?raw";
import pushBall from "../../../sdk/typescript/examples/push_ball.js?raw";
import pushRovers from "../../../sdk/typescript/examples/push_rovers.js?raw";
import solveMaze from "../../../sdk/typescript/examples/solve_maze.js?raw";

const STARTER_PROGRAMS = new Map([
  ["deliver_crates", deliverCrates],
  ["follow_line", followLine],
  ["push_ball", pushBall],
  ["push_rovers", pushRovers],
  ["solve_maze", solveMaze],
]);

/** Removes the lines that only Node.js needs, because the page has joined already. */
function removeJoinLines(source: string): string {
  return source.replace(/^(\/\/ Usage|import |const arena = |arena\.close).*\n/gm, "");
}

/** The SDK's examples by title. The first one is a new student's draft. */
export function getExamples(
  isTeacher: boolean,
  starterName = "",
): [title: string, source: string][] {
  const starterProgram = STARTER_PROGRAMS.get(starterName);
  const sources = {
    ...(starterProgram && { "Starter program": starterProgram }),
    "Drive a square": driveSquare,
    "Drive to a point": driveToPoint,
    "Avoid walls": avoidWalls,
    ...(isTeacher && { "Build a bridge": buildBridge }),
  };
  return Object.entries(sources).map(([title, source]) => [title, removeJoinLines(source)]);
}
