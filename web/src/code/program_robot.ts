import { Robot } from "tickarena";
import type { RobotArena } from "../../../sdk/typescript/dist/robot";
import { ROBOT_ACTIONS, ROBOT_SENSORS } from "./robot_methods";

/**
 * The `robot` of a JavaScript program. Not every browser keeps a stack across an `await`, so an error
 * gets that of the program's call. `onCall` gets that stack, and whether an action is still running.
 */
export function createProgramRobot(
  arena: RobotArena,
  onCall: (callError: Error, isBusy: boolean) => void,
): Robot {
  const robot = new Robot(arena);
  let actionCount = 0;
  const wrapMethod =
    (name: keyof Robot) =>
    async (...values: unknown[]) => {
      const [callError, increment] = [new Error(), Number(name in ROBOT_ACTIONS)];
      onCall(callError, increment * actionCount > 0);
      actionCount += increment;
      try {
        return (await Reflect.apply(robot[name], robot, values)) as unknown;
      } catch (error) {
        throw Object.assign(error as Error, { stack: callError.stack });
      } finally {
        actionCount -= increment;
      }
    };
  const names = Object.keys({ ...ROBOT_ACTIONS, ...ROBOT_SENSORS }) as (keyof Robot)[];
  return Object.fromEntries(names.map((name) => [name, wrapMethod(name)])) as unknown as Robot;
}
