// Replaces PixiJS's generated code, which the gateway's content security policy forbids.
import "pixi.js/unsafe-eval";
import {
  autoDetectRenderer,
  Container,
  Graphics,
  type Renderer as PixiRenderer,
  Text,
} from "pixi.js";
import {
  BODY_COLUMN_COUNT,
  BODY_KINDS,
  BodyColumn,
  type Joint,
  type Scoreboard,
  SHAPES,
  type Vector,
  type WorldView,
} from "tickarena";
import {
  getDistance,
  getMidpoint,
  type Pose,
  readPose,
  readRovers,
  toWorldPoint,
} from "../geometry";
import { type Atlas, createAtlas } from "./atlas";
import { Camera } from "./camera";
import { COLORS, getBodyColor, getParticipantColor, getTeamColors } from "./palette";
import { drawPolygon, drawScenery } from "./scenery";
import { SpriteBatch } from "./sprite_batch";

export interface Highlight {
  /** Whose rover is marked as "You". */
  participantId?: number;
  /** The labels of rovers, by participant id. A change must come as another map. */
  names?: ReadonlyMap<number, string>;
  selectedBodyId?: number;
  /** The end of a line from the selected body. */
  pointer?: Vector;
}

const JOINT_WIDTH_M = 0.06;
const GEAR_TOOTH_COUNT = 8;
const PIVOT_SIZE_M = 0.24;
const PIVOT_SIZE_MIN_PX = 7;
const ROVER_RING_RADIUS_M = 0.8;
/** With more rovers, only one's own is labelled. */
const LABEL_COUNT_MAX = 40;
const LABEL_FONT_SIZE_PX = 13;
const PIXEL_RATIO_MAX = 2;

/** Display objects by key, which are destroyed after a frame that does not use them. */
class ObjectCache<Item extends Container> {
  readonly container = new Container();
  private items = new Map<number | string, Item>();
  private usedItems = new Map<number | string, Item>();

  getItem(key: number | string, create: () => Item): Item {
    const item = this.items.get(key) ?? this.container.addChild(create());
    this.items.delete(key);
    this.usedItems.set(key, item);
    return item;
  }

  endFrame(): void {
    this.items.forEach((item) => item.destroy({ children: true, context: true }));
    [this.items, this.usedItems] = [this.usedItems, new Map<number | string, Item>()];
  }
}

/** Draws a body table, with the joints and shapes of the view that it came from. */
export class Renderer {
  readonly camera: Camera;
  private readonly atlas: Atlas;
  private readonly scenery = new ObjectCache<Graphics>();
  private readonly polygons = new ObjectCache<Container>();
  private readonly labels = new ObjectCache<Text>();
  private readonly sprites = new SpriteBatch();
  private readonly markers = new Graphics();
  private readonly world = new Container({
    children: [this.scenery.container, this.polygons.container, this.sprites.container],
  });
  private readonly stage = new Container({
    children: [this.world, this.markers, this.labels.container],
  });
  private drawnTable: Float64Array = new Float64Array();
  private drawnState = "";
  private drawnNames: Highlight["names"];
  private scoreboard?: Scoreboard;
  /** By participant id. */
  private teamColors = new Map<number, number>();
  private taggedIds = new Set<number>();

  private constructor(
    private readonly pixi: PixiRenderer,
    viewport: HTMLElement,
  ) {
    this.atlas = createAtlas(pixi.name === "webgl");
    this.camera = new Camera(viewport);
    viewport.prepend(pixi.canvas);
  }

  static async create(viewport: HTMLElement): Promise<Renderer> {
    const pixi = await autoDetectRenderer({
      preference: ["webgl", "canvas"],
      antialias: true,
      autoDensity: true,
      background: COLORS.background,
      resolution: Math.min(devicePixelRatio, PIXEL_RATIO_MAX),
    });
    return new Renderer(pixi, viewport);
  }

  get canvas(): HTMLCanvasElement {
    return this.pixi.canvas;
  }

  /** Drops the shapes that are cached by body id, because a new log generation reuses ids. */
  invalidateShapes(): void {
    [this.scenery, this.polygons].forEach((cache) => cache.endFrame());
    this.drawnState = "";
  }

