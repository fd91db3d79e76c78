// A reset gives every body a new id. These functions find the ids that belong to one body.

import type { Body, Measurement, Replay } from "tickarena";
import type { TickRange } from "./measurement_cache";

/**
 * Returns the id that the body `bodyId` of `tick` has at `tick + direction`, if a reset lies in
 * between, or "unknown" if an older engine version did not record it.
 */
function findIdAcrossReset(replay: Replay, bodyId: number, tick: number, direction: number) {
  const shownTick = replay.tick;
  const [source, target] = [tick, tick + direction].map((stateTick) => {
    replay.seek(stateTick);
    return { bodies: replay.getBodies(), sceneIds: replay.getSceneBodyIds() };
  });
  replay.seek(shownTick);
  const sourceBodies = new Map(source.bodies.map((body) => [body.id, body]));
  const body = sourceBodies.get(bodyId);
  if (!body || target.bodies.some(({ id }) => sourceBodies.has(id))) {
    return undefined;
  }
  if (body.ownerId !== 0) {
    const isSameRover = ({ kind, ownerId }: Body) => kind === "rover" && ownerId === body.ownerId;
    return isSameRover(body) ? target.bodies.find(isSameRover)?.id : undefined;
  }
  if (!source.sceneIds || !target.sceneIds) {
    return "unknown";
  }
  const targetId = target.sceneIds[source.sceneIds.indexOf(bodyId)];
  return target.bodies.find(({ id }) => id === targetId)?.id;
}

/** A body, and a tick at which it has that id. */
export interface BodyReference {
  bodyId: number;
  tick: number;
}

/**
 * Returns the rows of one body in `range`, under each id that resets have given it. Calls
 * `onUnknownId` if they begin or end at a reset across which the body's id is unknown.
 */
export async function measureAcrossResets(
  replay: Replay,
  { bodyId, tick }: BodyReference,
  range: TickRange,
  measureId: (bodyId: number, range: TickRange) => Promise<Measurement[]>,
  onUnknownId?: () => void,
): Promise<Measurement[]> {
  const findId = (row: Measurement, direction: number) => {
    const id = findIdAcrossReset(replay, row.bodyId, row.tick, direction);
    if (id !== "unknown") {
      return id;
    }
    onUnknownId?.();
    return undefined;
  };
  let rows = await measureId(bodyId, range);
  if (rows.length === 0) {
    // The id ends between `tick` and the range.
    const gap = {
      firstTick: Math.min(tick, range.lastTick),
      lastTick: Math.max(tick, range.firstTick),
    };
    rows = await measureId(bodyId, gap);
  }
  for (let row; (row = rows.at(-1)) && row.tick < range.lastTick;) {
    const nextId = findId(row, 1);
    if (!nextId) {
      break;
    }
    rows = rows.concat(await measureId(nextId, { ...range, firstTick: row.tick + 1 }));
  }
  for (let row; (row = rows.at(0)) && row.tick > range.firstTick;) {
    const previousId = findId(row, -1);
    if (!previousId) {
      break;
    }
    rows = (await measureId(previousId, { ...range, lastTick: row.tick - 1 })).concat(rows);
  }
  return rows.filter((row) => range.firstTick <= row.tick && row.tick <= range.lastTick);
}
