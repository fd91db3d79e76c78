import js from "@eslint/js";
import globals from "globals";
import typescript from "typescript-eslint";

export default typescript.config(
  { ignores: ["build/", "**/dist/", "test-results/"] },
  js.configs.recommended,
  { files: ["**/*.{js,mjs}"], languageOptions: { globals: globals.node } },
  // These tests also pass functions to a page, where they run with its globals.
  {
    files: ["tests/{e2e,lessons}/*.js", "bench/clients/*.js"],
    languageOptions: {
      globals: { ...globals.browser, arena: "readonly", camera: "readonly", replay: "readonly" },
    },
  },
  {
    files: ["**/*.ts"],
    extends: [typescript.configs.recommendedTypeChecked],
    languageOptions: {
      parserOptions: {
        projectService: true,
        tsconfigRootDir: new URL(".", import.meta.url).pathname,
      },
    },
  },
);