  /** Does nothing if the picture would be the same, so a resting arena costs no battery. */
  draw(view: WorldView, table: Float64Array, highlight: Highlight): void {
    const { width, height, center, scale } = this.camera;
    this.updateMatchColors(view.getScoreboard());
    const joints = view.getJoints();
    const jointKey = [
      joints.length,
      joints.at(-1)?.id,
      joints.filter((joint) => joint.hasMotor).length,
    ];
    const state = JSON.stringify([width, height, center, scale, highlight, jointKey]);
    const isSameState = state === this.drawnState && highlight.names === this.drawnNames;
    if (isSameState && areTablesEqual(table, this.drawnTable)) {
      return;
    }
    [this.drawnState, this.drawnTable, this.drawnNames] = [state, table, highlight.names];
    if (width !== this.pixi.screen.width || height !== this.pixi.screen.height) {
      this.pixi.resize(width, height);
    }
    this.world.position.copyFrom(this.camera.toScreen({ x: 0, y: 0 }));
    this.world.scale.set(scale, -scale);

    const offsets = new Map<number, number>();
    for (let offset = 0; offset < table.length; offset += BODY_COLUMN_COUNT) {
      offsets.set(table[offset + BodyColumn.id], offset);
    }
    const findPose = (bodyId = 0) => {
      const offset = offsets.get(bodyId);
      return offset === undefined ? undefined : readPose(table, offset);
    };
    this.sprites.clear();
    this.drawBodies(view, table);
    joints.forEach((joint) => this.drawJoint(joint, findPose(joint.bodyA), findPose(joint.bodyB)));
    this.markers.clear();
    this.drawRoverMarkers(readRovers(table), highlight);
    this.drawSelection(findPose(highlight.selectedBodyId), highlight.pointer);
    [this.scenery, this.polygons, this.labels].forEach((cache) => cache.endFrame());
    this.pixi.render(this.stage);
  }

  private updateMatchColors(scoreboard?: Scoreboard): void {
    if (scoreboard === this.scoreboard) {
      return;
    }
    [this.scoreboard, this.drawnState] = [scoreboard, ""];
    this.taggedIds = new Set(scoreboard?.taggedBodies.map(({ id }) => id));
    this.teamColors = getTeamColors(scoreboard);
  }

  private drawBodies(view: WorldView, table: Float64Array): void {
    const wallIds: number[] = [];
    for (let offset = 0; offset < table.length; offset += BODY_COLUMN_COUNT) {
      const id = table[offset + BodyColumn.id];
      const kind = BODY_KINDS[table[offset + BodyColumn.kind]];
      const shape = SHAPES[table[offset + BodyColumn.shape]];
      const width = 2 * table[offset + BodyColumn.halfWidth];
      const height = 2 * table[offset + BodyColumn.halfHeight];
      const ownerId = table[offset + BodyColumn.ownerId];
      // The ball of a match must not look like a team's.
      const color =
        shape === "circle" && this.taggedIds.has(id)
          ? COLORS.highlight
          : (this.teamColors.get(ownerId) ?? getBodyColor(id, ownerId, shape === "circle"));
      const pose = readPose(table, offset);
      if (kind === "static") {
        wallIds.push(id);
      } else if (shape === "polygon") {
        this.placePolygon(view, id, color, pose);
      } else if (kind === "rover" || shape === "circle") {
        const texture = kind === "rover" ? this.atlas.rover : this.atlas.ball;
        this.sprites.addSprite(texture, color, pose, width, height);
      } else {
        const [length, breadth] = [Math.max(width, height), Math.min(width, height)];
        const index = Math.min(
          this.atlas.boxes.length - 1,
          Math.round(Math.log2(length / breadth)),
        );
        pose.angle += height > width ? Math.PI / 2 : 0;
        this.sprites.addSprite(this.atlas.boxes[index], color, pose, length, breadth);
      }
    }
    const properties = view.getProperties();
    if (properties) {
      // Ids are never reused, so this changes whenever the set of walls does.
      const key = `${wallIds.length}:${wallIds.reduce((sum, id) => sum + id, 0)}`;
      const getWalls = () => wallIds.flatMap((id) => view.getBody(id) ?? []);
      this.scenery.getItem(key, () => drawScenery(properties, getWalls(), view.getMatch()?.zones));
    }
  }

  private placePolygon(view: WorldView, id: number, color: number, pose: Pose): void {
    const polygon = this.polygons.getItem(id, () => {
      const body = view.getBody(id);
      return new Container({ children: body ? [drawPolygon(body, color)] : [] });
    });
    polygon.position.copyFrom(pose);
    polygon.rotation = pose.angle;
  }

