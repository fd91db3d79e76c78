import { Api, createSimulation, type Simulation, type Vector } from "tickarena";
import { CameraControls, type GestureHandler } from "../camera_controls";
import { createButton, downloadFile, setMenuAction } from "../controls";
import { CreationKey } from "../creation_key";
import { readSceneFile, TEMPLATES } from "../dashboard_page";
import { addShortcutListener, createElement, getElement, showHeading, showPage } from "../dom";
import { makeLink, type PageLink } from "../links";
import { MatchDisplay } from "../match_display";
import { describeError, describeSceneError } from "../messages";
import { SimulationClock } from "../practice";
import { Renderer } from "../render/renderer";
import { showSidePanel } from "../side_panel";
import { startSteering } from "../steering";
import { readItem, writeItem } from "../storage";
import { createItemFields, createMatchFields } from "./item_fields";
import "./scene_editor.css";
import * as scenes from "./scene_document";
import { expandScene, SceneHistory } from "./scene_history";

const GRID_M = 0.25;
const SELECTION_MARGIN_PX = 6;
const TOOLS = ["Select", "Wall", "Crate", "Ball", "Zone", "Line", "Start"] as const;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

/** Has no `rover_area`, so that the students beyond a match's drawn starts begin near them. */
async function createEmptyScene(): Promise<object> {
  return { ...(await expandScene({ kind: "empty", rover_starts: [] })), rover_area: undefined };
}

function snapPoint({ x, y }: Vector): Vector {
  return { x: Math.round(x / GRID_M) * GRID_M, y: Math.round(y / GRID_M) * GRID_M };
}

/** Edits a scene document on the arena's stage. The world that it shows is the compiled document. */
class SceneEditor implements GestureHandler {
  readonly history = new SceneHistory((simulation) => this.showSimulation(simulation));
  /** Stands for the present simulation, which each change replaces. */
  readonly view = new Proxy({} as Simulation, {
    get: (_target, key) => {
      const value: unknown = Reflect.get(this.simulation, key);
      return typeof value === "function" ? (value.bind(this.simulation) as unknown) : value;
    },
  });
  private simulation!: Simulation;
  private tool: (typeof TOOLS)[number] = "Select";
  private selection?: scenes.ItemReference;
  private drag?: { start: Vector; end: Vector };
  /** Set during a preview. */
  private clock?: SimulationClock;
  private readonly overlay = document.createElementNS(SVG_NAMESPACE, "svg");
  private overlayState = "";
  private readonly itemFields = createElement("div", { className: "fields" });
  private readonly matchFields = createElement("div", { className: "fields" });
  private readonly errorText = createElement("p", { className: "error", role: "alert" });
  private readonly toolButtons = TOOLS.map((tool) =>
    createButton(tool, () => this.selectTool(tool)),
  );
  private readonly undoButton = createElement("button", {}, "Undo");
  private readonly redoButton = createElement("button", {}, "Redo");
  private readonly previewButton = createButton("Preview", () => this.togglePreview());

  constructor(
    private readonly renderer: Renderer,
    private readonly storageKey: string,
  ) {
    this.overlay.id = "scene-overlay";
    renderer.canvas.after(this.overlay);
    this.undoButton.onclick = () => this.moveInHistory(-1);
    this.redoButton.onclick = () => this.moveInHistory(1);
    addShortcutListener(
      ({ key }) => ["Delete", "Backspace"].includes(key) && this.removeSelection(),
    );
    addEventListener("keydown", (event) => {
      const isTyping = (event.target as Element).matches("input, textarea");
      if (!isTyping && (event.ctrlKey || event.metaKey) && event.key.toLowerCase() === "z") {
        this.moveInHistory(event.shiftKey ? 1 : -1);
      }
    });
    this.selectTool("Select");
  }

  createSections(): HTMLElement[] {
    const createButtons = (...buttons: HTMLElement[]) =>
      createElement("div", { className: "buttons" }, ...buttons);
    return [
      createButtons(...this.toolButtons),
      createButtons(this.undoButton, this.redoButton, this.previewButton),
      this.errorText,
      this.itemFields,
      createElement("h2", {}, "Task"),
      this.matchFields,
    ];
  }

  /** The message stays until the next action, because the user may need it to correct a file. */
  async showErrorOf(action: () => Promise<void>, describe = describeError): Promise<void> {
    this.errorText.textContent = "";
    await action().catch((error: unknown) => {
      this.errorText.textContent = describe(error).replace(/^line 1: /, "");
      this.errorText.scrollIntoView({ block: "nearest" });
      this.showFields();
    });
  }

  async replaceScene(scene: object | string): Promise<void> {
    const expanded = await expandScene(scene);
    this.selection = undefined;
    await this.history.replaceDocument(expanded);
  }

