import assert from "node:assert/strict";
import { test } from "node:test";
import { Api, createSimulation, joinArena, Robot } from "tickarena";
import {
  clickButton,
  joinInBrowser,
  replaceProgram,
  saveScreenshot,
  useClusterAndBrowser,
  waitForStatus,
  waitForText,
} from "./browser.js";

const fixture = useClusterAndBrowser();
const SCENE = { kind: "empty", rover_starts: [{ position: [0, 0] }] };

async function openEditor(t, language) {
  const links = await fixture.cluster.createArena(SCENE);
  const [page] = await joinInBrowser(t, fixture.browser, [links.student]);
  await clickButton(page, "Code");
  await page.getByLabel("Language").waitFor();
  await page.evaluate(() => performance.clearResourceTimings());
  await page.getByLabel("Language").selectOption(language);
  await page.locator("#language:enabled").waitFor();
  const entries = await page.evaluate(() =>
    JSON.stringify(performance.getEntriesByType("resource")),
  );
  const byteCount = JSON.parse(entries).reduce((sum, entry) => sum + entry.encodedBodySize, 0);
  assert.ok(
    language === "JavaScript" || (byteCount > 100_000 && byteCount < 400_000),
    `${byteCount} bytes`,
  );
  return page;
}

async function runProgram(page, source, pattern = /Finished|Error/) {
  if (source !== undefined) {
    await replaceProgram(page, source);
  }
  await clickButton(page, "Run");
  await page.getByLabel("Output").getByText(pattern).first().waitFor();
  return page.getByLabel("Output").innerText();
}

test("Python waits without await, wherever a beginner puts a call", async (t) => {
  const page = await openEditor(t, "Python");
  const source = `import time
from tickarena import robot
class Driver:
    def __init__(self, step):
        self.step = step + robot.get_x()
    def advance(self, count):
        return count == 0 or robot.drive_distance(self.step, speed=3) and self.advance(count - 1)
def approach(limit):
    robot.set_wheel_speeds(1, 1)
    while robot.get_x() < limit: pass
    robot.stop_wheels()
def turn(): robot.turn_degrees(degrees=90)
print(Driver(0.25).advance(2), round(robot.get_x(), 1))
approach(1)
{"left": turn}["left"]()
time.sleep(0.1)
print(robot.get_x() >= 1, f"{robot.get_heading():.0f}"[:1] in "89", robot.close_gripper.__name__ != "")
print(sorted([robot.measure_distance(a) > 1 for a in (0, 90)], key=lambda v: v), end="!")`;
  assert.equal(
    await runProgram(page, source),
    "True 0.5\nTrue True True\n[True, True]!\nFinished.",
  );

  const clockSource = `from time import sleep as pause, time
robot.set_wheel_speeds(1, 1)
start, end_time = robot.get_y(), time() + 1
while time() < end_time: pass
pause(1)
print(robot.get_y() - start > 0.9)`;
  assert.equal(await runProgram(page, clockSource), "True\nFinished.");

  for (const [faultySource, expected] of [
    ["def f():\n    robot.wait_seconds(0)\n    1 / 0\nf()", /^Line 3: ZeroDivisionError/],
    ["input('Name?')", /^Line 1: OSError: .*no keyboard input/],
    ["class A:\n  @property\n  def p(self): robot.stop_wheels()", /^Line 3: SyntaxError/],
    ["x = 1\nif x\n    pass", /^Line 2: SyntaxError/],
    ["\nrobot.drive_distance('far')", /^Line 2: ValueError: distance=far must be a number/],
    ["\n\nrobot.turn_degrees(angle=3)", /^Line 3: TypeError: turn_degrees\(\) takes/],
    ["\nlist(map(robot.turn_degrees, [1]))", /^Line 2: SyntaxError: .*map\(\) cannot call it/],
    ["\n[robot.turn_degrees(a) for a in (1, 2)]", /^Line 2: SyntaxError: turn_degrees\(\) waits/],
  ]) {
    assert.match(await runProgram(page, faultySource), expected);
  }
  await page.locator(".cm-lintRange-error").first().waitFor();
  await saveScreenshot(page, "python");
  await runProgram(page, "print('spinning')\nwhile True: pass", "spinning");
  await clickButton(page, "Stop");
  await page.getByLabel("Output").getByText("Stopped.").waitFor();
});

test("Stop ends a move, and a missing await is reported at its line", async (t) => {
  const page = await openEditor(t, "JavaScript");
  const source = "robot.turnDegrees(0);\nawait robot.driveDistance(5, 0.1);";
  await runProgram(page, source, "Line 2: The robot is still busy");
  await page.waitForFunction(() => arena.getRover().x > 0.02);
  await clickButton(page, "Stop");
  await page.getByLabel("Output").getByText("Stopped.").waitFor();
  const readX = () => page.evaluate(() => arena.waitForSteps(20).then(() => arena.getRover().x));
  assert.equal(await readX(), await readX());
  assert.match(await runProgram(page, "\nawait robot.readFloorColor(2);"), /^Line 2: .*sensor=2/);
});