  private drawJoint(joint: Joint, first?: Pose, second?: Pose): void {
    if (!first || !second) {
      return;
    }
    const ends = [toWorldPoint(first, joint.anchorA), toWorldPoint(second, joint.anchorB)] as const;
    const passiveColor = joint.kind === "spring" ? COLORS.spring : COLORS.joint;
    const color = joint.hasMotor ? COLORS.motor : passiveColor;
    const width = Math.max(JOINT_WIDTH_M, 1 / this.camera.scale);
    const angle = Math.atan2(ends[1].y - ends[0].y, ends[1].x - ends[0].x);
    const pose = { ...getMidpoint(...ends), angle };
    this.sprites.addSprite(this.atlas.line, color, pose, getDistance(...ends), width);
    const size = Math.max(PIVOT_SIZE_M, PIVOT_SIZE_MIN_PX / this.camera.scale);
    const pivot = { ...ends[1], angle: second.angle };
    if (joint.kind === "revolute") {
      // A screw head, whose slot turns with the second body.
      if (joint.hasMotor) {
        // The teeth of a gear.
        for (let index = 0; index < GEAR_TOOTH_COUNT / 2; index++) {
          const tooth = { ...pivot, angle: pivot.angle + (2 * Math.PI * index) / GEAR_TOOTH_COUNT };
          this.sprites.addSprite(this.atlas.line, color, tooth, 2.4 * size, size / 2.5);
        }
      }
      this.sprites.addSprite(this.atlas.dot, COLORS.background, pivot, 1.25 * size, 1.25 * size);
      this.sprites.addSprite(this.atlas.dot, color, pivot, size, size);
      this.sprites.addSprite(this.atlas.line, COLORS.background, pivot, 0.7 * size, size / 5);
    } else if (joint.kind === "weld") {
      this.sprites.addSprite(this.atlas.boxes[0], color, pivot, size, size);
    } else {
      for (const end of ends) {
        this.sprites.addSprite(this.atlas.dot, color, { ...end, angle }, 2.5 * width, 2.5 * width);
      }
    }
  }

  private drawRoverMarkers(rovers: Map<number, Pose>, { participantId, names }: Highlight): void {
    const radius = Math.max(10, ROVER_RING_RADIUS_M * this.camera.scale);
    const shownLabels: Text[] = [];
    const getPriority = (ownerId: number) => (ownerId === participantId ? 0 : ownerId);
    const sortedRovers = [...rovers].sort(
      ([first], [second]) => getPriority(first) - getPriority(second),
    );
    for (const [ownerId, pose] of sortedRovers) {
      const isOwn = ownerId === participantId;
      if (!isOwn && rovers.size > LABEL_COUNT_MAX) {
        continue;
      }
      const color = this.teamColors.get(ownerId) ?? getParticipantColor(ownerId);
      const { x, y } = this.camera.toScreen(pose);
      const text = isOwn ? "You" : names?.get(ownerId) || String(ownerId);
      const style = {
        fill: color,
        stroke: { color: COLORS.background, width: 4, join: "round" as const },
        fontSize: LABEL_FONT_SIZE_PX,
        fontFamily: "system-ui",
        fontWeight: "600" as const,
      };
      const label = this.labels.getItem(
        `${ownerId}:${color}:${text}`,
        () => new Text({ text, style, anchor: 0.5 }),
      );
      label.position.set(x, y - radius - (isOwn ? 10 : 2));
      label.visible = !shownLabels.some((other) => areLabelsOverlapping(label, other));
      if (label.visible) {
        shownLabels.push(label);
      }
      if (isOwn) {
        this.markers.circle(x, y, radius).fill({ color, alpha: 0.1 }).stroke({ color, width: 2 });
      }
    }
  }

  private drawSelection(pose?: Pose, pointer?: Vector): void {
    if (!pose) {
      return;
    }
    const start = this.camera.toScreen(pose);
    const end = this.camera.toScreen(pointer ?? pose);
    const style = { color: COLORS.highlight, width: 2 };
    this.markers.moveTo(start.x, start.y).lineTo(end.x, end.y).stroke(style);
    this.markers.circle(start.x, start.y, 7).stroke(style).circle(end.x, end.y, 3).fill(style);
  }
}

function areLabelsOverlapping(first: Text, second: Text): boolean {
  return (
    2 * Math.abs(first.x - second.x) < first.width + second.width &&
    Math.abs(first.y - second.y) < LABEL_FONT_SIZE_PX
  );
}

function areTablesEqual(first: Float64Array, second: Float64Array): boolean {
  return (
    first === second ||
    (first.length === second.length && first.every((value, index) => value === second[index]))
  );
}
