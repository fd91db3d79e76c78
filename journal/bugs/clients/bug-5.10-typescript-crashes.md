# The TypeScript SDK crashed on a long replay and on a proxy

**Found by.** Independent tests of the world and of the clients.

**How it showed.** `loadReplay()` trapped after 85 minutes of a busy lesson. `HTTPS_PROXY=host:port` ended the process
with an uncaught error.

**Cause.** Each command was a separate allocation in 4 GiB of WebAssembly memory, without a limit. A proxy without a
scheme was taken for an HTTPS proxy, and the proxy agent leaves no error listener on a socket that ends during its TLS
handshake.

**Fix.** A tick's commands are one string without its zero bytes, and a history beyond 3 GiB is refused with
`too_large`. A proxy without a scheme speaks HTTP. The agent's socket gets an abort signal, which keeps a listener on
it.

**Test.** `BusyReplay.FourHoursFitIntoWebAssemblyMemoryAndMoreIsRefused`; `tests/e2e/join.test.js`: "takes a proxy
without a scheme ..." and "reports an HTTPS proxy that closes ...".

**Cost.** A replay unpacks each tick's commands; the time was not measured.
