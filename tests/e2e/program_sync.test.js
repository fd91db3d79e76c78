// One student's tabs and devices against a model of the stored programs, on a faulty network.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as runMicrotasks } from "node:timers/promises";
import { TickarenaError } from "tickarena";
import { bundleWebModules, loadBundle } from "./web_modules.js";

const SEED_COUNT = 300;
const STEP_COUNT = 250;
const LANGUAGE = "python";
const TOKEN = `a.${Buffer.from('{"role":"student","sub":"guest-1"}').toString("base64url")}.a`;
const bundle = await bundleWebModules(["code/drafts", "code/program_sync"]);

/** The rules of src/history/records/program_records.cpp, for one participant. */
class ProgramStore {
  programs = [];
  lastId = 0;
  /** Grows with each deletion, which refuses the creations that were sent before it. */
  deletionCount = 0;
  /** Every text that has ever been a version. */
  storedSources = new Set();

  listPrograms() {
    return this.programs.map(({ id }) => this.getProgram(id));
  }

  getProgram(id, version = 0) {
    const { name, sources = [] } = this.programs.find((program) => program.id === id) ?? {};
    version ||= sources.length;
    const source = sources[version - 1];
    if (source === undefined) {
      throw new TickarenaError("not_found", `program_id=${id} has no version=${version}`);
    }
    return { id, name, version, source, language: LANGUAGE, participantId: 1, savedAt: 0 };
  }

  createProgram({ name, source }, deletionCount) {
    const existing = this.programs.find((program) => program.name === name);
    if (existing ? existing.sources.at(-1) !== source : deletionCount !== this.deletionCount) {
      throw new TickarenaError("conflict", `name=${name}`);
    }
    if (!existing) {
      this.programs.push({ id: ++this.lastId, name, sources: [source] });
      this.storedSources.add(source);
    }
    return this.getProgram(existing?.id ?? this.lastId);
  }

  saveProgram(id, { source, baseVersion }) {
    const newest = this.getProgram(id);
    if (newest.source !== source) {
      if (newest.version !== baseVersion) {
        throw new TickarenaError("conflict", `base_version=${baseVersion}`);
      }
      this.programs.find((program) => program.id === id).sources.push(source);
      this.storedSources.add(source);
    }
    return this.getProgram(id);
  }
}

class Scenario {
  store = new ProgramStore();
  tickInfo = { generation: 0 };
  /** The requests and responses in transit. Each is a function of whether it fails. */
  messages = [];
  /** The texts that Run or an example has promised to keep as a version. */
  promisedSources = [];
  editCount = 0;

  constructor(seed, deviceCount) {
    this.randomState = seed;
    this.devices = Array.from({ length: deviceCount }, () => {
      const items = new Map();
      const localStorage = { getItem: (key) => items.get(key), setItem: items.set.bind(items) };
      // `changeCount` counts the changes of the store that are not this device's.
      return { ...loadBundle(bundle, { localStorage }), history: [], changeCount: 0 };
    });
    this.tabs = this.devices.flatMap((device) => [this.openTab(device), this.openTab(device)]);
  }

  drawIndex(count) {
    this.randomState = (Math.imul(this.randomState, 1664525) + 1013904223) >>> 0;
    return Math.floor((this.randomState / 2 ** 32) * count);
  }

  drawItem(items) {
    return items[this.drawIndex(items.length)];
  }

  openTab(device) {
    const tab = { device, isClosed: false };
    const api = {};
    for (const method of ["listPrograms", "getProgram", "createProgram", "saveProgram"]) {
      api[method] = (_arenaId, ...values) => this.sendRequest(tab, method, values);
    }
    const { tickInfo } = this;
    const arena = { id: 1, participantId: 1, participantName: "", identityToken: TOKEN, tickInfo };
    tab.drafts = new device.Drafts(arena, TOKEN);
    tab.sync = new device.ProgramSync(api, arena, tab.drafts, () => undefined);
    return tab;
  }

  /** A request that fails is lost, or arrives at any later time. A closed tab gets no response. */
  sendRequest(tab, method, values) {
    const { store, messages } = this;
    const { deletionCount } = store;
    const execute = () => {
      const before = JSON.stringify(store.programs);
      try {
        return store[method](...values, ...(method === "createProgram" ? [deletionCount] : []));
      } catch (error) {
        return error;
      } finally {
        if (JSON.stringify(store.programs) !== before) {
          this.countChange(tab.device);
        }
      }
    };
    return new Promise((resolve, reject) => {
      const respond = (result) =>
        tab.isClosed || (result instanceof Error ? reject : resolve)(result);
      const timeout = new TickarenaError("timeout", "no response");
      messages.push((fails) => {
        if (fails) {
          messages.push((isLost) => isLost || execute());
          return respond(timeout);
        }
        const result = execute();
        messages.push((isLost) => respond(isLost ? timeout : result));
      });
    });
  }

  countChange(author) {
    this.devices.forEach((device) => (device.changeCount += Number(device !== author)));
  }

  editDraft({ drafts, device }, source = `text ${++this.editCount}`) {
    drafts.writeSource(LANGUAGE, source);
    device.history.push((device.knownSource = source));
  }

  syncDraft(tab) {
    const { changeCount } = tab.device;
    const confirm = () => (tab.confirmedChangeCount = changeCount);
    tab.sync.syncDraft(LANGUAGE).then(confirm, ignoreRequestError);
  }

