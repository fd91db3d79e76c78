import { parseJson } from "./http.js";
import type { MatchClock, MatchDefinition, Scoreboard } from "./match_types.js";
import {
  type ArenaProperties,
  type Body,
  BODY_KINDS,
  type Joint,
  JOINT_KINDS,
  type JointDetails,
  type RayHit,
  SHAPES,
  type Vector,
} from "./types.js";

/** The columns of WorldView.getBodyTable(). `kind` and `shape` index BODY_KINDS and SHAPES. */
export const BodyColumn = {
  id: 0,
  kind: 1,
  shape: 2,
  ownerId: 3,
  x: 4,
  y: 5,
  angle: 6,
  halfWidth: 7,
  halfHeight: 8,
} as const;
export const BODY_COLUMN_COUNT = 9;
const JOINT_COLUMN_COUNT = 10;

/** WebAssembly would read `null`, `""` and booleans as 0 or 1. NaN is the id of no body. */
export function convertBodyId(bodyId: number): number {
  return Number(String(bodyId).trim() || NaN);
}

function readVector(numbers: Float64Array, index: number): Vector {
  return { x: numbers[index], y: numbers[index + 1] };
}

function splitRows(numbers: Float64Array, columnCount: number): Float64Array[] {
  return Array.from({ length: numbers.length / columnCount }, (_, index) =>
    numbers.subarray(index * columnCount, (index + 1) * columnCount),
  );
}

function readBody(row: Float64Array): Body {
  return {
    id: row[BodyColumn.id],
    kind: BODY_KINDS[row[BodyColumn.kind]],
    shape: SHAPES[row[BodyColumn.shape]],
    ownerId: row[BodyColumn.ownerId],
    x: row[BodyColumn.x],
    y: row[BodyColumn.y],
    angle: row[BodyColumn.angle],
    width: 2 * row[BodyColumn.halfWidth],
    height: 2 * row[BodyColumn.halfHeight],
    vertices: splitRows(row.subarray(BODY_COLUMN_COUNT), 2).map((pair) => readVector(pair, 0)),
  };
}

/** Read access to the bodies and joints of the newest tick. Results are copies. */
export abstract class WorldView {
  private matchRevision = NaN;
  private readonly matchResults = new Map<string, unknown>();

  /** Runs a query of src/client/binding/view_queries.hpp. */
  protected abstract runQuery(name: string, ...values: number[]): Float64Array;

  /** Returns undefined while there is no view. */
  getProperties(): ArenaProperties | undefined {
    const numbers = this.runQuery("get_properties");
    if (numbers.length === 0) {
      return undefined;
    }
    return {
      isPaused: numbers[0] !== 0,
      isSpawnLocked: numbers[1] !== 0,
      gravity: readVector(numbers, 2),
      boundsMin: readVector(numbers, 4),
      boundsMax: readVector(numbers, 6),
    };
  }

  /** True while students may only drive their rover and use its gripper. */
  isDriveOnly(): boolean {
    return this.runQuery("get_properties")[8] === 1;
  }

  getBody(bodyId: number): Body | undefined {
    const numbers = this.runQuery("get_body", convertBodyId(bodyId));
    return numbers.length > 0 ? readBody(numbers) : undefined;
  }

  getBodies(): Body[] {
    return splitRows(this.getBodyTable(), BODY_COLUMN_COUNT)
      .map(readBody)
      .map((body) => (body.shape === "polygon" && this.getBody(body.id)) || body);
  }

  /** All bodies as rows of BODY_COLUMN_COUNT numbers, without an object per body. */
  getBodyTable(): Float64Array {
    return this.runQuery("get_bodies");
  }

  getJoints(): Joint[] {
    return splitRows(this.runQuery("get_joints"), JOINT_COLUMN_COUNT).map((row) => ({
      id: row[0],
      kind: JOINT_KINDS[row[1]],
      ownerId: row[2],
      bodyA: row[3],
      bodyB: row[4],
      anchorA: readVector(row, 5),
      anchorB: readVector(row, 7),
      hasMotor: row[9] !== 0,
    }));
  }

  /** Undefined if the scene has no match, like the next two. Do not modify the result. */
  getMatch(): MatchDefinition | undefined {
    return this.runCachedQuery("get_match") as MatchDefinition | undefined;
  }

  /** Returns the same object until the scoreboard changes. Do not modify it. */
  getScoreboard(): Scoreboard | undefined {
    return this.runCachedQuery("get_scoreboard") as Scoreboard | undefined;
  }

  getClock(): MatchClock | undefined {
    return this.runJsonQuery("get_clock") as MatchClock | undefined;
  }

  /** The `#rrggbb` below each floor sensor of the participant's rover; null for the bare floor. */
  getFloorColors(): (string | null)[] {
    return (this.runJsonQuery("get_floor_colors") ?? []) as (string | null)[];
  }

  /** The results that the methods above need, by query, for a copy of the view in another thread. */
  copyQueries(): Record<string, Float64Array> {
    const names = [
      "get_properties",
      "get_bodies",
      "get_joints",
      "get_match_revision",
      "get_match",
      "get_scoreboard",
      "get_clock",
      "get_floor_colors",
    ];
    const queries = Object.fromEntries(names.map((name) => [name, this.runQuery(name)]));
    const table = queries.get_bodies;
    const copyBody = (id: number) => (queries[`get_body ${id}`] = this.runQuery("get_body", id));
    copyBody(0);
    for (let offset = 0; offset < table.length; offset += BODY_COLUMN_COUNT) {
      // Only a polygon has more than its row of the table.
      if (SHAPES[table[offset + BodyColumn.shape]] === "polygon") {
        copyBody(table[offset + BodyColumn.id]);
      }
    }
    return queries;
  }

  /** The angle in [-π, π] of a joint of Arena.fetchDetails(); undefined if a body is gone. */
  getJointAngle({ bodyA, bodyB, zeroAngle }: JointDetails): number | undefined {
    const [first, second] = [this.getBody(bodyA), this.getBody(bodyB)];
    const angle = first && second && second.angle - first.angle - zeroAngle;
    return angle && Math.atan2(Math.sin(angle), Math.cos(angle));
  }

  /** Returns the nearest body within `length`. A ray from inside a body hits it at distance 0. */
  castRay(origin: Vector, angle: number, length: number, ignoredBodyId = 0): RayHit | undefined {
    const ignoredId = convertBodyId(ignoredBodyId);
    const hit = this.runQuery("cast_ray", origin.x, origin.y, angle, length, ignoredId);
    return hit.length > 0 ? { bodyId: hit[0], distance: hit[1] } : undefined;
  }

  protected runJsonQuery(name: string): unknown {
    const { buffer, length } = this.runQuery(name);
    return length > 0 ? parseJson(new Uint8Array(buffer)) : undefined;
  }

  private runCachedQuery(name: string): unknown {
    const [revision] = this.runQuery("get_match_revision");
    if (revision !== this.matchRevision) {
      this.matchRevision = revision;
      this.matchResults.clear();
    }
    if (!this.matchResults.has(name)) {
      this.matchResults.set(name, this.runJsonQuery(name));
    }
    return this.matchResults.get(name);
  }
}
