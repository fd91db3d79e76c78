import type { Body, RayHit, Vector } from "tickarena";
import { toLocalPoint } from "../geometry";

// As in src/client/binding/view_queries.cpp.
const STATIC_SEAM_WIDTH = 0.004;
const MOVING_SEAM_WIDTH = 0.013;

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

/** Returns the nearest hit. A ray also ends in a seam, where it has grazed a body on each side. */
export function findRayHit(bodies: Body[], origin: Vector, angle: number): RayHit | undefined {
  const [middle, left, right] = [0, 1, -1].map((side) => {
    let hit = { bodyId: 0, distance: Infinity };
    for (const body of bodies) {
      const offset = side * (body.kind === "static" ? STATIC_SEAM_WIDTH : MOVING_SEAM_WIDTH);
      const [x, y] = [origin.x - offset * Math.sin(angle), origin.y + offset * Math.cos(angle)];
      const distance = getRayDistance(body, { x, y }, angle);
      if (distance <= hit.distance && distance < Infinity) {
        hit = { bodyId: body.id, distance };
      }
    }
    return hit;
  });
  const seam = left.distance > right.distance ? left : right;
  const hit = left.bodyId !== right.bodyId && seam.distance < middle.distance ? seam : middle;
  return hit.bodyId ? hit : undefined;
}
