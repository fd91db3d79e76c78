import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { join } from "node:path";
import { promisify } from "node:util";
import { parseLink } from "tickarena";
import { getRepositoryPath, isRouter, waitUntil } from "./cluster.js";

async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

async function createCertificate(path) {
  const options = "req -x509 -newkey rsa:2048 -nodes -subj /CN=test".split(" ");
  options.push("-addext", "subjectAltName=IP:127.0.0.1", "-out", path, "-keyout", `${path}.key`);
  await promisify(execFile)("openssl", options);
}

/** Restarts `node` with `publicUrl`, and returns the address on which it serves clients. */
async function setPublicUrl(node, publicUrl) {
  const parameters = (await readFile(`/proc/${node.process_id}/cmdline`, "utf8")).split("\0");
  const path = parameters[parameters.indexOf("--config") + 1];
  const text = (await readFile(path, "utf8")).replace(/^(public_url|behind_tls_proxy).*/gm, "");
  await writeFile(
    path,
    text.replace("[client]", `[client]\nbehind_tls_proxy = true\npublic_url = "${publicUrl}"`),
  );
  process.kill(node.process_id, "SIGKILL");
  return /^listen_address = .(.*).$/m.exec(text.slice(text.indexOf("[client]")))[1];
}

/**
 * Serves `cluster` at https://127.0.0.1:PORT/school/lab, with the defaults of the shipped HAProxy
 * file. The links that the cluster creates from then on have that address.
 */
export async function startHaproxy(cluster) {
  const address = `127.0.0.1:${await findFreePort()}`;
  const url = `https://${address}/school/lab`;
  const certificateFile = join(cluster.directory, "proxy.pem");
  await createCertificate(certificateFile);
  const shipped = await readFile(getRepositoryPath("deploy/haproxy/haproxy.cfg"), "utf8");
  const lines = [
    shipped
      .slice(shipped.indexOf("defaults\n"), shipped.indexOf("\nbackend gateways"))
      .replace(/default-server .*/, "retries 0")
      .replace(/:443 ssl crt \S+/, `${address} ssl crt ${certificateFile}`),
    "backend gateways",
  ];
  for (const node of cluster.nodes.filter(({ name }) => name.startsWith("gateway"))) {
    lines.push(`server ${node.name} ${await setPublicUrl(node, url)}`);
  }
  for (const node of cluster.nodes.filter(isRouter)) {
    const name = `router-${node.id}`;
    lines.push(`backend ${name}`, "http-request replace-path /[^/]+(/.*) \\1");
    lines.push(`server ${name} ${await setPublicUrl(node, `wss://${address}/${name}`)}`);
  }
  const configFile = join(cluster.directory, "haproxy.cfg");
  await writeFile(configFile, `global\nmaxconn 500\n${lines.join("\n")}\n`);

  let child;
  process.on("exit", () => child.kill());
  const proxy = {
    url,
    certificateFile,
    start: () => (child = spawn("/usr/sbin/haproxy", ["-f", configFile], { stdio: "inherit" })),
    stop: () => child.kill() && once(child, "exit"),
  };
  proxy.start();
  const headers = { Authorization: `Bearer ${parseLink(cluster.links.spectator).token}` };
  await waitUntil(async () => {
    // A request that meets the gateway's exit may never settle.
    const signal = AbortSignal.timeout(5000);
    const response = await fetch(`${cluster.url}/v1/join`, {
      method: "POST",
      headers,
      signal,
    }).catch(() => undefined);
    return response?.ok && !(await response.text()).includes("ws://");
  });
  return proxy;
}
