import { Api, type Arena, isRetryable, type ProgramLanguage, readTokenClaims } from "tickarena";
import { readJsonItem, writeItem } from "./storage";

const RETRY_DELAY_MS = 2000;
/** A further unsent report replaces the oldest one in the browser's storage. */
const STORED_REPORT_COUNT_MAX = 32;

type ProgramText = { language: ProgramLanguage; source: string };
/** Stores a program's text, and returns its version. */
type SaveFunction = () => Promise<{ id: number; version: number }>;
/** Has `text` in place of `programId` and `version` until the program is saved. */
type Report = Parameters<Api["reportInput"]>[1] & { text?: ProgramText };

/**
 * Tells the servers which programs and keys steer in each round, for the teacher's results. The
 * browser keeps each report until the servers have answered, so that a later page can repeat it.
 */
export class InputReporter {
  private readonly api: Api;
  private keyRound?: number;
  private program?: { text: ProgramText; save: SaveFunction; round?: number };

  constructor(private readonly arena: Arena) {
    this.api = new Api({ baseUrl: arena.baseUrl, token: arena.identityToken });
    arena.on("tick", () => this.reportProgram());
    for (const report of readReports(this.getStorageKey())) {
      if (!report.text) {
        void this.sendReport(report);
      }
    }
  }

  hasUnsavedPrograms(): boolean {
    return readReports(this.getStorageKey()).some(({ text }) => text);
  }

  /** Repeats an earlier page's reports of programs that it could not save. */
  resumeProgramReports(prepareSave: (text: ProgramText) => SaveFunction): void {
    for (const report of readReports(this.getStorageKey())) {
      if (report.text) {
        void this.sendReport(report, prepareSave(report.text));
      }
    }
  }

  /** Follows each use of the keys, the joystick or the gripper's button. */
  reportKeys(): void {
    const round = this.findRound();
    if (round !== undefined && round !== this.keyRound) {
      this.keyRound = round;
      void this.sendReport({ round, usesKeys: true });
    }
  }

  /** `program` is the one that is now running; undefined once it has ended. */
  setProgram(program?: { text: ProgramText; save: SaveFunction }): void {
    this.program = program && { ...program };
    this.reportProgram();
  }

  private reportProgram(): void {
    const { program } = this;
    const round = program && this.findRound();
    if (program && round !== undefined && round !== program.round) {
      program.round = round;
      void this.sendReport({ round, text: program.text }, program.save);
    }
  }

  private findRound(): number | undefined {
    const scoreboard = this.arena.getScoreboard();
    return scoreboard?.phase === "running" ? scoreboard.round : undefined;
  }

  /** Each log generation numbers its rounds and programs independently. */
  private getStorageKey(): string {
    const { id, identityToken, tickInfo } = this.arena;
    const { subject } = readTokenClaims(identityToken);
    return `inputs:${JSON.stringify([subject, id, tickInfo.generation])}`;
  }

  /** `save` is that of the report's `text`. */
  private async sendReport(report: Report, save?: SaveFunction): Promise<void> {
    const key = this.getStorageKey();
    replaceReport(key, report, report);
    const sendRequests = async () => {
      if (save && report.text) {
        const { id: programId, version } = await save();
        const savedReport = { round: report.round, programId, version };
        replaceReport(key, report, savedReport);
        report = savedReport;
      }
      await this.api.reportInput(this.arena.id, report);
    };
    while (this.arena.status !== "closed") {
      if (!(await sendRequests().then(() => false, isRetryable))) {
        return replaceReport(key, report);
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

function readReports(key: string): Report[] {
  return readJsonItem<Report[]>("localStorage", key) ?? [];
}

/** Removes `report` if it is stored, and appends `replacement` if that is set. */
function replaceReport(key: string, report: Report, replacement?: Report): void {
  const text = JSON.stringify(report);
  const reports = readReports(key).filter((other) => JSON.stringify(other) !== text);
  reports.push(...(replacement ? [replacement] : []));
  writeItem("localStorage", key, JSON.stringify(reports.slice(-STORED_REPORT_COUNT_MAX)));
}
