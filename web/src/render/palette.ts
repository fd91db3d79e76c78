import type { Scoreboard } from "tickarena";

export const COLORS = {
  background: 0x0a101c,
  floor: 0x141f33,
  grid: 0x8fa8d8,
  wall: 0x2c3b59,
  wallEdge: 0x4d6291,
  joint: 0xdbe6fa,
  spring: 0x9be89b,
  motor: 0xff5c4d,
  highlight: 0xffffff,
};

const CRATE_COLORS = [0xe6ad62, 0xd99c52, 0xf0bf7a];
const BALL_COLORS = [0x6f9fe0, 0x84b3ee, 0x5f8fd4];
const PARTICIPANT_COLORS = [
  0x4fd6c0, 0xff7a90, 0xb794ff, 0xa8e05f, 0xff9457, 0x52c7ff, 0xffe066, 0xf58ae0,
];

export function getParticipantColor(participantId: number): number {
  return PARTICIPANT_COLORS[(participantId - 1) % PARTICIPANT_COLORS.length];
}

/** Returns the color of each player who has a team, by participant id. */
export function getTeamColors(scoreboard?: Scoreboard): Map<number, number> {
  const colors = new Map<number, number>();
  for (const { participantId, isInherited, team } of scoreboard?.players ?? []) {
    const color = scoreboard?.teams.find(({ name }) => name === team)?.color;
    if (color && !isInherited) {
      colors.set(participantId, parseInt(color.slice(1), 16));
    }
  }
  return colors;
}

export function getBodyColor(bodyId: number, ownerId: number, isCircle: boolean): number {
  const colors = isCircle ? BALL_COLORS : CRATE_COLORS;
  return ownerId === 0 ? colors[bodyId % colors.length] : getParticipantColor(ownerId);
}
