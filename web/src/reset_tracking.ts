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

interface TickState {
  bodies: Body[];
  signatures: Signatures;
  /** The unowned bodies whose signature has a name or a position. */
  identifiableIds: number[];
}

/** Moves the replay's view to `tick`. */
function readState(replay: Replay, tick: number): TickState {
  replay.seek(tick);
  const bodies = replay.getBodies();
  const identifiableIds = bodies
    .filter(
      ({ id, kind, ownerId }) => ownerId === 0 && (kind === "static" || replay.getBodyName(id)),
    )
    .map(({ id }) => id);
  return { bodies, signatures: readSignatures(replay, bodies), identifiableIds };
}

/** By id offset, the number of bodies that support it. */
type MatchCounts = Map<number, number>;

/** Returns the offset with the highest count, or undefined for a tie. */
function findBestOffset(counts: MatchCounts): number | undefined {
  const [first, second] = [...counts].sort((left, right) => right[1] - left[1]);
  return first && first[1] !== second?.[1] ? first[0] : undefined;
}

/** Omits the offsets that pair two bodies with different signatures. */
function countSignatureMatches(earlier: Signatures, later: Signatures): MatchCounts {
  const earlierId = Math.min(...earlier.keys());
  const entries = [...earlier];
  const counts: MatchCounts = new Map();
  for (const laterId of later.keys()) {
    const offset = laterId - earlierId;
    if (entries.every(([id, signature]) => (later.get(id + offset) ?? signature) === signature)) {
      counts.set(offset, entries.filter(([id]) => later.has(id + offset)).length);
    }
  }
  return counts;
}

/** Pairs each unowned body with the only equal body of `later` that has its position, x or y. */
function countPositionMatches(earlier: TickState, later: TickState): MatchCounts {
  const listKeys = ({ signatures }: TickState, { id, x, y }: Body) =>
    signatures.has(id)
      ? [`${x},${y}`, `${x},`, `,${y}`].map((position) => `${signatures.get(id)} ${position}`)
      : [];
  const laterIds = new Map<string, number | undefined>();
  for (const body of later.bodies) {
    for (const key of listKeys(later, body)) {
      laterIds.set(key, laterIds.has(key) ? undefined : body.id);
    }
  }
  const counts: MatchCounts = new Map();
  for (const body of earlier.bodies) {
    const laterId = listKeys(earlier, body)
      .map((key) => laterIds.get(key))
      .find(Boolean);
    if (laterId) {
      counts.set(laterId - body.id, (counts.get(laterId - body.id) ?? 0) + 1);
    }
  }
  return counts;
}

/**
 * Returns the number that the reset between `earlier` and `later` added to the ids of the scene's
 * bodies, which are consecutive, or undefined if that is ambiguous. `earlier` lacks removed bodies
 * and, in a fork, has further ones. `initial` is the replay's first state.
 */
function findIdOffset(
  initial: TickState,
  earlier: TickState,
  later: TickState,
): number | undefined {
  const [earlierId, laterId] = [earlier, later].map((state) =>
    Math.min(...state.signatures.keys()),
  );
  const sceneSize = later.signatures.size;
  if (earlierId <= sceneSize) {
    // Until the first reset, the scene's ids begin at 1.
    return laterId - 1;
  }
  const candidates = countSignatureMatches(earlier.signatures, later.signatures);
  const offset = findBestOffset(candidates);
  if (!initial.signatures.has(earlierId)) {
    // A reset within the replay has removed any further bodies of a fork.
    return offset;
  }
  if (offset) {
    const isUniqueMatch = candidates.size === 1 && candidates.get(offset) === sceneSize;
    if (isUniqueMatch || earlier.identifiableIds.some((id) => later.signatures.has(id + offset))) {
      return offset;
    }
  }
  // A fork's further bodies may equal removed ones, so only positions tell the candidates apart.
  const positionOffset = findBestOffset(countPositionMatches(initial, later));
  if (!positionOffset || positionOffset === offset) {
    return positionOffset;
  }
  // One body, or a moving row of them, may be at another's position by chance.
  const restingCount = countPositionMatches(earlier, later).get(positionOffset) ?? 0;
  return candidates.has(positionOffset) && restingCount > 1 ? positionOffset : undefined;
}

/**
 * Returns the id that the body `bodyId` of `tick` has at `tick + direction`, if a reset lies in
 * between.
 */
function findIdAcrossReset(replay: Replay, bodyId: number, tick: number, direction: number) {
  const shownTick = replay.tick;
  const earlierTick = Math.min(tick, tick + direction);
  const [initial, earlier, later] = [replay.firstTick, earlierTick, earlierTick + 1].map(
    (stateTick) => readState(replay, stateTick),
  );
  replay.seek(shownTick);
  const [source, target] = direction > 0 ? [earlier, later] : [later, earlier];
  const sourceBodies = new Map(source.bodies.map((body) => [body.id, body]));
  const body = sourceBodies.get(bodyId);
  if (!body || target.bodies.some(({ id }) => sourceBodies.has(id))) {
    return undefined;
  }
  if (body.ownerId !== 0) {
    const isSameRover = ({ kind, ownerId }: Body) => kind === "rover" && ownerId === body.ownerId;
    return isSameRover(body) ? target.bodies.find(isSameRover)?.id : undefined;
  }
  const offset = findIdOffset(initial, earlier, later);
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
