import type { CompletionContext } from "@codemirror/autocomplete";
import { python, pythonLanguage } from "@codemirror/lang-python";
import { indentUnit } from "@codemirror/language";
import { convertToPython, ROBOT_ACTIONS, ROBOT_SENSORS } from "./robot_methods";

const options = Object.entries(convertToPython({ ...ROBOT_ACTIONS, ...ROBOT_SENSORS })).map(
  ([label, parameters]) => ({
    label,
    type: "method",
    detail: `(${parameters.replace(" ", ", ")})`,
  }),
);

function completeMethod(context: CompletionContext) {
  const match = context.matchBefore(/\brobot\.\w*/);
  return match && { from: match.from + "robot.".length, options };
}

export const extensions = [
  python(),
  indentUnit.of("    "),
  pythonLanguage.data.of({ autocomplete: completeMethod }),
];
