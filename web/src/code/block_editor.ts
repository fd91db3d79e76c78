import "blockly/blocks";
import * as Blockly from "blockly/core";
import { javascriptGenerator, Order } from "blockly/javascript";
import * as messages from "blockly/msg/en";
import { showToast } from "../dom";
import type { Editor, EditorOptions } from "./editor";
import { TOOLBOX } from "./robot_blocks";

const BLOCK_ID_PREFIX = "// block ";
/** An attached block costs 1, and so does each input that a list, a text or an `if` declares. */
const LOAD_COST_MAX = 3000;
/** The limit once the user has agreed to wait for a larger program, which release 0.4.0 could store. */
const CONFIRMED_LOAD_COST_MAX = 30_000;
/** A loose block, a variable, a comment or a distinct name. Blockly compares each with all others. */
const LIST_ENTRY_COST = 5;
const FUNCTION_COST = 30;

Blockly.setLocale(messages as unknown as Record<string, string>);
const THEME = Blockly.Theme.defineTheme("dark", {
  name: "dark",
  base: Blockly.Themes.Classic,
  componentStyles: {
    workspaceBackgroundColour: "#0a101c",
    toolboxBackgroundColour: "#1b2740",
    toolboxForegroundColour: "#e8eef9",
    flyoutBackgroundColour: "#26344f",
    flyoutForegroundColour: "#e8eef9",
    scrollbarColour: "#93a2bd",
  },
});

// Each statement follows a line that names its block, and each function may wait.
const { forBlock } = javascriptGenerator;
const generateCall = forBlock.procedures_callreturn;
javascriptGenerator.STATEMENT_PREFIX = `${BLOCK_ID_PREFIX}%1\n`;
javascriptGenerator.addReservedWords("robot,console");
forBlock.procedures_callreturn = (block, generator) => [
  `(await ${generateCall(block, generator)?.[0]})`,
  Order.ATOMIC,
];
forBlock.text_print = (block, generator) =>
  `console.log(${generator.valueToCode(block, "TEXT", Order.NONE)});\n`;

function generateProgram(workspace: Blockly.Workspace): string {
  // A user's function has a block, and so an id on its first line. Blockly's own helpers have none.
  return javascriptGenerator
    .workspaceToCode(workspace)
    .replace(new RegExp(`^function (?=.*\\n *${BLOCK_ID_PREFIX})`, "gm"), "async function ");
}

/** Blockly loads on the page's thread, and its work is not bounded by the size of `source`. */
function computeLoadCost(source: string): number {
  const names = new Set();
  let cost = 0;
  const addCost = (key: string, value: unknown) => {
    if (["itemCount", "elseIfCount", "length"].includes(key)) {
      cost += Math.max(0, Number(value) || 0);
    }
    cost += Number(key === "block" || key === "shadow");
    // A field creates the variable that it names.
    if ((key === "name" || key === "id") && !names.has(value)) {
      names.add(value);
      cost += LIST_ENTRY_COST;
    }
    cost += Array.isArray(value) ? LIST_ENTRY_COST * value.length : 0;
    cost += key === "type" && String(value).startsWith("procedures_def") ? FUNCTION_COST : 0;
    return value;
  };
  try {
    JSON.parse(source || "{}", addCost);
    return cost;
  } catch {
    // The source is not JSON, or too deeply nested.
    return Infinity;
  }
}

