// The blocks for the methods of Robot, their JavaScript, and the toolbox.
import * as Blockly from "blockly/core";
import { javascriptGenerator, Order } from "blockly/javascript";
import { COLOR_NAMES } from "../../../sdk/typescript/dist/robot";

const [MOTION_HUE, SENSOR_HUE, CONTROL_HUE] = [215, 185, 35];

interface RobotBlock {
  /** Has `%n` for each of `fields`. */
  text: string;
  /** A number is an input with that default, and a list is a menu of labels and code. */
  fields?: (number | [label: string, code: string][])[];
  /** Has `%n` too. */
  code: string;
  output?: "Number" | "Boolean";
}

const makeSigns = (positive: string, negative: string): [string, string][] => [
  [positive, ""],
  [negative, "-"],
];

const MOTION_BLOCKS: Record<string, RobotBlock> = {
  drive_distance: {
    text: "drive %1 %2 m",
    fields: [makeSigns("forward", "backward"), 2],
    code: "driveDistance(%1(%2))",
  },
  turn_degrees: {
    text: "turn %1 %2 degrees",
    fields: [makeSigns("left", "right"), 90],
    code: "turnDegrees(%1(%2))",
  },
  turn_to_heading: { text: "turn to heading %1", fields: [0], code: "turnToHeading(%1)" },
  set_wheel_speeds: {
    text: "set wheels left %1 right %2 m/s",
    fields: [1, 1],
    code: "setWheelSpeeds(%1, %2)",
  },
  stop_wheels: { text: "stop wheels", code: "stopWheels()" },
  use_gripper: {
    text: "%1 gripper",
    fields: [["close", "open"].map((verb) => [verb, verb])],
    code: "%1Gripper()",
  },
};

const SENSOR_BLOCKS: Record<string, RobotBlock> = {
  measure_distance: {
    text: "distance at %1 degrees",
    fields: [0],
    code: "measureDistance(%1)",
    output: "Number",
  },
  sees_color: {
    text: "floor sensor %1 sees %2",
    fields: [
      1,
      [
        ["a marking", '!== "none"'],
        ["bare floor", '=== "none"'],
        ...COLOR_NAMES.map((name): [string, string] => [name, `=== "${name}"`]),
      ],
    ],
    code: "readFloorColor(%1) %2",
    output: "Boolean",
  },
  get_pose: {
    text: "rover's %1",
    fields: [["X", "Y", "Heading"].map((name) => [name.toLowerCase(), name])],
    code: "get%1()",
    output: "Number",
  },
  is_playing: { text: "playing in a round", code: "isPlaying()", output: "Boolean" },
};

const CONTROL_BLOCKS: Record<string, RobotBlock> = {
  wait_seconds: { text: "wait %1 seconds", fields: [1], code: "waitSeconds(%1)" },
  wait_for_round: { text: "wait for the round", code: "waitForRound()" },
};

const makeNumber = (value: number) => ({ shadow: { type: "math_number", fields: { NUM: value } } });

/** `numbers` are the defaults of its inputs. */
function makeEntry(type: string, numbers: Record<string, number> = {}) {
  const inputs = Object.entries(numbers).map(([name, value]) => [name, makeNumber(value)] as const);
  return { kind: "block", type, inputs: Object.fromEntries(inputs) };
}

/** Stored programs name a block `robot_KEY`, and its fields `F1` and `F2`; a menu stores its label. */
function defineBlocks(blocks: Record<string, RobotBlock>, colour: number) {
  return Object.entries(blocks).map(([key, { text, fields = [], code, output }]) => {
    const type = `robot_${key}`;
    Blockly.defineBlocksWithJsonArray([
      {
        type,
        colour,
        message0: text,
        inputsInline: true,
        args0: fields.map((field, index) => ({
          name: `F${index + 1}`,
          ...(Array.isArray(field)
            ? { type: "field_dropdown", options: field.map(([label]) => [label, label]) }
            : { type: "input_value", check: "Number" }),
        })),
        ...(output ? { output } : { previousStatement: null, nextStatement: null }),
      },
    ]);
    javascriptGenerator.forBlock[type] = (block, generator) => {
      const call = code.replace(/%(\d)/g, (_match, number: string) => {
        const field = fields[Number(number) - 1];
        return Array.isArray(field)
          ? (new Map(field).get(block.getFieldValue(`F${number}`) as string) ?? "")
          : generator.valueToCode(block, `F${number}`, Order.NONE) || "0";
      });
      return output ? [`(await robot.${call})`, Order.ATOMIC] : `await robot.${call};\n`;
    };
    const numbers = fields.flatMap((field, index) =>
      Array.isArray(field) ? [] : [[`F${index + 1}`, field] as const],
    );
    return makeEntry(type, Object.fromEntries(numbers));
  });
}

function makeCategory(name: string, colour: number, contents: object[]) {
  return { kind: "category", name, colour: String(colour), contents };
}

export const TOOLBOX = {
  kind: "categoryToolbox",
  contents: [
    makeCategory("Drive", MOTION_HUE, defineBlocks(MOTION_BLOCKS, MOTION_HUE)),
    makeCategory("Sense", SENSOR_HUE, defineBlocks(SENSOR_BLOCKS, SENSOR_HUE)),
    makeCategory("Control", CONTROL_HUE, [
      ...defineBlocks(CONTROL_BLOCKS, CONTROL_HUE),
      makeEntry("controls_repeat_ext", { TIMES: 4 }),
      ...["controls_whileUntil", "controls_if", "controls_flow_statements"].map((type) =>
        makeEntry(type),
      ),
      { ...makeEntry("controls_if"), extraState: { hasElse: true } },
    ]),
    makeCategory("Logic", 210, [
      makeEntry("logic_compare", { A: 0, B: 1 }),
      ...["logic_operation", "logic_negate", "logic_boolean"].map((type) => makeEntry(type)),
    ]),
    makeCategory("Math", 230, [
      makeEntry("math_number"),
      makeEntry("math_arithmetic", { A: 1, B: 1 }),
      makeEntry("math_single", { NUM: 9 }),
      makeEntry("math_round", { NUM: 3.1 }),
      makeEntry("math_random_int", { FROM: 1, TO: 6 }),
    ]),
    makeCategory(
      "Text",
      160,
      ["text_print", "text", "text_join"].map((type) => makeEntry(type)),
    ),
    { kind: "category", name: "Variables", colour: "330", custom: "VARIABLE" },
    { kind: "category", name: "Functions", colour: "290", custom: "PROCEDURE" },
  ],
};
