import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { connect } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { getRepositoryPath, startCluster } from "./cluster.js";
import { startHaproxy } from "./haproxy.js";
import { installPythonSdk, runPython } from "./python.js";

let cluster;
let haproxy;
before(async () => {
  [cluster] = await Promise.all([startCluster(), installPythonSdk()]);
  haproxy = await startHaproxy(cluster);
});
after(() => Promise.all([haproxy.stop(), cluster.stop()]));

const JAVASCRIPT_PROGRAM = `
import { joinArena } from "tickarena";
const [, link, name, timeout] = process.argv;
const arena = await joinArena(link, { name, timeoutMs: 1000 * timeout });
console.log(String(arena.participantId));
arena.close();`;

const PYTHON_PROGRAM = `
import sys, tickarena
with tickarena.join_arena(sys.argv[1], name=sys.argv[2], timeout_s=int(sys.argv[3])) as arena:
    print(arena.participant_id)`;

const RUNNERS = {
  TypeScript: (parameters, environment) =>
    promisify(execFile)(
      process.execPath,
      ["--input-type=module", "-e", JAVASCRIPT_PROGRAM, ...parameters],
      { env: { ...process.env, ...environment }, cwd: getRepositoryPath("") },
    ),
  Python: (parameters, environment) =>
    runPython(["-c", PYTHON_PROGRAM, ...parameters], environment),
};

/** Starts a forward proxy that tunnels to HAProxy only, and records each request's credentials. */
async function startForwardProxy(t) {
  const credentials = [];
  const server = createServer().on("connect", (request, client) => {
    credentials.push(request.headers["proxy-authorization"]);
    client.write("HTTP/1.1 200 OK\r\n\r\n");
    pipeline(client, connect(new URL(haproxy.url).port, "127.0.0.1"), client, () => undefined);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return { url: `http://ada:p%40ss@127.0.0.1:${server.address().port}`, credentials };
}

for (const [language, runProgram] of Object.entries(RUNNERS)) {
  /** Joins in a new process, and returns the participant id. */
  const joinOnce = async (link, name, environment = {}) => {
    const file = haproxy.certificateFile;
    const trust = { NODE_EXTRA_CA_CERTS: file, SSL_CERT_FILE: file };
    return Number((await runProgram([link, name, "60"], { ...trust, ...environment })).stdout);
  };

  test(`${language} keeps one identity per account, link and name`, async () => {
    const { id, student } = await cluster.createArena({ kind: "empty" });
    assert.equal(await joinOnce(student, "Zoë"), 1);
    assert.equal(await joinOnce(`${student.replace("#", "%23")}…`, "zoe\u0308 "), 1);
    assert.equal(await joinOnce(student, "Ada"), 2);
    const otherAccount = { XDG_STATE_HOME: join(cluster.directory, "other") };
    assert.equal(await joinOnce(student, "Zoë", otherAccount), 3);
    await cluster.api.removeStudent(id, 1);
    assert.equal(await joinOnce(student, "Zoë"), 4);
    assert.equal(await joinOnce(student, "Zoë", { XDG_STATE_HOME: haproxy.certificateFile }), 5);
  });

  test(`${language} honors HTTPS_PROXY and NO_PROXY for WebSockets too`, async (t) => {
    const { student } = await cluster.createArena({ kind: "empty" });
    const { url, credentials } = await startForwardProxy(t);
    await joinOnce(student, "Ada", { HTTPS_PROXY: url, NO_PROXY: "localhost,127.0.0.1" });
    assert.deepEqual(credentials, []);
    await joinOnce(student, "Ada", { HTTPS_PROXY: url, NO_PROXY: "" });
    // The first tunnel carries the HTTP request.
    assert.ok(credentials.length > 1);
    assert.deepEqual(new Set(credentials), new Set([`Basic ${btoa("ada:p@ss")}`]));
  });

  test(`${language} takes a proxy without a scheme for an HTTP proxy`, async (t) => {
    const { student } = await cluster.createArena({ kind: "empty" });
    const { url, credentials } = await startForwardProxy(t);
    await joinOnce(student, "Ada", { HTTPS_PROXY: url.replace("http://", ""), NO_PROXY: "" });
    assert.ok(credentials.length > 1);
  });

  test(`${language} names a certificate error of a request and of a WebSocket`, async () => {
    const { student } = await cluster.createArena({ kind: "empty" });
    await assert.rejects(
      runProgram([student, "Ada", "60"], {}),
      /certificate of https:.*self.signed/,
    );
    const plainLink = student.replace(haproxy.url, cluster.url);
    await assert.rejects(
      runProgram([plainLink, "Ada", "3"], {}),
      /certificate of wss:.*self.signed/,
    );
  });
}

test("Python reads a backlog of TLS records without releasing its lock for each", async () => {
  // While other threads compute, each release costs a switch interval or more.
  const program = `
import sys, threading, time, tickarena
read_count = last_tick = 0
def count_reads(_frame, event, function):
    global read_count
    if last_tick and event == "c_call" and arena.tick_info.tick < last_tick:
        read_count += function.__name__ in ("read", "recv", "recv_into")
threading.setprofile(count_reads)
arena = tickarena.join_arena(sys.argv[1], timeout_s=60)
arena.wait_for_tick(60)
sys.setswitchinterval(10)
last_tick, end_time = arena.tick_info.tick + 30, time.monotonic() + 3
while time.monotonic() < end_time: pass
arena.wait_for_tick(30)
print(read_count)`;
  const { spectator } = await cluster.createArena({ kind: "empty" });
  const environment = { SSL_CERT_FILE: haproxy.certificateFile };
  const readCount = Number((await runPython(["-c", program, spectator], environment)).stdout);
  assert.ok(readCount < 30, `readCount=${readCount}`);
});

test("Python rejects a trusted certificate of another host for a WebSocket", async (t) => {
  const { student } = await cluster.createArena({ kind: "empty" });
  const link = new URL(student.replace(haproxy.url, cluster.url));
  const server = createServer(async (request, response) => {
    const headers = { Authorization: request.headers.authorization };
    const join = await fetch(cluster.url + request.url, { method: "POST", headers });
    response.end((await join.text()).replaceAll("wss://127.0.0.1", "wss://localhost"));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  link.port = server.address().port;
  await assert.rejects(
    RUNNERS.Python([link.href, "Ada", "5"], { SSL_CERT_FILE: haproxy.certificateFile }),
    /certificate of wss:.*hostname mismatch/,
  );
});

test("TypeScript reports an HTTPS proxy that closes during its handshake", async (t) => {
  const { student } = await cluster.createArena({ kind: "empty" });
  const server = createServer().on("clientError", (_error, socket) => socket.end());
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const environment = {
    HTTPS_PROXY: `https://127.0.0.1:${server.address().port}`,
    HTTP_PROXY: "",
    NO_PROXY: "",
  };
  await assert.rejects(
    RUNNERS.TypeScript([student.replace(haproxy.url, cluster.url), "Ada", "3"], environment),
    /after timeoutMs=3000/,
  );
});
