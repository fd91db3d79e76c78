import type { Body, RayHit, Vector } from "tickarena";
import { getClosestPoint, getDistance, toLocalPoint, toWorldPoint } from "../geometry";

// As in src/client/binding/view_queries.cpp.
const STATIC_SEAM_WIDTH = 0.004;
const MOVING_SEAM_WIDTH = 0.013;
const SLIT_WIDTH_MAX = 2 * MOVING_SEAM_WIDTH;
const RAY_MARGIN = 0.00005;

/** A body in the frame of a ray, which is the positive x axis. A circle has one vertex. */
interface Outline {
  bodyId: number;
  vertices: Vector[];
  /** 0 unless the body is a circle. */
  radius: number;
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

/** Returns where a segment crosses the x axis. */
function findCrossing(start: Vector, end: Vector): number | undefined {
  return start.y > 0 !== end.y > 0
    ? start.x + ((end.x - start.x) * start.y) / (start.y - end.y)
    : undefined;
}

/** Returns the distance along the ray to a body: 0 from inside it, and Infinity for a miss. */
function getRayDistance({ vertices, radius }: Outline): number {
  let [entry, exit] = [Infinity, -Infinity];
  const addPoint = (x: number) => ([entry, exit] = [Math.min(entry, x), Math.max(exit, x)]);
  vertices.forEach((vertex, index) => {
    if (Math.abs(vertex.y) <= radius + RAY_MARGIN) {
      const halfChord = Math.sqrt(Math.max(0, radius ** 2 - vertex.y ** 2));
      addPoint(vertex.x - halfChord);
      addPoint(vertex.x + halfChord);
    }
    const crossing = findCrossing(vertex, vertices[(index + 1) % vertices.length]);
    if (crossing !== undefined) {
      addPoint(crossing);
    }
  });
  return exit >= 0 ? Math.max(0, entry) : Infinity;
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
    radius,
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
      const crossing = findCrossing(vertex, closest);
      if (crossing !== undefined && getDistance(vertex, closest) < source.margin + target.margin) {
        distance = crossing >= 0 ? Math.min(distance, crossing) : distance;
      }
    });
  }
  return distance;
}

/** Returns the nearest hit. A ray also ends in a narrow slit. `bodies` ascend by id. */
export function findRayHit(bodies: Body[], origin: Vector, angle: number): RayHit | undefined {
  let hit = { bodyId: 0, distance: Infinity };
  const allOutlines = bodies.map((body) => makeOutline(body, origin, angle));
  for (const outline of allOutlines) {
    const distance = getRayDistance(outline);
    if (distance <= hit.distance && distance < Infinity) {
      hit = { bodyId: outline.bodyId, distance };
    }
  }
  const directHitId = hit.bodyId;
  const outlines = allOutlines.filter(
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
