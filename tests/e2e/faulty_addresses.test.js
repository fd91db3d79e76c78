// Requests of the TypeScript SDK to a name with several addresses. They need no cluster.
import assert from "node:assert/strict";
import dns from "node:dns/promises";
import { once } from "node:events";
import { createServer } from "node:http";
import { createServer as createTcpServer } from "node:net";
import { test } from "node:test";
import { Api } from "tickarena";

async function startServer(t, server, host, port = 0) {
  await once(server.listen(port, host), "listening");
  t.after(() => server.close());
  return server.address().port;
}

function createApi(t, origin, hosts) {
  t.mock.method(dns, "lookup", async () => hosts.map((address) => ({ address, family: 4 })));
  return new Api({ baseUrl: origin, token: "a.e30.a" });
}

test("requests avoid an address that refuses connections, or has answered 503", async (t) => {
  const hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"];
  let refusalCount = 0;
  const cutServer = createServer((_request, response) => {
    refusalCount++;
    response.writeHead(503).end();
  });
  const port = await startServer(t, cutServer, hosts[1]);
  const server = createServer((_request, response) => response.end('{"links": []}'));
  await startServer(t, server, hosts[2], port);
  const api = createApi(t, `http://localhost:${port}`, hosts);
  await assert.rejects(api.listLinks(1), { code: "unavailable" });
  assert.deepEqual([await api.listLinks(1), await api.listLinks(1), refusalCount], [[], [], 1]);
});

test("a request leaves an address that never answers its TLS handshake", async (t) => {
  const hosts = ["127.0.0.5", "127.0.0.6"];
  const [frozenServer, server] = hosts.map(() => createTcpServer((socket) => socket.resume()));
  const port = await startServer(t, frozenServer, hosts[0]);
  await startServer(t, server, hosts[1], port);
  const request = createApi(t, `https://localhost:${port}`, hosts).listLinks(1);
  await once(frozenServer, "connection");
  const [socket] = await once(server, "connection");
  [frozenServer, server].forEach((listener) => listener.close());
  socket.destroy();
  await assert.rejects(request, { code: "unavailable" });
});
