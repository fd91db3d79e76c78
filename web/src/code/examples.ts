import avoidWalls from "../../../sdk/typescript/examples/avoid_walls.js?raw";
import buildBridge from "../../../sdk/typescript/examples/build_bridge.js?raw";
import driveSquare from "../../../sdk/typescript/examples/drive_square.js?raw";
import driveToPoint from "../../../sdk/typescript/examples/drive_to_point.js?raw";

/** Removes the lines that only Node.js needs, because the page has joined already. */
function removeJoinLines(source: string): string {
  return source.replace(/^(\/\/ Usage|import |const arena = |arena\.close).*\n/gm, "");
}

/** The SDK's examples by title. The first one is a new student's draft. */
export function getExamples(isTeacher: boolean): [title: string, source: string][] {
  const sources = {
    "Drive a square": driveSquare,
    "Drive to a point": driveToPoint,
    "Avoid walls": avoidWalls,
    ...(isTeacher && { "Build a bridge": buildBridge }),
  };
  return Object.entries(sources).map(([title, source]) => [title, removeJoinLines(source)]);
}
