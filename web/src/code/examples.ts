import type { ProgramLanguage } from "tickarena";
import pythonDeliverCrates from "../../../sdk/python/examples/deliver_crates.py?raw";
import pythonFirstSteps from "../../../sdk/python/examples/first_steps.py?raw";
import pythonFollowLine from "../../../sdk/python/examples/follow_line.py?raw";
import avoidWalls from "../../../sdk/typescript/examples/avoid_walls.js?raw";
import buildBridge from "../../../sdk/typescript/examples/build_bridge.js?raw";
import driveSquare from "../../../sdk/typescript/examples/drive_square.js?raw";
import driveToPoint from "../../../sdk/typescript/examples/drive_to_point.js?raw";
import deliverCrates from "../../../sdk/typescript/examples/deliver_crates.js?raw";
import firstSteps from "../../../sdk/typescript/examples/first_steps.js?raw";
import followLine from "../../../sdk/typescript/examples/follow_line.js?raw";
import pushBall from "../../../sdk/typescript/examples/push_ball.js?raw";
import pushRovers from "../../../sdk/typescript/examples/push_rovers.js?raw";
import solveMaze from "../../../sdk/typescript/examples/solve_maze.js?raw";
import * as blocks from "./block_examples";

/** By the `starter_program` of a match. */
const STARTER_PROGRAMS: Record<ProgramLanguage, Record<string, string>> = {
  javascript: {
    deliver_crates: deliverCrates,
    follow_line: followLine,
    push_ball: pushBall,
    push_rovers: pushRovers,
    solve_maze: solveMaze,
  },
  python: { deliver_crates: pythonDeliverCrates, follow_line: pythonFollowLine },
  blocks: { follow_line: blocks.FOLLOW_LINE },
};

/** Removes the lines that only a program outside the page needs, because the page has joined. */
function removeJoinLines(source: string): string {
  return source
    .replace(/^(\/\/ Usage|import \{|const (arena|robot) = |arena\.close).*\n/gm, "")
    .replace(/^("""Usage|import sys|from tickarena |robot = ).*\n\n?/gm, "");
}

/** The SDKs' examples by title. The first one is a new student's draft. */
export function getExamples(
  language: ProgramLanguage,
  isTeacher: boolean,
  starterName = "",
): [title: string, source: string][] {
  const starterProgram = new Map(Object.entries(STARTER_PROGRAMS[language])).get(starterName);
  const examples = {
    javascript: {
      "Drive a square": firstSteps,
      "Drive a square by feedback": driveSquare,
      "Drive to a point": driveToPoint,
      "Avoid walls": avoidWalls,
      ...(isTeacher && { "Build a bridge": buildBridge }),
    },
    python: { "Drive a square": pythonFirstSteps },
    blocks: { "Drive a square": blocks.DRIVE_SQUARE },
  }[language];
  const sources = { ...(starterProgram && { "Starter program": starterProgram }), ...examples };
  return Object.entries(sources).map(([title, source]) => [title, removeJoinLines(source)]);
}
