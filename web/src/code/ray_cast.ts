import type { Body, RayHit, Vector } from "tickarena";
import { getClosestPoint, getDistance, toLocalPoint, toWorldPoint } from "../geometry";

// As in src/client/binding/view_queries.cpp.
const STATIC_SEAM_WIDTH = 0.004;
const MOVING_SEAM_WIDTH = 0.013;
const SLIT_WIDTH_MAX = 2 * MOVING_SEAM_WIDTH;

/** A body in the frame of a ray, which is the positive x axis. A circle has one vertex. */
interface Outline {
  bodyId: number;
  vertices: Vector[];
  /** The seam width, plus the radius of a circle. */
  margin: number;
  min: Vector;
  max: Vector;
}

function getVertices({ shape, vertices, width, height }: Body): Vector[] {
  const [x, y] = [width / 2, height / 2];
  return shape === "polygon"
    ? vertices
    : [
        { x, y },
        { x: -x, y },
        { x: -x, y: -y },
        { x, y: -y },
      ];
}

/** Returns the distance along a ray to `body`: 0 from inside it, and Infinity for a miss. */
function getRayDistance(body: Body, origin: Vector, angle: number): number {
  const { x, y } = toLocalPoint(body, origin);
  const [directionX, directionY] = [Math.cos(angle - body.angle), Math.sin(angle - body.angle)];
  if (body.shape === "circle") {
    const middle = -(x * directionX + y * directionY);
    const halfChord = Math.sqrt((body.width / 2) ** 2 - (x * x + y * y - middle ** 2));
    return middle + halfChord >= 0 ? Math.max(0, middle - halfChord) : Infinity;
  }
  let [entry, exit] = [0, Infinity];
  getVertices(body).forEach((start, index, vertices) => {
    const end = vertices[(index + 1) % vertices.length];
    const [normalX, normalY] = [end.y - start.y, start.x - end.x];
    const depth = normalX * (start.x - x) + normalY * (start.y - y);
    const rate = normalX * directionX + normalY * directionY;
    if (rate < 0) {
      entry = Math.max(entry, depth / rate);
    } else if (rate > 0 || depth < 0) {
      exit = Math.min(exit, depth / Math.abs(rate));
    }
  });
  return entry <= exit ? entry : Infinity;
}

function makeOutline(body: Body, origin: Vector, angle: number): Outline {
  const isCircle = body.shape === "circle";
  const radius = isCircle ? body.width / 2 : 0;
  const points = isCircle ? [body] : getVertices(body).map((vertex) => toWorldPoint(body, vertex));
  const vertices = points.map((point) => toLocalPoint({ x: origin.x, y: origin.y, angle }, point));
  const [xValues, yValues] = [vertices.map(({ x }) => x), vertices.map(({ y }) => y)];
  return {
    bodyId: body.id,
    vertices,
    margin: radius + (body.kind === "static" ? STATIC_SEAM_WIDTH : MOVING_SEAM_WIDTH),
    min: { x: Math.min(...xValues) - radius, y: Math.min(...yValues) - radius },
    max: { x: Math.max(...xValues) + radius, y: Math.max(...yValues) + radius },
  };
}

/** A slit is closed by the shortest segments from the vertices of `source` to the edges of `target`. */
function getSlitDistance(source: Outline, target: Outline): number {
  let distance = Infinity;
  for (const vertex of source.vertices) {
    target.vertices.forEach((start, index, vertices) => {
      const closest = getClosestPoint(vertex, start, vertices[(index + 1) % vertices.length]);
      const crossesAxis = vertex.y > 0 !== closest.y > 0;
      if (crossesAxis && getDistance(vertex, closest) < source.margin + target.margin) {
        const crossing = vertex.x + ((closest.x - vertex.x) * vertex.y) / (vertex.y - closest.y);
        distance = crossing >= 0 ? Math.min(distance, crossing) : distance;
      }
    });
  }
  return distance;
}

/** Returns the nearest hit. A ray also ends in a narrow slit. `bodies` ascend by id. */
export function findRayHit(bodies: Body[], origin: Vector, angle: number): RayHit | undefined {
  let hit = { bodyId: 0, distance: Infinity };
  for (const body of bodies) {
    const distance = getRayDistance(body, origin, angle);
    if (distance <= hit.distance && distance < Infinity) {
      hit = { bodyId: body.id, distance };
    }
  }
  const directHitId = hit.bodyId;
  const outlines = bodies
    .map((body) => makeOutline(body, origin, angle))
    .filter(
      ({ min, max }) => Math.max(min.y, -max.y, min.x - hit.distance, -max.x) < SLIT_WIDTH_MAX,
    );
  outlines.forEach((first, index) => {
    for (const second of outlines.slice(index + 1)) {
      if (Math.max(first.min.x - second.max.x, second.min.x - first.max.x) > SLIT_WIDTH_MAX) {
        continue;
      }
      const distance = Math.min(getSlitDistance(first, second), getSlitDistance(second, first));
      if (distance < hit.distance) {
        hit = { bodyId: first.bodyId === directHitId ? directHitId : second.bodyId, distance };
      }
    }
  });
  return hit.bodyId ? hit : undefined;
}
