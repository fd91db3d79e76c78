import type { Api, Arena, ArenaControls, Permissions } from "tickarena";
import { setMenuAction } from "./controls";
import { getElement } from "./dom";
import { reportOutcome } from "./messages";

const DEFAULT_PRESET = {
  isDriveOnly: false,
  canMoveUnowned: true,
  canMoveOthers: false,
  canRemoveOthers: false,
};
/** They omit the quotas, which therefore keep their values. */
const PRESETS: Record<string, Permissions> = {
  drive: { isDriveOnly: true },
  own: { ...DEFAULT_PRESET, canMoveUnowned: false },
  scene: DEFAULT_PRESET,
  all: { ...DEFAULT_PRESET, canMoveOthers: true, canRemoveOthers: true },
};

/** Returns the key of the preset that equals `controls`, or "custom". */
function findPreset(controls: ArenaControls): string {
  const isCurrent = (preset: Permissions) =>
    Object.entries(preset).every(([key, value]) => controls[key as keyof Permissions] === value);
  return Object.keys(PRESETS).find((key) => isCurrent(PRESETS[key])) ?? "custom";
}

/**
 * The "Students may" menu. Frames do not carry the permissions, and reading them costs the gateway
 * a replay, so they are read only when the roster reports a newer teacher command.
 */
export class PermissionsMenu {
  private readonly select = getElement<HTMLSelectElement>("permissions");
  private controls?: ArenaControls;
  private controlsTick = Infinity;
  private isReading = false;

  constructor(
    private readonly api: Api,
    private readonly arena: Arena,
  ) {
    setMenuAction(this.select, () => void this.applyPreset(PRESETS[this.select.value]));
    // The snapshot may be of a new log generation, whose tick numbers are not comparable.
    arena.on("tick", ({ isSnapshot }) => isSnapshot && (this.controls = undefined));
  }

  /** `controlsTick` is that of the roster, or Infinity while the roster is outdated. */
  update(controlsTick: number): void {
    this.controlsTick = controlsTick;
    const isReadable = Number.isFinite(controlsTick) && this.arena.status !== "suspended";
    if (!this.showPreset() && !this.isReading && isReadable) {
      // The next poll repeats a failed request.
      this.readControls().then(
        () => this.showPreset(),
        () => undefined,
      );
    }
  }

  /** Returns false, and shows no preset, if the permissions may have changed. */
  private showPreset(): boolean {
    const { controls, select } = this;
    const preset = controls && controls.tick >= this.controlsTick ? findPreset(controls) : "";
    if (!select.disabled && select.value !== preset) {
      select.value = preset;
    }
    return preset !== "";
  }

  private async readControls(): Promise<ArenaControls> {
    this.isReading = true;
    const request = this.api.getControls(this.arena.id);
    return (this.controls = await request.finally(() => (this.isReading = false)));
  }

  private async applyPreset(preset: Permissions): Promise<void> {
    this.select.disabled = true;
    const outcome = this.arena.setPermissions(preset);
    reportOutcome(outcome);
    await outcome;
    this.controls = undefined;
    // A failed read says nothing about the command. The menu shows no preset until the next poll.
    await this.readControls().catch(() => undefined);
    this.select.disabled = false;
    this.showPreset();
  }
}
