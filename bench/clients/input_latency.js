// Usage: node bench/clients/input_latency.js STUDENT_LINK [COMMAND_COUNT]
// Prints the time from sampling an input to its applied outcome, with and without the deadline.
import { setTimeout as sleep } from "node:timers/promises";
import { joinArena } from "tickarena";

const [link, commandCount = 1500] = process.argv.slice(2);
/** The deadline's margin adapts during these commands. */
const WARM_UP_COUNT = 300;

const arena = await joinArena(link);
const waits = {
  random: () => sleep(34 + (Math.random() * 1000) / 60),
  deadline: () => arena.waitForInputDeadline(),
};
for (const [name, wait] of Object.entries(waits)) {
  const samples = [];
  while (samples.length < WARM_UP_COUNT + Number(commandCount)) {
    await wait();
    const start = performance.now();
    const outcome = arena.drive({ left: 1, right: 0.5 });
    samples.push(outcome.then(({ tick }) => (tick ? performance.now() - start : Infinity)));
  }
  const times = (await Promise.all(samples.slice(WARM_UP_COUNT))).sort((a, b) => a - b);
  const [p50, p99] = [0.5, 0.99].map((share) => times[Math.floor(share * times.length)].toFixed(1));
  console.log(`${name}: p50_ms=${p50} p99_ms=${p99}`);
}
arena.close();
