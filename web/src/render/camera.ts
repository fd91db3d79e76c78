import type { Vector } from "tickarena";

const SCALE_MIN = 0.5;
const SCALE_MAX = 300;
const FIT_MARGIN_PX = 36;
/** Room for the walls that surround the bounds. */
const FIT_MARGIN_M = 1;

/** Maps the world (meters, y up) to the screen (CSS pixels, y down). */
export class Camera {
  center: Vector = { x: 0, y: 0 };
  /** Pixels per meter. */
  scale = 20;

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

  /** Shows the rectangle between `controls`, each of which lies along an edge of the viewport. */
  fitRectangle(min: Vector, max: Vector, controls: HTMLElement[]): void {
    const viewport = this.viewport.getBoundingClientRect();
    let [left, right, top, bottom] = Array<number>(4).fill(FIT_MARGIN_PX);
    for (const box of controls.map((control) => control.getBoundingClientRect())) {
      const [fromLeft, fromRight] = [box.right - viewport.left, viewport.right - box.left];
      const [fromTop, fromBottom] = [box.bottom - viewport.top, viewport.bottom - box.top];
      if (box.height > box.width) {
        [left, right] =
          fromLeft < fromRight
            ? [Math.max(left, fromLeft), right]
            : [left, Math.max(right, fromRight)];
      } else if (box.width > 0) {
        [top, bottom] =
          fromTop < fromBottom
            ? [Math.max(top, fromTop), bottom]
            : [top, Math.max(bottom, fromBottom)];
      }
    }
    this.center = { x: (min.x + max.x) / 2, y: (min.y + max.y) / 2 };
    this.setScale(
      Math.min(
        (this.width - left - right) / (max.x - min.x + 2 * FIT_MARGIN_M),
        (this.height - top - bottom) / (max.y - min.y + 2 * FIT_MARGIN_M),
      ),
    );
    this.pan((left - right) / 2, (top - bottom) / 2);
  }

  private setScale(scale: number): void {
    this.scale = Math.max(SCALE_MIN, Math.min(SCALE_MAX, scale));
  }
}
