import type { Vector } from "tickarena";

const SCALE_MIN = 0.5;
const SCALE_MAX = 300;
/** Room for the controls, and for the walls that surround the bounds. */
const FIT_MARGIN_PX = 36;
const FIT_MARGIN_M = 1;

/** Maps the world (meters, y up) to the screen (CSS pixels, y down). */
export class Camera {
  center: Vector = { x: 0, y: 0 };
  /** Pixels per meter. */
  scale = 20;
  /** The height of controls that cover the bottom of the viewport. */
  bottomInsetPx = 0;
  topInsetPx = 0;

  constructor(private readonly viewport: HTMLElement) {}

  get width(): number {
    return this.viewport.clientWidth;
  }

  get height(): number {
    return this.viewport.clientHeight;
  }

  toScreen({ x, y }: Vector): Vector {
    return {
      x: this.width / 2 + (x - this.center.x) * this.scale,
      y: this.height / 2 - (y - this.center.y) * this.scale,
    };
  }

  toWorld({ x, y }: Vector): Vector {
    return {
      x: this.center.x + (x - this.width / 2) / this.scale,
      y: this.center.y - (y - this.height / 2) / this.scale,
    };
  }

  /** Moves the picture by the given pixels. */
  pan(x: number, y: number): void {
    this.center = { x: this.center.x - x / this.scale, y: this.center.y + y / this.scale };
  }

  /** Keeps the point of the world under `screenPoint` in its position. */
  zoom(factor: number, screenPoint = this.toScreen(this.center)): void {
    const worldPoint = this.toWorld(screenPoint);
    this.setScale(this.scale * factor);
    const moved = this.toScreen(worldPoint);
    this.pan(screenPoint.x - moved.x, screenPoint.y - moved.y);
  }

  fitRectangle(min: Vector, max: Vector): void {
    this.center = { x: (min.x + max.x) / 2, y: (min.y + max.y) / 2 };
    this.setScale(
      Math.min(
        (this.width - 2 * FIT_MARGIN_PX) / (max.x - min.x + 2 * FIT_MARGIN_M),
        (this.height - this.bottomInsetPx - this.topInsetPx - 2 * FIT_MARGIN_PX) /
          (max.y - min.y + 2 * FIT_MARGIN_M),
      ),
    );
    this.pan(0, (this.topInsetPx - this.bottomInsetPx) / 2);
  }

  private setScale(scale: number): void {
    this.scale = Math.max(SCALE_MIN, Math.min(SCALE_MAX, scale));
  }
}
