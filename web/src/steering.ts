import type { Arena, Vector } from "tickarena";
import { addShortcutListener, getElement } from "./dom";
import { reportOutcome } from "./messages";
import { canBuild } from "./pointer_tools";

const KEY_DIRECTIONS: Partial<Record<string, Vector>> = {
  ArrowUp: { x: 0, y: 1 },
  KeyW: { x: 0, y: 1 },
  ArrowDown: { x: 0, y: -1 },
  KeyS: { x: 0, y: -1 },
  ArrowLeft: { x: -1, y: 0 },
  KeyA: { x: -1, y: 0 },
  ArrowRight: { x: 1, y: 0 },
  KeyD: { x: 1, y: 0 },
};

const SPEED_M_PER_S = 5;
const TURN_SPEED_M_PER_S = 0.9;
/** With gravity the rover is seen from the side and has thrusters, about twice its weight. */
const THRUST_N = 220;
/** Together with the push tool, stays below the limit of 30 commands per second. */
const SEND_INTERVAL_MS = 80;
/** Outlasts a few late commands, but stops the rover soon after a lost connection. */
const HOLD_TICKS = 24;

/** Steers the participant's rover by keyboard and by the touch joystick, and then calls `onInput`. */
export function startSteering(arena: Arena, onInput?: () => void): void {
  const pressedKeys = new Set<string>();
  let joystick: Vector = { x: 0, y: 0 };
  let wasSteering = false;

  const sendInput = () => {
    const input = { ...joystick };
    for (const key of pressedKeys) {
      input.x += KEY_DIRECTIONS[key]?.x ?? 0;
      input.y += KEY_DIRECTIONS[key]?.y ?? 0;
    }
    const isSteering = input.x !== 0 || input.y !== 0;
    if (isSteering || wasSteering) {
      sendSteeringCommand(arena, input, isSteering && !wasSteering);
      onInput?.();
    }
    wasSteering = isSteering;
  };
  const sendInputAtDeadline = () => {
    // The joystick moves continuously, so its latest position is sampled just before a tick.
    const isJoystickHeld = joystick.x !== 0 || joystick.y !== 0;
    return isJoystickHeld
      ? void arena.waitForInputDeadline().then(sendInput, () => 0)
      : sendInput();
  };
  let timer = setInterval(sendInputAtDeadline, SEND_INTERVAL_MS);
  const sendInputNow = () => {
    clearInterval(timer);
    timer = setInterval(sendInputAtDeadline, SEND_INTERVAL_MS);
    sendInput();
  };

  addShortcutListener((event) => {
    if (event.code in KEY_DIRECTIONS) {
      event.preventDefault();
      if (!pressedKeys.has(event.code)) {
        pressedKeys.add(event.code);
        sendInputNow();
      }
    }
  });
  addEventListener("keyup", (event) => pressedKeys.delete(event.code) && sendInputNow());
  addEventListener("blur", () => pressedKeys.clear());
  addJoystickListener((direction) => (joystick = direction));
}

function sendSteeringCommand(arena: Arena, input: Vector, isFirst: boolean): void {
  const rover = arena.getRover();
  if (!rover) {
    // A teacher gets a rover by starting to steer.
    if (isFirst) {
      reportOutcome(arena.claimRover());
    }
    return;
  }
  const [x, y] = [input.x, input.y].map((value) => Math.max(-1, Math.min(1, value)));
  const gravity = arena.getProperties()?.gravity;
  const hasGravity = Boolean(gravity?.x) || Boolean(gravity?.y);
  // A key that is still held after a finish or the end of a round is no mistake.
  const failureTexts = isFirst ? {} : { wrong_phase: "" };
  if (hasGravity && canBuild(arena)) {
    const force = { x: x * THRUST_N, y: y * THRUST_N };
    reportOutcome(arena.applyForce({ ...force, durationTicks: HOLD_TICKS }), failureTexts);
  } else {
    const control = hasGravity ? convertToDriveInput({ x, y }, rover.angle) : { x, y };
    const [speed, turn] = [control.y * SPEED_M_PER_S, control.x * TURN_SPEED_M_PER_S];
    reportOutcome(
      arena.drive({ left: speed + turn, right: speed - turn, durationTicks: HOLD_TICKS }),
      failureTexts,
    );
  }
}

/** Returns the turn (x) and throttle (y) that move a rover at `angle` along the world's `direction`. */
function convertToDriveInput(direction: Vector, angle: number): Vector {
  const forward = direction.x * Math.cos(angle) + direction.y * Math.sin(angle);
  const right = direction.x * Math.sin(angle) - direction.y * Math.cos(angle);
  return { x: forward < 0 ? -right : right, y: forward };
}

/** Reports directions within the unit circle, with y up. */
function addJoystickListener(listener: (direction: Vector) => void): void {
  const joystick = getElement("joystick");
  const setDirection = (x: number, y: number) => {
    getElement("joystick-knob").style.translate = `${x * 70}% ${-y * 70}%`;
    listener({ x, y });
  };
  const followPointer = (event: PointerEvent) => {
    const radius = joystick.clientWidth / 2;
    const [x, y] = [event.offsetX / radius - 1, 1 - event.offsetY / radius];
    const length = Math.max(1, Math.hypot(x, y));
    setDirection(x / length, y / length);
  };
  joystick.onpointerdown = (event) => {
    joystick.setPointerCapture(event.pointerId);
    followPointer(event);
  };
  joystick.onpointermove = (event) => {
    if (joystick.hasPointerCapture(event.pointerId)) {
      followPointer(event);
    }
  };
  joystick.onpointerup = joystick.onpointercancel = () => setDirection(0, 0);
}
