import {
  type Item,
  replaceZoneRules,
  requireMatch,
  type Rule,
  type SceneDocument,
} from "./scene_document";

const CRATE_TAG = "crate";
const ADD = { type: "add", value: 1 };
const RETURN = { type: "return_body" };

/** The rule of each preset, without its zone. */
export const ZONE_PRESETS: Record<string, Rule | undefined> = {
  "Marking only": undefined,
  "Finish: the first rover wins": {
    when: "enter",
    body: "rover",
    event: "Finish",
    actions: [ADD, { type: "finish" }],
  },
  "Depot: deliver with the gripper": {
    when: "enter",
    body: CRATE_TAG,
    event: "Delivery",
    actions: [ADD, RETURN],
  },
  "Track: leaving it restarts": { when: "leave", body: "rover", actions: [RETURN] },
  "Hazard: entering it restarts": { when: "enter", body: "rover", actions: [RETURN] },
  "Ring: leaving it eliminates": {
    when: "leave",
    body: "rover",
    event: "Out",
    actions: [{ type: "eliminate" }],
  },
};

/** Returns undefined if the zone has other rules. */
export function findPreset(scene: SceneDocument, zone: Item): string | undefined {
  const describeRules = (rules: Rule[]) =>
    JSON.stringify(rules.map(({ when, body, actions }) => [when, body, actions]));
  const rules = scene.match?.rules.filter((rule) => zone.name && rule.zone === zone.name) ?? [];
  return Object.entries(ZONE_PRESETS).find(
    ([, rule]) => describeRules(rule ? [rule] : []) === describeRules(rules),
  )?.[0];
}

/** Replaces the rules of `zone`. */
export function applyPreset(scene: SceneDocument, zone: Item, presetName: string): void {
  const match = requireMatch(scene);
  for (let number = 1; !zone.name; number++) {
    const name = `zone ${number}`;
    zone.name = match.zones.some((other) => other.name === name) ? undefined : name;
  }
  const rule = ZONE_PRESETS[presetName];
  replaceZoneRules(match, zone.name, rule ? [{ ...rule, zone: zone.name }] : []);
  if (rule?.body === CRATE_TAG) {
    const bodies = scene.bodies.filter(({ type }) => type === "dynamic");
    if (bodies.length === 0) {
      throw new Error("A depot needs a crate or a ball. Add one first.");
    }
    bodies.forEach((body) => (body.tags = [...new Set([...(body.tags ?? []), CRATE_TAG])]));
    match.gripper = { ...match.gripper, tags: [CRATE_TAG] };
  }
}
