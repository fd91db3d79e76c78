// Usage: node export_csv.js TEACHER_LINK > motion.csv
// Verifies an arena's history, and prints the exact motion of its rovers, ten rows per second.
import { formatCsv, loadReplay } from "tickarena";

const replay = await loadReplay(process.argv[2]);
await replay.verify();
replay.seek(replay.lastTick);
const rovers = replay.getBodies().filter(({ kind }) => kind === "rover");
const rows = await replay.measure(
  rovers.map(({ id }) => id),
  { intervalTicks: 6 },
);
process.stdout.write(formatCsv(rows));
