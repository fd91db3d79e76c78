// All quantities are in SI units. The y axis points up and angles are counterclockwise radians.

export const TICKS_PER_SECOND = 60;

export type Role = "spectator" | "student" | "teacher" | "admin";

/**
 * Only "live" promises that the view is within 250 ms of the arena's newest tick. "paused" means
 * that the arena has lost its quorum; for a teacher's pause see `ArenaProperties.isPaused`.
 */
export type ArenaStatus =
  | "connecting"
  | "full"
  | "waiting"
  | "live"
  | "stale"
  | "paused"
  | "overloaded"
  | "suspended"
  | "closed";

export interface Vector {
  x: number;
  y: number;
}

export interface TickInfo {
  tick: number;
  /** The hash of the exact world state, as 16 hexadecimal digits. */
  stateHash: string;
  /** The hash of the decoded view; equal for all viewers of the tick. */
  viewHash: string;
  /** True if the view was replaced, so that ticks may have been skipped. */
  isSnapshot: boolean;
  /** Increases at a restore or forced recovery, after which `tick` may repeat earlier numbers. */
  generation: number;
}

export interface ArenaProperties {
  /** A teacher paused the world: ticks continue, but nothing moves. */
  isPaused: boolean;
  isSpawnLocked: boolean;
  gravity: Vector;
  boundsMin: Vector;
  boundsMax: Vector;
}

export const BODY_KINDS = ["static", "kinematic", "dynamic", "rover"] as const;
export const SHAPES = ["circle", "box", "polygon"] as const;
export const JOINT_KINDS = ["distance", "spring", "revolute", "prismatic", "weld"] as const;
export type BodyKind = (typeof BODY_KINDS)[number];
export type Shape = (typeof SHAPES)[number];
export type JointKind = (typeof JOINT_KINDS)[number];

/** A body at one tick. Its pose is within 4 mm and 0.5 degrees of the exact state. */
export interface Body extends Vector {
  id: number;
  kind: BodyKind;
  shape: Shape;
  /** The participant who created the body; 0 for a body of the scene. */
  ownerId: number;
  angle: number;
  /** Along the body's own axes. Both are the diameter of a circle. */
  width: number;
  height: number;
  /** Of a polygon, in the body's frame; otherwise empty. */
  vertices: Vector[];
}

export interface Joint {
  id: number;
  kind: JointKind;
  ownerId: number;
  bodyA: number;
  bodyB: number;
  /** In the frame of the respective body. */
  anchorA: Vector;
  anchorB: Vector;
  /** False in the ticks of engine versions 1 to 4. */
  hasMotor: boolean;
}

export interface JointDetails {
  id: number;
  bodyA: number;
  bodyB: number;
  /** The angle of a revolute or weld joint, the travel of a prismatic one, or else the length. */
  position: number;
  /** The angle of `bodyB` relative to `bodyA` at which the joint's angle is 0. */
  zeroAngle: number;
}

/** What the view omits, as of `tick`. */
export interface ObjectDetails {
  tick: number;
  /** `name` is that in the scene, or empty. `mass` is 0 unless the body is dynamic. */
  bodies: { id: number; name: string; mass: number }[];
  joints: JointDetails[];
}

export interface RayHit {
  bodyId: number;
  distance: number;
}

export interface SensorOptions {
  /** Up to 16 ray directions, counterclockwise from the rover's heading. Default: none. */
  angles?: readonly number[];
  /** At most 100 m. Default: 10 m. */
  rangeMax?: number;
}

/** The exact state of this participant's rover after `tick`. Velocities are in the world's frame. */
export interface SensorReading {
  tick: number;
  roverId: number;
  x: number;
  y: number;
  angle: number;
  velocityX: number;
  velocityY: number;
  angularVelocity: number;
  /** One per angle, from the rover's center. A ray that hits nothing has `bodyId` 0 and `rangeMax`. */
  ranges: RayHit[];
}

export interface CommandOptions {
  /** The tick at which to apply the command, up to 2 s ahead. Default: the next one. */
  tick?: number;
}

export interface HoldOptions extends CommandOptions {
  /** Default: the sender's rover. */
  bodyId?: number;
  /** From 1 to 120. A newer command for the same body replaces this one. Default: 15. */
  durationTicks?: number;
}

export interface ForceOptions extends HoldOptions {
  /** In newtons, in the world's frame. */
  x?: number;
  y?: number;
  torque?: number;
}