  runDraft(tab) {
    const source = tab.drafts.readSource(LANGUAGE);
    if (source !== undefined) {
      this.promisedSources.push(source);
      const checkVersion = (version) => assert.equal(version.source, source);
      tab.sync.prepareSave(LANGUAGE)().then(checkVersion, ignoreRequestError);
    }
  }

  reloadTab(tab) {
    tab.isClosed = true;
    this.tabs[this.tabs.indexOf(tab)] = this.openTab(tab.device);
  }

  deleteProgram() {
    this.store.programs.splice(this.drawIndex(this.store.programs.length), 1);
    this.store.deletionCount++;
    this.countChange();
  }

  openProgram({ sync }) {
    const program = this.drawItem(this.store.programs);
    if (program) {
      const stored = this.store.getProgram(program.id, 1 + this.drawIndex(program.sources.length));
      sync.openProgram(stored).catch(ignoreRequestError);
    }
  }

  /** The first call takes the backup. The outage fails all that is in transit. */
  async restoreBackup() {
    const { programs, lastId } = this.store;
    this.backup ??= structuredClone({ programs, lastId });
    while (this.messages.length > 0) {
      await this.deliverMessage(true);
    }
    Object.assign(this.store, structuredClone(this.backup));
    this.tickInfo.generation++;
    this.countChange();
  }

  async deliverMessage(fails) {
    this.messages.splice(this.drawIndex(this.messages.length), 1)[0]?.(fails);
    await runMicrotasks();
    this.checkPromises();
  }

  checkPromises() {
    for (const { sync, drafts, device, confirmedChangeCount } of this.tabs) {
      const source = drafts.readSource(LANGUAGE);
      const { kind, origin } = sync.getStatus(LANGUAGE);
      if (kind === "saved" && confirmedChangeCount === device.changeCount) {
        assert.equal(this.store.getProgram(origin.id).source, source, "saved, but not the newest");
      }
      if (device.knownSource !== undefined && source !== device.knownSource) {
        assert.ok(this.store.storedSources.has(device.knownSource), "an edit was overwritten");
      }
      device.knownSource = source;
    }
  }

  /** Syncs every tab on a network without faults. The second pass fetches the first one's saves. */
  async settleTabs() {
    for (const tab of [...this.tabs, ...this.tabs]) {
      this.syncDraft(tab);
      await runMicrotasks();
      for (let count = 0; this.messages.length > 0; count++) {
        assert.ok(count < 10_000, "the requests do not end");
        await this.deliverMessage(false);
      }
    }
  }

  async runSteps(extraActions) {
    const actions = [
      (tab) => this.editDraft(tab),
      (tab) => this.editDraft(tab, this.drawItem(tab.device.history.slice(-3))),
      (tab) => this.syncDraft(tab),
      (tab) => this.runDraft(tab),
      (tab) => [this.runDraft(tab), this.editDraft(tab)],
      (tab) => this.reloadTab(tab),
      ...extraActions.map((name) => (tab) => this[name](tab)),
    ];
    for (let step = 0; step < STEP_COUNT; step++) {
      if (this.drawIndex(5) === 0) {
        await this.drawItem(actions)(this.drawItem(this.tabs));
      }
      await this.deliverMessage(this.drawIndex(6) === 0);
    }
    await this.settleTabs();
  }
}

function ignoreRequestError(error) {
  assert.ok(error instanceof TickarenaError, error);
}

for (const [title, deviceCount, extraActions] of [
  ["the tabs of one device keep one program", 1, []],
  ["three devices lose no edit", 3, ["openProgram"]],
  ["deletions lose no edit, and stay in effect", 2, ["openProgram", "deleteProgram"]],
  ["every draft is saved again after a restore", 2, ["restoreBackup"]],
]) {
  test(title, async () => {
    for (let seed = 1; seed <= SEED_COUNT; seed++) {
      const scenario = new Scenario(seed, deviceCount);
      await scenario.runSteps(extraActions).catch((cause) => {
        throw new Error(`seed=${seed}`, { cause });
      });
      const { store, tabs, promisedSources } = scenario;
      const kinds = extraActions.includes("deleteProgram") ? ["saved", "deleted"] : ["saved"];
      for (const { sync, drafts } of tabs) {
        assert.ok(kinds.includes(sync.getStatus(LANGUAGE).kind), `seed=${seed}`);
        promisedSources.push(drafts.readSource(LANGUAGE));
      }
      const lostSources = promisedSources.filter((source) => !store.storedSources.has(source));
      assert.deepEqual(lostSources, [], `seed=${seed}`);
      assert.ok(deviceCount > 1 || store.programs.length === 1, `seed=${seed}`);

      store.programs = [];
      scenario.countChange();
      [...tabs].forEach((tab) => scenario.reloadTab(tab));
      await scenario.settleTabs();
      assert.deepEqual(store.programs, [], `seed=${seed}`);
    }
  });
}

test("runs that another tab has saved are not stored again", async () => {
  const scenario = new Scenario(1, 1);
  const [firstTab, secondTab] = scenario.tabs;
  const getters = ["first", "second"].map((source) => {
    scenario.editDraft(firstTab, source);
    return firstTab.sync.prepareSave(LANGUAGE);
  });
  scenario.tabs = [secondTab];
  await scenario.settleTabs();
  const results = Promise.all(getters.map(async (getVersion) => (await getVersion()).version));
  scenario.tabs = [firstTab];
  await scenario.settleTabs();
  assert.deepEqual(await results, [1, 2]);
  assert.deepEqual(scenario.store.programs[0].sources, ["first", "second"]);
});
