import { type Arena, type Body, type JointKind, type Vector } from "tickarena";
import type { GestureHandler } from "./camera_controls";
import { setMenuAction } from "./controls";
import { addShortcutListener, getElement, setText, showToast } from "./dom";
import {
  getDistance,
  getMidpoint,
  getSegmentDistance,
  toLocalPoint,
  toWorldPoint,
} from "./geometry";
import { reportOutcome } from "./messages";
import type { Camera } from "./render/camera";
import type { Highlight } from "./render/renderer";

const TOOL_HINTS = {
  pan: "Drag to look around.",
  push: "Drag an object to push it.",
  crate: "Click to add a crate.",
  ball: "Click to add a ball.",
  link: "Click two objects to link them.",
  remove: "Click an object or a link to remove it.",
};
type Tool = keyof typeof TOOL_HINTS;

const CRATE_SIZE_M = 0.7;
const BALL_RADIUS_M = 0.35;
const MOTOR_JOINT = { kind: "revolute", motorSpeed: 1, motorForceMax: 200 } as const;
const JOINT_PICK_RADIUS_PX = 6;
const COORDINATE_MAX_M = 500;
const PUSH_INTERVAL_MS = 80;
/** Bridges a delayed command, and drops the body soon after the connection is lost. */
const PUSH_DURATION_TICKS = 30;

/** False while the arena, or the phase of its match, lets this participant only drive. */
export function canBuild(arena: Arena): boolean {
  return (
    arena.role !== "student" || (!arena.isDriveOnly() && arena.getScoreboard()?.canBuild !== false)
  );
}

/** Pushes, spawns, links and removes by pointer. */
export class PointerTools implements GestureHandler {
  private tool: Tool = "push";
  private isAvailable = true;
  private pointer: Vector = { x: 0, y: 0 };
  /** The body that is being pushed, or the first body of a link with its anchor. */
  private selection?: { bodyId: number; anchor: Vector };
  private pushTimer?: ReturnType<typeof setInterval>;
  private draggedBodyId?: number;

  constructor(
    private readonly arena: Arena,
    private readonly camera: Camera,
  ) {
    document.querySelectorAll<HTMLElement>("#tools [data-tool]").forEach((button, index) => {
      const selectTool = () => this.isAvailable && this.selectTool(button.dataset.tool as Tool);
      button.onclick = selectTool;
      button.title = `Key ${index + 1}`;
      addShortcutListener(({ code }) => code === `Digit${index + 1}` && selectTool());
    });
    addShortcutListener(({ key }) => key === "Escape" && this.clearSelection());
    setMenuAction(getElement("joint-kind"), () => undefined);
    this.selectTool(this.tool);
    this.updateAvailability();
    arena.on("tick", () => {
      this.updateAvailability();
      if (this.tool === "link" && this.selection && !arena.getBody(this.selection.bodyId)) {
        this.clearSelection();
        showToast("The first object is gone. Click two objects to link them.");
      }
    });
  }

  getHighlight(): Highlight {
    return { selectedBodyId: this.selection?.bodyId, pointer: this.selection && this.pointer };
  }

  beginGesture(point: Vector): boolean {
    this.pointer = point;
    const body = this.findBody(point);
    if (this.tool === "push" && body && body.kind !== "static" && body.kind !== "kinematic") {
      this.startPush(body.id);
      return true;
    }
    if (this.tool === "link") {
      if (!body) {
        this.clearSelection();
        return false;
      }
      this.selection ??= { bodyId: body.id, anchor: getAnchor(body, point) };
    }
    return this.tool === "link";
  }

  movePointer(point: Vector): void {
    this.pointer = point;
  }

  endGesture(point?: Vector): void {
    if (point && this.tool === "link") {
      this.finishLink(point);
    } else {
      this.clearSelection();
    }
  }

  handleClick(point: Vector): void {
    if (this.tool === "crate") {
      const size = { width: CRATE_SIZE_M, height: CRATE_SIZE_M };
      reportOutcome(this.arena.spawnBody({ shape: "box", ...size, ...point }));
    } else if (this.tool === "ball") {
      const ball = { radius: BALL_RADIUS_M, restitution: 0.5 };
      reportOutcome(this.arena.spawnBody({ shape: "circle", ...ball, ...point }));
    } else if (this.tool === "remove") {
      this.removeObject(point);
    }
  }

  private updateAvailability(): void {
    if (canBuild(this.arena) !== this.isAvailable) {
      this.isAvailable = !this.isAvailable;
      getElement("tools").hidden = !this.isAvailable;
      this.selectTool(this.isAvailable ? "push" : "pan");
    }
  }

