// Compiles the addon, and puts it beside the compiled TypeScript. CHIMERA_PROFILE names another Cargo profile.

import { execFileSync } from "node:child_process";
import { copyFileSync, mkdirSync, rmSync } from "node:fs";

const profile = process.env.CHIMERA_PROFILE ?? "binding";
const build = ["build", "--locked", "--package", "chimera-nodejs", "--profile", profile];
const options = { encoding: "utf8", stdio: ["ignore", "pipe", "inherit"], maxBuffer: 1 << 28 };
const output = execFileSync("cargo", [...build, "--message-format", "json-render-diagnostics"], options);
const messages = output
  .trim()
  .split("\n")
  .map((line) => JSON.parse(line));
const library = messages.findLast(({ target }) => target?.kind.includes("cdylib") && target.name === "chimera_nodejs");
rmSync("dist", { recursive: true, force: true });
mkdirSync("dist/src", { recursive: true });
copyFileSync(library.filenames[0], "dist/src/chimera.node");
