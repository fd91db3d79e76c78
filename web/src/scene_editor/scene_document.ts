// The parts of a scene document (docs/scenes.md) that the editor changes. It keeps all others.
import type { Vector } from "tickarena";
import { getDistance, getSegmentDistance, toLocalPoint, toWorldPoint } from "../geometry";

export type Point = [x: number, y: number];

/** A body, a zone or a rover's start. */
export interface Item {
  name?: string;
  type?: string;
  position?: Point;
  angle?: number;
  size?: Point;
  radius?: number;
  vertices?: Point[];
  line?: Point[];
  width?: number;
  color?: string;
  tags?: string[];
}

export interface Rule {
  when: string;
  body?: string;
  zone?: string;
  event?: string;
  actions: { type: string; value?: number }[];
}

export interface Match {
  title?: string;
  instructions?: string;
  duration_s?: number;
  zones: Item[];
  rules: Rule[];
  remaining_players?: number;
  teams?: { rover_starts?: Item[]; rover_area?: { min: Point; max: Point } }[];
  floor_sensors?: Point[];
  gripper?: { tags: string[] };
}

export interface SceneDocument {
  bodies: Item[];
  joints: { body_a: string; body_b: string }[];
  rover_starts: Item[];
  match?: Match;
}

export type ItemKind = "start" | "body" | "zone";

/** Stays valid in a copy of its document. */
export interface ItemReference {
  kind: ItemKind;
  index: number;
}

const ROVER_SIZE: Point = [0.9, 0.6];
const CIRCLE_POINT_COUNT = 32;

export const toVector = ([x, y]: Point): Vector => ({ x, y });

/** Adds a match, with three floor sensors, unless there is one. */
export function requireMatch(scene: SceneDocument): Match {
  const floorSensors = [0.2, 0, -0.2].map((y): Point => [0.5, y]);
  return (scene.match ??= { zones: [], rules: [], floor_sensors: floorSensors });
}

function listCollections(scene: SceneDocument, kind: ItemKind): Item[][] {
  const teamStarts = scene.match?.teams?.map((team) => team.rover_starts ?? []) ?? [];
  return {
    start: [scene.rover_starts, ...teamStarts],
    body: [scene.bodies],
    zone: [scene.match?.zones ?? []],
  }[kind];
}

export function listItems(scene: SceneDocument, kind: ItemKind): Item[] {
  return listCollections(scene, kind).flat();
}

export function getItem(scene: SceneDocument, { kind, index }: ItemReference): Item {
  return listItems(scene, kind)[index];
}

/** In world coordinates: a polygon, or the points of a line. */
export function getOutline(item: Item): Vector[] {
  const { radius, position = [0, 0], angle = 0, size = ROVER_SIZE } = item;
  const getCirclePoint = (_: unknown, index: number): Point => {
    const direction = (2 * Math.PI * index) / CIRCLE_POINT_COUNT;
    return [(radius ?? 0) * Math.cos(direction), (radius ?? 0) * Math.sin(direction)];
  };
  const corners = [-1, 1, 1, -1].map((sign, index): Point => [
    (sign * size[0]) / 2,
    ((index < 2 ? -1 : 1) * size[1]) / 2,
  ]);
  const points =
    item.line ??
    item.vertices ??
    (radius ? Array.from({ length: CIRCLE_POINT_COUNT }, getCirclePoint) : corners);
  return points.map((point) => toWorldPoint({ ...toVector(position), angle }, toVector(point)));
}

function containsPoint(item: Item, point: Vector, margin: number): boolean {
  const outline = getOutline(item);
  const edges = outline.map((end, index) => [outline.at(index - 1) ?? end, end]);
  const isNear = ([start, end]: Vector[]) =>
    getSegmentDistance(point, start, end) <= margin + (item.width ?? 0) / 2;
  const isLeftOf = ([start, end]: Vector[]) =>
    toLocalPoint({ ...start, angle: getDirection(start, end) }, point).y >= 0;
  return item.line ? edges.slice(1).some(isNear) : edges.every(isLeftOf) || edges.some(isNear);
}

export function getDirection(start: Vector, end: Vector): number {
  return Math.atan2(end.y - start.y, end.x - start.x);
}

/** Returns the topmost item within `margin` of `point`. */
export function findItem(scene: SceneDocument, point: Vector, margin: number) {
  for (const kind of ["start", "body", "zone"] as const) {
    const index = listItems(scene, kind)
      .map((item) => containsPoint(item, point, margin))
      .lastIndexOf(true);
    if (index >= 0) {
      return { kind, index };
    }
  }
  return undefined;
}

