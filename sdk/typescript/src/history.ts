import { BinaryReader } from "@bufbuild/protobuf/wire";

// The messages of proto/history.proto, without the fields that a replay ignores.

export interface LoggedCommand {
  participantId: number;
  isTeacher: boolean;
  data: Uint8Array;
}

export interface LoggedTick {
  tick: number;
  commands: LoggedCommand[];
}

export interface HistoryPage {
  scene: Uint8Array;
  tickCount: number;
  ticks: LoggedTick[];
  stateHashes: bigint[];
  committedTick: number;
}

/** Calls the reader that has each field's number, and skips the other fields. */
function readFields(bytes: Uint8Array, readers: Partial<Record<number, FieldReader>>): void {
  const reader = new BinaryReader(bytes);
  while (reader.pos < reader.len) {
    const [fieldNumber, wireType] = reader.tag();
    (readers[fieldNumber] ?? (() => reader.skip(wireType)))(reader);
  }
}

type FieldReader = (reader: BinaryReader) => unknown;

function parseCommand(bytes: Uint8Array): LoggedCommand {
  const command: LoggedCommand = { participantId: 0, isTeacher: false, data: new Uint8Array() };
  readFields(bytes, {
    1: (reader) => (command.participantId = reader.uint32()),
    2: (reader) => (command.isTeacher = reader.bool()),
    5: (reader) => (command.data = reader.bytes()),
  });
  return command;
}

function parseTick(bytes: Uint8Array): LoggedTick {
  const tick: LoggedTick = { tick: 0, commands: [] };
  readFields(bytes, {
    1: (reader) => (tick.tick = Number(reader.uint64())),
    2: (reader) => tick.commands.push(parseCommand(reader.bytes())),
  });
  return tick;
}

export function parseHistoryPage(bytes: Uint8Array): HistoryPage {
  const page: HistoryPage = {
    scene: new Uint8Array(),
    tickCount: 0,
    ticks: [],
    stateHashes: [],
    committedTick: 0,
  };
  readFields(bytes, {
    2: (reader) => (page.scene = reader.bytes()),
    4: (reader) => (page.tickCount = reader.uint32()),
    5: (reader) => page.ticks.push(parseTick(reader.bytes())),
    6: (reader) => (page.stateHashes = [...new BigUint64Array(reader.bytes().slice().buffer)]),
    7: (reader) => (page.committedTick = Number(reader.uint64())),
  });
  return page;
}
