import { Api, type Arena, isRetryable } from "tickarena";

const RETRY_DELAY_MS = 2000;

type ProgramVersion = { id: number; version: number };

/** Tells the servers which programs and keys steer in each round, for the teacher's results. */
export class InputReporter {
  private readonly api: Api;
  private keyRound?: number;
  private program?: { save: () => Promise<ProgramVersion>; round?: number };

  constructor(private readonly arena: Arena) {
    this.api = new Api({ baseUrl: arena.baseUrl, token: arena.identityToken });
    arena.on("tick", () => this.reportProgram());
  }

  /** Follows each use of the keys, the joystick or the gripper's button. */
  reportKeys(): void {
    const round = this.findRound();
    if (round !== undefined && round !== this.keyRound) {
      this.keyRound = round;
      void this.retryReport(() => this.api.reportInput(this.arena.id, { round, usesKeys: true }));
    }
  }

  /** `save` stores the program that is now running; undefined once it has ended. */
  setProgram(save?: () => Promise<ProgramVersion>): void {
    this.program = save && { save };
    this.reportProgram();
  }

  private reportProgram(): void {
    const { program } = this;
    const round = program && this.findRound();
    if (program && round !== undefined && round !== program.round) {
      program.round = round;
      void this.retryReport(async () => {
        const { id: programId, version } = await program.save();
        await this.api.reportInput(this.arena.id, { round, programId, version });
      });
    }
  }

  private findRound(): number | undefined {
    const scoreboard = this.arena.getScoreboard();
    return scoreboard?.phase === "running" ? scoreboard.round : undefined;
  }

  private async retryReport(report: () => Promise<void>): Promise<void> {
    while (this.arena.status !== "closed" && (await report().then(() => false, isRetryable))) {
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}
