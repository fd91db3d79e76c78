// For record-release-data: plays scenes that cover the stepper's budgets and the rules of matches,
// and saves an experiment of each. Takes an admin's link.
import { Api, joinArena, parseLink } from "tickarena";

const heap = Array.from({ length: 625 }, (_, index) => {
  const position = [0.495 * ((index % 25) - 12), 0.495 * (Math.floor(index / 25) - 12)];
  return { radius: 0.25, position, velocity: position.map((coordinate) => -coordinate) };
});
const match = { countdown_s: 0 };
const scenes = {
  Heap: { linear_damping: 2, angular_damping: 2, bodies: heap },
  Chains: { kind: "chains", bodies: 100, rovers: 4 },
  Sumo: { kind: "sumo", match },
  Rules: {
    rover_starts: [{ position: [0, 0] }],
    bodies: [
      { name: "post", type: "static", radius: 0.1, position: [0, 6] },
      { name: "bob", radius: 0.2, position: [0, 4], velocity: [2, 0], tags: ["bob"] },
    ],
    joints: [{ type: "revolute", body_a: "post", body_b: "bob", motor_force_max: 0.1 }],
    match: {
      ...match,
      counters: ["score", "lives"],
      teams: [{ name: "Red", color: "#f0564f" }],
      zones: [{ name: "line", size: [0.02, 20], position: [0.5, 0] }],
      rules: [
        { when: "enter", body: "rover", zone: "line", actions: [{ type: "add" }] },
        { when: "player_counter", counter: "lives", value: -3, event: "Out" },
        { when: "team_counter", value: 3, actions: [{ type: "end_round" }] },
        { when: "clock", time_s: 0.9, actions: [{ type: "return_rovers" }] },
        { when: "enter", body: "bob", zone: "line", actions: [{ type: "add", team: "Red" }] },
      ],
    },
  },
};

const api = new Api(parseLink(process.argv[2]));
for (const [name, scene] of Object.entries(scenes)) {
  const { id } = await api.createArena(name, scene);
  const joinAs = async (role) =>
    joinArena((await api.createLink(id, role)).url, { name: role, storesIdentity: false });
  const arenas = [await joinAs("teacher"), await joinAs("student"), await joinAs("student")];
  const [teacher, student] = arenas;
  await teacher.claimRover();
  if (scene.match) {
    await teacher.startRound();
    arenas.push(await joinAs("student"));
  }
  const { tick } = await student.drive({ left: 3, right: 3, durationTicks: 60 });
  await student.waitForTick(tick + 60);
  await teacher.setPaused(true);
  await api.saveExperiment(id, "Played");
  arenas.forEach((arena) => arena.close());
}
