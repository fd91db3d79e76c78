import type { Arena, Body } from "tickarena";

const ASSUMED_DENSITY = 5;
const REQUEST_INTERVAL_MIN_MS = 2000;

export function getAssumedMass({ width, height }: Body): number {
  return ASSUMED_DENSITY * width * height;
}

/** The masses that scale a push. Views carry none, so they are assumed until they are fetched. */
export class PushMasses {
  private masses = new Map<number, number>();
  private isThrottled = false;

  constructor(private readonly arena: Arena) {
    arena.on("tick", ({ isSnapshot }) => {
      // A new log generation reuses body ids.
      if (isSnapshot) {
        this.masses = new Map();
      }
    });
  }

  /** Returns the mass of `body` and the bodies linked to it, up to its own assumed mass. */
  getMass(body: Body): number {
    const massMax = getAssumedMass(body);
    if (!this.masses.get(body.id)) {
      return massMax;
    }
    const joints = this.arena.getJoints();
    const linkedIds = new Set([body.id]);
    let totalMass = 0;
    for (const id of linkedIds) {
      const linkedBody = this.arena.getBody(id);
      if (linkedBody?.kind === "dynamic" || linkedBody?.kind === "rover") {
        totalMass += this.masses.get(id) || getAssumedMass(linkedBody);
        if (totalMass >= massMax) {
          return massMax;
        }
        joints
          .filter(({ bodyA, bodyB }) => bodyA === id || bodyB === id)
          .forEach(({ bodyA, bodyB }) => linkedIds.add(bodyA).add(bodyB));
      }
    }
    return totalMass;
  }

  /** Fetches all masses, unless that of `bodyId` is known. The request costs the servers a replay. */
  async fetchMasses(bodyId: number): Promise<void> {
    const { masses } = this;
    if (this.isThrottled || masses.has(bodyId)) {
      return;
    }
    this.isThrottled = true;
    const details = await this.arena.fetchDetails().catch(() => undefined);
    if (details) {
      masses.clear();
      details.bodies.forEach(({ id, mass }) => masses.set(id, mass));
    }
    setTimeout(() => (this.isThrottled = false), REQUEST_INTERVAL_MIN_MS);
  }
}
