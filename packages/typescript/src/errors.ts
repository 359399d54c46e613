/** Why a call gave no result. Codes that this version does not know have no subclass. */
export class OncesigError extends Error {
  /** The job that was looked up has been begun, and has no signature until somebody signs it. It comes with `Retry`, or `Denied` while the key is frozen. */
  unfinished = false;
  /** With `Retry` from `createKeys`, the parties that are out of reach. No key can be made until they are back, but derived keys need none of them. */
  absent: number[] = [];

  constructor(
    /** The API's code, such as `id_conflict`. */
    readonly code: string,
    message: string,
    /** The part of the request that is wrong, if the gateway named one. */
    readonly field?: string,
  ) {
    super(`${code}: ${message}`);
    this.name = new.target.name;
  }
}

/** Time ran out before any gateway had an answer. The job may have been signed, so send the same one again. */
export class Retry extends OncesigError {}

/** The job's name is bound to another key, path or message. */
export class IdConflict extends OncesigError {}

/** The token or the policies do not allow this now. An earlier call may have been signed. */
export class Denied extends OncesigError {}

/** The job was cancelled, and gives no signature. */
export class Cancelled extends OncesigError {}

/** There is no such key or label. */
export class UnknownKey extends OncesigError {}

/** The request or the client's settings are malformed. */
export class Invalid extends OncesigError {}

/** The job has no signature. */
export class NotFound extends OncesigError {}

/** A gateway keeps its jobs in another database or namespace, where a job would get a second signature. */
export class WrongJobSpace extends OncesigError {}

/** A reply was malformed, or its signature did not verify. */
export class BadReply extends OncesigError {}

const classes = new Map<string, typeof OncesigError>([
  ["retry", Retry],
  ["id_conflict", IdConflict],
  ["denied", Denied],
  ["cancelled", Cancelled],
  ["unknown_key", UnknownKey],
  ["invalid", Invalid],
  ["not_found", NotFound],
  ["wrong_job_space", WrongJobSpace],
  ["bad_reply", BadReply],
]);

export function failure(code: string, message: string, field?: string): OncesigError {
  const Class = classes.get(code) ?? OncesigError;
  return new Class(code, message, field || undefined);
}