export const roundNumber = (value: number) => Number(value.toFixed(6));

export function moveItem(item: Item, offset: Vector): void {
  const move = ([x, y]: Point): Point => [roundNumber(x + offset.x), roundNumber(y + offset.y)];
  if (item.position) {
    item.position = move(item.position);
  } else {
    item.line &&= item.line.map(move);
    item.vertices &&= item.vertices.map(move);
  }
}

/** Also removes the joints and rules that name the item. */
export function removeItem(scene: SceneDocument, reference: ItemReference): void {
  const item = getItem(scene, reference);
  const items = listCollections(scene, reference.kind).find((list) => list.includes(item));
  items?.splice(items.indexOf(item), 1);
  if (reference.kind === "body") {
    scene.joints = scene.joints.filter(
      (joint) => joint.body_a !== item.name && joint.body_b !== item.name,
    );
  } else if (reference.kind === "zone" && scene.match && item.name) {
    replaceZoneRules(scene.match, item.name, []);
  }
}

/** A round ends with its last player while some rule eliminates players, unless it is a race. */
export function replaceZoneRules(match: Match, zoneName: string, rules: Rule[]): void {
  const hasAction = (actionType: string) =>
    match.rules.some(({ actions }) => actions.some(({ type }) => type === actionType));
  const getRemainingPlayerCount = () => Number(hasAction("eliminate") && !hasAction("finish"));
  const previousCount = getRemainingPlayerCount();
  match.rules = [...match.rules.filter(({ zone }) => zone !== zoneName), ...rules];
  if (getRemainingPlayerCount() !== previousCount) {
    match.remaining_players = getRemainingPlayerCount();
  }
}

export type Tool = "Wall" | "Crate" | "Ball" | "Zone" | "Line" | "Start";

/** The item that `tool` draws with a drag from `start` to `end`, or with a click. */
export function createItem(tool: Tool, start: Vector, end: Vector): [ItemKind, Item] {
  const position: Point = [end.x, end.y];
  const center: Point = [roundNumber((start.x + end.x) / 2), roundNumber((start.y + end.y) / 2)];
  const [length, angle] = [getDistance(start, end), getDirection(start, end)].map(roundNumber);
  const size = [end.x - start.x, end.y - start.y].map((side) => roundNumber(Math.abs(side)) || 2);
  const line: Point[] = [[start.x, start.y], length > 0 ? position : [start.x + 2, start.y]];
  const items: Record<Tool, [ItemKind, Item]> = {
    Wall: ["body", { type: "static", size: [(length || 2) + 0.3, 0.3], position: center, angle }],
    Crate: ["body", { type: "dynamic", size: [0.5, 0.5], position, angle: 0 }],
    Ball: ["body", { type: "dynamic", radius: 0.3, position, angle: 0 }],
    Zone: ["zone", { color: "#2f9e5b", size: size as Point, position: center }],
    Line: ["zone", { color: "#f5f5f5", width: 0.5, line }],
    Start: ["start", { position: [start.x, start.y], angle }],
  };
  return items[tool];
}

/** A team with its own starts or area uses no others, so `start` goes to the nearest such team. */
function selectStarts(scene: SceneDocument, { position = [0, 0] }: Item): Item[] {
  const [nearest] = (scene.match?.teams ?? [])
    .flatMap((team) => {
      const { rover_starts: starts = [], rover_area: area } = team;
      const points = [...starts.map((start) => start.position), area?.min, area?.max];
      return points.flatMap((point) =>
        point ? [{ team, distance: getDistance(toVector(point), toVector(position)) }] : [],
      );
    })
    .sort((first, second) => first.distance - second.distance);
  return nearest ? (nearest.team.rover_starts ??= []) : scene.rover_starts;
}

/** A line that starts where another one ends continues it. */
export function addItem(scene: SceneDocument, kind: ItemKind, item: Item): ItemReference {
  const items = {
    zone: () => requireMatch(scene).zones,
    body: () => scene.bodies,
    start: () => selectStarts(scene, item),
  }[kind]();
  const [first, second] = item.line ?? [];
  const index = items.findIndex(({ line }) => first && String(line?.at(-1)) === String(first));
  if (index >= 0) {
    items[index].line?.push(second);
    return { kind, index };
  }
  // A crate or ball counts as the others do.
  const tags = scene.bodies.find((body) => body.tags && !body.radius === !item.radius)?.tags;
  if (item.type === "dynamic") {
    item.tags = scene.match?.gripper?.tags.slice(0, 1) ?? tags?.slice();
  }
  items.push(item);
  return { kind, index: listItems(scene, kind).indexOf(item) };
}
