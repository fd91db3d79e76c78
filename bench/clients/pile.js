import { BODY_COLUMN_COUNT, BodyColumn } from "tickarena";

export const PILE_SCENE = { kind: "pile", bodies: 4980 };
const PADDLE_COUNT = 4;

/** Keeps the heap in motion with rotating paddles, and returns the number of moving bodies. */
export async function stirPile(teacher) {
  const { boundsMin, boundsMax } = teacher.getProperties();
  const spacing = (boundsMax.x - boundsMin.x) / PADDLE_COUNT;
  const width = Math.min(12, spacing - 2);
  for (let index = 0; index < PADDLE_COUNT; ++index) {
    const position = { x: boundsMin.x + (index + 0.5) * spacing, y: boundsMin.y + width / 2 + 2 };
    const paddle = { kind: "kinematic", shape: "box", width, height: 0.5, angularVelocity: 0.5 };
    await teacher.spawnBody({ ...paddle, ...position });
  }
  await teacher.waitForTick(180);
  const earlier = teacher.getBodyTable();
  await teacher.waitForTick(30);
  const isMovedX = (value, index) =>
    index % BODY_COLUMN_COUNT === BodyColumn.x && value !== earlier[index];
  return teacher.getBodyTable().filter(isMovedX).length;
}
