import { CanvasSource, Rectangle, Texture } from "pixi.js";

const ATLAS_SIZE_PX = 1024;
/** Keeps neighbors apart in the smaller mipmaps. */
const PADDING_PX = 32;

type Painter = (context: CanvasRenderingContext2D, width: number, height: number) => void;

/** Gray sprites in one texture, so that all bodies are tinted and drawn in one call. */
export interface Atlas {
  ball: Texture;
  rover: Texture;
  line: Texture;
  dot: Texture;
  /** For aspect ratios of about 1, 2, 4 and 8, so that stretching keeps the border even. */
  boxes: Texture[];
}

function createSource(width: number, height: number) {
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  return {
    context: canvas.getContext("2d") as CanvasRenderingContext2D,
    source: new CanvasSource({ resource: canvas, autoGenerateMipmaps: true }),
  };
}

function createSeparateSprite(width: number, height: number, paint: Painter): Texture {
  const { context, source } = createSource(width, height);
  paint(context, width, height);
  return new Texture({ source });
}

/** Returns a function that adds sprites to one texture, row by row. */
function createSpritePacker(): typeof createSeparateSprite {
  const { context, source } = createSource(ATLAS_SIZE_PX, ATLAS_SIZE_PX);
  let [x, y, rowHeight] = [PADDING_PX, PADDING_PX, 0];
  return (width, height, paint) => {
    if (x + width + PADDING_PX > ATLAS_SIZE_PX) {
      [x, y, rowHeight] = [PADDING_PX, y + rowHeight + PADDING_PX, 0];
    }
    context.setTransform(1, 0, 0, 1, x, y);
    paint(context, width, height);
    const frame = new Rectangle(x, y, width, height);
    x += width + PADDING_PX;
    rowHeight = Math.max(rowHeight, height);
    return new Texture({ source, frame });
  };
}

export function createAtlas(usesWebGl: boolean): Atlas {
  // The canvas renderer of PixiJS 8.24 draws a tinted particle only if its frame starts at (0, 0).
  const addSprite = usesWebGl ? createSpritePacker() : createSeparateSprite;
  return {
    ball: addSprite(128, 128, paintBall),
    rover: addSprite(192, 128, paintRover),
    line: addSprite(64, 32, (context, width, height) =>
      fillBox(context, "#fff", 0, 0, width, height, 0),
    ),
    dot: addSprite(64, 64, (context, size) => fillBox(context, "#fff", 0, 0, size, size, size / 2)),
    boxes: [
      addSprite(128, 128, paintCrate),
      addSprite(192, 96, paintPlank),
      addSprite(256, 64, paintPlank),
      addSprite(512, 64, paintPlank),
    ],
  };
}

function fillBox(
  context: CanvasRenderingContext2D,
  color: string,
  ...box: [x: number, y: number, width: number, height: number, cornerRadius: number]
): void {
  context.fillStyle = color;
  context.beginPath();
  context.roundRect(...box);
  context.fill();
}

const paintBall: Painter = (context, size) => {
  fillBox(context, "#a0a0a0", 0, 0, size, size, size / 2);
  fillBox(context, "#fff", 9, 9, size - 18, size - 18, size / 2);
  // Shows the rotation.
  fillBox(context, "#bdbdbd", size - 46, size / 2 - 12, 24, 24, 12);
};

const paintPlank: Painter = (context, width, height) => {
  fillBox(context, "#969696", 0, 0, width, height, 10);
  fillBox(context, "#fff", 7, 7, width - 14, height - 14, 5);
};

const paintCrate: Painter = (context, size) => {
  paintPlank(context, size, size);
  fillBox(context, "#c6c6c6", 24, 24, size - 48, size - 48, 3);
  context.strokeStyle = "#fff";
  context.lineWidth = 16;
  context.stroke(new Path2D(`M20 20L${size - 20} ${size - 20}`));
};

/** Faces +x. */
const paintRover: Painter = (context, width, height) => {
  for (const x of [14, width - 78]) {
    for (const y of [0, height - 30]) {
      fillBox(context, "#6a6a6a", x, y, 60, 30, 9);
    }
  }
  fillBox(context, "#b4b4b4", 0, 14, width, height - 28, 22);
  fillBox(context, "#fff", 6, 20, width - 12, height - 40, 17);
  fillBox(context, "#d0d0d0", 22, 40, 52, height - 80, 10);
  context.fillStyle = "#2a2a2a";
  context.fill(new Path2D(`M104 34L168 ${height / 2}L104 ${height - 34}L120 ${height / 2}Z`));
};
