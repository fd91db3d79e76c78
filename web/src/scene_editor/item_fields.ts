import { createElement } from "../dom";
import {
  getItem,
  type Item,
  type ItemReference,
  requireMatch,
  roundNumber,
  type SceneDocument,
} from "./scene_document";
import { applyPreset, findPreset, ZONE_PRESETS } from "./zone_presets";

export type ChangeScene = (edit: (scene: SceneDocument) => void) => void;

const RADIANS_PER_DEGREE = Math.PI / 180;
/** In UTF-8, as in src/simulation/match/definition.hpp. */
const TITLE_BYTES_MAX = 64;

function checkTitleSize(title: string): void {
  const { read } = new TextEncoder().encodeInto(title, new Uint8Array(TITLE_BYTES_MAX));
  if (read < title.length) {
    const [fittingCount, count] = [title.slice(0, read), title].map((text) => [...text].length);
    throw new Error(`The title is too long: only ${fittingCount} of its ${count} characters fit.`);
  }
}

function createField(
  label: string,
  input: HTMLInputElement | HTMLSelectElement | HTMLTextAreaElement,
  value: string,
  onChange: (value: string) => void,
): HTMLElement {
  Object.assign(input, { value, onchange: () => onChange(input.value) });
  return createElement("label", { className: "field" }, label, input);
}

/** The inputs for the properties of one body, zone or start. */
export function createItemFields(
  scene: SceneDocument,
  reference: ItemReference,
  changeScene: ChangeScene,
): HTMLElement[] {
  const item = getItem(scene, reference);
  const changeItem = (edit: (copy: Item, scene: SceneDocument) => void) =>
    changeScene((copy) => edit(getItem(copy, reference), copy));
  const fields: HTMLElement[] = [];
  const addNumber = (
    label: string,
    value: number | undefined,
    set: (copy: Item, value: number) => void,
  ) => {
    if (value !== undefined) {
      const input = createElement("input", { type: "number", step: "any" });
      const text = String(Number(value.toFixed(3)));
      const setNumber = (typed: string) =>
        changeItem((copy) => {
          if (!typed) {
            throw new Error(`${label} needs a number.`);
          }
          set(copy, Number(typed));
        });
      fields.push(createField(label, input, text, setNumber));
    }
  };
  for (const [key, labels] of [
    ["position", ["X", "Y"]],
    ["size", ["Width", "Height"]],
  ] as const) {
    labels.forEach((label, axis) =>
      addNumber(label, item[key]?.[axis], (copy, value) => copy[key]?.splice(axis, 1, value)),
    );
  }
  addNumber("Radius", item.radius, (copy, value) => (copy.radius = value));
  addNumber("Width", item.width, (copy, value) => (copy.width = value));
  addNumber("Angle in degrees", item.angle && item.angle / RADIANS_PER_DEGREE, (copy, value) => {
    copy.angle = roundNumber(value * RADIANS_PER_DEGREE);
  });
  if (reference.kind === "zone") {
    const options = Object.keys(ZONE_PRESETS).map((name) => new Option(name));
    const preset = findPreset(scene, item);
    const custom = Object.assign(new Option("Other rules"), { disabled: true, hidden: !!preset });
    fields.push(
      createField(
        "Color",
        createElement("input", { type: "color" }),
        item.color ?? "#000000",
        (color) => changeItem((copy) => (copy.color = color)),
      ),
      createField(
        "Rule",
        createElement("select", {}, ...options, custom),
        preset ?? custom.value,
        (name) => changeItem((copy, sceneCopy) => applyPreset(sceneCopy, copy, name)),
      ),
    );
  }
  return fields;
}

/** The inputs for the task that students see. */
export function createMatchFields(scene: SceneDocument, changeScene: ChangeScene): HTMLElement[] {
  const { title = "", instructions = "", duration_s: durationS = "" } = scene.match ?? {};
  const changeMatch = (fields: object) =>
    changeScene((copy) => void Object.assign(requireMatch(copy), fields));
  return [
    createField("Title", createElement("input", { dir: "auto" }), title, (text) =>
      changeScene((copy) => {
        checkTitleSize(text);
        requireMatch(copy).title = text || undefined;
      }),
    ),
    createField(
      "Round in seconds",
      createElement("input", { type: "number" }),
      `${durationS}`,
      (text) => changeMatch({ duration_s: text ? Number(text) : undefined }),
    ),
    createField("Instructions", createElement("textarea", { dir: "auto" }), instructions, (text) =>
      changeMatch({ instructions: text }),
    ),
  ];
}
