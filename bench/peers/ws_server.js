// A broadcast server on the `ws` package: node ws_server.js PORT [CERTIFICATE_FILE KEY_FILE]
//
// A message starts with a group's number. That byte alone subscribes the sender to the group.
// Otherwise frames follow, each after its 16-bit little-endian size, and go to the group's members.
import { readFileSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import { WebSocketServer } from "ws";

/** @typedef {{ webSocket: import("ws").WebSocket, socket: import("node:net").Socket }} Viewer */

const [port, certificateFile, keyFile] = process.argv.slice(2);
/** @type {Set<Viewer>[]} */
const groups = Array.from({ length: 256 }, () => new Set());

/** @param {Buffer} message */
function publishFrames(message) {
  const frames = [];
  for (let offset = 1; offset < message.length;) {
    const end = offset + 2 + message.readUInt16LE(offset);
    frames.push(message.subarray(offset + 2, end));
    offset = end;
  }
  for (const { webSocket, socket } of groups[message[0]]) {
    // Corking makes one write of all the frames.
    socket.cork();
    for (const frame of frames) webSocket.send(frame);
    socket.uncork();
  }
}

const server = certificateFile
  ? https.createServer({ cert: readFileSync(certificateFile), key: readFileSync(keyFile) })
  : http.createServer();
new WebSocketServer({ server, perMessageDeflate: false }).on("connection", (webSocket, request) => {
  const viewer = { webSocket, socket: request.socket };
  webSocket.on("message", (/** @type {Buffer} */ message) => {
    if (message.length === 1) groups[message[0]].add(viewer);
    else publishFrames(message);
  });
  webSocket.on("error", () => webSocket.terminate());
  webSocket.on("close", () => groups.forEach((group) => group.delete(viewer)));
});
server.listen(Number(port), "127.0.0.1");
