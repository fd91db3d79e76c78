// Usage: node clients.js URL FIRST_MESSAGE_HEX...
// Prints, as JSON, what Node's `ws` and Chromium observe with their default options. Each of the
// eight connections needs its own first message.
import NodeWebSocket from "ws";
import { launchBrowser } from "../e2e/browser.js";

/** Uses only the standard WebSocket interface, and also runs inside a page. */
async function observeServer([url, firstMessages], Socket = globalThis.WebSocket) {
  const observeClose = (firstMessage, onProbeAnswer) =>
    new Promise((resolve) => {
      const socket = new Socket(url);
      socket.binaryType = "arraybuffer";
      socket.onopen = () => {
        socket.send(Uint8Array.from(firstMessage));
        socket.send(Uint8Array.of(0x01, 7));
      };
      socket.onmessage = ({ data }) => new Uint8Array(data)[0] === 0x02 && onProbeAnswer(socket);
      socket.onerror = () => undefined;
      socket.onclose = ({ code, wasClean }) =>
        resolve([code, wasClean, socket.extensions, socket.bufferedAmount]);
    });
  return {
    close: await observeClose(firstMessages[0], (socket) => socket.close(4000, "fin\u00e9")),
    text: await observeClose(firstMessages[1], (socket) => socket.send("text")),
    oversized: await observeClose(firstMessages[2], (socket) => socket.send(new Uint8Array(4097))),
    megabyte: await observeClose(firstMessages[3], (socket) => socket.send(new Uint8Array(1e6))),
  };
}

const [url, ...hexMessages] = process.argv.slice(2);
const firstMessages = hexMessages.map((text) => [...Buffer.from(text, "hex")]);
const browser = await launchBrowser();
const page = await browser.newPage();
console.log(
  JSON.stringify({
    ws: await observeServer([url, firstMessages.slice(0, 4)], NodeWebSocket),
    chromium: await page.evaluate(observeServer, [url, firstMessages.slice(4)]),
  }),
);
await browser.close();
