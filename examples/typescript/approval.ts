// Approves requests with a client secret, as docs/reference/api.md#signing-without-a-gateway-and-second-approvers specifies, so that
// a caller needs no gateway.
import { createCipheriv, createHash, createHmac, createPrivateKey, createPublicKey, diffieHellman, randomBytes } from "node:crypto";

// The part of `oncesig manifest verify --json` that approvals need.
export interface Manifest {
  id: string;
  origin: string;
  parties: Node[];
  coordinators: Node[];
  first_cell?: number;
  predecessor?: Manifest;
}

interface Node {
  number: number;
  approval: string;
}

// A request to sign or, with no key, a lookup.
export interface Call {
  request_id: string;
  key?: string;
  path?: string;
  message?: Buffer;
  // With a key, the call may be a cancel or a lookup in place of a request to sign.
  op?: "cancel" | "lookup";
  // The second approver's tags, if the policies ask for them.
  approval?: Buffer;
}

type Bytes = Buffer | string; // a string stands for its UTF-8

const hex = (text: string) => Buffer.from(text, "hex");
const join = (...parts: Bytes[]) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const sha256 = (...parts: Bytes[]) => createHash("sha256").update(join(...parts)).digest();
const hmac = (key: Buffer, ...parts: Bytes[]) => createHmac("sha256", key).update(join(...parts)).digest();
const uint = (bits: number, value: number) => hex(value.toString(16).padStart(bits / 4, "0"));
const f = (x: Bytes) => join(uint(8, Buffer.byteLength(x)), x);
const g = (x: Bytes = "") => join(uint(32, Buffer.byteLength(x)), x);

// node:crypto takes a bare X25519 key only inside DER.
const privateX25519 = (raw: Buffer) => createPrivateKey({ format: "der", type: "pkcs8", key: join(hex("302e020100300506032b656e04220420"), raw) });
const publicX25519 = (raw: Buffer) => createPublicKey({ format: "der", type: "spki", key: join(hex("302a300506032b656e032100"), raw) });

type Tag = (digest: Buffer) => Buffer;

// A tag is the last block of AES-CBC with an IV of zeros. Chaining by hand lets one cipher serve every digest.
function tagWith(key: Buffer): Tag {
  const aes = createCipheriv("aes-256-ecb", key, null).setAutoPadding(false);
  return (digest) => {
    const block = aes.update(digest.subarray(0, 16));
    for (let i = 0; i < 16; i++) block[i] ^= digest[16 + i];
    return aes.update(block);
  };
}

// Returns a request ID's stamp, as bytes, followed by its name.
function stampAndName(id: string): Buffer {
  const match = /^([a-z2-7]{42})\.(.+)$/s.exec(id);
  if (!match) throw new Error(`${id} is not STAMP.NAME`);
  const bits = [...match[1]].reduce((bits, letter) => (bits << 5n) | BigInt("abcdefghijklmnopqrstuvwxyz234567".indexOf(letter)), 0n);
  return join(hex((bits >> 2n).toString(16).padStart(52, "0")), match[2]); // the last two bits are padding
}

// One set of parties.
interface Epoch {
  id: Buffer;
  firstCell: number;
  parties: Tag[];
}

function toSign({ id }: Epoch, { request_id, key = "", path, message = Buffer.alloc(0) }: Call): Buffer {
  const domain = path ? join("oncesig1 path", f(path.normalize("NFC"))) : "oncesig1 sign";
  return sha256(domain, id, hex(key), sha256(message), stampAndName(request_id));
}

export class Tagger {
  readonly publicKey: Buffer;
  readonly #origin: Buffer;
  readonly #epochs: Epoch[] = []; // newest first
  readonly #coordinators: { number: number; tag: Tag }[];

  // root is the client secret's, in hex.
  constructor(root: string, manifest: Manifest) {
    if (!/^[0-9a-f]{64}$/i.test(root)) throw new Error("the client secret has no root of 64 hex digits");
    const privateKey = privateX25519(hmac(hex(root), f("client approval")));
    this.publicKey = createPublicKey(privateKey).export({ format: "der", type: "spki" }).subarray(-32);
    this.#origin = hex(manifest.origin);
    const tagFor = (id: Buffer, { approval }: Node) => {
      const shared = diffieHellman({ privateKey, publicKey: publicX25519(hex(approval)) });
      return tagWith(hmac(id, f("approval tag v1"), f(shared), f(this.publicKey), f(hex(approval))));
    };
    for (let epoch: Manifest | undefined = manifest; epoch; epoch = epoch.predecessor) {
      const id = hex(epoch.id);
      const parties = [...epoch.parties].sort((a, b) => a.number - b.number).map((node) => tagFor(id, node));
      this.#epochs.push({ id, firstCell: epoch.first_cell ?? 0, parties });
    }
    this.#coordinators = manifest.coordinators.map((node) => ({ number: node.number, tag: tagFor(this.#origin, node) }));
  }

  // Returns the call's `tags`, which tell each party that this client asked for it.
  tags(call: Call): Buffer {
    const epoch = this.#epochOf(call);
    if (!call.key || call.op === "lookup") return this.#tags(epoch, sha256("oncesig1 look", epoch.id, stampAndName(call.request_id)));
    return this.#tags(epoch, call.op === "cancel" ? sha256("oncesig1 stop", toSign(epoch, call)) : toSign(epoch, call));
  }

  // Returns the `approval` with which this client lets another, known by its ID in hex, make a request to sign.
  approve(client: string, call: Call): Buffer {
    const epoch = this.#epochOf(call);
    return this.#tags(epoch, sha256("oncesig1 okay", hex(client), toSign(epoch, call)));
  }

  // An ID stays with the parties that gave its stamp, whose last two bytes are their cell.
  #epochOf(call: Call): Epoch {
    const cell = stampAndName(call.request_id).readUInt16BE(24);
    return this.#epochs.find((epoch) => epoch.firstCell <= cell)!;
  }

  #tags({ id, parties }: Epoch, digest: Buffer): Buffer {
    const prefix = id.equals(this.#origin) ? "" : id.subarray(0, 4);
    return join(prefix, ...parties.map((tag) => tag(digest)));
  }

  // Returns the Authorization header for one try of these calls or, given none, of GET /v1/stamp.
  authorization(calls: Call[], seconds = Math.floor(Date.now() / 1000), random = randomBytes(8)): string {
    const encode = (call: Call) => {
      const kind = call.key ? { sign: 0, lookup: 2, cancel: 3 }[call.op ?? "sign"] : 1;
      const fields = join(g(call.request_id), g(call.key), g(call.path), g(this.tags(call)), g(call.message));
      return call.approval?.length ? join(uint(8, kind + 128), fields, Buffer.alloc(12), g(call.approval)) : join(uint(8, kind), fields);
    };
    const subject = calls.length ? sha256("calls", ...calls.map(encode)) : sha256("GetStamp");
    const claim = join(subject, uint(64, seconds), random);
    const digest = sha256("oncesig1 misc", this.#origin, sha256(claim), "call credential");
    const proofs = this.#coordinators.map(({ number, tag }) => join(uint(16, number), tag(digest).subarray(0, 8)));
    return `Client ${join(this.publicKey, claim, ...proofs).toString("base64url")}`;
  }
}
