# The TypeScript SDK ignored options that are class getters

- **Found by** an independent test of the clients.
- **Symptom.** With `velocity: new V(0, 5)`, whose `x` and `y` are getters, a body was spawned at rest. A drive with such wheel speeds
  did not move the rover. Both were `applied`.
- **Cause.** A spread, `Object.entries()` and the code panel's `postMessage()` copy only own fields.
- **Fix.** `copyCommandOptions()` reads each field of the command by name, in the SDK and in the panel's worker. The worker also reads
  the options of `enableSensors()` by name.
- **Rejected.** Reading every getter: a vector with own `x` and `y` and a getter `length` works, and would be refused for an unexpected field.
- **Tests.** "a command reads the inherited fields that it knows, and no others" and "a program's options and vectors may have getters",
  which failed before the fix.
- **Cost.** A new option must also be listed in sdk/typescript/src/command_options.ts.