test("blocks are dragged from the toolbox, run, kept, and marked on an error", async (t) => {
  const page = await openEditor(t, "Blocks");
  const findBlock = (type) => page.locator(`#editor .blocklyWorkspace .${type}`).first();
  const editField = async (block, text) => {
    await block.locator("> .math_number .blocklyText").first().click();
    await page.keyboard.type(`${text}\n`);
  };
  await editField(findBlock("controls_repeat_ext"), "1");
  await editField(findBlock("robot_drive_distance"), "0.5");
  assert.equal(await runProgram(page), "Finished.");
  const { x, angle } = await page.evaluate(() => arena.getRover());
  assert.deepEqual([x.toFixed(1), angle.toFixed(1)], ["0.5", "1.6"]);

  await page.locator(".blocklyToolboxCategory", { hasText: "Drive" }).click();
  const { x: left, y: top } = await page
    .locator(".blocklyFlyout .robot_set_wheel_speeds")
    .boundingBox();
  await page.mouse.move(left + 10, top + 15);
  await page.mouse.down();
  await page.mouse.move(left + 150, top + 130, { steps: 4 });
  await page.mouse.up();
  await editField(findBlock("robot_set_wheel_speeds"), "11");
  assert.match(await runProgram(page, undefined, "left="), /^left=11 must be from -10 to 10/);
  await page.locator(".robot_set_wheel_speeds > .blocklyWarningIcon").waitFor();
  await saveScreenshot(page, "blocks");
  await page.reload();
  await clickButton(page, "Code");
  await findBlock("robot_set_wheel_speeds").getByText("11").waitFor();
});

test("a function of blocks may wait, and its stored blocks open on another device", async (t) => {
  const links = await fixture.cluster.createArena(SCENE);
  const arena = await joinArena(links.student, { name: "Ada" });
  t.after(() => arena.close());
  const makeNumber = (value) => ({ block: { type: "math_number", fields: { NUM: value } } });
  const distance = { block: { type: "variables_get", fields: { VAR: { id: "distance" } } } };
  const definition = {
    type: "procedures_defreturn",
    fields: { NAME: "robot" },
    extraState: { params: [{ name: "distance", id: "distance" }] },
    inputs: {
      STACK: { block: { type: "robot_drive_distance", inputs: { F2: distance } } },
      RETURN: { block: { type: "robot_get_pose" } },
    },
  };
  const call = {
    type: "procedures_callreturn",
    extraState: { name: "robot", params: ["distance"] },
    inputs: {
      ARG0: {
        block: { type: "math_random_int", inputs: { FROM: makeNumber(1), TO: makeNumber(1) } },
      },
    },
  };
  const rounded = { block: { type: "math_round", inputs: { NUM: { block: call } } } };
  const blocks = [definition, { type: "text_print", y: 200, inputs: { TEXT: rounded } }];
  const source = JSON.stringify({
    variables: [{ name: "distance", id: "distance" }],
    blocks: { blocks },
  });
  const api = new Api({ baseUrl: arena.baseUrl, token: arena.identityToken });
  await api.createProgram(links.id, { name: "Functions", language: "blocks", source });
  const link = `${fixture.cluster.url}/#token=${arena.identityToken}`;
  const [page] = await joinInBrowser(t, fixture.browser, [link]);
  // The servers answer only after the editor has opened without them.
  const editor = page.getByRole("textbox", { name: "Program" });
  await page.route(/\/programs$/, (route) => editor.waitFor().then(() => route.continue()), {
    times: 1,
  });
  await clickButton(page, "Code");
  await waitForText(page, "Functions: version 1 saved");
  assert.equal(await runProgram(page), "1\nFinished.");
  await saveScreenshot(page, "functions");
  assert.equal((await api.listPrograms(links.id))[0].version, 1);
});

test("JavaScript can wait for the input deadline", async (t) => {
  const page = await openEditor(t, "JavaScript");
  const source = `const { tick } = arena.tickInfo;
while (arena.tickInfo.tick < tick + 3) await arena.waitForInputDeadline();
arena.close();
await arena.waitForInputDeadline().catch(({ code }) => console.log(code));`;
  assert.equal(await runProgram(page, source), "unavailable\nFinished.");
});

