import type { Api, Arena, RosterEntry } from "tickarena";
import type { CameraControls } from "./camera_controls";
import {
  createButton,
  createRow,
  formatCount,
  formatNames,
  markListOutdated,
  setAction,
  showRows,
} from "./controls";
import { createElement, getElement, setText } from "./dom";
import type { PermissionsMenu } from "./permissions_menu";
import { showPrograms } from "./program_loader";
import { getParticipantColor, getTeamColors } from "./render/palette";
import { pollWhileVisible } from "./side_panel";

const POLL_INTERVAL_MS = 1000;
const STATUS_LABELS = {
  live: "Live",
  stale: "Stale",
  offline: "Offline",
  removed: "Removed",
  unknown: "Unknown",
};

type Student = Omit<RosterEntry, "status"> & { status: keyof typeof STATUS_LABELS };

/** Shows a teacher who has joined and whose view is current. */
export class RosterPanel {
  /** By participant id. Replaced, not modified, when a name changes. */
  names: ReadonlyMap<number, string> = new Map();
  private students: Student[] = [];

  constructor(
    private readonly api: Api,
    private readonly arena: Arena,
    private readonly camera: CameraControls,
    private readonly permissions: PermissionsMenu,
  ) {
    setAction("clear-offline", () => this.clearOfflineStudents());
    pollWhileVisible(
      () => this.refreshRoster(),
      POLL_INTERVAL_MS,
      () => this.showOutdated(),
    );
  }

  private async refreshRoster(): Promise<void> {
    const { participants, spectatorCount, controlsTick } = await this.api.getRoster(this.arena.id);
    this.permissions.update(controlsTick);
    if (participants.some(({ id, name }) => this.names.get(id) !== name)) {
      this.names = new Map(participants.map(({ id, name }) => [id, name]));
    }
    const students = participants
      .filter(({ role, status }) => role === "student" && status !== "removed")
      .sort((first, second) => getName(first).localeCompare(getName(second)));
    this.showStudents(students);
    const counts = (["live", "stale", "offline"] as const)
      .map((status) => [students.filter((student) => student.status === status).length, status])
      .filter(([count]) => count !== 0)
      .map((pair) => pair.join(" "));
    const spectators = spectatorCount > 0 ? [formatCount(spectatorCount, "spectator")] : [];
    setText("roster-summary", [...counts, ...spectators].join(" · "));
  }

  private async clearOfflineStudents(): Promise<void> {
    const students = this.students.filter(({ status }) => status === "offline");
    const names = formatNames(students.map(getName));
    if (confirm(`Remove the rovers and objects of ${names}? They can join again.`)) {
      await this.api.clearOfflineStudents(
        this.arena.id,
        students.map(({ id }) => id),
      );
      await this.refreshRoster().catch(() => this.showOutdated());
    }
  }

  private showOutdated(): void {
    this.showStudents(this.students.map((student) => ({ ...student, status: "unknown" })));
    markListOutdated("roster");
    setText("roster-summary", "Not up to date");
    this.permissions.update(Infinity);
  }

  private showStudents(students: Student[]): void {
    this.students = students;
    getElement("clear-offline").hidden = !students.some(({ status }) => status === "offline");
    const teamColors = getTeamColors(this.arena.getScoreboard());
    const rows = students.map((student) => ({
      ...student,
      color: teamColors.get(student.id) ?? getParticipantColor(student.id),
    }));
    showRows("roster", rows, (student) => this.createStudentRow(student));
  }

  private createStudentRow(student: Student & { color: number }): HTMLElement {
    const name = getName(student);
    const removeStudent = async () => {
      if (confirm(`Remove ${name}, with their rover and everything that they added?`)) {
        await this.api.removeStudent(this.arena.id, student.id);
        await this.refreshRoster().catch(() => this.showOutdated());
      }
    };
    const row = createRow(
      name,
      STATUS_LABELS[student.status],
      createButton("Follow", () => this.camera.followRover(student.id)),
      createButton("Programs", () => showPrograms(this.api, this.arena.id, student.id, name)),
      createButton("Remove", removeStudent, "danger"),
    );
    const swatch = createElement("span", { className: "swatch" });
    swatch.style.background = `#${student.color.toString(16).padStart(6, "0")}`;
    row.prepend(swatch);
    row.dataset.status = student.status;
    return row;
  }
}

function getName({ id, name }: Student): string {
  return name || `Rover ${id}`;
}
