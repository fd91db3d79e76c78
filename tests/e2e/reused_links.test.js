import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Api, joinArena, parseLink } from "tickarena";
import { startCluster } from "./cluster.js";
import { installPythonSdk, runPython } from "./python.js";

let cluster;
before(async () => {
  await installPythonSdk();
  cluster = await startCluster();
});
after(() => cluster.stop());

test("link_id returns only a valid link that the caller could have created", async () => {
  const { api } = cluster;
  const { id, teacher } = await cluster.createArena({ kind: "football" });
  const link = await api.createLink(id, "student", { team: "Red" });
  const options = { team: "Red", linkId: link.id };
  assert.deepEqual(await api.createLink(id, "student", { ...options, ttlSeconds: 60 }), link);

  const guestApi = new Api(parseLink(teacher));
  const teacherLink = await api.createLink(id, "teacher");
  const spectatorLink = await api.createLink(id, "spectator");
  const links = [
    link,
    teacherLink,
    spectatorLink,
    await guestApi.createLink(id, "student", options),
    await api.createLink(id, "student", { ...options, team: "Blue" }),
    await api.createLink(id, "student", { linkId: spectatorLink.id }),
    await api.createLink(id, "teacher", { linkId: teacherLink.id }),
    await api.createLink(id, "student", { linkId: 999 }),
  ];
  await api.revokeLink(id, link.id);
  links.push(await api.createLink(id, "student", options));
  assert.equal(new Set(links.map((entry) => entry.id)).size, links.length);
});

test("two tokens of one link give one participant in both SDKs", async () => {
  const { id } = await cluster.createArena({ kind: "empty" });
  const link = await cluster.api.createLink(id, "student");
  const urls = [link.url];
  for (const subject of ["second", "third"]) {
    const { token } = await cluster.runCommand("token", "--role", "admin", "--subject", subject);
    const api = new Api({ baseUrl: cluster.url, token });
    urls.push((await api.createLink(id, "student", { linkId: link.id })).url);
  }
  assert.equal(new Set(urls).size, 3);
  const source = `import sys, tickarena
with tickarena.join_arena(sys.argv[1], name="Ada", timeout_s=60) as arena:
    print(arena.participant_id)`;
  for (const url of urls.slice(0, 2)) {
    const arena = await joinArena(url, { name: "Ada", timeoutMs: 60_000 });
    arena.close();
    assert.equal(arena.participantId, 1);
  }
  assert.equal((await runPython(["-c", source, urls[2]])).stdout, "1\n");

  // After a removal, each token of the link has a stored identity that is invalid.
  await cluster.api.removeStudent(id, 1);
  for (const url of urls.slice(0, 2)) {
    const arena = await joinArena(url, { name: "Ada", timeoutMs: 60_000 });
    arena.close();
    assert.equal(arena.participantId, 2);
  }
  assert.equal((await runPython(["-c", source, urls[2]])).stdout, "2\n");
});