  beginGesture(point: Vector): boolean {
    if (this.clock) {
      return false;
    }
    if (this.tool === "Select") {
      const margin = SELECTION_MARGIN_PX / this.renderer.camera.scale;
      this.selection = scenes.findItem(this.history.document, point, margin);
      this.showFields();
    }
    const start = snapPoint(point);
    this.drag = this.tool !== "Select" || this.selection ? { start, end: start } : undefined;
    return this.drag !== undefined;
  }

  movePointer(point: Vector): void {
    this.drag &&= { ...this.drag, end: snapPoint(point) };
  }

  endGesture(point?: Vector): void {
    const { drag, tool, selection } = this;
    this.drag = undefined;
    if (!drag || !point) {
      return;
    }
    const [start, end] = [drag.start, snapPoint(point)];
    this.changeScene((scene) => {
      if (tool !== "Select") {
        this.selection = scenes.addItem(scene, ...scenes.createItem(tool, start, end));
      } else if (selection && (start.x !== end.x || start.y !== end.y)) {
        scenes.moveItem(scenes.getItem(scene, selection), {
          x: end.x - start.x,
          y: end.y - start.y,
        });
      }
    });
  }

  /** Draws the starts, the selection and the item that is being dragged. */
  drawOverlay(): void {
    const { camera } = this.renderer;
    const { drag, tool, selection, history } = this;
    const state = JSON.stringify([camera.toScreen({ x: 1, y: 1 }), camera.scale, drag, selection]);
    if (state === this.overlayState) {
      return;
    }
    this.overlayState = state;
    const createShape = (item: scenes.Item, className: string, isStart = false) => {
      const shape = document.createElementNS(SVG_NAMESPACE, item.line ? "polyline" : "polygon");
      const outline = scenes.getOutline(isStart ? { ...item, vertices: START_ARROW } : item);
      const points = outline.map((point) => camera.toScreen(point)).flatMap(({ x, y }) => [x, y]);
      shape.setAttribute("points", points.join(" "));
      shape.classList.add(className);
      return shape;
    };
    const starts = scenes.listItems(history.document, "start");
    const shapes = starts.map((start) => createShape(start, "start", true));
    const selected = selection && structuredClone(scenes.getItem(history.document, selection));
    if (drag && tool !== "Select") {
      const item = scenes.createItem(tool, drag.start, drag.end)[1];
      shapes.push(createShape(item, "selected", tool === "Start"));
    } else if (selected) {
      const { start, end } = drag ?? { start: camera.center, end: camera.center };
      scenes.moveItem(selected, { x: end.x - start.x, y: end.y - start.y });
      shapes.push(createShape(selected, "selected"));
    }
    this.overlay.replaceChildren(...(this.clock ? [] : shapes));
  }

  private readonly changeScene = (edit: (scene: scenes.SceneDocument) => void) =>
    void this.showErrorOf(() => this.history.changeDocument(edit), describeSceneError);

  private selectTool(tool: (typeof TOOLS)[number]): void {
    this.tool = tool;
    this.toolButtons.forEach((button, index) => (button.ariaPressed = `${TOOLS[index] === tool}`));
  }

  private moveInHistory(offset: number): void {
    this.selection = undefined;
    void this.showErrorOf(() => this.history.moveBy(offset));
  }

  private removeSelection(): void {
    const { selection } = this;
    if (selection) {
      this.selection = undefined;
      this.changeScene((scene) => scenes.removeItem(scene, selection));
    }
  }

  private togglePreview(): Promise<void> {
    return this.showErrorOf(async () => {
      if (this.clock) {
        return this.history.moveBy(0);
      }
      this.showSimulation(
        await createSimulation(this.history.document, { stepsOnWait: false }),
        true,
      );
    });
  }

  private showSimulation(simulation: Simulation, isPreview = false): void {
    this.clock?.stop();
    this.clock = isPreview ? new SimulationClock(simulation) : undefined;
    this.simulation = simulation;
    this.renderer.invalidateShapes();
    this.overlayState = "";
    this.previewButton.ariaPressed = String(isPreview);
    getElement("match-overlay").hidden = !isPreview || !simulation.getMatch();
    this.undoButton.disabled = !this.history.canMove(-1);
    this.redoButton.disabled = !this.history.canMove(1);
    writeItem("sessionStorage", this.storageKey, JSON.stringify(this.history.document));
    this.showFields();
  }

  private showFields(): void {
    const { document: scene } = this.history;
    if (this.selection && !scenes.getItem(scene, this.selection)) {
      this.selection = undefined;
    }
    const itemFields = this.selection && [
      ...createItemFields(scene, this.selection, this.changeScene),
      createButton("Delete", () => this.removeSelection(), "danger"),
    ];
    updateFields(this.itemFields, itemFields ?? [], JSON.stringify(this.selection));
    updateFields(this.matchFields, createMatchFields(scene, this.changeScene), "match");
  }
}

