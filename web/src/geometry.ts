import { BODY_COLUMN_COUNT, BODY_KINDS, BodyColumn, type Vector } from "tickarena";

export interface Pose extends Vector {
  angle: number;
}

const ROVER_KIND = BODY_KINDS.indexOf("rover");

export function toWorldPoint(pose: Pose, { x, y }: Vector): Vector {
  const [cosine, sine] = [Math.cos(pose.angle), Math.sin(pose.angle)];
  return { x: pose.x + x * cosine - y * sine, y: pose.y + x * sine + y * cosine };
}

export function toLocalPoint(pose: Pose, { x, y }: Vector): Vector {
  return toWorldPoint({ x: 0, y: 0, angle: -pose.angle }, { x: x - pose.x, y: y - pose.y });
}

export function getDistance(first: Vector, second: Vector): number {
  return Math.hypot(first.x - second.x, first.y - second.y);
}

export function getMidpoint(first: Vector, second: Vector): Vector {
  return { x: (first.x + second.x) / 2, y: (first.y + second.y) / 2 };
}

/** Returns the point of the segment from `start` to `end` that is closest to `point`. */
export function getClosestPoint(point: Vector, start: Vector, end: Vector): Vector {
  const [x, y] = [end.x - start.x, end.y - start.y];
  const projection = ((point.x - start.x) * x + (point.y - start.y) * y) / (x * x + y * y || 1);
  const fraction = Math.max(0, Math.min(1, projection));
  return { x: start.x + fraction * x, y: start.y + fraction * y };
}

export function getSegmentDistance(point: Vector, start: Vector, end: Vector): number {
  return getDistance(point, getClosestPoint(point, start, end));
}

/** `offset` is the index of the first number of a body's row in a body table. */
export function readPose(table: Float64Array, offset: number): Pose {
  return {
    x: table[offset + BodyColumn.x],
    y: table[offset + BodyColumn.y],
    angle: table[offset + BodyColumn.angle],
  };
}

/** Returns the pose of each rover by the id of its owner. */
export function readRovers(table: Float64Array): Map<number, Pose> {
  const rovers = new Map<number, Pose>();
  for (let offset = 0; offset < table.length; offset += BODY_COLUMN_COUNT) {
    if (table[offset + BodyColumn.kind] === ROVER_KIND) {
      rovers.set(table[offset + BodyColumn.ownerId], readPose(table, offset));
    }
  }
  return rovers;
}
