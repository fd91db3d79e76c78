import type { Vector, WorldView } from "tickarena";
import { addShortcutListener, getElement } from "./dom";
import { getDistance, getMidpoint, readRovers } from "./geometry";
import type { Camera } from "./render/camera";
import type { Renderer } from "./render/renderer";

/** Receives the primary pointer, in world coordinates. */
export interface GestureHandler {
  /** Returns false to let the gesture pan the camera instead. */
  beginGesture(point: Vector): boolean;
  movePointer?(point: Vector): void;
  /** `point` is undefined if the gesture was cancelled. */
  endGesture?(point?: Vector): void;
  /** Gets a gesture that beginGesture() declined and that did not move the camera. */
  handleClick?(point: Vector): void;
}

/** A pointer that moves less than this clicks, and does not pan. */
const DRAG_DISTANCE_MIN_PX = 8;
const ZOOM_STEP = 1.4;
const WHEEL_PIXELS_PER_DOUBLING = 400;
/** In an arena that is shown at a smaller scale, a rover is hard to find without following it. */
const FOLLOW_PIXELS_PER_METER_MIN = 18;
const FOLLOW_PIXELS_PER_METER = 36;

/** Pans, zooms and follows by pointer, wheel, pinch, buttons and keys. */
export class CameraControls {
  private readonly camera: Camera;
  /** The pressed pointers, in screen coordinates. */
  private readonly pointers = new Map<number, Vector>();
  private readonly toolbars = ["tools", "camera-controls", "match-score", "timeline"].map((id) =>
    getElement(id),
  );
  private handler?: GestureHandler;
  private isHandlerActive = false;
  private isClick = false;
  private followedParticipantId?: number;
  /** True until the user moves the camera; the view then also adapts to the window's size. */
  private isFitted = true;
  private isFirstFrame = true;

  constructor(
    renderer: Renderer,
    private readonly view: WorldView & { participantId?: number },
  ) {
    this.camera = renderer.camera;
    this.addPointerListeners(renderer.canvas);
    const actions: [id: string, keys: string, action: () => void][] = [
      ["follow", "fF", () => this.toggleFollowing()],
      ["fit", "0", () => this.fitArena()],
      ["zoom-in", "+=", () => this.zoom(ZOOM_STEP)],
      ["zoom-out", "-", () => this.zoom(1 / ZOOM_STEP)],
    ];
    for (const [id, keys, action] of actions) {
      getElement(id).onclick = action;
      addShortcutListener((event) => {
        if (keys.includes(event.key)) {
          event.preventDefault();
          action();
        }
      });
    }
  }

  setGestureHandler(handler: GestureHandler): void {
    this.handler = handler;
  }

  followRover(participantId: number | undefined): void {
    this.followedParticipantId = participantId;
    this.isFitted = false;
    if (participantId !== undefined && this.camera.scale < FOLLOW_PIXELS_PER_METER) {
      this.camera.scale = FOLLOW_PIXELS_PER_METER;
    }
  }

  /** Call before drawing `table`. */
  update(table: Float64Array): void {
    const rovers = readRovers(table);
    const hasRover = rovers.has(this.view.participantId ?? 0);
    const properties = this.view.getProperties();
    if (this.isFitted && properties) {
      this.camera.fitRectangle(properties.boundsMin, properties.boundsMax, this.toolbars);
    }
    if (this.isFirstFrame && hasRover && this.camera.scale < FOLLOW_PIXELS_PER_METER_MIN) {
      this.followRover(this.view.participantId);
    }
    this.isFirstFrame = false;
    const followed = rovers.get(this.followedParticipantId ?? 0);
    if (followed) {
      this.camera.center = { x: followed.x, y: followed.y };
    }
    const button = getElement("follow");
    button.hidden = !hasRover;
    button.ariaPressed = String(hasRover && this.followedParticipantId === this.view.participantId);
  }

  private toggleFollowing(): void {
    const { participantId } = this.view;
    this.followRover(this.followedParticipantId === participantId ? undefined : participantId);
  }

  private fitArena(): void {
    this.followRover(undefined);
    this.isFitted = true;
  }

  private zoom(factor: number, screenPoint?: Vector): void {
    this.isFitted = false;
    this.camera.zoom(factor, screenPoint);
  }

  private addPointerListeners(canvas: HTMLCanvasElement): void {
    const getPoint = (event: MouseEvent) => ({ x: event.offsetX, y: event.offsetY });
    const endGesture = (screenPoint?: Vector) => {
      if (this.isHandlerActive) {
        this.handler?.endGesture?.(screenPoint && this.camera.toWorld(screenPoint));
      }
      this.isHandlerActive = false;
    };
    canvas.oncontextmenu = (event) => event.preventDefault();
    canvas.onwheel = (event) => {
      event.preventDefault();
      this.zoom(2 ** (-event.deltaY / WHEEL_PIXELS_PER_DOUBLING), getPoint(event));
    };
    canvas.onpointerdown = (event) => {
      canvas.setPointerCapture(event.pointerId);
      this.pointers.set(event.pointerId, getPoint(event));
      endGesture();
      this.isClick = this.pointers.size === 1 && event.button === 0;
      // Returns the keys from an editor to steering.
      (document.activeElement as HTMLElement | null)?.blur();
      if (this.handler && this.isClick) {
        this.isHandlerActive = this.handler.beginGesture(this.camera.toWorld(getPoint(event)));
      }
    };
    canvas.onpointermove = (event) => {
      this.handler?.movePointer?.(this.camera.toWorld(getPoint(event)));
      if (!this.isHandlerActive) {
        this.dragCamera(event.pointerId, getPoint(event));
      }
    };
    canvas.onpointerup = canvas.onpointercancel = (event) => {
      this.pointers.delete(event.pointerId);
      if (this.isClick && !this.isHandlerActive && event.type === "pointerup") {
        this.handler?.handleClick?.(this.camera.toWorld(getPoint(event)));
      }
      this.isClick = false;
      endGesture(event.type === "pointerup" ? getPoint(event) : undefined);
    };
  }

  private dragCamera(pointerId: number, point: Vector): void {
    const previous = this.pointers.get(pointerId);
    if (!previous || getDistance(previous, point) <= (this.isClick ? DRAG_DISTANCE_MIN_PX : 0)) {
      return;
    }
    this.isClick = false;
    this.pointers.set(pointerId, point);
    const other = [...this.pointers].find(([id]) => id !== pointerId)?.[1];
    if (other) {
      const factor = getDistance(point, other) / Math.max(1, getDistance(previous, other));
      this.zoom(factor, getMidpoint(point, other));
    } else {
      this.followRover(undefined);
    }
    const share = 1 / this.pointers.size;
    this.camera.pan((point.x - previous.x) * share, (point.y - previous.y) * share);
  }
}
