/** A binary WebSocket of the platform. */
export interface Socket {
  send(message: Uint8Array): void;
  close(): void;
}

export interface SocketListener {
  onOpen: () => void;
  onMessage: (message: Uint8Array) => void;
  /** `error` is the cause, if the platform reveals it. */
  onClose: (error?: Error) => void;
}