const START_ARROW: scenes.Point[] = [
  [0.45, 0],
  [-0.45, 0.3],
  [-0.45, -0.3],
];

/** Keeps the fields of an unchanged `key`, because the user may have moved on to one of them. */
function updateFields(parent: HTMLElement, fields: HTMLElement[], key = ""): void {
  if (parent.dataset.key !== key || parent.childElementCount !== fields.length) {
    parent.dataset.key = key;
    return parent.replaceChildren(...fields);
  }
  fields.forEach((field, index) => {
    if (!parent.children[index].contains(document.activeElement)) {
      parent.children[index].replaceWith(field);
    }
  });
}

function createFileSection(editor: SceneEditor, link: PageLink): HTMLElement[] {
  const templates = createElement(
    "select",
    { ariaLabel: "Start from a template" },
    Object.assign(new Option("Start from…", "", true, true), { disabled: true, hidden: true }),
    ...TEMPLATES.map(({ kind, name }) => new Option(name, kind)),
  );
  setMenuAction(templates, () => {
    const kind = templates.value;
    templates.value = "";
    void editor.showErrorOf(() => editor.replaceScene({ kind }));
  });
  const fileInput = createElement("input", { type: "file", accept: ".json" });
  fileInput.onchange = () =>
    editor.showErrorOf(async () => {
      const [file] = fileInput.files ?? [];
      const text = await readSceneFile(file).finally(() => (fileInput.value = ""));
      await editor.replaceScene(text);
    });
  const getTitle = () => editor.history.document.match?.title;
  const downloadScene = async () => {
    // Opening a file expands it, so only an expanded one downloads unchanged again.
    const text = JSON.stringify(await expandScene(editor.history.document), undefined, 1);
    // One line for each pair of numbers.
    downloadFile(
      `${getTitle() ?? "scene"}.json`,
      text.replace(/\[\n\s+(\S+),\n\s+(\S+)\n\s+\]/g, "[$1, $2]"),
    );
  };
  const creationKey = new CreationKey();
  const createArena = () =>
    editor.showErrorOf(async () => {
      const name = prompt("Name of the arena", getTitle() ?? "New arena");
      if (name !== null) {
        await creationKey.runCreation(async (idempotencyKey) => {
          const scene = editor.history.document;
          const { id } = await new Api(link).createArena(name, scene, { idempotencyKey });
          location.assign(makeLink(link.token, { arena: id }));
        });
      }
    });
  return [
    createElement("h2", {}, "Scene"),
    createElement(
      "div",
      { className: "buttons" },
      templates,
      createElement("label", { className: "file-button" }, "Open a file…", fileInput),
      createButton("Download", downloadScene),
      ...(link.isAccount ? [createButton("Create arena", createArena, "primary")] : []),
    ),
  ];
}

/** With an arena in `link`, starts from that arena's present state. The tab keeps the scene. */
export async function openEditorPage(link: PageLink): Promise<void> {
  const renderer = await Renderer.create(getElement("stage"));
  const storageKey = `scene:${link.arenaId ?? ""}`;
  const editor = new SceneEditor(renderer, storageKey);
  const storedText = readItem("sessionStorage", storageKey);
  await editor.replaceScene(
    storedText ??
      (await (link.arenaId === undefined
        ? createEmptyScene()
        : new Api(link).exportScene(link.arenaId))),
  );
  if (link.template !== undefined) {
    // Undo returns to the tab's scene, and a reload keeps the later edits.
    await editor.showErrorOf(() => editor.replaceScene({ kind: link.template }));
    history.replaceState(history.state, "", location.hash.replace(/&template=[^&]*/, ""));
  }
  // For the browser's console and for tests.
  Object.assign(window, { arena: editor.view, camera: renderer.camera });
  const sections = [...editor.createSections(), ...createFileSection(editor, link)];
  getElement("panel").prepend(createElement("section", { id: "scene-section" }, ...sections));
  showHeading("Scene editor", "Teacher");
  showPage("arena-page");
  showSidePanel("Tools", [], true, 0);
  const cameraControls = new CameraControls(renderer, editor.view);
  cameraControls.setGestureHandler(editor);
  startSteering(editor.view);
  const matchDisplay = new MatchDisplay(editor.view, cameraControls);
  getElement("match-overlay").hidden = getElement("match-section").hidden = true;
  const drawFrame = () => {
    requestAnimationFrame(drawFrame);
    const table = editor.view.getBodyTable();
    cameraControls.update(table);
    matchDisplay.update();
    renderer.draw(editor.view, table, { participantId: editor.view.participantId });
    editor.drawOverlay();
  };
  drawFrame();
}
