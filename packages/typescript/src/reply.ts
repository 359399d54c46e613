import { failure, type OncesigError } from "./errors.js";

// A gateway may give these before it has read which job a call is about.
const aboutAnyCall = new Set(["retry", "invalid", "denied"]);

/** A JSON object from a gateway. A field that is absent reads as empty, unless it is a list. One of another type is an error. */
export class Reply {
  readonly #fields: Record<string, unknown>;

  constructor(value: unknown) {
    if (typeof value !== "object" || value === null || Array.isArray(value)) throw failure("bad_reply", "it is not a JSON object");
    this.#fields = value as Record<string, unknown>;
  }

  text(name: string): string {
    const value = this.#fields[name] ?? "";
    if (typeof value !== "string") throw failure("bad_reply", `${name} is not text`);
    return value;
  }

  flag(name: string): boolean {
    return this.#fields[name] === true;
  }

  #numbers(name: string): number[] {
    const value = this.#fields[name];
    return Array.isArray(value) ? value.filter((item) => typeof item === "number") : [];
  }

  /** That of a list, or else 0. */
  length(name: string): number {
    const value = this.#fields[name];
    return Array.isArray(value) ? value.length : 0;
  }

  object(name: string): Reply {
    return new Reply(this.#fields[name] ?? {});
  }

  list(name: string): Reply[] {
    const value = this.#fields[name];
    if (!Array.isArray(value)) throw failure("bad_reply", `${name} is not a list`);
    return value.map((item) => new Reply(item));
  }

  /** Reads the refusal, if this is one, of a call about a job, or about none. Another call's gives `BadReply`. */
  refusal(job = ""): OncesigError | undefined {
    const code = this.text("code");
    if (!code) return undefined;
    const named = this.text("job");
    if (named !== job && (named || !aboutAnyCall.has(code))) return failure("bad_reply", "the reply refuses another call");
    return Object.assign(failure(code, this.text("message"), this.text("field")), { unfinished: this.flag("unfinished"), absent: this.#numbers("absent") });
  }
}