/** `x` and `y` are the target of the body's center. */
export type DragOptions = HoldOptions & Vector;

export interface DriveOptions extends HoldOptions {
  /** Wheel speeds in m/s, from -10 to 10. */
  left: number;
  right: number;
}

/** Meters and m/s, or counterclockwise degrees and degrees per second. Default `speed`: 2 or 180. */
export type MoveOptions = ({ distance: number } | { degrees: number } | { heading: number }) & {
  speed?: number;
};

export type SpawnOptions = CommandOptions &
  Vector &
  (
    | { shape: "circle"; radius: number }
    | { shape: "box"; width: number; height: number }
    | { shape: "polygon"; vertices: Vector[] }
  ) & {
    /** Only a teacher may spawn other than "dynamic", the default. */
    kind?: Exclude<BodyKind, "rover">;
    angle?: number;
    velocity?: Vector;
    angularVelocity?: number;
    /** In kg/m². */
    density?: number;
    friction?: number;
    restitution?: number;
  };

export interface JointOptions extends CommandOptions {
  /** Default: "distance". */
  kind?: JointKind;
  /** 0 is the sender's rover. */
  bodyA: number;
  bodyB: number;
  anchorA?: Vector;
  anchorB?: Vector;
  /** Distance and spring. Default: the present distance between the anchors. */
  length?: number;
  /** Spring. */
  frequency?: number;
  dampingRatio?: number;
  /** Prismatic: the direction of travel in the frame of `bodyA`. */
  axisAngle?: number;
  /** Revolute and prismatic. */
  lowerLimit?: number;
  upperLimit?: number;
  motorSpeed?: number;
  motorForceMax?: number;
}

export interface MotorOptions extends CommandOptions {
  /** In rad/s or m/s. With `target`, the maximum speed of the approach; default: 1. */
  speed?: number;
  /** The angle or travel to reach and hold. */
  target?: number;
  /** Default: the joint's present `motorForceMax`. */
  forceMax?: number;
}

/** What students may do. An omitted field keeps its value. */
export interface Permissions {
  canMoveUnowned?: boolean;
  canMoveOthers?: boolean;
  canRemoveOthers?: boolean;
  bodyQuota?: number;
  jointQuota?: number;
  /** Students may only drive their own rover and return it to its start. */
  isDriveOnly?: boolean;
}

export type ErrorCode =
  | "malformed"
  | "too_large"
  | "invalid_argument"
  | "unauthenticated"
  | "token_expired"
  | "token_revoked"
  | "outcome_unknown"
  | "permission_denied"
  | "not_found"
  | "rate_limited"
  | "tick_closed"
  | "no_quorum"
  | "overloaded"
  | "unavailable"
  | "limit_exceeded"
  | "suspended"
  | "protocol_violation"
  | "unsupported_version"
  | "corrupt_data"
  | "io_error"
  | "timeout"
  | "bad_certificate"
  | "arena_full"
  | "participant_blocked"
  | "conflict";

/** Why the world could not carry out a saved command. */
export type FailureCode =
  | "invalid"
  | "body_not_found"
  | "joint_not_found"
  | "no_rover"
  | "not_permitted"
  | "quota_exceeded"
  | "arena_full"
  | "spawn_locked"
  | "out_of_bounds"
  | "participant_blocked"
  | "not_paused"
  | "too_frequent"
  | "wrong_phase"
  | "out_of_reach"
  | "not_in_scene"
  | "blocked"
  | "interrupted";

export type CommandOutcome =
  /** Saved and carried out at `tick`. `id` is the created or claimed body or joint, or 0. */
  | { status: "applied"; tick: number; id: number }
  /** Saved at `tick`, where it changed nothing. */
  | { status: "failed"; tick: number; code: FailureCode }
  /** Saved at `tick`, but this client did not see that tick's frame, which holds the result. */
  | { status: "saved"; tick: number }
  /** Never applied. */
  | { status: "refused"; code: ErrorCode; message: string }
  /** Unknown: the client closed first or, with `code`, a new log generation replaced the history. */
  | { status: "unresolved"; code?: "outcome_unknown" };

export class TickarenaError extends Error {
  override readonly name = "TickarenaError";
  /** After a creation, fork or score correction: the key that makes another call its repetition. */
  declare idempotencyKey?: string;

  constructor(
    readonly code: ErrorCode,
    message: string,
  ) {
    super(message);
  }
}