for (const [language, source] of [
  [
    "JavaScript",
    `const compute = () => { for (const end = Date.now() + 60; Date.now() < end; ); };
for (let index = 0; index < 4; index++) {
  compute();
  await robot.setWheelSpeeds(2, index);
  await robot.waitSeconds(0.1);
}
await robot.driveDistance(0.2);
console.log(await robot.getX(), await robot.getY());`,
  ],
  [
    "Python",
    `for index in range(4):
    sum(range(300000))
    robot.set_wheel_speeds(2, index)
    robot.wait_seconds(0.1)
robot.drive_distance(0.2)
print(robot.get_x(), robot.get_y())`,
  ],
]) {
  test(`${language} in practice ends where it does offline, however long it computes`, async (t) => {
    // The ball would reach the rover later in a program that started earlier.
    const scene = {
      ...SCENE,
      linear_damping: 0.5,
      bodies: [{ radius: 0.4, position: [1.5, 0], velocity: [-3, 0] }],
    };
    const links = await fixture.cluster.createArena(scene);
    const [page] = await joinInBrowser(t, fixture.browser, [links.student]);
    await clickButton(page, "Code");
    await clickButton(page, "Practice");
    await waitForStatus(page, "Practice");
    await page.getByLabel("Language").selectOption(language);
    await page.locator("#language:enabled").waitFor();
    const robot = new Robot(await createSimulation(scene));
    for (let index = 0; index < 4; index++) {
      await robot.setWheelSpeeds(2, index);
      await robot.waitSeconds(0.1);
    }
    await robot.driveDistance(0.2);
    const expected = [await robot.getX(), await robot.getY()];
    for (let run = 0; run < 2; run++) {
      const position = (await runProgram(page, source))
        .match(/^(\S+) (\S+)$/m)
        .slice(1)
        .map(Number);
      assert.deepEqual(
        position.map((value) => value.toFixed(6)),
        expected.map((value) => value.toFixed(6)),
      );
    }
  });
}

async function openPracticeEditor(t) {
  const links = await fixture.cluster.createArena(SCENE);
  const [page] = await joinInBrowser(t, fixture.browser, [links.student]);
  await clickButton(page, "Code");
  await clickButton(page, "Practice");
  await waitForStatus(page, "Practice");
  await page.getByLabel("Language").selectOption("JavaScript");
  await page.locator("#language:enabled").waitFor();
  return page;
}

test("each run in practice starts at the step count of an offline simulation", async (t) => {
  const page = await openPracticeEditor(t);
  const { stepCount } = await createSimulation(SCENE);
  for (let run = 0; run < 2; run++) {
    const source = `const startCount = arena.stepCount;
await arena.waitForSteps(10);
console.log("run${run}", startCount, arena.stepCount);`;
    const output = await runProgram(page, source, `run${run}`);
    assert.equal(output.split("\n")[0], `run${run} ${stepCount} ${stepCount + 10}`);
  }
});

test("a loop of calls that need no step lets time pass in practice, equally in each run", async (t) => {
  const page = await openPracticeEditor(t);
  const outputs = [];
  for (let run = 0; run < 2; run++) {
    const source = `let callCount = 0;
for (const endCount = arena.stepCount + 3; arena.stepCount < endCount; callCount++) {
  await arena.enableSensors({ angles: [0] });
}
for (const endCount = arena.stepCount + 3; arena.stepCount < endCount; callCount++) {
  await arena.fetchDetails().catch(() => {});
}
console.log("run${run}", callCount);`;
    outputs.push((await runProgram(page, source, `run${run}`)).match(/^run\d (\d+)/)[1]);
  }
  // In each of six steps, 16 calls end at once and the next one waits.
  assert.deepEqual(outputs, ["102", "102"]);
});

test("the input deadline in practice is two ticks away, however long the program computes", async (t) => {
  const page = await openPracticeEditor(t);
  const source = `const tickCounts = new Set();
for (let index = 0; index < 40; index++) {
  const { tick } = arena.tickInfo;
  for (const start = Date.now(); Date.now() < start + (index % 4) * 40; );
  await arena.waitForInputDeadline();
  tickCounts.add(arena.tickInfo.tick - tick);
}
console.log("counts", [...tickCounts].join());`;
  assert.equal((await runProgram(page, source, "counts")).split("\n")[0], "counts 2");
});

test("wheel speeds last through a timer, and expire when the program finishes", async (t) => {
  const page = await openEditor(t, "JavaScript");
  // An expired drive ends after 1.2 m.
  const source = `await robot.setWheelSpeeds(1, 1);
while (arena.getRover().x < 2) await new Promise((resolve) => setTimeout(resolve, 50));`;
  assert.equal(await runProgram(page, source), "Finished.");
  const displacement = await page.evaluate(async () => {
    await arena.waitForSteps(300);
    const { x } = arena.getRover();
    await arena.waitForSteps(60);
    return arena.getRover().x - x;
  });
  assert.ok(Math.abs(displacement) < 0.1, `displacement=${displacement}`);
});
