// For record-release-data: plays a round with a stored program, a correction and an approved name.
// Takes an admin's link, and prints the arena's id and a tick after the round.
import { Api, joinArena, parseLink } from "tickarena";

const adminLink = parseLink(process.argv[2]);
const api = new Api(adminLink);
const { id } = await api.createArena("Match", { kind: "football", match: { countdown_s: 0 } });
const joinAs = async (role, name) =>
  joinArena((await api.createLink(id, role)).url, { name, storesIdentity: false });
const [teacher, student] = [await joinAs("teacher"), await joinAs("student", "Ada")];
const { participantId } = student;

const studentApi = new Api({ ...adminLink, token: student.identityToken });
const program = { name: "Kick", language: "python", source: "robot.drive_distance(1)\n" };
const { id: programId, version } = await studentApi.createProgram(id, program);
await teacher.startRound();
await studentApi.reportInput(id, { round: 1, programId, version });
await student.drive({ left: 3, right: 3, durationTicks: 60 });
await student.waitForTick(60);
await teacher.endRound();
await api.adjustScore(id, { participantId, amount: 2 });
await api.approveNames(id, new Map([[participantId, "Ada"]]));
const { tick } = await teacher.setPaused(true);
await api.saveExperiment(id, "Round");
teacher.close();
student.close();
console.log(JSON.stringify({ id, tick }));
