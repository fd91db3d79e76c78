const VECTOR_FIELDS = ["velocity", "anchorA", "anchorB", "vertices"];
const HOLD_FIELDS = ["bodyId", "durationTicks"];
const SHAPE_FIELDS = new Map<unknown, string[]>([
  ["circle", ["radius"]],
  ["box", ["width", "height"]],
  ["polygon", ["vertices"]],
]);
/** The options of types.ts by command name, without `tick` and SHAPE_FIELDS. */
const OPTION_FIELDS: Partial<Record<string, string[]>> = {
  drive: [...HOLD_FIELDS, "left", "right"],
  force: [...HOLD_FIELDS, "x", "y", "torque"],
  drag: [...HOLD_FIELDS, "x", "y"],
  spawn: [
    "shape",
    "kind",
    "x",
    "y",
    "angle",
    "velocity",
    "angularVelocity",
    "density",
    "friction",
    "restitution",
  ],
  joint: [
    "kind",
    "bodyA",
    "bodyB",
    "anchorA",
    "anchorB",
    "length",
    "frequency",
    "dampingRatio",
    "axisAngle",
    "lowerLimit",
    "upperLimit",
    "motorSpeed",
    "motorForceMax",
  ],
  return_rover: ["bodyId"],
  set_motor: ["speed", "target", "forceMax"],
  set_permissions: [
    "canMoveUnowned",
    "canMoveOthers",
    "canRemoveOthers",
    "bodyQuota",
    "jointQuota",
    "isDriveOnly",
  ],
};

/**
 * Turns inherited fields of `options` and its vectors, such as class getters, into own fields. It
 * reads only those that the command has, because any other field would get the command refused.
 */
export function copyCommandOptions(options: unknown, commandName = ""): unknown {
  const names = ["tick", ...(OPTION_FIELDS[commandName] ?? [])];
  if (commandName === "spawn") {
    names.push(...(SHAPE_FIELDS.get((options as { shape?: unknown } | null)?.shape) ?? []));
  }
  return copyFields(options, names, VECTOR_FIELDS);
}

/** Returns `source` itself if it has no fields. */
function copyFields(source: unknown, names: string[], vectorNames: string[] = []): unknown {
  if (typeof source !== "object" || source === null) {
    return source;
  }
  if (Array.isArray(source)) {
    return source.map((entry: unknown) => copyFields(entry, names));
  }
  const fields: Record<string, unknown> = { ...source };
  for (const name of names) {
    const value: unknown = Reflect.get(name in fields ? fields : source, name);
    if (value !== undefined && typeof value !== "function") {
      fields[name] = vectorNames.includes(name) ? copyFields(value, ["x", "y"]) : value;
    }
  }
  return Object.keys(fields).length > 0 ? fields : source;
}
