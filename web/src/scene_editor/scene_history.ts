import { createSimulation, type Simulation } from "tickarena";
import type { SceneDocument } from "./scene_document";

/** The oldest document makes room for a further one. */
const DOCUMENT_COUNT_MAX = 100;

const compileScene = (scene: object | string) =>
  createSimulation(scene, { claimsRover: false, stepsOnWait: false });

/** Returns the complete document of any scene, also of one that names a generator. */
export async function expandScene(scene: object | string): Promise<SceneDocument> {
  return (await compileScene(scene)).exportScene() as SceneDocument;
}

/** The edited document, with undo. It holds only documents that compile. */
export class SceneHistory {
  private readonly documents: SceneDocument[] = [];
  private index = -1;
  private queue: Promise<unknown> = Promise.resolve();

  /** `onChange` gets the world of the new document at tick 0. */
  constructor(private readonly onChange: (simulation: Simulation) => void) {}

  /** Do not modify it. */
  get document(): SceneDocument {
    return this.documents[this.index];
  }

  canMove(offset: number): boolean {
    return this.documents[this.index + offset] !== undefined;
  }

  /** -1 undoes a change, 1 redoes it, and 0 shows the document again. */
  moveBy(offset: number): Promise<void> {
    return this.runInOrder(async () => {
      if (this.canMove(offset)) {
        const simulation = await compileScene(this.documents[this.index + offset]);
        this.index += offset;
        this.onChange(simulation);
      }
    });
  }

  /** `edit` modifies a copy. Rejects if the result does not compile. */
  changeDocument(edit: (scene: SceneDocument) => void): Promise<void> {
    return this.addDocument(() => {
      const copy = structuredClone(this.document);
      edit(copy);
      return copy;
    });
  }

  replaceDocument(scene: SceneDocument): Promise<void> {
    return this.addDocument(() => scene);
  }

  private addDocument(makeDocument: () => SceneDocument): Promise<void> {
    return this.runInOrder(async () => {
      const scene = makeDocument();
      if (JSON.stringify(scene) !== JSON.stringify(this.document)) {
        const simulation = await compileScene(scene);
        this.documents.splice(this.index + 1, Infinity, scene);
        this.documents.splice(0, this.documents.length - DOCUMENT_COUNT_MAX);
        this.index = this.documents.length - 1;
        this.onChange(simulation);
      }
    });
  }

  private runInOrder(task: () => Promise<void>): Promise<void> {
    const result = this.queue.then(task);
    this.queue = result.catch(() => undefined);
    return result;
  }
}
