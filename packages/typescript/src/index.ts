export { Approver, type ApproverSettings } from "./approver.js";
export { type Cancellation, Client, type FreezeOptions, type FreezeState, type Job, type Key, type KeyOptions, type Options, type Settings, type Target } from "./client.js";
export { BadReply, Cancelled, Denied, IdConflict, Invalid, NotFound, OncesigError, Retry, UnknownKey, WrongJobSpace } from "./errors.js";
export { type Curve, deriveKey, verify } from "./keys.js";
export type { JobFilter, ListedJob } from "./listing.js";