  private selectTool(tool: Tool): void {
    this.clearSelection();
    this.tool = tool;
    for (const button of document.querySelectorAll<HTMLElement>("#tools [data-tool]")) {
      button.ariaPressed = String(button.dataset.tool === tool);
    }
    getElement("stage").dataset.tool = tool;
    getElement("joint-kind").hidden = tool !== "link";
    const steering = matchMedia("(pointer: coarse)").matches
      ? "the joystick"
      : "the arrow keys or WASD";
    setText("hint", `Drive with ${steering}. ${TOOL_HINTS[tool]}`);
  }

  private clearSelection(): void {
    clearInterval(this.pushTimer);
    if (this.draggedBodyId !== undefined) {
      // A zero force releases the body. If it fails, the drag expires.
      void this.arena.applyForce({ bodyId: this.draggedBodyId });
    }
    this.selection = this.draggedBodyId = undefined;
  }

  private findBody(point: Vector): Body | undefined {
    const hit = this.arena.castRay(point, 0, 0);
    return hit && this.arena.getBody(hit.bodyId);
  }

  private startPush(bodyId: number): void {
    this.clearSelection();
    if (this.arena.getProperties()?.isPaused) {
      showToast("The world is paused, so nothing moves.");
    }
    this.selection = { bodyId, anchor: { x: 0, y: 0 } };
    this.pushTimer = setInterval(() => {
      if (!this.arena.getBody(bodyId)) {
        return this.clearSelection();
      }
      const [x, y] = [this.pointer.x, this.pointer.y].map((value) =>
        Math.max(-COORDINATE_MAX_M, Math.min(value, COORDINATE_MAX_M)),
      );
      this.draggedBodyId = bodyId;
      reportOutcome(this.arena.dragBody({ bodyId, x, y, durationTicks: PUSH_DURATION_TICKS }), {
        not_permitted: "That object is not yours to push.",
      });
    }, PUSH_INTERVAL_MS);
  }

  private finishLink(point: Vector): void {
    const first = this.selection && this.arena.getBody(this.selection.bodyId);
    const second = this.findBody(point);
    if (!this.selection || !first || !second || first.id === second.id) {
      return;
    }
    const choice = getElement<HTMLSelectElement>("joint-kind").value as JointKind | "motor";
    const { kind, ...motor } = choice === "motor" ? MOTOR_JOINT : { kind: choice };
    let [anchorA, anchorB] = [this.selection.anchor, getAnchor(second, point)];
    if (kind === "revolute" || kind === "weld") {
      // These joints pull their anchors together, so both must be the same point of the world.
      const pivot = getMidpoint(toWorldPoint(first, anchorA), toWorldPoint(second, anchorB));
      [anchorA, anchorB] = [toLocalPoint(first, pivot), toLocalPoint(second, pivot)];
    }
    const bodies = { bodyA: first.id, bodyB: second.id };
    reportOutcome(this.arena.createJoint({ kind, ...motor, ...bodies, anchorA, anchorB }), {
      not_permitted: "One of these objects is not yours to link.",
      invalid: "A link needs an object that can move, and these two must be closer together.",
    });
    this.clearSelection();
  }

  private removeObject(point: Vector): void {
    const body = this.findBody(point);
    const radius = JOINT_PICK_RADIUS_PX / this.camera.scale;
    const joint = this.arena.getJoints().find(({ bodyA, bodyB, anchorA, anchorB }) => {
      const [first, second] = [this.arena.getBody(bodyA), this.arena.getBody(bodyB)];
      if (!first || !second) {
        return false;
      }
      const [start, end] = [toWorldPoint(first, anchorA), toWorldPoint(second, anchorB)];
      // A rod ends at the centers of its bodies, which must stay removable.
      const isAtEnd = [start, end].some((anchor) => getDistance(point, anchor) < radius);
      const isSelectable = !body || !isAtEnd || getDistance(start, end) < radius;
      return isSelectable && getSegmentDistance(point, start, end) < radius;
    });
    if (joint) {
      reportOutcome(this.arena.removeJoint(joint.id), {
        not_permitted: "That link is not yours to remove.",
      });
    } else if (body) {
      reportOutcome(this.arena.removeBody(body.id), {
        not_permitted:
          body.kind === "rover"
            ? "Only the teacher can remove a rover."
            : "That object is not yours to remove.",
      });
    }
  }
}

/** A link holds a wall where it was clicked, and any other body at its center. */
function getAnchor(body: Body, point: Vector): Vector {
  return body.kind === "static" ? toLocalPoint(body, point) : { x: 0, y: 0 };
}
