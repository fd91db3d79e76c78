/**
 * Formats a command for src/client/binding/command_parser.hpp, which validates it. Keys become snake_case,
 * `{anchorA: {x}}` becomes `anchor_a_x`, and each entry of `vertices` becomes a `vertex`.
 */
export function formatCommand(name: string, fields: object): string {
  return [name, ...formatFields("", fields)].join(" ");
}

function formatFields(prefix: string, fields: object): string[] {
  return Object.entries(fields).flatMap(([key, value]: [string, unknown]) => {
    const name = prefix + key.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
    if (value === undefined) {
      return [];
    }
    if (key === "vertices" && Array.isArray(value)) {
      return value.flatMap((vertex: unknown) => formatFields("", { vertex }));
    }
    if (typeof value === "object" && value !== null) {
      return formatFields(`${name}_`, value);
    }
    const isFlag = typeof value === "boolean" && !/_id$|^body_[ab]$/.test(name);
    const scalar = isFlag ? Number(value) : (value as number | string);
    return `${name}=${scalar}`.replace(/[ \0]/g, "_");
  });
}
