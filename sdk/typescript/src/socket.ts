/** A binary WebSocket of the platform. */
export interface Socket {
  send(message: Uint8Array): void;
  close(): void;
}

export interface SocketListener {
  onOpen: () => void;
  onMessage: (message: Uint8Array) => void;
  onClose: () => void;
}
