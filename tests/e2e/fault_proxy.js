import { once } from "node:events";
import { createServer } from "node:http";
import { connect } from "node:net";
import { finished } from "node:stream/promises";

/**
 * Returns a proxy for the joins and WebSockets of `clusterLink`, whose `link` leads through it.
 * Set `handleRequest` or `handleUpgrade` to answer those, or `isRefusing` to refuse WebSockets.
 * Set `delayMs` to delay all that clients send on later WebSockets.
 * `holdConnections()` delays what clients send on their open WebSockets, as TCP does in an outage, and
 * returns a function that delivers it, even if the client has closed its socket since.
 */
export async function startFaultProxy(t, clusterLink) {
  const link = new URL(clusterLink);
  const gatewayUrl = link.origin;
  const sockets = new Set();
  const proxy = { resetConnections: () => sockets.forEach((socket) => socket.destroy()) };
  const routersByClient = new Map();
  proxy.holdConnections = () => {
    const deliveries = [...routersByClient].map(([client, router]) => {
      const chunks = [];
      routersByClient.delete(client);
      client
        .unpipe()
        .on("data", (chunk) => chunks.push(chunk))
        .resume();
      router.unpipe().resume();
      return () => finished(router.end(Buffer.concat(chunks))).catch(() => undefined);
    });
    return () => Promise.all(deliveries.map((deliver) => deliver()));
  };
  const server = createServer(async (request, response) => {
    if (proxy.handleRequest) {
      return proxy.handleRequest(response);
    }
    const headers = { Authorization: request.headers.authorization };
    const answer = await fetch(gatewayUrl + request.url, { method: "POST", headers });
    const join = await answer.json();
    join.gateway_urls = [];
    join.router_urls = join.router_urls?.map(
      (url) => `ws://localhost:${link.port}/${new URL(url).port}`,
    );
    proxy.lastJoin = JSON.stringify(join);
    response.writeHead(answer.status).end(proxy.lastJoin);
  });
  server.on("connection", (socket) => sockets.add(socket));
  server.on("upgrade", (request, client) => {
    if (proxy.isRefusing || request.url === "/") {
      return client.destroy();
    }
    if (proxy.handleUpgrade) {
      return proxy.handleUpgrade(request, client);
    }
    const router = connect(request.url.slice(1), "127.0.0.1");
    const headers = Object.entries(request.headers).map(([name, value]) => `${name}: ${value}\r\n`);
    router.write(`GET /v1/view HTTP/1.1\r\n${headers.join("")}\r\n`);
    routersByClient.set(client, router);
    router.pipe(client);
    if (proxy.delayMs) {
      client.on("data", (chunk) => setTimeout(() => router.write(chunk), proxy.delayMs));
    } else {
      client.pipe(router);
    }
    const closeBoth = () =>
      routersByClient.delete(client) && [client, router].forEach((socket) => socket.destroySoon());
    [client, router].forEach((socket) => socket.on("error", closeBoth).on("close", closeBoth));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close() && proxy.resetConnections());
  link.port = server.address().port;
  return Object.assign(proxy, { link: link.href });
}
