import { randomUUID } from "node:crypto";
import * as fs from "node:fs";
import { dirname } from "node:path";

// Returns the value stored at path, first storing one if there is none. Of two
// workers that race, both get the winner's. In SQL this is
// UPDATE jobs SET id = COALESCE(id, $1) WHERE ... RETURNING id.
export async function once(path: string, makeValue: () => Promise<string>): Promise<string> {
  if (!fs.existsSync(path)) {
    const draft = `${path}.${randomUUID()}`;
    fs.writeFileSync(draft, await makeValue(), { flush: true });
    try {
      fs.linkSync(draft, path);
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "EEXIST") throw error;
    } finally {
      fs.unlinkSync(draft);
    }
  }
  // Whoever stored it may have died before its own sync, and then a power cut would take it back.
  syncDirectoryOf(path);
  return fs.readFileSync(path, "utf8");
}

export function syncDirectoryOf(path: string) {
  const dir = fs.openSync(dirname(path), "r");
  fs.fsyncSync(dir);
  fs.closeSync(dir);
}
