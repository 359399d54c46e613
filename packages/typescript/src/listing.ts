import { failure } from "./errors.js";
import { keyBytes, normalize } from "./keys.js";
import type { Reply } from "./reply.js";

/** Which jobs to list. A field that is there, but undefined, is refused: every customer's jobs would pass for one's. */
export interface JobFilter {
  /** The jobs of the key with this ID and of its children, or with `path` those of that one child. */
  key?: string;
  path?: string;
  /** When they ended. `until` is outside the span. */
  since?: Date | string;
  until?: Date | string;
}

/** A job that has ended. A gateway keeps no message, so all of this is only its word. */
export interface ListedJob {
  /** Empty for a signature made through Vault's API. */
  job: string;
  ended: Date;
  /** `denied` means that this client may not use the job's key, and `damaged` that the store cannot read it. The rest is then empty. */
  outcome: "signed" | "never_signed" | "withdrawn" | "denied" | "damaged";
  key: string;
  path: string;
  /** Under which it was signed, as the parties' audit records have it. */
  requestId: string;
  signature: Uint8Array;
}

const outcomes = ["signed", "never_signed", "withdrawn", "denied", "damaged"] as const;

/** The query for a filter's pages. The gateway refuses a field that is empty or unknown. */
export function listingQuery(filter: JobFilter): Record<string, string> {
  const spelt = (value: unknown) => (value instanceof Date ? (value.toJSON() ?? "") : typeof value === "string" ? value : "");
  return { limit: "500", ...Object.fromEntries(Object.entries(filter).map(([name, value]) => [name, spelt(value)])) };
}

export function jobsIn(page: Reply, query: Partial<Record<string, string>>): ListedJob[] {
  return page.list("jobs").map((row) => {
    const outcome = outcomes.find((known) => known === row.text("outcome"));
    const [key, path, ended] = [row.text("key"), row.text("path"), new Date(row.text("ended"))];
    const other = query.key !== undefined && outcome !== "denied" && outcome !== "damaged" && (key !== keyBytes(query.key).toString("hex") || path !== normalize(query.path ?? path));
    if (!outcome || other || Number.isNaN(ended.getTime())) throw failure("bad_reply", "the reply lists a job that is malformed, or of another key");
    return { job: row.text("job"), ended, outcome, key, path, requestId: row.text("request_id"), signature: new Uint8Array(Buffer.from(row.text("signature"), "base64")) };
  });
}
