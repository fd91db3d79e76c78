// Blockly's JSON for the blocks of robot_blocks.ts.

interface Block {
  type: string;
  fields?: Record<string, string | number>;
  inputs?: Record<string, object>;
  extraState?: object;
}

const makeNumber = (value: number) => ({ shadow: { type: "math_number", fields: { NUM: value } } });

/** A string among `values` is the choice of a menu. */
function makeRobotBlock(key: string, ...values: (string | number)[]): Block {
  const block = { type: `robot_${key}`, fields: {}, inputs: {} } as Required<Block>;
  values.forEach((value, index) => {
    if (typeof value === "string") {
      block.fields[`F${index + 1}`] = value;
    } else {
      block.inputs[`F${index + 1}`] = makeNumber(value);
    }
  });
  return block;
}

function chainBlocks(first: Block, ...others: Block[]): { block: object } {
  const [second, ...rest] = others;
  return { block: { ...first, next: second && chainBlocks(second, ...rest) } };
}

function makeProgram(first: Block, ...others: Block[]): string {
  return JSON.stringify({
    blocks: { blocks: [{ ...chainBlocks(first, ...others).block, x: 20, y: 20 }] },
  });
}

export const DRIVE_SQUARE = makeProgram({
  type: "controls_repeat_ext",
  inputs: {
    TIMES: makeNumber(4),
    DO: chainBlocks(
      makeRobotBlock("drive_distance", "forward", 2),
      makeRobotBlock("turn_degrees", "left", 90),
    ),
  },
});

const steering = {
  type: "controls_if",
  extraState: { elseIfCount: 1, hasElse: true },
  inputs: {
    IF0: chainBlocks(makeRobotBlock("sees_color", 1, "bare floor")),
    DO0: chainBlocks(makeRobotBlock("set_wheel_speeds", 1, 0.4)),
    IF1: chainBlocks(makeRobotBlock("sees_color", 3, "bare floor")),
    DO1: chainBlocks(makeRobotBlock("set_wheel_speeds", 0.4, 1)),
    ELSE: chainBlocks(makeRobotBlock("set_wheel_speeds", 1, 1)),
  },
};

export const FOLLOW_LINE = makeProgram(
  makeRobotBlock("wait_for_round"),
  {
    type: "controls_whileUntil",
    inputs: { BOOL: chainBlocks(makeRobotBlock("is_playing")), DO: chainBlocks(steering) },
  },
  makeRobotBlock("stop_wheels"),
);
