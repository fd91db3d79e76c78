import type { Robot } from "tickarena";

/** The methods that wait, and their parameters. */
export const ROBOT_ACTIONS = {
  driveDistance: "distance speed",
  turnDegrees: "degrees speed",
  turnToHeading: "heading speed",
  setWheelSpeeds: "left right",
  stopWheels: "",
  waitSeconds: "seconds",
  closeGripper: "",
  openGripper: "",
  waitForRound: "",
} satisfies Partial<Record<keyof Robot, string>>;

export const ROBOT_SENSORS = {
  measureDistance: "degrees",
  readFloorColor: "sensor",
  getX: "",
  getY: "",
  getHeading: "",
  isPlaying: "",
} satisfies Record<Exclude<keyof Robot, keyof typeof ROBOT_ACTIONS>, string>;

/** Gives the keys of `methods` their names in Python. */
export function convertToPython(methods: Record<string, string>): Record<string, string> {
  return Object.fromEntries(
    Object.entries(methods).map(([name, parameters]) => [
      name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`),
      parameters,
    ]),
  );
}
