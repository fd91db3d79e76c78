// Usage: controller.js LINK SECONDS. Prints the share of a core that a 20 Hz controller uses.
import { joinArena } from "tickarena";

const arena = await joinArena(process.argv[2]);
await arena.waitForTick(60);
const [startTime, startUsage] = [performance.now(), process.cpuUsage()];
while (performance.now() - startTime < process.argv[3] * 1000) {
  arena.drive({ left: Math.min(2, arena.measureRange()), right: 1 });
  await arena.waitForTick(3);
}
const { user, system } = process.cpuUsage(startUsage);
console.log((user + system) / 1000 / (performance.now() - startTime));
arena.close();
