// A reset gives every body a new id. These functions find the ids that belong to one body.

import type { Body, Measurement, Replay } from "tickarena";
import type { TickRange } from "./measurement_cache";

/** Unowned bodies by id, as text that is equal before and after a reset. */
type Signatures = Map<number, string>;

function readSignatures(replay: Replay, bodies: Body[]): Signatures {
  return new Map(
    bodies
      .filter(({ ownerId }) => ownerId === 0)
      .map(({ id, kind, shape, width, height, x, y }) => {
        const position = kind === "static" ? [x, y] : [];
        return [id, [kind, shape, width, height, position, replay.getBodyName(id)].join()];
      }),
  );
}

/**
 * Returns the number that a reset added to the ids of the scene's bodies, which are consecutive, or
 * undefined if that is ambiguous. `earlier` lacks removed bodies and, in a fork, has further ones.
 */
function findIdOffset(earlier: Signatures, later: Signatures): number | undefined {
  const [earlierId, laterId] = [earlier, later].map((bodies) => Math.min(...bodies.keys()));
  if (earlierId <= later.size) {
    // Until the first reset, the scene's ids begin at 1.
    return laterId - 1;
  }
  let best: { offset?: number; matchCount: number } = { matchCount: 0 };
  const entries = [...earlier];
  for (
    let sceneIndex = 0;
    sceneIndex < later.size && best.matchCount <= later.size - sceneIndex;
    sceneIndex++
  ) {
    const offset = laterId + sceneIndex - earlierId;
    if (entries.every(([id, signature]) => (later.get(id + offset) ?? signature) === signature)) {
      const matchCount = entries.filter(([id]) => later.has(id + offset)).length;
      if (matchCount >= best.matchCount) {
        best = { offset: matchCount > best.matchCount ? offset : undefined, matchCount };
      }
    }
  }
  return best.offset;
}

/**
 * Returns the id that the body `bodyId` of `tick` has at `tick + direction`, if a reset lies in
 * between.
 */
function findIdAcrossReset(replay: Replay, bodyId: number, tick: number, direction: number) {
  const shownTick = replay.tick;
  const states = [tick, tick + direction]
    .sort((first, second) => first - second)
    .map((stateTick) => {
      replay.seek(stateTick);
      const bodies = replay.getBodies();
      return { bodies, signatures: readSignatures(replay, bodies) };
    });
  replay.seek(shownTick);
  const [source, target] = direction > 0 ? states : [states[1], states[0]];
  const sourceBodies = new Map(source.bodies.map((body) => [body.id, body]));
  const body = sourceBodies.get(bodyId);
  if (!body || target.bodies.some(({ id }) => sourceBodies.has(id))) {
    return undefined;
  }
  if (body.ownerId !== 0) {
    const isSameRover = ({ kind, ownerId }: Body) => kind === "rover" && ownerId === body.ownerId;
    return isSameRover(body) ? target.bodies.find(isSameRover)?.id : undefined;
  }
  const offset = findIdOffset(states[0].signatures, states[1].signatures);
  const targetId = offset && bodyId + direction * offset;
  return targetId && target.signatures.get(targetId) === source.signatures.get(bodyId)
    ? targetId
    : undefined;
}

/** A body, and a tick at which it has that id. */
export interface BodyReference {
  bodyId: number;
  tick: number;
}

/** Returns the rows of one body in `range`, under each id that resets have given it. */
export async function measureAcrossResets(
  replay: Replay,
  { bodyId, tick }: BodyReference,
  range: TickRange,
  measureId: (bodyId: number, range: TickRange) => Promise<Measurement[]>,
): Promise<Measurement[]> {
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
    const nextId = findIdAcrossReset(replay, row.bodyId, row.tick, 1);
    if (!nextId) {
      break;
    }
    rows = rows.concat(await measureId(nextId, { ...range, firstTick: row.tick + 1 }));
  }
  for (let row; (row = rows.at(0)) && row.tick > range.firstTick;) {
    const previousId = findIdAcrossReset(replay, row.bodyId, row.tick, -1);
    if (!previousId) {
      break;
    }
    rows = (await measureId(previousId, { ...range, lastTick: row.tick - 1 })).concat(rows);
  }
  return rows.filter((row) => range.firstTick <= row.tick && row.tick <= range.lastTick);
}
