"""Tunnels through the proxy that HTTPS_PROXY, HTTP_PROXY and NO_PROXY select for urllib."""

import base64
import http.client
import socket
import urllib.parse
import urllib.request

_TUNNEL_TIMEOUT_S = 10


def find_proxy(url: urllib.parse.SplitResult) -> urllib.parse.SplitResult | None:
    """Returns the proxy for the WebSocket `url`, or None for a direct connection."""
    proxy = urllib.request.getproxies().get(url.scheme.replace("ws", "http"))
    if not proxy or urllib.request.proxy_bypass(url.netloc):
        return None
    return urllib.parse.urlsplit(proxy if "://" in proxy else f"http://{proxy}")


def open_tunnel(proxy: urllib.parse.SplitResult, host: str, port: int) -> socket.socket:
    """Blocks until `proxy` has accepted a CONNECT request."""
    headers = {"Host": f"{host}:{port}"}
    if proxy.username:
        credentials = urllib.parse.unquote_to_bytes(f"{proxy.username}:{proxy.password or ''}")
        headers["Proxy-Authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
    connection = http.client.HTTPConnection(proxy.hostname or "", proxy.port, _TUNNEL_TIMEOUT_S)
    connection.set_tunnel(host, port, headers)
    try:
        connection.connect()
        return socket.socket(fileno=connection.sock.detach())
    except http.client.HTTPException as error:
        raise OSError(f"proxy={proxy.hostname} sent an invalid response: {error!r}") from error
    finally:
        connection.close()
