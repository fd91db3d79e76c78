import { Graphics } from "pixi.js";
import type { ArenaProperties, Body, Zone } from "tickarena";
import { toWorldPoint } from "../geometry";
import { COLORS } from "./palette";

/** PixiJS chooses the segments of a circle from its radius, so it must not be given meters. */
const UNITS_PER_METER = 100;
const EDGE_WIDTH = 0.05 * UNITS_PER_METER;
const GRID_LINE_COUNT_MAX = 160;
const GRID_LINES_PER_MAJOR_LINE = 5;

function createGraphics(): Graphics {
  const graphics = new Graphics();
  graphics.scale.set(1 / UNITS_PER_METER);
  return graphics;
}

function addOutline(graphics: Graphics, body: Body): Graphics {
  if (body.shape === "circle") {
    const [x, y, radius] = [body.x, body.y, body.width / 2].map((value) => value * UNITS_PER_METER);
    graphics.circle(x, y, radius);
  } else {
    const [x, y] = [body.width / 2, body.height / 2];
    const corners = [
      { x, y },
      { x: -x, y },
      { x: -x, y: -y },
      { x, y: -y },
    ];
    const points = (body.shape === "box" ? corners : body.vertices)
      .map((vertex) => toWorldPoint(body, vertex))
      .flatMap((point) => [point.x * UNITS_PER_METER, point.y * UNITS_PER_METER]);
    graphics.poly(points);
  }
  return graphics;
}

/** Draws `body` in its own frame. */
export function drawPolygon(body: Body, color: number): Graphics {
  return addOutline(createGraphics(), { ...body, x: 0, y: 0, angle: 0 })
    .fill(color)
    .stroke({ color: COLORS.background, alpha: 0.4, width: EDGE_WIDTH, alignment: 1 });
}

function drawZone(graphics: Graphics, { color, radius, points }: Zone): void {
  if (!color) {
    return;
  }
  const coordinates = points.flatMap(({ x, y }) => [x * UNITS_PER_METER, y * UNITS_PER_METER]);
  if (radius === 0) {
    graphics.poly(coordinates).fill(color);
  } else if (points.length === 1) {
    graphics.circle(coordinates[0], coordinates[1], radius * UNITS_PER_METER).fill(color);
  } else {
    graphics
      .poly(coordinates, false)
      .stroke({ color, width: 2 * radius * UNITS_PER_METER, cap: "round", join: "round" });
  }
}

/** Draws the floor, its grid, its zones and the static bodies. */
export function drawScenery(
  { boundsMin, boundsMax }: ArenaProperties,
  walls: Body[],
  zones: Zone[] = [],
): Graphics {
  const graphics = createGraphics();
  const [left, bottom, right, top] = [boundsMin.x, boundsMin.y, boundsMax.x, boundsMax.y].map(
    (value) => value * UNITS_PER_METER,
  );
  graphics.rect(left, bottom, right - left, top - bottom).fill(COLORS.floor);
  let spacing = UNITS_PER_METER;
  while (Math.max(right - left, top - bottom) / spacing > GRID_LINE_COUNT_MAX) {
    spacing *= GRID_LINES_PER_MAJOR_LINE;
  }
  for (const step of [spacing, spacing * GRID_LINES_PER_MAJOR_LINE]) {
    for (let x = Math.ceil(left / step) * step; x < right; x += step) {
      graphics.moveTo(x, bottom).lineTo(x, top);
    }
    for (let y = Math.ceil(bottom / step) * step; y < top; y += step) {
      graphics.moveTo(left, y).lineTo(right, y);
    }
    graphics.stroke({ color: COLORS.grid, alpha: 0.07, width: spacing / 30 });
  }
  zones.forEach((zone) => drawZone(graphics, zone));
  // All edges come before all fills, so that walls that touch merge into one shape.
  const edge = { color: COLORS.wallEdge, width: 2 * EDGE_WIDTH };
  walls.forEach((wall) => addOutline(graphics, wall).stroke(edge));
  walls.forEach((wall) => addOutline(graphics, wall).fill(COLORS.wall));
  return graphics;
}
