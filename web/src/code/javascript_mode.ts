import { javascript, javascriptLanguage, scopeCompletionSource } from "@codemirror/lang-javascript";
import type { Arena } from "tickarena";
import { FORWARDED_METHODS } from "./protocol";
import { ROBOT_ACTIONS, ROBOT_SENSORS } from "./robot_methods";

const QUERY_METHODS: (keyof Arena)[] = [
  "castRay",
  "getBodies",
  "getBody",
  "getClock",
  "getFloorColors",
  "getJointAngle",
  "getJoints",
  "getMatch",
  "getProperties",
  "getReading",
  "getRover",
  "getScoreboard",
  "measureRange",
  "on",
  "waitForReading",
  "waitForSteps",
  "waitForTick",
];

const makeObject = (names: string[]) => Object.fromEntries(names.map((name) => [name, () => 0]));
const scope = {
  arena: makeObject([...FORWARDED_METHODS, ...QUERY_METHODS]),
  robot: makeObject(Object.keys({ ...ROBOT_ACTIONS, ...ROBOT_SENSORS })),
  console,
  Math,
};

export const extensions = [
  javascript(),
  javascriptLanguage.data.of({ autocomplete: scopeCompletionSource(scope) }),
];