/** The source is Blockly's JSON, without the ids of blocks, which would not compress. */
export function createBlockEditor({ parent, source, onChange }: EditorOptions): Editor {
  const workspace = Blockly.inject(parent, {
    toolbox: onChange && TOOLBOX,
    readOnly: !onChange,
    renderer: "zelos",
    theme: THEME,
    media: "blockly/",
    sounds: false,
    trashcan: false,
    comments: false,
    move: { drag: true, wheel: true, scrollbars: true },
    zoom: { startScale: 0.7, pinch: true, wheel: true },
  });
  const resizeObserver = new ResizeObserver(() => Blockly.svgResize(workspace));
  resizeObserver.observe(parent);
  const serializeBlocks = () =>
    JSON.stringify({
      ...Blockly.serialization.workspaces.save(workspace),
      blocks: {
        blocks: workspace
          .getTopBlocks(true)
          .map((block) =>
            Blockly.serialization.blocks.save(block, { addCoordinates: true, saveIds: false }),
          )
          .filter(Boolean),
      },
    });
  // Until an edit, the source stays as it was given, so that opening it is not a change.
  let currentSource = source;
  let serializedBlocks: string;
  let costMax = LOAD_COST_MAX;
  const loadBlocks = (newSource: string, recordUndo: boolean) => {
    let message = "This program's blocks are damaged.";
    try {
      const cost = computeLoadCost(newSource);
      if (cost > costMax && cost <= CONFIRMED_LOAD_COST_MAX) {
        if (
          confirm("This program has so many blocks that the page may stop for a minute. Open it?")
        ) {
          costMax = CONFIRMED_LOAD_COST_MAX;
        } else {
          message = "This large program was not opened.";
        }
      }
      if (cost > costMax) {
        throw new RangeError(`cost=${cost} of loading the blocks exceeds ${costMax}`);
      }
      currentSource = newSource;
      const blocks = JSON.parse(currentSource || "{}") as object;
      Blockly.serialization.workspaces.load(blocks, workspace, { recordUndo });
    } catch (cause) {
      // A load that fails leaves Blockly's global state as it is during the load.
      Blockly.Events.setRecordUndo(true);
      Blockly.Events.setGroup(false);
      workspace.setResizesEnabled(true);
      throw new Error(message, { cause });
    } finally {
      serializedBlocks = serializeBlocks();
    }
  };
  const getSource = () => {
    const blocks = workspace.isDragging() ? serializedBlocks : serializeBlocks();
    if (blocks !== serializedBlocks && computeLoadCost(blocks) > costMax) {
      // Such a draft would be saved, and then never open again.
      Blockly.serialization.workspaces.load(JSON.parse(serializedBlocks) as object, workspace);
      serializedBlocks = serializeBlocks();
      workspace.clearUndo();
      showToast("The last change was undone, because the program would have too many blocks.");
    } else if (blocks !== serializedBlocks) {
      currentSource = serializedBlocks = blocks;
      onChange?.(currentSource);
    }
    return currentSource;
  };
  const destroy = () => {
    resizeObserver.disconnect();
    workspace.dispose();
  };
  try {
    loadBlocks(source, false);
  } catch (error) {
    destroy();
    throw error;
  }
  workspace.addChangeListener((event) => {
    if (!event.isUiEvent || event instanceof Blockly.Events.BlockDrag) {
      getSource();
    }
  });
  let programLines: string[] = [];
  return {
    getSource,
    setSource(newSource) {
      workspace.cancelCurrentGesture();
      // Earlier entries of the undo stack name the replaced blocks, so this must be one too.
      loadBlocks(newSource, true);
      onChange?.(currentSource);
    },
    prepareRun() {
      workspace.highlightBlock(null);
      workspace.getAllBlocks().forEach((block) => block.setWarningText(null, "run"));
      programLines = generateProgram(workspace).split("\n");
      return programLines.join("\n");
    },
    markError(lineNumber, text) {
      // An "else if" follows the id lines of the previous branch, which are indented further.
      const getIndentation = (line = "") => line.search(/\S|$/);
      const idLine = programLines
        .slice(0, lineNumber)
        .filter((line) => getIndentation(line) <= getIndentation(programLines[lineNumber - 1]))
        .map((line) => line.trim())
        .filter((line) => line.startsWith(BLOCK_ID_PREFIX))
        .at(-1);
      const block = workspace.getBlockById(idLine?.slice(BLOCK_ID_PREFIX.length + 1, -1) ?? "");
      if (block) {
        block.setWarningText(text, "run");
        workspace.highlightBlock(block.id);
        workspace.scrollBoundsIntoView(block.getBoundingRectangleWithoutChildren());
      }
    },
    destroy,
  };
}
